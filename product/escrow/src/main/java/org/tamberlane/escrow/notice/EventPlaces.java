package org.tamberlane.escrow.notice;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeCommitter.Sender;
import org.tamberlane.escrow.wire.Format;

/**
 * Bounds the clicks, the conversions and the pixels' additions that await one shard's receipts at a bidder. Anyone who has seen an ad can send them,
 * so a flood of one kind leaves room for the others, and for losses. Any thread may use it.
 */
final class EventPlaces {
    /** Of each kind. With receipts that take half a second, that is 4,000 a second. */
    static final int PLACES = 2_000;

    private final Semaphore clicks = new Semaphore(PLACES);
    private final Semaphore conversions = new Semaphore(PLACES);
    private final Semaphore additions = new Semaphore(PLACES);

    /** Until the shard is known to have their format, a node on the way might not read them. */
    private volatile boolean isOpen;

    private volatile boolean takesAdditions;

    void follow(LedgerTerms terms) {
        isOpen = terms.format() >= Format.EVENTS;
        takesAdditions = terms.revision() >= Format.LIVE_AUDIENCES_REVISION;
    }

    /** Null if there is no place. Otherwise, the sender that gives the place back as it is answered. */
    @Nullable
    Sender take(Notice.Kind kind, Sender sender) {
        boolean isAddition = kind == Notice.Kind.ADDITION;
        Semaphore places = isAddition ? additions : kind == Notice.Kind.CLICK ? clicks : conversions;
        if (!(isAddition ? takesAdditions : isOpen) || !places.tryAcquire()) {
            return null;
        }
        return (ticket, outcome) -> {
            places.release();
            sender.answer(ticket, outcome);
        };
    }
}
