package org.tamberlane.escrow.quorum;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.message.LoggedMembers;
import org.tamberlane.escrow.message.QuorumMessage.PermitQuery;
import org.tamberlane.escrow.message.QuorumMessage.PermitVote;
import org.tamberlane.escrow.message.Stops;

/**
 * A broker's standing poll of one shard's replicas. Their votes say how long its bidders may bid, and which replica to
 * send the leader's messages to. Times are the broker's monotonic clock.
 */
public final class PermitPoll {
    static final long ASK_NANOS = 150 * Terms.NANOS_PER_MILLI;

    /** While every vote is for a full permit, which then has time to spare. */
    private static final long CALM_ASK_NANOS = 250 * Terms.NANOS_PER_MILLI;

    private static final long PERMIT_NANOS = Terms.PERMIT_MILLIS * Terms.NANOS_PER_MILLI;
    /** The furthest replica's latest vote is up to 400 ms old. */
    private static final long FRESH_NANOS = 600 * Terms.NANOS_PER_MILLI;

    private static final int REMEMBERED_QUERIES = (int) (PERMIT_NANOS / ASK_NANOS);

    static {
        long tripNanos = Terms.ROUND_TRIP_MILLIS * Terms.NANOS_PER_MILLI;
        long lowNanos = Terms.LOW_PERMIT_MILLIS * Terms.NANOS_PER_MILLI;
        Terms.requireWithin("the next vote", FRESH_NANOS, CALM_ASK_NANOS, tripNanos);
        // Or a bidder at a far broker would look for another while all is well.
        Terms.requireWithin("the next permit", PERMIT_NANOS - lowNanos, CALM_ASK_NANOS, 2 * tripNanos);
    }

    /** A replica's latest vote. */
    public record Ballot(String replica, PermitVote vote, long askedNanos, long heardNanos) {
        long untilNanos() {
            return askedNanos + Math.min(vote.permitNanos(), PERMIT_NANOS);
        }

        boolean leads() {
            return vote.route() == PermitVote.Route.LEADS;
        }

        boolean isBetterWayThan(Ballot other, @Nullable String present) {
            if (vote.term() != other.vote.term()) {
                return vote.term() > other.vote.term();
            }
            if (leads() != other.leads()) {
                return leads();
            }
            boolean isNearer = heardNanos - askedNanos < other.heardNanos - other.askedNanos;
            return replica.equals(present) || (isNearer && !other.replica.equals(present));
        }

        boolean isFresh(long nowNanos) {
            return nowNanos - askedNanos < FRESH_NANOS;
        }

        /** Whether the log, as of then, and the voter's embargoes leave no edit out between them. */
        boolean covers(long loggedNanos) {
            return heardNanos - loggedNanos <= vote.coveredNanos();
        }
    }

    private final int shard;
    private final Supplier<List<String>> replicas;
    private final Long2LongLinkedOpenHashMap askedNanosById = new Long2LongLinkedOpenHashMap();
    private final Map<String, Ballot> ballotByReplica = new LinkedHashMap<>();
    private final NewestMembers members = new NewestMembers();

    private boolean knowsMembers;
    private boolean hasDoubted;
    private long nextId;
    private long askedNanos;

    /** The first id is random, so that votes meant for an earlier process match nothing. */
    public PermitPoll(int shard, Supplier<List<String>> replicas, long firstId, long nowNanos) {
        this.replicas = replicas;

        this.shard = shard;
        this.nextId = firstId;
        this.askedNanos = nowNanos - ASK_NANOS;
    }

    /** The query for every replica, if one is due. */
    public @Nullable PermitQuery ask(FeedPosition applied, long nowNanos) {
        long waitedNanos = nowNanos - askedNanos;
        if (waitedNanos < ASK_NANOS || (waitedNanos < CALM_ASK_NANOS && isCalm(nowNanos))) {
            return null;
        }
        ballotByReplica.values().removeIf(ballot -> nowNanos - ballot.askedNanos >= PERMIT_NANOS);
        askedNanos = nowNanos;
        askedNanosById.put(nextId, nowNanos);
        if (askedNanosById.size() > REMEMBERED_QUERIES) {
            askedNanosById.removeFirstLong();
        }
        return new PermitQuery(shard, nextId++, applied, members.newest());
    }

    public void hear(String replica, PermitVote vote, long nowNanos) {
        if (askedNanosById.containsKey(vote.query()) && isCredible(vote.logged())) {
            members.hear(vote.logged(), nowNanos);
            long asked = askedNanosById.get(vote.query());
            Ballot last = ballotByReplica.get(replica);
            if (last == null || asked - last.askedNanos > 0) {
                ballotByReplica.put(replica, new Ballot(replica, vote, asked, nowNanos));
            }
        }
    }

    /** Once it has believed one list of members, it can tell an older one by itself. */
    private boolean isCredible(@Nullable LoggedMembers logged) {
        knowsMembers = knowsMembers || (logged != null && logged.answersFor(replicas.get()));
        hasDoubted |= !knowsMembers && logged != null;
        return knowsMembers || logged == null;
    }

    public boolean doubtsSoleMember() {
        return hasDoubted && !knowsMembers;
    }

    /**
     * Until when a majority lets bidders bid, for all but what is {@link #embargoed} or among the {@link #stops}. It may have passed.
     *
     * @param loggedNanos when the broker sent the newest renewal whose reply it has applied
     */
    public long untilNanos(long loggedNanos) {
        return agreedUntilNanos(loggedNanos, Ballot::untilNanos);
    }

    /** The same, were it not for the embargoes. */
    public long heardUntilNanos(long loggedNanos) {
        return agreedUntilNanos(loggedNanos, ballot -> ballot.askedNanos + PERMIT_NANOS);
    }

    private long agreedUntilNanos(long loggedNanos, ToLongFunction<Ballot> untilNanos) {
        List<List<String>> memberLists = memberLists();
        long best = loggedNanos;
        for (Ballot candidate : ballotByReplica.values()) {
            long until = untilNanos.applyAsLong(candidate);
            if (until - best > 0
                    && isMajority(
                            memberLists,
                            ballot -> ballot.covers(loggedNanos) && untilNanos.applyAsLong(ballot) - until >= 0)) {
                best = until;
            }
        }
        return best;
    }

    /** One replica's word is enough to stop a campaign, and the nearest one's comes soonest. */
    public List<Integer> embargoed(int campaignCount) {
        Set<Integer> all = new LinkedHashSet<>();
        for (Ballot ballot : ballotByReplica.values()) {
            all.addAll(ballot.vote.embargoed());
            for (int campaign = ballot.vote.embargoedFrom(); campaign < campaignCount; campaign++) {
                all.add(campaign);
            }
        }
        return List.copyOf(all);
    }

    /** The same for regions and exchanges. */
    public Stops stops() {
        Stops all = Stops.NONE;
        for (Ballot ballot : ballotByReplica.values()) {
            all = all.and(ballot.vote.stops());
        }
        return all;
    }

    public boolean hears(String replica, long nowNanos) {
        Ballot ballot = ballotByReplica.get(replica);
        return ballot != null && ballot.isFresh(nowNanos);
    }

    /** The newest term's leader if it answers. Otherwise a replica that reaches it: the present one, or the nearest. */
    public Optional<Ballot> wayToLeader(@Nullable String present, long nowNanos) {
        Ballot best = null;
        for (Ballot ballot : ballotByReplica.values()) {
            if (isWay(ballot, nowNanos) && (best == null || ballot.isBetterWayThan(best, present))) {
                best = ballot;
            }
        }
        return Optional.ofNullable(best);
    }

    private boolean isWay(Ballot ballot, long nowNanos) {
        return ballot.isFresh(nowNanos)
                && ballot.vote.route() != PermitVote.Route.NONE
                && !isOutnumbered(ballot)
                && !(ballot.leads() && members.hasSuperseded(ballot.vote.logged()));
    }

    /** Whether more voters belong to another ledger than to this one's. Its leader's reply would end the broker. */
    private boolean isOutnumbered(Ballot ballot) {
        LoggedMembers own = ballot.vote.logged();
        int lead = 0;
        for (Ballot other : ballotByReplica.values()) {
            LoggedMembers theirs = other.vote.logged();
            if (own != null && theirs != null) {
                lead += own.epoch() == theirs.epoch() ? 1 : -1;
            }
        }
        return lead < 0;
    }

    private boolean isCalm(long nowNanos) {
        for (Ballot ballot : ballotByReplica.values()) {
            PermitVote vote = ballot.vote;
            if (!ballot.isFresh(nowNanos)
                    || vote.permitNanos() < PERMIT_NANOS
                    || !vote.embargoed().isEmpty()
                    || !vote.stops().equals(Stops.NONE)
                    || vote.route() == PermitVote.Route.NONE) {
                return false;
            }
        }
        return !ballotByReplica.isEmpty();
    }

    private List<List<String>> memberLists() {
        List<List<String>> all = new ArrayList<>();
        for (Ballot ballot : ballotByReplica.values()) {
            for (List<String> required : members.required(ballot.vote.memberLists(), ballot.vote.logged())) {
                if (!all.contains(required)) {
                    all.add(required);
                }
            }
        }
        return all;
    }

    private boolean isMajority(List<List<String>> memberLists, Predicate<Ballot> agrees) {
        return Majorities.agree(memberLists, replica -> {
            Ballot ballot = ballotByReplica.get(replica);
            return ballot != null && agrees.test(ballot);
        });
    }
}
