package org.tamberlane.auction.rules;

import java.net.URLConnection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.NativeSlot;
import org.tamberlane.auction.request.WantedAsset;
import org.tamberlane.campaign.Creative;

/** The parts of a native ad, and which of them answers each part of a request. Text is never cut to fit. */
public final class NativeAssets {
    private final Creative.Asset[] assets;

    /** For each image, the key of the content type that its file name implies, if any. */
    private final long[] mimes;

    public NativeAssets(List<Creative.Asset> assets) {
        this.assets = assets.toArray(Creative.Asset[]::new);
        mimes = assets.stream()
                .mapToLong(asset -> asset instanceof Creative.Image image ? mimeOf(image.url()) : Kind.NO_KEY)
                .toArray();
    }

    /** Whether they supply every required asset, and at least one. */
    boolean fill(NativeSlot slot) {
        boolean suppliesAny = false;
        for (int i = 0; i < slot.assets.size(); i++) {
            WantedAsset wanted = slot.assets.get(i);
            boolean supplied = find(wanted) != null;
            if (wanted.required && !supplied) {
                return false;
            }
            suppliesAny |= supplied;
        }
        return suppliesAny;
    }

    /** The first asset that will do. */
    public Creative.@Nullable Asset find(WantedAsset wanted) {
        for (int i = 0; i < assets.length; i++) {
            boolean answers = switch (assets[i]) {
                case Creative.Title title -> wanted.sort == WantedAsset.Sort.TITLE && fits(title.text(), wanted);
                case Creative.Data data ->
                    wanted.sort == WantedAsset.Sort.DATA && data.dataType() == wanted.type && fits(data.text(), wanted);
                case Creative.Image image ->
                    wanted.sort == WantedAsset.Sort.IMAGE
                            && fits(image, wanted)
                            && (mimes[i] == Kind.NO_KEY || wanted.mimes.allows(mimes[i]));
            };
            if (answers) {
                return assets[i];
            }
        }
        return null;
    }

    private static boolean fits(String text, WantedAsset wanted) {
        return text.codePointCount(0, text.length()) <= wanted.maxCharacters;
    }

    private static boolean fits(Creative.Image image, WantedAsset wanted) {
        return (wanted.type == 0 || wanted.type == image.imageType())
                && fits(image.size().width(), wanted.width, wanted.minWidth)
                && fits(image.size().height(), wanted.height, wanted.minHeight);
    }

    /** A size is exact unless the request gives a minimum. */
    private static boolean fits(int pixels, int exact, int minimum) {
        return minimum > 0 ? pixels >= minimum : exact <= 0 || pixels == exact;
    }

    private static long mimeOf(String url) {
        String mime = URLConnection.guessContentTypeFromName(url.split("[?#]", 2)[0]);
        return mime != null && mime.startsWith("image/") ? Kind.MIME.key(mime) : Kind.NO_KEY;
    }
}
