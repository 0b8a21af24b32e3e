package org.tamberlane.promisecheck.history;

import java.util.Collection;
import java.util.List;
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
        Scenario scenario,
        Map<String, Campaign> campaigns,
        Collection<Request> requests,
        Collection<Notice> notices,
        Collection<Cut> cuts,
        Collection<PriceEdit> priceEdits,
        Collection<FloodWin> floodWins,
        Collection<LeftWin> leftWins,
        Collection<Command> commands,
        Collection<Isolation> isolations,
        Collection<Episode> episodes,
        Collection<Day> days,
        Collection<Spend> spendReads,
        Collection<Spend> finalSpend,
        Map<String, Collection<WinLine>> winLogByReplica,
        Collection<Visit> visits,
        Map<String, Counted> countedByReplica,
        Collection<String> mishaps) {
    public static final long SECOND = 1_000_000;
    public static final long WIN_WINDOW = 10 * SECOND;
    public static final long HORIZON = 100 * SECOND;
    /** The {@code exp} of half the requests for the campaigns whose ids start with {@link #MIXED_WINDOWS}. */
    public static final long BILLING_WINDOW = 60 * SECOND;

    public static final String MIXED_WINDOWS = "mixed-";
    /** The campaign of the {@link FloodWin}s and {@link LeftWin}s. It is not among the {@code campaigns}. */
    public static final String FLOODED = "flooded";

    /** The start of the ids of the campaigns that get {@link Visit}s. Nor are they. */
    public static final String VISITED = "visited-";

    public static final String SILENT_EXCHANGE = "default";

    private static final long START_NANOS = System.nanoTime();

    public static History empty(Scenario scenario) {
        return new History(
                scenario,
                new ConcurrentHashMap<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentHashMap<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentHashMap<>(),
                new ConcurrentLinkedQueue<>());
    }

    public static long now() {
        return (System.nanoTime() - START_NANOS) / 1000;
    }

    /**
     * @param budget the lesser of its daily and total budgets
     * @param daily that budget starts afresh each day
     * @param alwaysWins every bid wins at its full price, so the whole budget must get spent
     */
    public record Campaign(
            String id,
            long bidCost,
            long budget,
            boolean daily,
            boolean alwaysWins,
            long feeBasisPoints,
            long feePerImpression) {
        public Campaign(String id, long bidCost, long budget, boolean daily, boolean alwaysWins) {
            this(id, bidCost, budget, daily, alwaysWins, 0, 0);
        }

        /** What one impression at this media cost takes of its budget. */
        public long gross(long media) {
            return media + media * feeBasisPoints / 10_000 + feePerImpression;
        }
    }

    /**
     * The client can pause between any two steps, so each moment is known only as an interval. The request was written
     * between {@code writeBegan} and {@code writeEnded}, and answered between {@code lastSilent} and {@code answeredBy}.
     */
    public record Request(
            String id,
            String campaign,
            String region,
            String exchange,
            boolean test,
            long tmax,
            long writeBegan,
            long writeEnded,
            long lastSilent,
            long answeredBy,
            int status,
            @Nullable Bid bid) {}

    public record Bid(String id, String campaign, long cost, long exp) {}

    public enum Kind {
        WIN,
        /** A win at a price of zero, which a later {@code WIN} corrects. */
        ZERO,
        LOSS,
        /** The price {@code AUDIT}, a test bid's win, or loss reason 0. */
        MOVES_NO_MONEY,
        FORGED
    }

    /** One attempt. For a win, {@code cost} is the price that it names, or the bid's if it is not {@code priced}. */
    public record Notice(
            String request,
            Kind kind,
            long cost,
            boolean priced,
            String region,
            long sent,
            long answered,
            int status) {}

    /** A click, whose value is zero, or a conversion. Each of a bid's has another value. */
    public record Event(String bid, String campaign, long value) {}

    /** One attempt to report one. */
    public record Visit(Event event, int status) {}

    /** What one replica lists, and the sums in its spend. */
    public record Counted(List<Event> events, long clicks, long conversions, long value) {}

    /** A pause is a cut to zero. The last attempt is the one that was acknowledged. */
    public record Cut(String campaign, String during, long budget, boolean bulk, List<Attempt> attempts) {}

    /** The only change of that campaign's price. */
    public record PriceEdit(String campaign, String during, long cost, List<Attempt> attempts) {}

    /** The only notice of a bid that was asked for outside the timed load. */
    public record FloodWin(String bid, long cost, long sent, long answered, int status) {}

    /** The only notice of such a bid, written in full by a sender that did not wait for the answer. */
    public record LeftWin(String bid, long cost, String how) {}

    /**
     * One of the product's commands, given frozen nodes to ask first while a majority was running. It had asked the
     * first by {@code askedFirst}, had not asked the second at {@code askedOnlyFirst}, and had printed nothing at {@code
     * lastSilent}. The {@code status} is its exit status, or -1 if it did not end or never asked.
     */
    public record Command(
            String words, long askedFirst, long askedOnlyFirst, long lastSilent, String output, int status) {}

    /** An edit, written in full to a node at {@code sent}. It was answered, or given up, after {@code lastSilent}. */
    public record Attempt(String node, long sent, long lastSilent, long answered, int status) {
        /** The status if the node died before it answered. */
        public static final int DIED = -1;
    }

    public enum Condition {
        /** The node may have been frozen, at any time in the episode. */
        FROZEN,
        /** The ledger node could not reach a majority. */
        NO_MAJORITY,
        /** Links were broken, but none between ledger nodes. */
        LEDGER_WHOLE,
        /** The region's bidder ran with a longer {@code win_window} in its own fleet file. */
        OTHER_WINDOW,
        /** The ledger's {@code win_window} may have been longer. */
        LONG_WINDOW,
        /** The region's bidder had wins in its spool, none of them of a campaign that was cut. */
        BACKLOG,
        /** The stop switch of the exchange was confirmed, and had not been turned back. */
        STOPPED,
        /** The exchange {@link #SILENT_EXCHANGE} sent no new win for the region's bids. */
        NO_NOTICES
    }

    /** The {@code subject} is a node, an exchange, or for a bidder its region. */
    public record Episode(Condition condition, String subject, long from, long until) {
        public boolean covers(long time) {
            return from <= time && time <= until;
        }
    }

    /** A stretch in which the ledger's clocks were right, and the campaigns' date is beyond doubt. */
    public record Day(String date, long from, long until) {}

    /** The region surely could not hear the ledger from {@code from} to {@code until}, and perhaps a little longer. */
    public record Isolation(String region, long perhapsFrom, long from, long until, long perhapsUntil) {}

    public record Spend(
            String campaign,
            String day,
            long asked,
            long budget,
            long limit,
            long charged,
            long held,
            long writtenOff,
            long wins,
            long heldLong,
            long fees) {
        public Spend(
                String campaign,
                String day,
                long asked,
                long budget,
                long limit,
                long charged,
                long held,
                long writtenOff,
                long wins,
                long heldLong) {
            this(campaign, day, asked, budget, limit, charged, held, writtenOff, wins, heldLong, 0);
        }
    }

    /** A win with its corrections added in. {@code repricings} counts those that changed its cost. */
    public record WinLine(
            String bid,
            String request,
            String campaign,
            String day,
            long cost,
            long charged,
            long writtenOff,
            int repricings,
            long fees) {
        public WinLine(
                String bid,
                String request,
                String campaign,
                String day,
                long cost,
                long charged,
                long writtenOff,
                int repricings) {
            this(bid, request, campaign, day, cost, charged, writtenOff, repricings, 0);
        }
    }

    /** The {@code exp} that a request states, or zero. */
    public static long statedWindow(String requestId, String campaign) {
        return campaign.startsWith(MIXED_WINDOWS) && requestId.hashCode() % 2 == 0 ? BILLING_WINDOW : 0;
    }
}
