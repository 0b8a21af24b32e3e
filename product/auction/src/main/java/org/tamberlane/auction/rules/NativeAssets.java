package org.tamberlane.auction.rules;

import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.NativeSlot;
import org.tamberlane.auction.request.WantedAsset;
import org.tamberlane.auction.request.WantedAsset.Sort;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.meaning.MediaTypes;

/**
 * The parts of a native ad, and which of them answers each part of a request. Text is never cut to fit. A part has three words:
 * its sort and type, and then a {@link TextLength}, or an image's size and the key of the content type that its file name implies.
 */
public final class NativeAssets {
    public static final int NONE = -1;
    private static final int WORDS = 3;

    private NativeAssets() {}

    static void write(Creative.Native ad, Clauses out) {
        for (Creative.Asset asset : ad.assets()) {
            switch (asset) {
                case Creative.Title title -> writeText(Sort.TITLE, 0, title.text(), out);
                case Creative.Data data -> writeText(Sort.DATA, data.dataType(), data.text(), out);
                case Creative.Image image -> {
                    out.add(Clauses.pack(Sort.IMAGE.ordinal(), image.imageType()));
                    out.add(Clauses.pack(image.size().width(), image.size().height()));
                    out.add(mimeOf(image.url()));
                }
            }
        }
    }

    /** Whether they supply every required asset, and at least one. */
    static boolean fill(long[] words, int ad, NativeSlot slot, Context request) {
        boolean suppliesAny = false;
        for (int i = 0; i < slot.assets.size(); i++) {
            WantedAsset wanted = slot.assets.get(i);
            boolean supplied = find(words, ad, wanted, request) != NONE;
            if (wanted.required && !supplied) {
                return false;
            }
            suppliesAny |= supplied;
        }
        return suppliesAny;
    }

    /** The place among the {@link Ad}'s assets of the first that will do, or {@link #NONE}. */
    public static int find(long[] words, int ad, WantedAsset wanted, Context request) {
        int end = Clauses.end(words, ad + 1);
        for (int at = ad + 2, asset = 0; at < end; at += WORDS, asset++) {
            if (Clauses.high(words[at]) == wanted.sort.ordinal() && answers(words, at, wanted, request)) {
                return asset;
            }
        }
        return NONE;
    }

    private static boolean answers(long[] words, int at, WantedAsset wanted, Context request) {
        int type = Clauses.low(words[at]);
        if (wanted.sort != Sort.IMAGE) {
            return (wanted.sort == Sort.TITLE || type == wanted.type)
                    && TextLength.of(words, at + 1, request) <= wanted.maxCharacters;
        }
        return (wanted.type == 0 || wanted.type == type)
                && fits(Clauses.high(words[at + 1]), wanted.width, wanted.minWidth)
                && fits(Clauses.low(words[at + 1]), wanted.height, wanted.minHeight)
                && (words[at + 2] == Kind.NO_KEY || wanted.mimes.allows(words[at + 2]));
    }

    private static void writeText(Sort sort, int type, String text, Clauses out) {
        out.add(Clauses.pack(sort.ordinal(), type));
        TextLength.write(text, out);
    }

    /** A size is exact unless the request gives a minimum. */
    private static boolean fits(int pixels, int exact, int minimum) {
        return minimum > 0 ? pixels >= minimum : exact <= 0 || pixels == exact;
    }

    private static long mimeOf(String url) {
        String mime = MediaTypes.ofUrl(url);
        return mime.startsWith("image/") ? Kind.MIME.key(mime) : Kind.NO_KEY;
    }
}
