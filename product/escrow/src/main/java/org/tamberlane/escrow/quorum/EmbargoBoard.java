package org.tamberlane.escrow.quorum;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.message.QuorumMessage.Embargo;
import org.tamberlane.escrow.message.QuorumMessage.PermitQuery;
import org.tamberlane.escrow.message.QuorumMessage.PermitVote;
import org.tamberlane.escrow.message.Stops;

/**
 * The edits that one replica has lately been told of, committed or not, and its votes on brokers' permits. It is kept in
 * memory only, so each vote says how far back it goes. Anything older reaches the broker through the log. Safe for any thread.
 */
final class EmbargoBoard {
    private static final long PERMIT_NANOS = Terms.PERMIT_MILLIS * Terms.NANOS_PER_MILLI;
    /** An edit may commit this long after a replica last heard of it, or its sender tells the replica again. */
    static final long MARGIN_NANOS = 1_000 * Terms.NANOS_PER_MILLI;

    static final long MEMORY_NANOS = Terms.BROKER_PERMIT_MILLIS * Terms.NANOS_PER_MILLI + MARGIN_NANOS;
    /**
     * An edit that is not urgent only keeps permits from growing, for this long. By then a broker has it from the log, or
     * gives up the campaign, region or exchange to keep the others.
     */
    private static final long PATIENCE_NANOS = 800 * Terms.NANOS_PER_MILLI;

    static {
        // The next vote names what is embargoed, and must reach the bidder while the permit that did not grow still
        // runs.
        long tripNanos = Terms.ROUND_TRIP_MILLIS * Terms.NANOS_PER_MILLI;
        Terms.requireWithin(
                "naming what is embargoed", PERMIT_NANOS, PATIENCE_NANOS, PermitPoll.ASK_NANOS, 2 * tripNanos);
    }

    private record Entry(Embargo embargo, long firstNanos, long lastNanos) {
        Place place() {
            FeedPosition settledAt = embargo.settledAt();
            return new Place(
                    settledAt == null || settledAt.stampMillis() > 0 ? Long.MAX_VALUE : settledAt.listing(),
                    embargo.id());
        }
    }

    /** An embargo can't concern a broker that has this listing. */
    private record Place(long listing, long id) {}

    /** The one heard longest ago is first. */
    private final SequencedMap<Long, Entry> entryById = new LinkedHashMap<>();

    /** So that a vote visits the few embargoes that its broker may lack, and not the thousands of a stream of edits. */
    private final NavigableMap<Place, Entry> entryByPlace =
            new TreeMap<>(Comparator.comparingLong(Place::listing).thenComparingLong(Place::id));

    private final Map<List<String>, Long> lastNanosByMembers = new LinkedHashMap<>();
    private final long startNanos;

    EmbargoBoard(long nowNanos) {
        startNanos = nowNanos;
    }

    /** Returns when the board first had the embargo, from which its votes count the embargo's age. */
    synchronized long note(Embargo embargo, long nowNanos) {
        forgetOld(nowNanos);
        Entry known = entryById.get(embargo.id());
        Entry entry = known == null
                ? new Entry(embargo, nowNanos, nowNanos)
                : new Entry(known.embargo.settledAt() == null ? embargo : known.embargo, known.firstNanos, nowNanos);
        if (known != null) {
            entryByPlace.remove(known.place());
        }
        entryById.putLast(embargo.id(), entry);
        entryByPlace.put(entry.place(), entry);
        return known == null ? nowNanos : known.firstNanos;
    }

    synchronized PermitVote vote(PermitQuery query, ReplicaView view, PermitVote.Route route, long nowNanos) {
        forgetOld(nowNanos);
        long permitNanos = PERMIT_NANOS;
        List<Integer> embargoed = new ArrayList<>();
        int embargoedFrom = Embargo.EVERY_CAMPAIGN;
        Stops stops = Stops.NONE;
        var reached = new Place(Math.min(query.applied().listing(), Long.MAX_VALUE - 1), Long.MAX_VALUE);
        for (Entry entry : entryByPlace.tailMap(reached, false).values()) {
            Embargo embargo = entry.embargo;
            FeedPosition settledAt = embargo.settledAt();
            if (settledAt != null && query.applied().reaches(settledAt)) {
                continue;
            }
            long ageNanos = nowNanos - entry.firstNanos;
            boolean isDue = embargo.urgent() || ageNanos >= PATIENCE_NANOS;
            if (isDue && embargo.campaign() != Embargo.EVERY_CAMPAIGN) {
                embargoed.add(embargo.campaign());
                embargoedFrom = embargo.andNewer() ? Math.min(embargoedFrom, embargo.campaign()) : embargoedFrom;
            } else if (isDue && !embargo.only().everything()) {
                stops = stops.and(embargo.only());
            } else {
                permitNanos = Math.min(permitNanos, Math.max(0, PERMIT_NANOS - ageNanos));
            }
        }
        long coveredNanos = Math.min(nowNanos - startNanos, MEMORY_NANOS) - MARGIN_NANOS;
        return new PermitVote(
                query.shard(),
                query.id(),
                permitNanos,
                coveredNanos,
                embargoed,
                memberLists(view, nowNanos),
                view.term(),
                route,
                embargoedFrom,
                stops,
                view.logged());
    }

    /** Every list of members that this replica has had for as far back as the board goes. */
    synchronized List<List<String>> memberLists(ReplicaView view, long nowNanos) {
        if (!view.members().isEmpty()) {
            lastNanosByMembers.put(view.members(), nowNanos);
        }
        lastNanosByMembers.values().removeIf(lastNanos -> nowNanos - lastNanos >= MEMORY_NANOS);
        return List.copyOf(lastNanosByMembers.keySet());
    }

    List<String> everyMember(ReplicaView view, long nowNanos) {
        List<List<String>> lists = memberLists(view, nowNanos);
        return lists.size() == 1
                ? lists.getFirst()
                : lists.stream().flatMap(List::stream).distinct().toList();
    }

    private void forgetOld(long nowNanos) {
        while (!entryById.isEmpty() && nowNanos - entryById.firstEntry().getValue().lastNanos >= MEMORY_NANOS) {
            entryByPlace.remove(entryById.pollFirstEntry().getValue().place());
        }
    }
}
