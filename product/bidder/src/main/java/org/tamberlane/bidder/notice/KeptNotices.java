package org.tamberlane.bidder.notice;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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

    /** A campaign's clicks, its conversions, or an audience's additions. */
    private record Source(Notice.Kind kind, int shard, long number) {
        static Source of(Notice event) {
            long number = event.kind() == Notice.Kind.ADDITION
                    ? Addition.of(event).audience()
                    : event.bid().campaign();
            return new Source(event.kind(), event.bid().shard(), number);
        }
    }

    /** How many each source may have in {@link KeptShare#RESERVE}. */
    static final int FEW = 2_000;

    private static final long TELL_LOSSES_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final KeptFiles files;
    private final Committers committers;
    private final Supplier<Settings> latestSettings;
    private final Meters meters;
    private final Runnable wakeWriter;
    private final Map<Source, Integer> reservedBySource = new ConcurrentHashMap<>();
    private final OpenEvents open = new OpenEvents();

    /** Only a signed pixel names one, so they are few. */
    private final Set<Long> lackingAudiences = ConcurrentHashMap.newKeySet();

    /** How many additions each audience has on their way to the ledger that the files had no room for. */
    private final Map<Long, Integer> unkeptByAudience = new ConcurrentHashMap<>();

    // Of the thread that tends.
    private final LossWarnings warnings;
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
        warnings = new LossWarnings(files, KeptNotices::wordOfLoss);
        settings = latestSettings.get();
        urls = new NoticeUrls(settings);
    }

    @Override
    public void submit(Notice event, Sender sender, int ticket) {
        if (event.kind() == Notice.Kind.ADDITION) {
            submitAddition(event, outcome -> sender.answer(ticket, outcome));
        } else if (open.await(event, outcome -> sender.answer(ticket, outcome))) {
            boolean wasKept = open.isKept(event);
            send(event, wasKept ? null : add(event), wasKept, outcome -> open.answer(event, outcome));
        }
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
    }

    /** As {@link KeptFiles#write}, and leaves word of each audience whose additions are then only in memory. */
    boolean write(boolean syncs) {
        boolean isWhole = files.write(syncs);
        // After a whole write, only what came during it is left, and the next takes that.
        Set<Long> endangered = isWhole ? new HashSet<>() : files.unsyncedLabels();
        endangered.addAll(unkeptByAudience.keySet());
        endangered.addAll(lackingAudiences);
        warnings.keepFor(endangered, syncs);
        return isWhole;
    }

    /** The last write. Returns false if it leaves some unsaved. */
    boolean saveForStop() {
        keepLosses();
        files.deleteSettled();
        if (write(true)) {
            return true;
        }
        files.loseUnsynced(this);
        return false;
    }

    private void submitAddition(Notice addition, Consumer<NoticeOutcome> waiter) {
        KeptFiles.Ending kept = add(addition);
        if (kept != null) {
            send(addition, kept, false, waiter);
            return;
        }
        long audience = Addition.of(addition).audience();
        unkeptByAudience.merge(audience, 1, Integer::sum);
        send(addition, null, false, outcome -> {
            unkeptByAudience.computeIfPresent(audience, (_, count) -> count == 1 ? null : count - 1);
            waiter.accept(outcome);
        });
    }

    /** Adds the word of each audience that has lost an addition since the last call. */
    private void keepLosses() {
        for (long audience : List.copyOf(lackingAudiences)) {
            lackingAudiences.remove(audience);
            if (!addForLater(KeptShare.LOST_ADDITIONS, wordOfLoss(audience))) {
                lackingAudiences.add(audience);
            }
        }
    }

    @Override
    public void offer(KeptShare share, byte[] payload, KeptFiles.Ending ending) {
        Unverified.Reading reading =
                isUnverified(share) ? read(Unverified.of(payload)) : Unverified.Reading.of(noticeIn(payload));
        Sender ender = (_, outcome) -> {
            if (outcome != NoticeOutcome.UNSAVED) {
                meters.countKept(share, outcome);
                forget(share, reading.notice());
            }
            ending.end(outcome != NoticeOutcome.UNSAVED);
        };
        if (reading.notice() == null) {
            ender.answer(0, reading.otherwise());
        } else {
            committers.submit(reading.notice(), ender, 0);
        }
    }

    @Override
    public void lose(KeptShare share, int count, Collection<byte[]> beside) {
        meters.countLostKept(share, count);
        open.forgetKept();
        reservedBySource.clear();
        if (!isUnverified(share)) {
            for (byte[] payload : beside) {
                Notice event = noticeIn(payload);
                if (event != null) {
                    noteLoss(event);
                }
            }
        }
    }

    /** @param wasKept an earlier call with the same event waits on disk */
    private void send(Notice event, KeptFiles.@Nullable Ending kept, boolean wasKept, Consumer<NoticeOutcome> waiter) {
        wakeWriter.run();
        Sender ender = (_, outcome) -> {
            boolean isOwed = outcome == NoticeOutcome.UNSAVED;
            if (kept != null) {
                if (isOwed && event.kind().isEvent()) {
                    open.noteKept(event);
                }
                kept.end(!isOwed);
            } else if (isOwed) {
                noteLoss(event);
            }
            waiter.accept(isOwed && (wasKept || kept != null) ? NoticeOutcome.SPOOLED : outcome);
        };
        committers.submit(event, ender, 0);
    }

    private void forget(KeptShare share, @Nullable Notice forwarded) {
        if (forwarded != null) {
            open.noteForwarded(forwarded);
            if (share == KeptShare.RESERVE) {
                leaveReserve(forwarded);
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
        KeptFiles.Ending kept = files.add(share, event.bid().shard(), payload, labelOf(event));
        return kept != null ? kept : addToReserve(event, payload);
    }

    private KeptFiles.@Nullable Ending addToReserve(Notice event, byte[] payload) {
        KeptFiles.Ending kept = reservedBySource.merge(Source.of(event), 1, Integer::sum) > FEW
                ? null
                : files.add(KeptShare.RESERVE, event.bid().shard(), payload, labelOf(event));
        if (kept == null) {
            leaveReserve(event);
            return null;
        }
        return isSettled -> {
            if (isSettled) {
                leaveReserve(event);
            }
            kept.end(isSettled);
        };
    }

    private void leaveReserve(Notice event) {
        reservedBySource.computeIfPresent(Source.of(event), (_, count) -> count == 1 ? null : count - 1);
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

    private static long labelOf(Notice event) {
        return event.kind() == Notice.Kind.ADDITION ? Addition.of(event).audience() : KeptFiles.NO_LABEL;
    }

    private static byte[] wordOfLoss(long audience) {
        return bytesOf(Addition.lostBy(audience).into(new NoticeFields()).notice());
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
