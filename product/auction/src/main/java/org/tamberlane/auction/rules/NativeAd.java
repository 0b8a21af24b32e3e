package org.tamberlane.auction.rules;

import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Slot;
import org.tamberlane.auction.request.WantedAsset;
import org.tamberlane.campaign.Creative;

final class NativeAd extends Ad {
    private final NativeAssets assets;

    NativeAd(Creative creative, Creative.Native parts) {
        super(creative);
        assets = new NativeAssets(parts.assets());
    }

    @Override
    Slot slot(Imp imp) {
        return imp.nativeSlot;
    }

    /** It must supply every required asset, and at least one. */
    @Override
    boolean fitsSlot(Imp imp, Fit fit) {
        fit.size = null;
        boolean suppliesAny = false;
        for (int i = 0; i < imp.nativeSlot.assets.size(); i++) {
            WantedAsset wanted = imp.nativeSlot.assets.get(i);
            boolean supplied = assets.find(wanted) != null;
            if (wanted.required && !supplied) {
                return false;
            }
            suppliesAny |= supplied;
        }
        return suppliesAny;
    }
}
