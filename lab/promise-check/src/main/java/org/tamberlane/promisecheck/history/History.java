package org.tamberlane.promisecheck.history;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the clients sent and got back. Any thread may add to it.
 *
 * <p>Times are microseconds on one monotonic clock, and money is nano-dollars. A status of 0 means no answer.
 */
public record History(
        Map<String, Campaign> campaigns,
        Collection<Request> requests,
        Collection<Notice> notices,
        Collection<Cut> cuts,
        Collection<Isolation> isolations,
        Collection<Spend> spendReads,
        Map<String, Spend> finalSpend,
        Map<String, Collection<WinLine>> winLogByReplica,
        Collection<String> mishaps) {
    public static final long SECOND = 1_000_000;
    public static final long WIN_WINDOW = 10 * SECOND;
    public static final long HORIZON = 100 * SECOND;
    private static final long START_NANOS = System.nanoTime();

    public static History empty() {
        return new History(
                new ConcurrentHashMap<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>(),
                new ConcurrentLinkedQueue<>());
    }

    public static long now() {
        return (System.nanoTime() - START_NANOS) / 1000;
    }

    /**
     * @param budget the lesser of its daily and total budgets, since a run stays within one day
     * @param alwaysWins every bid wins at its full price, so the whole budget must get spent
     */
    public record Campaign(String id, long bidCost, long budget, boolean alwaysWins) {}

    /**
     * The client can pause between any two steps, so each moment is known only as an interval. The request was written
     * between {@code writeBegan} and {@code writeEnded}, and answered between {@code lastSilent} and {@code answerRead}.
     */
    public record Request(
            String id,
            String campaign,
            String region,
            boolean test,
            long tmax,
            long writeBegan,
            long writeEnded,
            long lastSilent,
            long answerRead,
            int status,
            @Nullable Bid bid) {}

    public record Bid(String id, String campaign, long cost) {}

    public enum Kind {
        WIN,
        LOSS,
        /** The price {@code AUDIT}, a test bid's win, or loss reason 0. */
        MOVES_NO_MONEY,
        FORGED
    }

    /** One attempt. For a win, {@code cost} is what the exchange bills. */
    public record Notice(String request, Kind kind, long cost, String region, long sent, long answered, int status) {}

    /** A pause is a cut to zero. {@code fromAcknowledgement} is for bulk edits and for edits during an election. */
    public record Cut(
            String campaign, String during, long budget, long arrived, long acknowledged, boolean fromAcknowledgement) {
        public long inForce() {
            return (fromAcknowledgement ? acknowledged : arrived) + 2 * SECOND;
        }
    }

    /** The region surely could not hear the ledger from {@code from} to {@code until}, and perhaps a little longer. */
    public record Isolation(String region, long perhapsFrom, long from, long until, long perhapsUntil) {}

    public record Spend(
            String campaign,
            long asked,
            long budget,
            long limit,
            long charged,
            long held,
            long writtenOff,
            long wins) {}

    public record WinLine(String bid, String request, String campaign, long cost, long charged, long writtenOff) {}
}
