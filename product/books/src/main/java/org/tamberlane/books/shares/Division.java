package org.tamberlane.books.shares;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tamberlane.books.command.GroupBalance;

/** How one budget of one group should be divided among the shards, given a balance of each. Amounts are nano-dollars. */
final class Division {
    // What a shard's part of the free money weighs. One with no open member keeps a little, for late wins and new
    // members.
    private static final long IDLE = 1;
    private static final long OPEN = 32;
    private static final long STARVED = 256;

    /** A shard is short once its free money is this many times less than its part. */
    private static final int SHORT_FACTOR = 4;

    private final List<GroupBalance> balances;
    private final List<GroupBalance.Line> lines;
    private final long budget;

    private Division(List<GroupBalance> balances, List<GroupBalance.Line> lines) {
        this.balances = balances;
        this.lines = lines;
        // They differ if an edit came at midnight, and some shards were still on the old day.
        budget = lines.stream().mapToLong(GroupBalance.Line::budget).min().orElseThrow();
    }

    /** One for each budget that all the shards have a line for. */
    static List<Division> of(List<GroupBalance> byShard) {
        List<Division> divisions = new ArrayList<>();
        for (GroupBalance.Line first : byShard.getFirst().lines()) {
            List<GroupBalance.Line> lines = byShard.stream()
                    .flatMap(balance -> balance.line(first.span()).stream())
                    .toList();
            if (lines.size() == byShard.size() && lines.stream().anyMatch(line -> line.budget() < Long.MAX_VALUE)) {
                divisions.add(new Division(byShard, lines));
            }
        }
        return divisions;
    }

    int span() {
        return lines.getFirst().span();
    }

    /** Whether the shards could pass the budget, as after a joining, or one has far less than it should. */
    boolean isDue() {
        long unshared = unshared();
        long[] parts = parts();
        return shards().anyMatch(shard -> {
            GroupBalance.Line line = lines.get(shard);
            long useful = Math.max(1, Math.max(demand(shard).leastUseful(), carried(shard)));
            return line.share() > Math.max(0, line.bound() + unshared)
                    || (line.free() < parts[shard] && awaitsIdleMoney(shard))
                    || (parts[shard] >= useful && line.free() < Math.max(useful, parts[shard] / SHORT_FACTOR));
        });
    }

    /** The free money that each shard should have. Any amounts would be safe. */
    long[] parts() {
        long free = free();
        long[] parts = split(Math.min(free, sum(this::carried)), this::carried, 1);
        long lump = Math.max(1, demand(neediest()).leastUseful());
        long[] rest = split(free - sum(shard -> parts[shard]), this::weight, lump);
        Arrays.setAll(parts, shard -> parts[shard] + rest[shard]);
        return parts;
    }

    /**
     * The new shares, from balances that all come from one open round. Each shard stays within its bound until it gets
     * its share, so what the budget leaves beside the bounds can be handed out. If the bounds are above the budget, each
     * shard takes the whole excess, since it can't count on any other's money lapsing.
     */
    long[] shares() {
        long unshared = unshared();
        if (unshared < 0) {
            return shards().mapToLong(shard -> Math.max(0, lines.get(shard).bound() + unshared))
                    .toArray();
        }
        long[] parts = parts();
        long[] more = split(
                unshared, shard -> Math.max(0, parts[shard] - lines.get(shard).free()), 1);
        return shards().mapToLong(shard -> lines.get(shard).bound() + more[shard])
                .toArray();
    }

    /**
     * How high each shard's deferred wins may take its charged and held money, from balances that follow one division. No
     * grant can come between, as a share is left only if the budget covers all those wins. The shards are served in turn.
     */
    long[] ceilings(int firstShard) {
        long[] ceilings = new long[lines.size()];
        long left = uncommitted();
        for (int turn = 0; turn < lines.size(); turn++) {
            int shard = (firstShard + turn) % lines.size();
            long part = Math.min(left, lines.get(shard).deferred());
            ceilings[shard] = Math.max(0, lines.get(shard).committed() + part);
            left -= Math.max(0, part);
        }
        return ceilings;
    }

    /** The same, were each shard the first. */
    long[] utmostCeilings() {
        long left = uncommitted();
        return lines.stream()
                .mapToLong(line -> Math.max(0, line.committed() + left))
                .toArray();
    }

    /** Negative after a cut, and money that then comes back pays for no win. */
    private long uncommitted() {
        return budget - sum(shard -> lines.get(shard).committed());
    }

    private long unshared() {
        return budget - sum(shard -> lines.get(shard).bound());
    }

    private long free() {
        return Math.max(0, budget - sum(shard -> lines.get(shard).taken()));
    }

    /** Whether its bid needs money that lies idle with holders. The other shards call theirs back once they have none free. */
    private boolean awaitsIdleMoney(int shard) {
        long lacking = demand(shard).leastUseful() - free();
        return lacking > 0 && lacking <= sum(each -> demand(each).leased());
    }

    /** In proportion, and in whole lumps. What that leaves goes to the neediest shard. */
    private long[] split(long amount, IntToLongFunction weight, long lump) {
        BigInteger all = shards().mapToObj(shard -> BigInteger.valueOf(weight.applyAsLong(shard)))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .max(BigInteger.ONE);
        long[] parts = shards().mapToLong(shard -> BigInteger.valueOf(amount / lump)
                                .multiply(BigInteger.valueOf(weight.applyAsLong(shard)))
                                .divide(all)
                                .longValueExact()
                        * lump)
                .toArray();
        parts[neediest()] += amount - LongStream.of(parts).sum();
        return parts;
    }

    /** Of equals one whose bid the free money pays for, and then the one that has most, so that the last bid's money comes to rest. */
    private int neediest() {
        return shards().boxed()
                .max(Comparator.comparingLong(this::weight)
                        .thenComparing(shard -> demand(shard).leastUseful() <= free())
                        .thenComparingLong(shard -> lines.get(shard).free()))
                .orElseThrow();
    }

    private long weight(int shard) {
        if (demand(shard).unmet() > lines.get(shard).free()) {
            return STARVED;
        }
        return demand(shard).openMembers() > 0 ? OPEN : IDLE;
    }

    /** What the shard's accounts will bring into this day shortly before it begins. */
    private long carried(int shard) {
        return span() == balances.get(shard).today() + 1
                ? Math.max(0, demand(shard).held() - lines.get(shard).taken())
                : 0;
    }

    private GroupBalance.Demand demand(int shard) {
        return balances.get(shard).demand();
    }

    /** It stops far above any budget, so that it can't overflow. */
    private long sum(IntToLongFunction amount) {
        return shards().mapToLong(amount).reduce(0, (sum, next) -> Math.min(Long.MAX_VALUE / 2, sum + next));
    }

    private IntStream shards() {
        return IntStream.range(0, lines.size());
    }
}
