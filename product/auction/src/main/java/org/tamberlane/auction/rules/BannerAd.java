package org.tamberlane.auction.rules;

import java.util.stream.Stream;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.BannerSlot;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.meaning.BannerMarkup;
import org.tamberlane.campaign.meaning.MediaTypes;

/** What is particular to a banner, as {@link Clauses}: its sizes, its types and, if it states any, its content types. */
final class BannerAd {
    static final int SIZES = 0;
    private static final int TYPES = 1;
    private static final int MIMES = 2;

    /** In place of those: the types of its images, of which a slot that lists any must list one. */
    private static final int IMAGES = 3;

    private static final long[] IMAGE_MIMES =
            MediaTypes.ofImages().mapToLong(Kind.MIME::key).sorted().toArray();

    /** A banner that states no content types goes wherever one of these does. */
    private static final long[] USUAL_MIMES = Stream.of(
                    "text/html", "image/jpeg", "image/png", "image/gif", "text/javascript")
            .mapToLong(Kind.MIME::key)
            .sorted()
            .toArray();

    private static final long ANY_IMAGE = Kind.MIME.key("image/*");
    private static final long ANY_TYPE = Kind.MIME.key("*/*");

    private BannerAd() {}

    static void write(Creative.Banner banner, Clauses out) {
        int sizes = out.open(SIZES, 0);
        for (int i = 0; i < banner.sizes().size(); i++) {
            Creative.Size size = banner.sizes().get(i);
            out.add(Clauses.pack(size.width(), size.height()));
        }
        out.close(sizes);
        out.codes(TYPES, BannerMarkup.types(banner));
        out.keys(MIMES, Kind.MIME, banner.mimes());
        if (banner.mimes().isEmpty()) {
            out.keys(IMAGES, Kind.MIME, BannerMarkup.imageTypes(banner));
        }
    }

    /** Of the sizes that the slot takes, the fit gets the first with the lowest floor. */
    static boolean fits(long[] words, int from, int to, BannerSlot slot, Fit fit) {
        int types = Clauses.end(words, from);
        long lowest = Long.MAX_VALUE;
        for (int at = from + 1; at < types && lowest > slot.ownFloor.flatCpmNanoUsd; at++) {
            int width = Clauses.high(words[at]);
            int height = Clauses.low(words[at]);
            long floor = slot.takes(width, height) ? slot.floorCpmNanoUsd(width, height) : Long.MAX_VALUE;
            if (floor < lowest) {
                lowest = floor;
                fit.width = width;
                fit.height = height;
            }
        }
        int mimes = Clauses.end(words, types);
        return lowest != Long.MAX_VALUE
                && !slot.blockedTypes.containsAny(words, types + 1, mimes)
                && hasSupportedMimes(words, mimes, to, slot.mimes);
    }

    private static boolean hasSupportedMimes(long[] words, int mimes, int to, KeySet supported) {
        if (supported.isEmpty()) {
            return true;
        }
        if (mimes < to && Clauses.code(words[mimes]) == MIMES) {
            return supported.containsAll(words, mimes + 1, to);
        }
        return (mimes < to
                        && supported.containsAny(IMAGE_MIMES, 0, IMAGE_MIMES.length)
                        && !supported.contains(ANY_IMAGE)
                        && !supported.contains(ANY_TYPE))
                ? supported.containsAny(words, mimes + 1, to)
                : supported.containsAny(USUAL_MIMES, 0, USUAL_MIMES.length);
    }
}
