package org.tamberlane.auction.rules;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Floor;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.MediaSlot;
import org.tamberlane.campaign.Creative;

/** A video or an audio spot. */
final class MediaAd extends Ad {
    private static final int LINEAR = 1;
    private static final int NON_LINEAR = 2;

    private final long[] mimes;
    private final int durationSeconds;
    private final int protocol;
    private final int bitrateKbps;
    private final Creative.@Nullable Video video;

    MediaAd(Creative creative, Creative.Media media, Creative.@Nullable Video video) {
        super(creative);
        mimes = Kind.MIME.keys(media.mimes());
        durationSeconds = media.durationSeconds();
        protocol = media.protocol();
        bitrateKbps = media.bitrateKbps();
        this.video = video;
    }

    @Override
    MediaSlot slot(Imp imp) {
        return video != null ? imp.video : imp.audio;
    }

    @Override
    int durationSeconds() {
        return durationSeconds;
    }

    /** A floor for this duration takes the place of the imp's. */
    @Override
    long openFloorCpmNanos(Imp imp) {
        long floor = slot(imp).floor.cpmNanos(durationSeconds);
        return floor != Floor.UNSTATED ? floor : super.openFloorCpmNanos(imp);
    }

    @Override
    boolean fitsSlot(Imp imp, Fit fit) {
        MediaSlot slot = slot(imp);
        fit.size = null;
        return slot.mimes.containsAny(mimes)
                && durationSeconds >= slot.minSeconds
                && durationSeconds <= slot.maxSeconds
                && slot.exactDurations.allows(KeySet.code(durationSeconds))
                && slot.protocols.allows(KeySet.code(protocol))
                && (bitrateKbps == 0 || (bitrateKbps >= slot.minKbps && bitrateKbps <= slot.maxKbps))
                && (video == null || fitsPlayer(video, slot, fit));
    }

    private static boolean fitsPlayer(Creative.Video video, MediaSlot player, Fit fit) {
        if (player.linearity == (video.linear() ? NON_LINEAR : LINEAR)
                || (video.skippable() && !player.allowsSkipping)) {
            return false;
        }
        for (int i = 0; i < video.sizes().size(); i++) {
            Creative.Size size = video.sizes().get(i);
            if (player.width <= 0
                    || player.height <= 0
                    || (size.width() == player.width && size.height() == player.height)) {
                fit.size = size;
                return true;
            }
        }
        return video.sizes().isEmpty();
    }
}
