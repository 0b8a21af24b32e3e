package org.tamberlane.books.leader;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.tamberlane.books.command.Command;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.message.Message.Notices;
import org.tamberlane.escrow.message.Message.Open;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.MessageLimits;

/**
 * The brokers' messages that wait for a log entry. It is bounded, and drops what does not fit, losses first: senders
 * repeat whatever gets no answer.
 */
final class Backlog {
    private static final int MOST_OPENS = 1_000;
    private static final int MOST_TAKERS = 2_000;
    private static final int MOST_NOTICES = 200_000;
    private static final int MOST_NOTICES_BEFORE_SHEDDING_LOSSES = 50_000;

    private static final int ROOM_KEPT_FOR_WINS = 15_000;
    private static final int NOTICES_PER_ENTRY = 15_000;
    private static final int REPORTS_PER_ENTRY = 10_000;
    private static final int CLAIMS_PER_ENTRY = 10_000;

    private final List<Command.OpenLease> opens = new ArrayList<>();
    private final Long2ObjectLinkedOpenHashMap<Command.Renew> renewalByLease = new Long2ObjectLinkedOpenHashMap<>();
    private final SequencedMap<Long, Claims> claimsByTaker = new LinkedHashMap<>();
    private final Deque<Command.Settle> wins = new ArrayDeque<>();
    private final Deque<Command.Settle> losses = new ArrayDeque<>();
    private int notices;
    private long noticeBytesInEntry;

    void add(String peer, Open open) {
        if (opens.size() < MOST_OPENS) {
            opens.add(new Command.OpenLease(peer, open));
        }
    }

    /** A renewal repeats all that is unacknowledged, so only a lease's newest needs to be logged. */
    void add(String peer, Renewal renewal) {
        Command.Renew waiting = renewalByLease.get(renewal.lease());
        if (waiting == null || waiting.renewal().sequence() < renewal.sequence()) {
            renewalByLease.put(renewal.lease(), new Command.Renew(peer, renewal, List.of()));
        }
    }

    /** Only a taker's newest count. */
    void add(Claims claims) {
        if (claimsByTaker.size() < MOST_TAKERS || claimsByTaker.containsKey(claims.taker())) {
            claimsByTaker.merge(
                    claims.taker(), claims, BinaryOperator.maxBy(Comparator.comparingLong(Claims::stampMillis)));
        }
    }

    void add(Command.Settle settle) {
        Notices batch = settle.notices();
        boolean onlyLosses = batch.hasOnlyLosses();
        if (notices < (onlyLosses ? MOST_NOTICES_BEFORE_SHEDDING_LOSSES : MOST_NOTICES)) {
            (onlyLosses ? losses : wins).add(settle);
            notices += batch.notices().size();
        }
    }

    /** Puts wins ahead of all others, whatever is waiting. */
    void addFirst(Command.Settle settle) {
        wins.addFirst(settle);
        notices += settle.notices().notices().size();
    }

    boolean isEmpty() {
        return opens.isEmpty()
                && claimsByTaker.isEmpty()
                && renewalByLease.isEmpty()
                && wins.isEmpty()
                && losses.isEmpty();
    }

    boolean hasWinsOrRenewals() {
        return !wins.isEmpty() || !renewalByLease.isEmpty();
    }

    /** Moves one entry's worth to a list. Notices come first, so that the money they free can be granted. */
    void drainTo(List<Command> entry, int noticeRoom, UnaryOperator<Command.Renew> addGrants) {
        entry.addAll(opens);
        opens.clear();
        for (int taken = 0; taken < CLAIMS_PER_ENTRY && !claimsByTaker.isEmpty(); ) {
            Claims claims = claimsByTaker.pollFirstEntry().getValue();
            entry.add(new Command.Keep(claims));
            taken += claims.size();
        }
        int room = Math.min(noticeRoom, NOTICES_PER_ENTRY);
        noticeBytesInEntry = 0;
        room -= take(wins, room, entry);
        take(losses, Math.min(room, noticeRoom - ROOM_KEPT_FOR_WINS), entry);
        for (int taken = 0; taken < REPORTS_PER_ENTRY && !renewalByLease.isEmpty(); ) {
            Command.Renew renew = addGrants.apply(renewalByLease.removeFirst());
            entry.add(renew);
            taken += renew.renewal().reports().size();
        }
    }

    private int take(Deque<Command.Settle> batches, int room, List<Command> entry) {
        int taken = 0;
        while (taken < room && !batches.isEmpty()) {
            long bytes = MessageLimits.bytesOf(batches.element().notices());
            if (noticeBytesInEntry + bytes > MessageLimits.BROKERS_NOTICES_BYTES) {
                break;
            }
            noticeBytesInEntry += bytes;
            Command.Settle batch = batches.remove();
            entry.add(batch);
            taken += batch.notices().notices().size();
        }
        notices -= taken;
        return taken;
    }
}
