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

    /** More of each, which only a campaign or audience with under {@link #FEW} waiting may take, so one's flood holds up no other's. */
    private static final int RESERVED_PLACES = 1_000;

    private static final int FEW = 200;

    private final Pool clicks = new Pool();
    private final Pool conversions = new Pool();
    private final Pool additions = new Pool();
    private final Pool lostAdditions = new Pool();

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
                return takesLostAdditions ? lostAdditions.take(addition.audience(), sender) : null;
            }
            return takesAdditions ? additions.take(addition.audience(), sender) : null;
        }
        return isOpen
                ? (notice.kind() == Notice.Kind.CLICK ? clicks : conversions).take(notice.campaign(), sender)
                : null;
    }

    private static final class Pool {
        private final Semaphore shared = new Semaphore(PLACES);
        private final Semaphore reserve = new Semaphore(RESERVED_PLACES);
        private final Map<Long, Integer> waitingByOwner = new ConcurrentHashMap<>();

        @Nullable
        Sender take(long owner, Sender sender) {
            boolean isShared = shared.tryAcquire();
            if (!isShared && !(waitingByOwner.getOrDefault(owner, 0) < FEW && reserve.tryAcquire())) {
                return null;
            }
            waitingByOwner.merge(owner, 1, Integer::sum);
            return (ticket, outcome) -> {
                (isShared ? shared : reserve).release();
                waitingByOwner.computeIfPresent(owner, (_, waiting) -> waiting == 1 ? null : waiting - 1);
                sender.answer(ticket, outcome);
            };
        }
    }
}
