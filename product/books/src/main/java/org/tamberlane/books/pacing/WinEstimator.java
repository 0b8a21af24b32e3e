package org.tamberlane.books.pacing;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.state.BidObserver;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Report;

/**
 * Tells lost bids from wins whose notices are still to come. One campaign can't, but delay belongs mostly to the
 * exchange, and all campaigns together measure that well.
 *
 * <p>Every replica keeps one as it applies the log, so a new leader knows what the last one did. It only advises, and
 * is in no snapshot, so it may use floating point. It starts afresh with a snapshot, but for the exchanges' delays that the leader has noted in the books, and with another win window.
 */
public final class WinEstimator implements BidObserver {
    /** Any more share the last place. A bidder's key could make up any number. */
    private static final int MOST_EXCHANGES = 100;

    private static final long MEASURE_MILLIS = 1_000;

    /** A stamp is about this far ahead of its bid. */
    private static final long STAMP_LEAD_MILLIS = 700;

    /** A plan goes by a long window while that has so many times the ordinary bids. */
    private static final int MOSTLY = 10;

    private final Timeline timeline;
    private final ResultsTable campaigns = new ResultsTable(this::newResults);
    private final List<ExchangeDelays> exchanges = new ArrayList<>();
    private final Int2IntOpenHashMap exchangeNumbers = new Int2IntOpenHashMap();
    private final long leadMillis;
    /** Each long billing window has an estimator of its own. */
    private final Int2ObjectOpenHashMap<WinEstimator> longer = new Int2ObjectOpenHashMap<>();

    private Hold hold = new Hold(0);

    /** Bids with older stamps may have had wins before this estimator began. */
    private long fromStampMillis;

    private long measuredMillis;

    public WinEstimator(Timeline timeline) {
        this(timeline, 0);
    }

    private WinEstimator(Timeline timeline, long leadMillis) {
        this.leadMillis = leadMillis;
        this.timeline = timeline;
        followWindow();
    }

    @Override
    public WinEstimator in(int window) {
        return window == Windows.ORDINARY
                ? this
                : longer.computeIfAbsent(window, (int each) -> new WinEstimator(timeline, Windows.leadMillis(each)));
    }

    @Override
    public void bid(int campaign, int exchangeMark, long stampMillis, long nanoUsd) {
        if (isOpen(stampMillis)) {
            campaigns.bid(
                    campaign,
                    exchangeMark == Report.NO_MARK ? -1 : numberOf(exchangeMark),
                    stampMillis,
                    nanoUsd,
                    timeline.ledgerMillis());
        }
    }

    @Override
    public void won(int campaign, String exchange, long stampMillis, long reservedNanoUsd, long owedNanoUsd) {
        if (!isOpen(stampMillis)) {
            return;
        }
        int number = numberOf(Report.markOf(exchange));
        campaigns.won(campaign, number, stampMillis, reservedNanoUsd, owedNanoUsd, timeline.ledgerMillis());
        if (stampMillis >= fromStampMillis) {
            exchanges.get(number).won(stampMillis, timeline.ledgerMillis());
        }
        measureIfDue();
    }

    @Override
    public void lost(int campaign, long stampMillis, long reservedNanoUsd) {
        if (isOpen(stampMillis)) {
            campaigns.lost(campaign, stampMillis, reservedNanoUsd, timeline.ledgerMillis());
        }
    }

    /** Over all billing windows. Only today's bids count as unheard, since a win is charged to the day of its bid. */
    public AwaitedWins awaited(CampaignBook book) {
        AwaitedWins all = awaitedHere(book);
        if (longer.isEmpty()) {
            return all;
        }
        double weight = weight(book.number());
        for (WinEstimator each : longer.values()) {
            double more = each.weight(book.number());
            weight += more;
            all = more > 0 ? all.and(each.awaitedHere(book), more / weight) : all;
        }
        return all;
    }

    /** How long a campaign's bids usually wait for their wins. */
    long usualWindowMillis(int campaign) {
        long winWindowMillis = timeline.settings().winWindowMillis();
        if (longer.isEmpty()) {
            return winWindowMillis;
        }
        double weight = 0;
        double millis = 0;
        for (WinEstimator each : longer.values()) {
            double more = each.weight(campaign);
            weight += more;
            millis += more * (double) each.leadMillis;
        }
        return winWindowMillis + (weight > MOSTLY * weight(campaign) ? (long) (millis / weight) : 0);
    }

    /** What a campaign's recent bids in the win window alone should cost for each millisecond, at most. */
    double promptCostPerMilli(CampaignBook book) {
        CampaignResults results = campaigns.get(book.number());
        if (results == null) {
            return 0;
        }
        AwaitedWins awaited = awaitedHere(book);
        double most = 0;
        // A start shows first in the shortest span, and in wins, which can come 15 s before the report of their bids.
        for (double millis = (double) hold.millis(); millis > 2 * MEASURE_MILLIS; millis /= 4) {
            double won = Math.max(
                    awaited.share() * results.bidInLast(millis, timeline.ledgerMillis()),
                    results.wonOfLast(millis, timeline.ledgerMillis()));
            most = Math.max(most, 2 * awaited.paidShare() * won / millis);
        }
        return most;
    }

    /** What a campaign has bid in this window for each millisecond of the last hold. */
    private double weight(int campaign) {
        CampaignResults results = campaigns.get(campaign);
        double millis = (double) hold.millis();
        return results == null ? 0 : 2 * results.bidInLast(millis, timeline.ledgerMillis()) / millis;
    }

    private AwaitedWins awaitedHere(CampaignBook book) {
        measureIfDue();
        CampaignResults results = campaigns.get(book.number());
        if (results == null) {
            return AwaitedWins.BEFORE_ANY_BID;
        }
        long nowMillis = timeline.ledgerMillis();
        AwaitedWins awaited =
                results.awaited(exchanges, (double) Math.max(1, book.terms().bidNanoUsd()), nowMillis);
        long dayMillis = timeline.wallMillis() - book.today().startMillis();
        if (dayMillis < 0 || dayMillis > hold.millis()) {
            return awaited;
        }
        double openToday = results.openOfLast((double) (dayMillis - STAMP_LEAD_MILLIS), nowMillis);
        return awaited.plus(0, Math.min(0, openToday - awaited.unheardNanoUsd()));
    }

    /** What a campaign's bids of the last so long should cost for each millisecond. Empty if those were not all seen. */
    public OptionalDouble recentCostPerMilli(CampaignBook book, long wantedMillis) {
        double millis = (double) Math.min(wantedMillis, hold.millis());
        return (double) (timeline.ledgerMillis() - fromStampMillis) < millis
                ? OptionalDouble.empty()
                : OptionalDouble.of(awaited(book).chargedShare() * 2 * bidInLast(book.number(), millis) / millis);
    }

    /** What a campaign has bid in the last so long, up to a hold, as {@link Cohorts#recentBids} counts it. */
    double bidInLast(int campaign, double millis) {
        CampaignResults results = campaigns.get(campaign);
        double sum = results == null ? 0 : results.bidInLast(millis, timeline.ledgerMillis());
        for (WinEstimator each : longer.values()) {
            sum += each.bidInLast(campaign, millis);
        }
        return sum;
    }

    /** Adds a note for each exchange whose delays it has measured. */
    void noteDelays(List<Command> entry) {
        exchangeNumbers
                .int2IntEntrySet()
                .forEach(each -> exchanges
                        .get(each.getIntValue())
                        .toNote(each.getIntKey())
                        .ifPresent(entry::add));
        longer.values().forEach(each -> each.noteDelays(entry));
    }

    private int numberOf(int exchangeMark) {
        int number = exchangeNumbers.getOrDefault(exchangeMark, Math.min(exchanges.size(), MOST_EXCHANGES - 1));
        if (number == exchanges.size()) {
            exchangeNumbers.put(exchangeMark, number);
            exchanges.add(new ExchangeDelays(hold, timeline.delayNotes.get(exchangeMark, hold.millis())));
        }
        return number;
    }

    private void measureIfDue() {
        if (timeline.ledgerMillis() - measuredMillis >= MEASURE_MILLIS) {
            measuredMillis = timeline.ledgerMillis();
            exchanges.forEach(exchange -> exchange.measure(measuredMillis));
        }
    }

    private boolean isOpen(long stampMillis) {
        followWindow();
        long nowMillis = timeline.ledgerMillis();
        return stampMillis > nowMillis - hold.millis() && stampMillis <= nowMillis + Terms.MOST_STAMP_LEAD_MILLIS;
    }

    private void followWindow() {
        long millis = timeline.settings().winWindowMillis() + leadMillis + Timeline.GRACE_MILLIS;
        if (millis != hold.millis()) {
            hold = new Hold(millis);
            fromStampMillis = timeline.ledgerMillis() - timeline.ledgerMillis() % Cohorts.FIRST_MILLIS;
            campaigns.clear();
            exchanges.clear();
            exchangeNumbers.clear();
        }
    }

    private CampaignResults newResults() {
        return new CampaignResults(hold, fromStampMillis);
    }
}
