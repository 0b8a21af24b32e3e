package org.tamberlane.bidder.notice;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.notice.NoticeCommitter.Sender;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.spool.KeptFiles;
import org.tamberlane.escrow.spool.KeptShare;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;

/**
 * Keeps each event in the {@link KeptFiles} from when it is taken until the ledger has answered it, and each {@link Unverified}
 * call until it can be read. The books tell repeats. An addition keeps the time at which it was taken, by which they leave out a
 * user who has been erased since. They are told of each audience that loses an addition all the same.
 */
public final class KeptNotices implements Keeper, KeptFiles.Owner {
    /** The way to each shard's ledger. */
    @FunctionalInterface
    public interface Committers {
        void submit(Notice notice, Sender sender, int ticket);
    }

    /** How many an audience may have in {@link KeptShare#FEW_ADDITIONS}. */
    static final int FEW = 2_000;

    private static final long TELL_LOSSES_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final KeptFiles files;
    private final Committers committers;
    private final Supplier<Settings> latestSettings;
    private final Meters meters;
    private final Runnable wakeWriter;
    private final Map<Long, Integer> fewByAudience = new ConcurrentHashMap<>();

    /** Only a signed pixel names one, so they are few. */
    private final Set<Long> lackingAudiences = ConcurrentHashMap.newKeySet();

    // Of the thread that tends.
    private Settings settings;
    private NoticeUrls urls;
    private @Nullable Long toldLossesNanos;

    public KeptNotices(
            KeptFiles files,
            Committers committers,
            Supplier<Settings> latestSettings,
            Meters meters,
            Runnable wakeWriter) {
        this.files = files;
        this.committers = committers;
        this.latestSettings = latestSettings;
        this.meters = meters;
        this.wakeWriter = wakeWriter;
        settings = latestSettings.get();
        urls = new NoticeUrls(settings);
    }

    @Override
    public void submit(Notice event, Sender sender, int ticket) {
        KeptFiles.Ending kept = add(event);
        wakeWriter.run();
        committers.submit(
                event,
                (_, outcome) -> {
                    boolean isOwed = outcome == NoticeOutcome.UNSAVED;
                    if (kept != null) {
                        kept.end(!isOwed);
                    } else if (isOwed) {
                        noteLoss(event);
                    }
                    sender.answer(ticket, isOwed && kept != null ? NoticeOutcome.SPOOLED : outcome);
                },
                ticket);
    }

    @Override
    public NoticeOutcome keep(Unverified call) {
        KeptShare share = call.isWin() ? KeptShare.UNVERIFIED_WINS : KeptShare.UNVERIFIED_EVENTS;
        return addForLater(share, call.toBytes()) ? NoticeOutcome.SPOOLED : NoticeOutcome.UNSAVED;
    }

    /** Forwards what is due. */
    public void tend(long nowNanos) {
        if (toldLossesNanos == null || nowNanos - toldLossesNanos >= TELL_LOSSES_NANOS) {
            toldLossesNanos = nowNanos;
            keepLosses();
        }
        files.offerDue(this, nowNanos);
        if (files.bytes(KeptShare.FEW_ADDITIONS) == 0) {
            fewByAudience.clear();
        }
    }

    /** Adds the word of each audience that has lost an addition since the last call. */
    public void keepLosses() {
        for (long audience : List.copyOf(lackingAudiences)) {
            lackingAudiences.remove(audience);
            Notice word = Addition.lostBy(audience).into(new NoticeFields()).notice();
            if (!addForLater(KeptShare.LOST_ADDITIONS, bytesOf(word))) {
                lackingAudiences.add(audience);
            }
        }
    }

    @Override
    public void offer(KeptShare share, byte[] payload, KeptFiles.Ending ending) {
        Sender ender = (_, outcome) -> {
            if (outcome != NoticeOutcome.UNSAVED) {
                meters.countKept(share, outcome);
            }
            ending.end(outcome != NoticeOutcome.UNSAVED);
        };
        Unverified.Reading reading =
                isUnverified(share) ? read(Unverified.of(payload)) : Unverified.Reading.of(noticeIn(payload));
        if (reading.notice() == null) {
            ender.answer(0, reading.otherwise());
        } else {
            committers.submit(reading.notice(), ender, 0);
        }
    }

    @Override
    public void lose(KeptShare share, int count, Collection<byte[]> beside) {
        meters.countLostKept(share, count);
        if (!isUnverified(share)) {
            for (byte[] payload : beside) {
                Notice event = noticeIn(payload);
                if (event != null) {
                    noteLoss(event);
                }
            }
        }
    }

    /** A refusal by keys that were replaced meanwhile is not final. */
    @SuppressWarnings("ReferenceEquality")
    private Unverified.Reading read(Unverified call) {
        Unverified.Reading reading = call.readBy(urls);
        while (latestSettings.get() != settings) {
            settings = latestSettings.get();
            urls = new NoticeUrls(settings);
            reading = call.readBy(urls);
        }
        return reading;
    }

    private KeptFiles.@Nullable Ending add(Notice event) {
        KeptShare share = switch (event.kind()) {
            case CLICK -> KeptShare.CLICKS;
            case CONVERSION -> KeptShare.CONVERSIONS;
            case ADDITION -> KeptShare.ADDITIONS;
            default -> throw new IllegalArgumentException(event.kind() + " is no event");
        };
        byte[] payload = bytesOf(event);
        KeptFiles.Ending kept = files.add(share, event.bid().shard(), payload);
        boolean isOneOfFew = kept == null
                && share == KeptShare.ADDITIONS
                && fewByAudience.merge(Addition.of(event).audience(), 1, (had, _) -> Math.min(had, FEW) + 1) <= FEW;
        return isOneOfFew ? files.add(KeptShare.FEW_ADDITIONS, 0, payload) : kept;
    }

    private boolean addForLater(KeptShare share, byte[] payload) {
        KeptFiles.Ending kept = files.add(share, 0, payload);
        if (kept != null) {
            kept.end(false);
            wakeWriter.run();
        }
        return kept != null;
    }

    private void noteLoss(Notice event) {
        if (event.kind() == Notice.Kind.ADDITION) {
            lackingAudiences.add(Addition.of(event).audience());
        }
    }

    private static boolean isUnverified(KeptShare share) {
        return share == KeptShare.UNVERIFIED_WINS || share == KeptShare.UNVERIFIED_EVENTS;
    }

    private static byte[] bytesOf(Notice event) {
        return Wire.encode(new Notices(event.bid().shard(), 0, List.of(event)), Format.EVENTS);
    }

    /** Null if only a later version can read it, for which it then stays. */
    private static @Nullable Notice noticeIn(byte[] payload) {
        try {
            return Wire.decode(payload) instanceof Notices one
                    ? one.notices().unpack().getFirst()
                    : null;
        } catch (MalformedException _) {
            return null;
        }
    }
}
