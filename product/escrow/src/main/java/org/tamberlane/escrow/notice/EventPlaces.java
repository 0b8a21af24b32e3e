package org.tamberlane.escrow.notice;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.notice.NoticeCommitter.Sender;
import org.tamberlane.escrow.wire.Format;

/**
 * Bounds the clicks, the conversions and the pixels' additions that await one shard's receipts at a bidder. Anyone who has seen an ad can send them,
 * so a flood of one kind leaves room for the others, and for losses. Any thread may use it.
 */
final class EventPlaces {
    /** Of each kind. With receipts that take half a second, that is 4,000 a second. */
    static final int PLACES = 2_000;

    /** More for additions, which only an audience with under {@link #FEW} waiting may take, so one's flood drops no other's. */
    private static final int RESERVED_PLACES = 1_000;

    private static final int FEW = 200;

    private final Semaphore clicks = new Semaphore(PLACES);
    private final Semaphore conversions = new Semaphore(PLACES);
    private final Semaphore additions = new Semaphore(PLACES);
    private final Semaphore lostAdditions = new Semaphore(PLACES);
    private final Semaphore reserve = new Semaphore(RESERVED_PLACES);
    private final Map<Long, Integer> waitingByAudience = new ConcurrentHashMap<>();

    /** Until the shard is known to have their format, a node on the way might not read them. */
    private volatile boolean isOpen;

    private volatile boolean takesAdditions;
    private volatile boolean takesLostAdditions;

    void follow(LedgerTerms terms) {
        isOpen = terms.format() >= Format.EVENTS;
        takesAdditions = terms.revision() >= Format.LIVE_AUDIENCES_REVISION;
        takesLostAdditions = terms.format() >= Format.FORWARDED_EVENTS;
    }

    /** Null if there is no place. Otherwise, the sender that gives the place back as it is answered. */
    @Nullable
    Sender take(NoticeFields notice, Sender sender) {
        if (notice.kind() == Notice.Kind.ADDITION) {
            Addition addition = Addition.of(notice);
            if (addition.isLost()) {
                return takesLostAdditions ? take(lostAdditions, sender) : null;
            }
            return takesAdditions ? takeForAudience(addition.audience(), sender) : null;
        }
        return isOpen ? take(notice.kind() == Notice.Kind.CLICK ? clicks : conversions, sender) : null;
    }

    private @Nullable Sender takeForAudience(long audience, Sender sender) {
        Sender counted = (ticket, outcome) -> {
            waitingByAudience.computeIfPresent(audience, (_, waiting) -> waiting == 1 ? null : waiting - 1);
            sender.answer(ticket, outcome);
        };
        Sender placed = take(additions, counted);
        if (placed == null && waitingByAudience.getOrDefault(audience, 0) < FEW) {
            placed = take(reserve, counted);
        }
        if (placed != null) {
            waitingByAudience.merge(audience, 1, Integer::sum);
        }
        return placed;
    }

    private static @Nullable Sender take(Semaphore places, Sender sender) {
        if (!places.tryAcquire()) {
            return null;
        }
        return (ticket, outcome) -> {
            places.release();
            sender.answer(ticket, outcome);
        };
    }
}
