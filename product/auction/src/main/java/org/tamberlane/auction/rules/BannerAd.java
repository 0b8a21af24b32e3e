package org.tamberlane.auction.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.tamberlane.auction.key.CommonArrays;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.BannerSlot;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Slot;
import org.tamberlane.campaign.Creative;

final class BannerAd extends Ad {
    private static final int TEXT_AD = 1;
    private static final int IMAGE_AD = 2;
    private static final int SCRIPT_AD = 3;
    private static final int IFRAME_AD = 4;

    /** A banner that states no content types goes wherever one of these does. */
    private static final long[] USUAL_MIMES = Kind.MIME.keys(
            List.of("text/html", "image/jpeg", "image/png", "image/gif", "text/javascript", "application/javascript"));

    private static final CommonArrays<Creative.Size[]> COMMON_SIZES = new CommonArrays<>(Arrays::hashCode);

    private final Creative.Size[] sizes;
    private final long[] mimes;
    private final long[] types;

    BannerAd(Creative creative, Creative.Banner banner) {
        super(creative);
        sizes = COMMON_SIZES.share(banner.sizes().toArray(Creative.Size[]::new));
        mimes = Kind.MIME.keys(banner.mimes());
        types = KeySet.codes(banner.bannerType() != 0 ? List.of(banner.bannerType()) : typesSeenIn(banner.markup()));
    }

    @Override
    Slot slot(Imp imp) {
        return imp.banner;
    }

    @Override
    boolean fitsSlot(Imp imp, Fit fit) {
        BannerSlot slot = imp.banner;
        for (Creative.Size size : sizes) {
            if (slot.takes(size.width(), size.height())) {
                fit.size = size;
                return !slot.blockedTypes.containsAny(types) && hasSupportedMimes(slot.mimes);
            }
        }
        return false;
    }

    private boolean hasSupportedMimes(KeySet supported) {
        return supported.isEmpty()
                || (mimes.length == 0 ? supported.containsAny(USUAL_MIMES) : supported.containsAll(mimes));
    }

    private static List<Integer> typesSeenIn(String markup) {
        List<Integer> types = new ArrayList<>();
        if (hasTag(markup, "script")) {
            types.add(SCRIPT_AD);
        }
        if (hasTag(markup, "iframe")) {
            types.add(IFRAME_AD);
        }
        return types.isEmpty() ? List.of(hasTag(markup, "img") ? IMAGE_AD : TEXT_AD) : types;
    }

    private static boolean hasTag(String markup, String name) {
        for (int open = markup.indexOf('<'); open >= 0; open = markup.indexOf('<', open + 1)) {
            if (markup.regionMatches(true, open + 1, name, 0, name.length())) {
                return true;
            }
        }
        return false;
    }
}
