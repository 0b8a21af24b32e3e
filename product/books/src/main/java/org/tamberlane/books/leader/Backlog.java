package org.tamberlane.books.leader;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.message.LeaseMessage.Open;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.NoticeMessage.BidsSent;
import org.tamberlane.escrow.message.NoticeMessage.Claims;

/**
 * The brokers' messages that wait for a log entry. It is bounded, and drops what does not fit: senders
 * repeat whatever gets no answer.
 */
final class Backlog {
    private static final int MOST_OPENS = 1_000;
    private static final int MOST_TAKERS = 2_000;
    private static final int REPORTS_PER_ENTRY = 10_000;

    /** Of each message of claims, however full the log. They are those of the smallest accounts. */
    private static final int LEAST_NAMES = 64;

    private final List<LeaseCommand.OpenLease> opens = new ArrayList<>();
    private final Long2ObjectLinkedOpenHashMap<LeaseCommand.Renew> renewalByLease =
            new Long2ObjectLinkedOpenHashMap<>();
    private final SequencedMap<Long, Claims> claimsByTaker = new LinkedHashMap<>();
    private final List<NoticeCommand.CountBids> counts = new ArrayList<>();
    private final LongLinkedOpenHashSet latestCountIds = new LongLinkedOpenHashSet();
    private final NeededClaims neededClaims;
    final NoticeBacklog notices;

    /** How many notices may go before the next claims, which so take half of a full log at most. */
    private int noticesFirst;

    Backlog(ShardState state) {
        notices = new NoticeBacklog(state);
        neededClaims = new NeededClaims(state);
    }

    void add(String peer, Open open) {
        if (opens.size() < MOST_OPENS) {
            opens.add(new LeaseCommand.OpenLease(peer, open));
        }
    }

    /** A renewal repeats all that is unacknowledged, so only a lease's newest needs to be logged. */
    void add(String peer, Renewal renewal) {
        LeaseCommand.Renew waiting = renewalByLease.get(renewal.lease());
        if (waiting == null || waiting.renewal().sequence() < renewal.sequence()) {
            renewalByLease.put(renewal.lease(), new LeaseCommand.Renew(peer, renewal, List.of()));
        }
    }

    /** Only a taker's newest count. */
    void add(Claims claims) {
        boolean hasRoom = claimsByTaker.size() < MOST_TAKERS || claimsByTaker.containsKey(claims.taker());
        if (hasRoom && neededClaims.admit(claims)) {
            claimsByTaker.merge(
                    claims.taker(), claims, BinaryOperator.maxBy(Comparator.comparingLong(Claims::stampMillis)));
        }
    }

    /** These wait for an entry that something else calls for. */
    void add(BidsSent sent) {
        if (counts.size() < MOST_TAKERS && latestCountIds.add(sent.id())) {
            counts.add(new NoticeCommand.CountBids(sent));
            if (latestCountIds.size() > MOST_TAKERS) {
                latestCountIds.removeFirstLong();
            }
        }
    }

    boolean isEmpty() {
        return opens.isEmpty() && claimsByTaker.isEmpty() && renewalByLease.isEmpty() && notices.isEmpty();
    }

    boolean hasWinsOrRenewals() {
        return notices.hasWins() || !renewalByLease.isEmpty();
    }

    /**
     * Moves one entry's worth to a list, and returns how much of the window that takes. Notices come before renewals, so that
     * the money they free can be granted. Renewals never wait for the window: brokers size their reports by their own.
     */
    int drainTo(List<Command> entry, EntryFlow flow, boolean holdsEvents, UnaryOperator<LeaseCommand.Renew> addGrants) {
        entry.addAll(opens);
        opens.clear();
        entry.addAll(counts);
        counts.clear();
        int claimed = 0;
        boolean claimsTurn = noticesFirst == 0 || !notices.hasWins();
        // Nothing is applied while names are looked up. Past the log's pace they would keep those very wins waiting.
        int namesLeft = notices.waitingWins() > flow.winRoom() ? flow.winRoom() : Integer.MAX_VALUE;
        while (claimsTurn && claimed < flow.winRoom() && !claimsByTaker.isEmpty()) {
            Claims named = claimsByTaker.pollFirstEntry().getValue();
            Claims claims = neededClaims.cutDown(named, Math.max(LEAST_NAMES, namesLeft));
            namesLeft = Math.max(0, namesLeft - named.bids().size());
            entry.add(new NoticeCommand.Keep(claims));
            claimed += claims.size();
        }
        int settled = notices.drainTo(entry, flow.winRoom() - claimed, flow.lossRoom() - claimed, holdsEvents);
        notices.countLag(flow.isQueuing());
        noticesFirst = Math.max(0, (claimsTurn ? claimed : noticesFirst) - settled);
        for (int taken = 0; taken < REPORTS_PER_ENTRY && !renewalByLease.isEmpty(); ) {
            LeaseCommand.Renew renew = addGrants.apply(renewalByLease.removeFirst());
            entry.add(renew);
            taken += renew.renewal().reports().size();
        }
        return claimed + settled;
    }
}
