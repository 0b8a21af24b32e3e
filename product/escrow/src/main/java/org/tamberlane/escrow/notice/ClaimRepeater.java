package org.tamberlane.escrow.notice;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.Outbox;

/**
 * Carries each taker's newest claims one step towards the ledger, at a bidder or a broker. Claims get no answer, so they
 * are repeated about as often as a lease is renewed, and each step repeats them for itself: the two may never work at the
 * same moment. One thread uses it.
 */
public final class ClaimRepeater {
    private static final long GAP_NANOS = 100 * Terms.NANOS_PER_MILLI;
    private static final long GAP_PER_ITEM_NANOS = 3 * Terms.NANOS_PER_MILLI;

    /** While the ledger is answering and behind, or lately was, copies would only take its time. New claims come sooner. */
    private static final long BEHIND_GAP_NANOS = 5_000 * Terms.NANOS_PER_MILLI;

    /** For so long after the ledger was behind, its queue may only have moved into its links. */
    private static final long LULL_NANOS = 10_000 * Terms.NANOS_PER_MILLI;

    /** A stamp that moves this far at once ends a silence, in which all may have been lost. */
    private static final long SILENCE_MILLIS = 500;

    /** Behind a slow log or link, stamps come in larger steps. */
    private static final long SLOW_SILENCE_MILLIS = 2_000;

    /** As long as the next step can be silent and still count as connected, and then some. */
    private static final long KEEP_NANOS = 15_000 * Terms.NANOS_PER_MILLI;

    /** So that renewals don't queue behind a whole region's claims. */
    private static final int ITEMS_PER_TICK = 5_000;

    /** Enough for 1,000 bidders' longest. */
    private static final int MOST_ITEMS = 2_000_000;

    private static final int MOST_TAKERS = 2_000;

    private static final class Held {
        final Claims claims;
        final long sinceNanos;
        long dueNanos;

        Held(Claims claims, long nowNanos) {
            this.claims = claims;
            sinceNanos = nowNanos;
            dueNanos = nowNanos;
        }
    }

    private final Outbox outbox;

    /** Those that were sent longest ago come first. */
    private final SequencedMap<Long, Held> byTaker = new LinkedHashMap<>();

    private int items;
    private String lastPeer = "";
    private long lastStampMillis;
    private boolean slow;
    private long behindNanos;

    public ClaimRepeater(Outbox outbox) {
        this.outbox = outbox;
    }

    public void add(Claims claims, long nowNanos) {
        Held old = byTaker.get(claims.taker());
        int more = claims.size() - (old == null ? 0 : old.claims.size());
        boolean wanted = old == null ? byTaker.size() < MOST_TAKERS : old.claims.stampMillis() < claims.stampMillis();
        if (wanted && items + more <= MOST_ITEMS) {
            byTaker.put(claims.taker(), new Held(claims, nowNanos));
            items += more;
        }
    }

    /** @param stampMillis the newest that has come from the ledger */
    public void tick(String peer, long stampMillis, boolean ledgerIsBehind, long nowNanos) {
        behindNanos = ledgerIsBehind ? nowNanos : behindNanos;
        slow = ledgerIsBehind || (slow && nowNanos - behindNanos < LULL_NANOS);
        boolean mayHaveLost = slow
                ? stampMillis - lastStampMillis >= SLOW_SILENCE_MILLIS
                : !peer.equals(lastPeer) || stampMillis - lastStampMillis >= SILENCE_MILLIS;
        lastPeer = peer;
        lastStampMillis = stampMillis;
        if (byTaker.isEmpty()) {
            return;
        }
        int sent = 0;
        for (Held held : List.copyOf(byTaker.values())) {
            Claims claims = held.claims;
            held.dueNanos = mayHaveLost ? nowNanos : held.dueNanos;
            boolean done = nowNanos - held.sinceNanos >= KEEP_NANOS;
            if (!done && sent < ITEMS_PER_TICK && nowNanos - held.dueNanos >= 0) {
                outbox.send(peer, claims);
                sent += claims.size();
                held.dueNanos =
                        nowNanos + (slow ? BEHIND_GAP_NANOS : GAP_NANOS) + (claims.size() - 1) * GAP_PER_ITEM_NANOS;
                byTaker.putLast(claims.taker(), held);
                // A withdrawal is made anew several times, and costs only time if it is lost.
                done = claims.isEmpty();
            }
            if (done) {
                byTaker.remove(claims.taker());
                items -= claims.size();
            }
        }
    }
}
