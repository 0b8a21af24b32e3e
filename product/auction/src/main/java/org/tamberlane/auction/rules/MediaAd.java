package org.tamberlane.auction.rules;

import java.util.List;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.MediaSlot;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.meaning.Declarations;
import org.tamberlane.campaign.meaning.Durations;
import org.tamberlane.campaign.meaning.MediaFile;
import org.tamberlane.campaign.meaning.Protocols;
import org.tamberlane.campaign.meaning.Vast;

/** What is particular to a video or an audio spot, as {@link Clauses}. Both what it declares and what its VAST shows must fit. */
final class MediaAd {
    private static final int MIMES = 0;
    private static final int DURATION = 1;
    private static final int PROTOCOL = 2;
    private static final int BITRATE = 3;
    private static final int SKIPPABLE = 4;
    static final int SIZES = 5;

    /** The operand is the {@code linearity} of the players that it can't go in. */
    private static final int WRONG_LINEARITY = 6;

    /** Files of which one must play. Each has three words: its type's key, its least and most bitrate, and its flags. */
    private static final int FILES = 7;

    private static final int POD_SIZE = 8;
    private static final int NEEDS_COMPANION = 9;

    private static final int WORDS_PER_FILE = 3;
    private static final long STREAMED = 1;
    private static final long NEEDS_VPAID = 2;

    // OpenRTB's codes.
    private static final long STREAMING = KeySet.code(1);
    private static final long PROGRESSIVE = KeySet.code(2);
    private static final long DOWNLOAD = KeySet.code(3);
    private static final long[] VPAID =
            Declarations.VPAID_APIS.stream().mapToLong(KeySet::code).toArray();
    private static final int LINEAR = 1;
    private static final int NON_LINEAR = 2;

    /** Two shapes are the same if they differ by no more than one part in this many, as 854x480 and 1280x720 do. */
    private static final int SHAPE_PRECISION = 100;

    private MediaAd() {}

    static void write(Creative.Video video, Declarations declared, Clauses out) {
        write(video.media(), declared, out);
        if (video.linear() || declared.vast().isOnlyLinear()) {
            out.open(WRONG_LINEARITY, NON_LINEAR);
        }
        if (!video.linear() || declared.vast().isOnlyOverlay()) {
            out.open(WRONG_LINEARITY, LINEAR);
        }
        if (!video.sizes().isEmpty()) {
            int sizes = out.open(SIZES, 0);
            video.sizes().forEach(size -> out.add(Clauses.pack(size.width(), size.height())));
            out.close(sizes);
        }
    }

    static void write(Creative.Media media, Declarations declared, Clauses out) {
        Vast vast = declared.vast();
        List<List<MediaFile>> choices = vast.fileChoices();
        if (choices.isEmpty()) {
            writeFiles(media.mimes().stream().map(MediaFile::ofType).toList(), out);
        } else {
            out.keys(MIMES, Kind.MIME, media.mimes());
            choices.forEach(files -> writeFiles(files, out));
        }
        Durations durations = Durations.of(media, vast);
        out.open(DURATION, durations.longestSeconds());
        if (durations.shortestSeconds() != durations.longestSeconds()) {
            out.open(DURATION, durations.shortestSeconds());
        }
        out.open(PROTOCOL, Protocols.needed(media, vast));
        if (media.bitrateKbps() != 0) {
            out.open(BITRATE, media.bitrateKbps());
        }
        if (declared.isSkippable()) {
            out.open(SKIPPABLE, 0);
        }
        if (vast.podSize() > 1) {
            out.open(POD_SIZE, vast.podSize());
        }
        if (vast.needsCompanion()) {
            out.open(NEEDS_COMPANION, 0);
        }
    }

    private static void writeFiles(List<MediaFile> files, Clauses out) {
        int clause = out.open(FILES, 0);
        for (MediaFile file : files) {
            out.add(out.key(Kind.MIME, file.type()));
            out.add(Clauses.pack(file.leastKbps(), file.mostKbps() == 0 ? Integer.MAX_VALUE : file.mostKbps()));
            out.add((file.streamed() ? STREAMED : 0) | (file.needsVpaid() ? NEEDS_VPAID : 0));
        }
        out.close(clause);
    }

    static boolean fits(long[] words, int start, int end, MediaSlot slot, Fit fit) {
        for (int clause = start, to; clause < end; clause = to) {
            to = Clauses.end(words, clause);
            int value = Clauses.operand(words[clause]);
            boolean holds = switch (Clauses.code(words[clause])) {
                case MIMES -> slot.mimes.containsAny(words, clause + 1, to);
                case FILES -> playsAny(words, clause + 1, to, slot);
                case DURATION ->
                    value >= slot.minSeconds
                            && value <= slot.maxSeconds
                            && slot.exactDurations.allows(KeySet.code(value));
                case PROTOCOL -> slot.protocols.allows(KeySet.code(value));
                case BITRATE -> value >= slot.minKbps && value <= slot.maxKbps;
                case WRONG_LINEARITY -> slot.linearity != value;
                case SKIPPABLE -> slot.allowsSkipping;
                case POD_SIZE -> value <= slot.maxAds;
                case NEEDS_COMPANION -> slot.showsCompanions;
                case SIZES -> fitsPlayer(words, clause + 1, to, slot, fit);
                default -> throw new IllegalStateException("not a video's or audio spot's clause");
            };
            if (!holds) {
                return false;
            }
        }
        return true;
    }

    private static boolean playsAny(long[] files, int from, int to, MediaSlot player) {
        KeySet methods = player.deliveryMethods;
        for (int at = from; at < to; at += WORDS_PER_FILE) {
            long flags = files[at + 2];
            if ((files[at] == Kind.NO_KEY || player.mimes.contains(files[at]))
                    && Clauses.high(files[at + 1]) <= player.maxKbps
                    && Clauses.low(files[at + 1]) >= player.minKbps
                    && ((flags & STREAMED) != 0
                            ? methods.allows(STREAMING)
                            : methods.allows(PROGRESSIVE) || methods.contains(DOWNLOAD))
                    && ((flags & NEEDS_VPAID) == 0 || player.apis.containsAny(VPAID, 0, VPAID.length))) {
                return true;
            }
        }
        return false;
    }

    /** A player scales a larger video of its own shape down. The fit gets the smallest size that will do. */
    private static boolean fitsPlayer(long[] sizes, int from, int to, MediaSlot player, Fit fit) {
        boolean anySize = takesAnySize(player);
        for (int at = from; at < (anySize ? from + 1 : to); at++) {
            int width = Clauses.high(sizes[at]);
            int height = Clauses.low(sizes[at]);
            if (anySize
                    || (scalesDown(width, height, player)
                            && (fit.width == 0 || sizes[at] < Clauses.pack(fit.width, fit.height)))) {
                fit.width = width;
                fit.height = height;
            }
        }
        return fit.width != 0;
    }

    static boolean takes(int width, int height, MediaSlot player) {
        return takesAnySize(player) || scalesDown(width, height, player);
    }

    private static boolean takesAnySize(MediaSlot player) {
        return player.width <= 0 || player.height <= 0;
    }

    private static boolean scalesDown(int width, int height, MediaSlot player) {
        long product = (long) width * player.height;
        return width >= player.width
                && height >= player.height
                && Math.abs(product - (long) height * player.width) * SHAPE_PRECISION <= product;
    }
}
