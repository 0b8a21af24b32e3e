package org.tamberlane.books.command;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.BooksSettings;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.message.Message.Notices;
import org.tamberlane.escrow.message.Message.Open;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.message.Stops;

/** One change to a shard's books. A log entry is a list of them. Each but {@link Restore} is harmless to repeat. */
public sealed interface Command {
    /** An admin's command with any other key is applied once, however often it is logged. */
    long NO_KEY = 0;

    /**
     * Advances ledger time, unless another step has moved it from {@code fromMillis} first.
     *
     * @param afterGap time has passed that no step covers, as in an election
     */
    record Step(long fromMillis, long byMillis, boolean afterGap) implements Command {
        public static final long LONGEST_MILLIS = 1_000;

        public Step(long fromMillis, long byMillis) {
            this(fromMillis, byMillis, false);
        }
    }

    /**
     * One replica's wall time, which each logs every second.
     *
     * @param members the names of all the shard's replicas, a majority of which must pass a midnight
     * @param settings those in the replica's fleet file, which apply once a majority has them
     */
    record WallTime(
            String replica,
            long wallMillis,
            List<String> members,
            @Nullable BooksSettings settings) implements Command {
        public WallTime(String replica, long wallMillis, List<String> members) {
            this(replica, wallMillis, members, null);
        }
    }

    /** Sets the settings without a vote. Stored logs have it, from when the leader's file decided. */
    record Configure(BooksSettings settings) implements Command {}

    /** Opens a lease. The answer goes to {@code peer}. */
    record OpenLease(String peer, Open open) implements Command {}

    /** Renews a lease, with the grants that the pacer proposes for it. The answer goes to {@code peer}. */
    record Renew(String peer, Renewal renewal, List<Allotment> allotments) implements Command {}

    /** The pacer tells holders whether to give back idle money. It moves none itself. */
    record MarkScarce(int campaign, int generation, boolean scarce) implements Command {}

    /** The pacer tells holders how many bids to keep ready. It moves no money either. */
    record SetStanding(int campaign, int generation, Standing standing) implements Command {}

    /** The pacer notes where a day's plan stands, for the next leader and for readers. */
    record MarkPlan(int campaign, int epochDay, PlanMark mark) implements Command {}

    /** The pacer starts a plan again that began at a wall time which has not come, since the clocks were ahead. */
    record RestartPlan(int campaign) implements Command {}

    /** The pacer calls back all of a generation's money that is not yet bid, as a cut does. */
    record Recall(int campaign, int generation) implements Command {}

    /**
     * Records wins and final losses. The receipts go to {@code peer}.
     *
     * @param findings one for each forwarded win that is past the horizon, or else the batch gets no answer
     */
    record Settle(String peer, Notices notices, List<Finding> findings) implements Command {
        public Settle(String peer, Notices notices) {
            this(peer, notices, List.of());
        }
    }

    /** Keeps money held for a bidder's uncommitted wins. */
    record Keep(Claims claims) implements Command {}

    /**
     * Writes campaigns, each on its own merits. The result is {@link Result.Edited} or {@link Result.Late}.
     *
     * @param zones the rules of every time zone that the campaigns name
     */
    record Edit(String actor, List<CampaignWrite> writes, List<Zone> zones, long key, Freshness freshness)
            implements Command {
        public Edit(String actor, List<CampaignWrite> writes, List<Zone> zones) {
            this(actor, writes, zones, NO_KEY, Freshness.ANY);
        }

        public Edit with(Freshness newFreshness) {
            return new Edit(actor, writes, zones, key, newFreshness);
        }

        public Edit withKey(long newKey) {
            return new Edit(actor, writes, zones, newKey, freshness);
        }

        /** With the rules of the node that proposes it. The books may have those of a zone that it lacks. */
        public Edit(String actor, List<CampaignWrite> writes) {
            this(
                    actor,
                    writes,
                    writes.stream()
                            .map(write -> write.campaign().outline().offer().zoneName())
                            .distinct()
                            .flatMap(name -> Zone.onThisNode(name).stream())
                            .toList());
        }
    }

    /** Counts a bidder's bids, to find the exchanges whose notices have stopped. */
    record CountBids(Message.BidsSent sent) implements Command {}

    /** Replaces time zones' rules with newer ones. A day that has begun keeps its end. */
    record LearnZones(List<Zone> zones) implements Command {}

    /**
     * Stops or resumes bidding in one scope, and leaves the others as they are.
     *
     * @param name the region or exchange; ignored for everything
     * @param after a start ends only the {@link Turn} of this number, unless it is {@link #ANY_TURN}
     */
    record Switch(Scope scope, String name, boolean stopped, long key, long after) implements Command {
        public static final long ANY_TURN = -1;

        public Switch(Scope scope, String name, boolean stopped, long key) {
            this(scope, name, stopped, key, ANY_TURN);
        }

        public Switch(Scope scope, String name, boolean stopped) {
            this(scope, name, stopped, NO_KEY);
        }

        public Switch withKey(long newKey) {
            return new Switch(scope, name, stopped, newKey, after);
        }

        public Switch onlyAfter(long number) {
            return new Switch(scope, name, stopped, key, number);
        }

        public Turn.Id id() {
            return new Turn.Id(scope, scope == Scope.REGION || scope == Scope.EXCHANGE ? name : "");
        }

        public enum Scope {
            EVERYTHING,
            REGION,
            EXCHANGE,
            /** Everything in one shard, which stops itself after a failed command. No other shard copies it. */
            SHARD
        }

        public Stops applyTo(Stops stops) {
            return switch (scope) {
                case EVERYTHING, SHARD -> new Stops(stopped, stops.regions(), stops.exchanges());
                case REGION -> new Stops(stops.everything(), applyTo(stops.regions()), stops.exchanges());
                case EXCHANGE -> new Stops(stops.everything(), stops.regions(), applyTo(stops.exchanges()));
            };
        }

        private List<String> applyTo(List<String> names) {
            SortedSet<String> changed = new TreeSet<>(names);
            if (stopped) {
                changed.add(name);
            } else {
                changed.remove(name);
            }
            return List.copyOf(changed);
        }
    }

    /** Takes those of another shard's turns that are newer than this one's. The result is {@link Result.Turned}. */
    record CopyTurns(List<Turn> turns) implements Command {}

    /**
     * Starts a new epoch on books that were read from a backup: ends every lease, stops bidding, and moves lease ids,
     * feed sequences and ledger time past any that the lost entries can have used. The result is {@link
     * Result.Restored}.
     *
     * @param wallMillis the time of the restore, and the new epoch's tag
     * @param winLogEnd where the backup's win log ends
     * @param nonce a positive number that the leader draws, which parts two restores of one backup
     */
    record Restore(long wallMillis, long winLogEnd, long nonce) implements Command {
        /** Of a restore that an earlier build logged, whose rules stay in force until the next. */
        public static final long NO_NONCE = 0;

        public Restore(long wallMillis, long winLogEnd) {
            this(wallMillis, winLogEnd, NO_NONCE);
        }
    }

    /** Moves the shard to a newer format for good, once every node knows it. A replica that does not must stop. */
    record Upgrade(int format) implements Command {}
}
