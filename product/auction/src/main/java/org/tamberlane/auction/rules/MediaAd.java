package org.tamberlane.auction.rules;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.MediaSlot;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.meaning.Durations;
import org.tamberlane.campaign.meaning.Protocols;
import org.tamberlane.campaign.meaning.Vast;

/** What is particular to a video or an audio spot, as {@link Clauses}. */
final class MediaAd {
    private static final int MIMES = 0;
    private static final int DURATION = 1;
    private static final int PROTOCOL = 2;
    private static final int BITRATE = 3;
    private static final int SKIPPABLE = 4;
    private static final int SIZES = 5;

    /** The operand is the {@code linearity} of the players that it can't go in. */
    private static final int WRONG_LINEARITY = 6;

    private static final int DELIVERY = 7;

    private static final int STREAMING = 1;
    private static final int PROGRESSIVE = 2;
    private static final int DOWNLOAD = 3;
    private static final int LINEAR = 1;
    private static final int NON_LINEAR = 2;

    private MediaAd() {}

    static void write(Creative.Media media, Vast vast, Creative.@Nullable Video video, Clauses out) {
        out.keys(MIMES, Kind.MIME, media.mimes());
        Durations durations = Durations.of(media, vast);
        out.open(DURATION, durations.longestSeconds());
        if (durations.shortestSeconds() != durations.longestSeconds()) {
            out.open(DURATION, durations.shortestSeconds());
        }
        out.open(PROTOCOL, Protocols.needed(media, vast));
        writeDelivery(media, out);
        if (media.bitrateKbps() != 0) {
            out.open(BITRATE, media.bitrateKbps());
        }
        if (video == null) {
            return;
        }
        out.open(WRONG_LINEARITY, video.linear() ? NON_LINEAR : LINEAR);
        if (video.skippable()) {
            out.open(SKIPPABLE, 0);
        }
        if (!video.sizes().isEmpty()) {
            int sizes = out.open(SIZES, 0);
            video.sizes().forEach(size -> out.add(Clauses.pack(size.width(), size.height())));
            out.close(sizes);
        }
    }

    /** A playlist is streamed, and a file is played as it arrives or after it has. */
    private static void writeDelivery(Creative.Media media, Clauses out) {
        int clause = out.open(DELIVERY, 0);
        for (String mime : media.mimes()) {
            String type = mime.toLowerCase(Locale.ROOT);
            if (type.endsWith("mpegurl") || type.endsWith("dash+xml")) {
                out.add(KeySet.code(STREAMING));
            } else {
                out.add(KeySet.code(PROGRESSIVE));
                out.add(KeySet.code(DOWNLOAD));
            }
        }
        out.closeSorted(clause);
    }

    static boolean fits(long[] words, int start, int end, MediaSlot slot, Fit fit) {
        for (int clause = start, to; clause < end; clause = to) {
            to = Clauses.end(words, clause);
            int value = Clauses.operand(words[clause]);
            boolean holds = switch (Clauses.code(words[clause])) {
                case MIMES -> slot.mimes.containsAny(words, clause + 1, to);
                case DURATION ->
                    value >= slot.minSeconds
                            && value <= slot.maxSeconds
                            && slot.exactDurations.allows(KeySet.code(value));
                case PROTOCOL -> slot.protocols.allows(KeySet.code(value));
                case DELIVERY ->
                    slot.deliveryMethods.isEmpty() || slot.deliveryMethods.containsAny(words, clause + 1, to);
                case BITRATE -> value >= slot.minKbps && value <= slot.maxKbps;
                case WRONG_LINEARITY -> slot.linearity != value;
                case SKIPPABLE -> slot.allowsSkipping;
                case SIZES -> fitsPlayer(words, clause + 1, to, slot, fit);
                default -> throw new IllegalStateException("not a video's or audio spot's clause");
            };
            if (!holds) {
                return false;
            }
        }
        return true;
    }

    private static boolean fitsPlayer(long[] sizes, int from, int to, MediaSlot player, Fit fit) {
        for (int at = from; at < to; at++) {
            if (player.width <= 0 || player.height <= 0 || sizes[at] == Clauses.pack(player.width, player.height)) {
                fit.width = Clauses.high(sizes[at]);
                fit.height = Clauses.low(sizes[at]);
                return true;
            }
        }
        return false;
    }
}
