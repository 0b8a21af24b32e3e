package org.tamberlane.bidder.bid;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.NoBidReason;
import org.tamberlane.auction.Supposition;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.text.Output;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.http.Postponed;

/**
 * One thread's answers that wait, with their money, for the profiles that may confirm them. Each goes with its request's ticket.
 * Whatever becomes of that request, the money of a draft that was not sent goes back when it has been resumed.
 */
final class Drafts implements Postponed {
    /** A larger answer is made again, so that no draft pins much memory. */
    static final int MOST_BYTES = 16 * 1024;

    private static final int USUALLY_WAITING = 512;

    static final class Draft {
        Supposition supposition = new Supposition();

        /** Those of the settings that it was made under. Null if the request has to wait without an answer. */
        @Nullable
        NoticeUrls urls;

        Reservations.@Nullable Held money;
        int bids;
        NoBidReason reason = NoBidReason.NO_PROFILE;
        long sendByNanos;
        final Output.Plain body = new Output.Plain();
        final JsonOutput lines = new JsonOutput();

        Reservations.@Nullable Held takeMoney() {
            Reservations.Held taken = money;
            money = null;
            return taken;
        }
    }

    private final Reservations reservations;
    private final Int2ObjectOpenHashMap<Draft> byTicket = new Int2ObjectOpenHashMap<>(USUALLY_WAITING);
    private final ArrayDeque<Draft> spare = new ArrayDeque<>();
    private volatile @Nullable Postponed worker;
    private @Nullable Draft resumed;
    private int resumedTicket;

    Drafts(Reservations reservations) {
        this.reservations = reservations;
    }

    /** Returns what to resume that worker's requests through. */
    @SuppressWarnings("ReferenceEquality")
    Postponed of(Postponed requests) {
        if (worker != requests) {
            worker = requests;
        }
        return this;
    }

    /** An empty one. */
    Draft add(int ticket) {
        Draft draft = spare.isEmpty() ? new Draft() : spare.removeLast();
        release(byTicket.put(ticket, draft));
        return draft;
    }

    /** Null unless the request with this ticket is being resumed. */
    @Nullable
    Draft resumed(int ticket) {
        return ticket == resumedTicket ? resumed : null;
    }

    @Override
    public void resume(int ticket) {
        resumedTicket = ticket;
        resumed = byTicket.remove(ticket);
        try {
            Objects.requireNonNull(worker).resume(ticket);
        } finally {
            release(resumed);
            resumed = null;
        }
    }

    @Override
    public void wake() {
        Objects.requireNonNull(worker).wake();
    }

    private void release(@Nullable Draft draft) {
        if (draft != null) {
            reservations.settle(draft.takeMoney(), false);
            draft.supposition.clear();
            draft.urls = null;
            if (spare.size() < USUALLY_WAITING) {
                spare.add(draft);
            }
        }
    }
}
