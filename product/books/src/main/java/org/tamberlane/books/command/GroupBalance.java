package org.tamberlane.books.command;

import java.util.List;
import java.util.Optional;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How one group's money stands in one shard.
 *
 * @param soundFromVersion no later edit has lowered, added or removed a budget
 * @param today the epoch day in the group's zone, by this shard's wall time
 * @param lines one for each budget that it has: the total, and those of yesterday, today and tomorrow
 */
public record GroupBalance(
        GroupId group, long version, long soundFromVersion, Rounds rounds, int today, Demand demand, List<Line> lines) {
    /** The span of a total budget. That of a daily budget is its epoch day. */
    public static final int LIFETIME = Integer.MAX_VALUE;

    /**
     * One budget, in nano-dollars.
     *
     * @param budget of the whole group
     * @param share within which this shard's members may be granted money
     * @param taken what they have been charged, hold, or had written off for lateness, and their deferred wins
     * @param committed the part of that which is charged or held
     */
    public record Line(int span, long budget, long share, long taken, long committed, long deferred) {
        public long free() {
            return Math.max(0, share - taken);
        }

        /** No grant can carry the taken money above this until the share is raised. */
        public long bound() {
            return Math.max(share, taken);
        }
    }

    /**
     * Where the shard is in the group's rounds.
     *
     * @param newest the highest that it has opened
     * @param nonce that round's, or zero once it has ended
     * @param divided the last that set its shares
     * @param outdated no round up to this one knew of the last edit, joining or restore
     * @param awaitsLostBids whether some shard may still have a member that waits for the bids which a restore lost
     */
    public record Rounds(long newest, long nonce, long divided, long outdated, boolean awaitsLostBids) {
        public static final Rounds NONE = new Rounds(0, 0, 0, 0, false);

        public boolean isOpen() {
            return nonce != 0;
        }

        public static void write(WireWriter out, Rounds rounds) {
            out.number(rounds.newest)
                    .number(rounds.nonce)
                    .number(rounds.divided)
                    .number(rounds.outdated)
                    .flag(rounds.awaitsLostBids);
        }

        public static Rounds read(WireReader in) {
            return new Rounds(in.amount(), in.number(), in.amount(), in.amount(), in.flag());
        }
    }

    /**
     * What the open members have and want, in nano-dollars.
     *
     * @param leastUseful the least that would pay for a bid of one that wants money, or zero if none does
     * @param awaitsLostBids whether any member, open or not, waits for the bids that a restore lost
     * @param leased the part of the held money that no bid is known to have
     */
    public record Demand(
            int openMembers,
            long held,
            long unmet,
            long leastUseful,
            boolean awaitsLostBids,
            boolean defersWins,
            long leased) {}

    public Optional<Line> line(int span) {
        return lines.stream().filter(line -> line.span == span).findAny();
    }

    static void write(WireWriter out, GroupBalance balance) {
        GroupCommand.writeId(out, balance.group).number(balance.version);
        out.record(balance.rounds, Rounds::write).number(balance.today);
        Demand demand = balance.demand;
        out.number(demand.openMembers)
                .number(demand.held)
                .number(demand.unmet)
                .number(demand.leastUseful)
                .flag(demand.awaitsLostBids);
        out.records(
                balance.lines,
                (item, line) -> item.number(line.span)
                        .number(line.budget)
                        .number(line.share)
                        .number(line.taken)
                        .number(line.committed)
                        .number(line.deferred));
        out.flag(demand.defersWins).number(demand.leased).number(balance.soundFromVersion);
    }

    static GroupBalance read(WireReader in) {
        GroupId group = GroupCommand.readId(in);
        long version = in.amount();
        Rounds rounds = in.record(Rounds::read);
        int today = in.index();
        int openMembers = in.index();
        long held = in.amount();
        long unmet = in.amount();
        long leastUseful = in.amount();
        boolean awaitsLostBids = in.flag();
        List<Line> lines = in.records(item -> new Line(
                item.index(),
                item.amount(),
                item.amount(),
                item.amount(),
                item.more() ? item.amount() : 0,
                item.more() ? item.amount() : 0));
        var demand = new Demand(
                openMembers,
                held,
                unmet,
                leastUseful,
                awaitsLostBids,
                in.more() && in.flag(),
                in.more() ? in.amount() : 0);
        return new GroupBalance(group, version, in.more() ? in.amount() : version, rounds, today, demand, lines);
    }
}
