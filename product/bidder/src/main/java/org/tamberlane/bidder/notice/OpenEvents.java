package org.tamberlane.bidder.notice;

import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;

/**
 * The clicks and conversions that the ledger has yet to answer, so that their repeats take no place and no room. It remembers no
 * answer, since a restore may undo one. Any thread may use it.
 */
final class OpenEvents {
    /** One that is forgotten is only kept twice. */
    private static final int MOST_KEPT = 20_000;

    /** It has a conversion's ref, and not its value. */
    private record Key(Notice.Kind kind, Bid bid) {
        Key(Notice event) {
            this(event.kind(), event.bid());
        }
    }

    /** No more than the committers have places for. */
    private final Map<Key, List<Consumer<NoticeOutcome>>> waitersByEvent = new HashMap<>();

    private final Map<Key, Boolean> kept = CacheBuilder.newBuilder()
            .maximumSize(MOST_KEPT)
            .<Key, Boolean>build()
            .asMap();

    /** Returns true if it is the first to wait, which must then send it, and call {@link #answer}. */
    synchronized boolean await(Notice event, Consumer<NoticeOutcome> waiter) {
        var waiters = waitersByEvent.computeIfAbsent(new Key(event), _ -> new ArrayList<>());
        waiters.add(waiter);
        return waiters.size() == 1;
    }

    void answer(Notice event, NoticeOutcome outcome) {
        takeWaiters(event).forEach(waiter -> waiter.accept(outcome));
    }

    boolean isKept(Notice event) {
        return kept.containsKey(new Key(event));
    }

    /** Call it before the event can be forwarded. */
    void noteKept(Notice event) {
        kept.put(new Key(event), true);
    }

    void noteForwarded(Notice event) {
        kept.remove(new Key(event));
    }

    void forgetKept() {
        kept.clear();
    }

    private synchronized List<Consumer<NoticeOutcome>> takeWaiters(Notice event) {
        return Objects.requireNonNull(waitersByEvent.remove(new Key(event)));
    }
}
