package org.tamberlane.simulator.scenario;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.campaign.Rates;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.RateTable;
import org.tamberlane.escrow.message.StatedPrice;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.ExchangeBooks;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;

/**
 * Bids in euros and yen while the rates move, nodes crash and the budgets run out, with notices at any price, late and repeated.
 * Then four days pass without new rates. The amounts are checked against exact fractions, and not the product's arithmetic.
 */
final class RatesScript extends Script implements Observer {
    private static final List<String> CAMPAIGNS = List.of("a", "b", "c", "d");
    private static final List<String> EXCHANGES = List.of("EUR", "JPY", "default");
    private static final long LIMIT_MILLIS = 120_000;

    private final ExchangeBooks books = new ExchangeBooks(world, tally);
    private final List<SortedMap<Integer, Long>> tables = new ArrayList<>();
    private final Map<String, Long> billedByBid = new HashMap<>();
    private final Map<String, Long> costByBid = new HashMap<>();
    private final Map<String, Long> priceByCampaign = new HashMap<>();
    private final boolean statesMultipliers;
    private int unanswered;

    /** @param statesMultipliers some wins are billed for half an impression, and some notices say that they lack a multiplier */
    RatesScript(Setup setup, boolean statesMultipliers) {
        super(
                setup,
                new Layout(
                        Geography.random(3, 1, setup.biddersOr(2), setup.dice().seed()),
                        2,
                        50,
                        50,
                        NOON_MILLIS,
                        new BooksSettings(Duration.ofSeconds(5), Duration.ofMinutes(10))));
        this.statesMultipliers = statesMultipliers;
        if (setup.withFees()) {
            operator.changeEach(campaign -> campaign.withOffer(campaign.offer().withFees(Advertisers.anyFees(dice))));
        }
        world.observe(books);
        world.observe(this);
    }

    @Override
    void play() {
        for (String id : CAMPAIGNS) {
            String cpm = dice.count(1, 9) + "." + dice.count(0, 999_999);
            priceByCampaign.put(id, new BigDecimal(cpm).movePointRight(6).longValueExact());
            operator.put(campaign(id, cpm, "0.4"));
        }
        awaitBids(CAMPAIGNS, LIMIT_MILLIS);
        requireEuroBids(false, "before any rate was set");
        for (int step = 0; step < 600; step++) {
            if (step % 60 == 0) {
                world.nodes().forEach(Node::start);
                setRates();
                first().store().capture();
            } else if (dice.chance(0.01)) {
                dice.pick(world.nodes()).crash();
            }
            dice.pick(world.bidders()).bid(dice.pick(CAMPAIGNS), dice.pick(EXCHANGES), 1, 0, true);
            scheduler.runFor(50);
        }
        world.nodes().forEach(Node::start);
        await(() -> unanswered == 0, "the wins were not saved");
        checkBills();
        books.checkReports();
        if (!first().store().rebuild().state().timeline().terms().rates().equals(stored())) {
            throw new Violation("a snapshot lost the rates");
        }

        pass(Duration.ofHours(95));
        requireEuroBids(true, "at rates that are 95 hours old");
        pass(Duration.ofHours(2));
        requireEuroBids(false, "at rates that are 97 hours old");
        setRates();
        scheduler.runFor(Terms.CUT_MILLIS);
        requireEuroBids(true, "at fresh rates");
    }

    /** A second write that was checked against the same table must be refused, or two gentle moves could make a steep one. */
    private void setRates() {
        SortedMap<Integer, Long> table = new TreeMap<>(Map.of(
                Currencies.of("EUR"), dice.between(1_000_000_000_000L, 1_200_000_000_000L),
                Currencies.of("JPY"), dice.between(6_000_000_000L, 7_000_000_000L)));
        tables.add(table);
        long version = stored().version();
        await(
                () -> {
                    first().submit(new EditCommand.SetRates(table, version, Command.NO_KEY));
                    return stored().version() != version;
                },
                "the rates were not set, with "
                        + world.ledgers().stream().filter(Node::isRunning).toList() + " running");
        first().submit(new EditCommand.SetRates(new TreeMap<>(), version, Command.NO_KEY));
        scheduler.runFor(500);
        if (!stored().picoUsdByCurrency().equals(table)) {
            throw new Violation("a write that was checked against older rates replaced them");
        }
    }

    private void pass(Duration time) {
        world.nodes().forEach(Node::crash);
        world.skipWallTime(time.toMillis());
        world.nodes().forEach(Node::start);
        for (ShardLog shard : world.shards()) {
            await(
                    () -> {
                        shard.submit(new TimeCommand.ConfirmTime(world.wallMillis()));
                        return shard.books().state().timeline().wallMillis() > world.wallMillis() - 60_000;
                    },
                    "the time was not confirmed");
        }
        awaitBids(CAMPAIGNS, LIMIT_MILLIS);
    }

    private void requireEuroBids(boolean expected, String when) {
        for (BidderNode bidder : world.bidders()) {
            await(() -> bidder.hasPermit(0) && bidder.canBid("a"), "no bid in dollars " + when);
            if ((bidder.bid("a", "EUR", 1, 0, false) != null) != expected) {
                throw new Violation("%s %s in euros %s", bidder, expected ? "does not bid" : "bids", when);
            }
        }
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        long bidNanos = bid.foreign().exists() ? bid.foreign().costNanos() : bid.mediaNanoUsd();
        long rate = bid.foreign().exists() ? rateOf(campaign, bid) : Rates.OF_DOLLAR;
        if (dice.chance(0.8)) {
            long bidCpm = 1000 * bidNanos;
            long cpm = dice.chance(0.4) ? bidCpm : dice.between(1, dice.chance(0.1) ? 2 * bidCpm : bidCpm);
            if (statesMultipliers && cpm % 11 < 3 && cpm < bidCpm) {
                sendApart(bid, bidCpm, cpm, rate);
                return;
            }
            if (statesMultipliers && cpm % 11 == 3) {
                sendZeroAndPrice(bid, cpm, rate);
                return;
            }
            long parts = statesMultipliers && cpm % 7 == 0 ? 2 : 1;
            billedByBid.put(bid.id(), exactly(cpm, 1, parts * 1000, RoundingMode.CEILING));
            costByBid.put(bid.id(), exactly(cpm, rate, parts * 1000 * Rates.OF_DOLLAR, RoundingMode.CEILING));
            if (dice.chance(0.3)) {
                send(Notice.Kind.UNPRICED_WIN, bid, bidCpm, rate, 0);
            } else if (cpm % 3 == 0) {
                long stated = statesMultipliers && cpm % 9 != 0 ? Notice.NO_MULTIPLIER : 0;
                send(Notice.Kind.WIN_WITHOUT_MULTIPLIER, bid, cpm, rate, stated);
            }
            do {
                send(Notice.Kind.WIN, bid, cpm, rate, parts == 1 ? 0 : bid.quantityMillionths() / parts);
            } while (dice.chance(0.2));
        }
    }

    /** One notice has only a price, which may be doubted, and another only says that 0.7 impressions were shown. */
    private void sendApart(Bid bid, long bidCpm, long cpm, long rate) {
        billedByBid.put(bid.id(), exactly(cpm, 7, 10_000, RoundingMode.CEILING));
        costByBid.put(bid.id(), exactly(7 * cpm, rate, 10_000 * Rates.OF_DOLLAR, RoundingMode.CEILING));
        Notice.Kind kind =
                cpm < bidCpm / 2 && cpm % 2 == 0 ? Notice.Kind.UNPRICED_WIN : Notice.Kind.WIN_WITHOUT_MULTIPLIER;
        send(kind, bid, cpm, rate, Notice.NO_MULTIPLIER, new StatedPrice(cpm, rate));
        send(Notice.Kind.UNPRICED_WIN, bid, bidCpm, rate, 700_000);
    }

    /** One notice says that no impression is billed, and another has only a price. */
    private void sendZeroAndPrice(Bid bid, long cpm, long rate) {
        billedByBid.put(bid.id(), 0L);
        costByBid.put(bid.id(), 0L);
        send(Notice.Kind.WIN_WITHOUT_MULTIPLIER, bid, cpm, rate, Notice.NO_MULTIPLIER, new StatedPrice(cpm, rate));
        send(Notice.Kind.UNPRICED_WIN, bid, 0, rate, Notice.ZERO_MULTIPLIER);
    }

    private long rateOf(String campaign, Bid bid) {
        long price = priceByCampaign.getOrDefault(campaign, 0L);
        long bidNanos = bid.foreign().costNanos();
        return tables.stream()
                .map(table -> table.getOrDefault(bid.foreign().currency(), 1L))
                .filter(rate -> bidNanos == exactly(price, Rates.OF_DOLLAR, rate, RoundingMode.FLOOR))
                .filter(rate -> bid.mediaNanoUsd() == exactly(bidNanos, rate, Rates.OF_DOLLAR, RoundingMode.CEILING))
                .findFirst()
                .orElseThrow(() -> new Violation(
                        "%s does not bid the most that its price covers and reserve just that, at any rate that was set",
                        bid));
    }

    private void send(Notice.Kind kind, Bid bid, long cpmNanos, long rate, long stated) {
        send(kind, bid, cpmNanos, rate, stated, StatedPrice.NONE);
    }

    private void send(Notice.Kind kind, Bid bid, long cpmNanos, long rate, long stated, StatedPrice price) {
        long millionths = stated > 0 ? stated : bid.quantityMillionths();
        var notice = new Notice(
                kind,
                bid,
                Conversion.costNanos(cpmNanos, millionths, rate),
                world.wallMillis(),
                TakenBy.NONE,
                bid.foreign().exists() ? Conversion.billNanos(cpmNanos, millionths) : 0,
                stated,
                price);
        unanswered++;
        scheduler.after(dice.between(0, 7_000), () -> retry(notice, new AtomicBoolean()));
    }

    private void retry(Notice notice, AtomicBoolean saved) {
        if (!saved.get()) {
            dice.pick(world.bidders())
                    .take(
                            notice,
                            outcome -> unanswered -= outcome == NoticeOutcome.SAVED && !saved.getAndSet(true) ? 1 : 0);
            scheduler.after(3_000, () -> retry(notice, saved));
        }
    }

    private void checkBills() {
        Map<String, Long> listed = new HashMap<>();
        Map<String, Long> costs = new HashMap<>();
        for (ShardLog shard : world.shards()) {
            for (WinRow row : shard.store().winLog()) {
                listed.merge(row.bid().id(), row.exchangeCostNanos(), Long::sum);
                costs.merge(row.bid().id(), row.costNanoUsd(), Long::sum);
                if (row.notice().statedMillionths() != 0
                        && row.bid().foreign().exists()
                        && row.exchangeCostNanos() != row.notice().billedNanos()) {
                    throw new Violation("a win that awaits its multiplier is not listed at its bill: %s", row);
                }
            }
        }
        if (!costs.equals(costByBid)) {
            throw new Violation("a win does not cost its bill at the rate of its bid, rounded up once");
        }
        if (!listed.equals(billedByBid)) {
            throw new Violation("the win log does not sum to the exchanges' bills");
        }
    }

    private static long exactly(long amount, long times, long over, RoundingMode rounding) {
        return BigDecimal.valueOf(amount)
                .multiply(BigDecimal.valueOf(times))
                .divide(BigDecimal.valueOf(over), 0, rounding)
                .longValueExact();
    }

    private void await(BooleanSupplier state, String otherwise) {
        if (!scheduler.runUntil(state, LIMIT_MILLIS)) {
            throw new Stall(otherwise);
        }
    }

    private RateTable stored() {
        return first().books().state().timeline().terms().rates();
    }

    private ShardLog first() {
        return world.shards().getFirst();
    }
}
