package org.tamberlane.delivery.market;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.tamberlane.audit.reference.CentralCounter;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.pacing.AwaitedWins;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.books.pacing.DayMoney;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.books.pacing.WinRates;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.World;

/**
 * Offers the same random matches to a fleet and to the central counter. Campaigns don't compete, so every match that
 * finds money is a bid. Notices go to the bidder that bid, as each {@link Line} says.
 *
 * <p>The counter paces an {@code even} campaign exactly on the product's plan, knowing its true share of wins.
 */
public final class Market {
    /** Matches come in steps of this length. */
    public static final long STEP_MILLIS = 10;

    private static final int MOST_CAMPAIGNS = 50_000;

    public final World world;
    public final LeaseTraffic traffic = new LeaseTraffic();
    public final SplittableRandom random;
    public final List<Line> lines = new ArrayList<>();

    /** Where campaigns do compete, with each other and with rivals. */
    public final List<Auctions> auctions = new ArrayList<>();

    /** Scales all demand. */
    public double volume = 1;

    private final CentralCounter reference = new CentralCounter(new long[MOST_CAMPAIGNS]);
    private final int[] days = new int[MOST_CAMPAIGNS];

    private final List<List<BidderNode>> picks;

    public Market(int bidders, String startTime, long seed) {
        random = new SplittableRandom(seed);
        world = Fleet.start(bidders, Instant.parse(startTime).toEpochMilli(), random.nextLong());
        world.observe(traffic);
        picks = Fleet.picks(world, random);
        run(3_000);
    }

    /** Creates or edits campaigns. The fleet and the counter both hear of it now. */
    public void write(List<Line> written) {
        List<CampaignWrite> writes = new ArrayList<>();
        for (Line line : written) {
            if (line.number < 0) {
                line.number = lines.size();
                line.id = "c" + line.number;
                line.untilNextMatch = random.nextExponential();
                lines.add(line);
            }
            reference.setBudget(line.number, line.budgetNanoUsd);
            writes.add(new CampaignWrite(line.toCampaign(), line.version++));
        }
        shard().submit(new EditCommand.Edit("delivery", writes));
    }

    /** Lets the fleet run without traffic. */
    public void rest(long millis) {
        double before = volume;
        volume = 0;
        run(millis);
        volume = before;
    }

    public void run(long millis) {
        for (long until = millis() + millis; millis() < until; ) {
            world.scheduler().runFor(STEP_MILLIS);
            reference.advanceTo(millis());
            if (millis() % 1_000 == 100) {
                lines.forEach(this::followDay);
            }
            double seconds = volume * STEP_MILLIS / 1_000;
            auctions.forEach(each -> each.run(this, seconds));
            for (Line line : lines) {
                line.untilNextMatch -= line.paused ? 0 : line.matchesPerSecond * seconds;
                for (; line.untilNextMatch < 0; line.untilNextMatch += random.nextExponential()) {
                    match(line);
                }
            }
        }
    }

    /** Kills the ledger's leader, and starts it again once another has had time to take over. */
    public void changeLeader() {
        LedgerNode leader = shard().leader().orElseThrow();
        leader.crash();
        world.scheduler().after(10_000, leader::start);
    }

    /** Their matches go to the others from now on. */
    public void loseEveryThirdBidder() {
        for (int i = 0; i < world.bidders().size(); i += 3) {
            BidderNode dead = world.bidders().get(i);
            dead.crash();
            picks.forEach(candidates -> candidates.removeIf(dead::equals));
        }
    }

    public long millis() {
        return world.scheduler().millis();
    }

    public CampaignBook book(Line line) {
        return Objects.requireNonNull(shard().books().state().campaign(line.number));
    }

    /** Today's, as it would be if the campaign's true results were known from the start. */
    public Plan plan(Line line) {
        if (line.plan == null) {
            DayMoney money = money(line);
            line.plan = truePlan(line, money.openedMillis(), money.chargedWhenOpened());
            line.referenceBidsAtStart = line.referenceBids;
        }
        return line.plan;
    }

    /** Today's, as the admin API gives it now. */
    public Plan publishedPlan(Line line) {
        DayMoney money = money(line);
        var hours = new BiddingHours(BiddingHours.Schedule.of(book(line)));
        return Plan.fromOpening(money, hours, book(line).today().planMark());
    }

    /** As {@link #plan}, for what is left now. */
    public Plan planFromNow(Line line) {
        return truePlan(line, world.wallMillis(), money(line).charged());
    }

    private Plan truePlan(Line line, long fromMillis, long charged) {
        DayMoney money = money(line);
        var rates = new WinRates(line.winShare, line.priceShare, line.meanNoticeMillis);
        return new Plan(
                new BiddingHours(BiddingHours.Schedule.of(book(line))),
                new Plan.Basis(
                        fromMillis,
                        charged,
                        money.budget() - charged,
                        money.total() - charged,
                        rates,
                        money.winWindowMillis()));
    }

    /** What the ledger expects of its open bids. */
    public AwaitedWins awaited(Line line) {
        return money(line).awaited();
    }

    private DayMoney money(Line line) {
        return DayMoney.of(
                book(line), shard().books().state().timeline(), shard().books().estimator());
    }

    private ShardLog shard() {
        return world.shards().getFirst();
    }

    private void followDay(Line line) {
        CampaignBook book = shard().books().state().campaign(line.number);
        if (book != null && book.today().epochDay() != days[line.number]) {
            if (days[line.number] != 0) {
                reference.startDay(line.number);
            }
            days[line.number] = book.today().epochDay();
            line.plan = null;
        }
    }

    /** A region's bidders, each repeated by its share of the traffic. {@link Fleet#REGIONS} stands for all regions. */
    public List<BidderNode> picks(int region) {
        return picks.get(region);
    }

    BidderNode anyBidder() {
        return picks.getLast().get(random.nextInt(picks.getLast().size()));
    }

    private void match(Line line) {
        List<BidderNode> candidates = picks.get(line.region < 0 ? Fleet.REGIONS : line.region);
        match(line, candidates.get(random.nextInt(candidates.size())));
    }

    /** Offers one match now, beside those that come at random. */
    public void match(Line line, BidderNode bidder) {
        int delaySeconds = line.delayedShare > 0 && random.nextDouble() < line.delayedShare ? line.delaySeconds : 0;
        if (line.delayedShare > 0
                && !(line.mayShowAt(world.wallMillis())
                        && line.mayShowAt(world.wallMillis() + 1_000L * delaySeconds))) {
            return;
        }
        boolean wins = random.nextDouble() < line.winShare;
        long noticeMillis = wins ? Math.min(60_000, (long) (random.nextExponential() * line.meanNoticeMillis)) : 0;
        long slowMillis = wins && line.slowShare > 0 && random.nextDouble() < line.slowShare ? line.slowMillis : 0;
        Line.Exchange exchange =
                line.exchanges.isEmpty() ? null : line.exchanges.get(random.nextInt(line.exchanges.size()));
        long spreadMillis = (exchange == null ? line.spreadMillis : exchange.delayMillis()).applyAsLong(random);
        long winMillis = noticeMillis + slowMillis + spreadMillis;
        long lossMillis = line.lossMillis + spreadMillis;
        long cost = wins ? Math.round((double) line.priceNanoUsd * line.priceShare) : 0;
        line.matches++;
        line.matchesByRegion[bidder.region()]++;
        if (reference.covers(line.number, line.priceNanoUsd) && isOnPlan(line)) {
            long holdMillis = wins ? winMillis : line.finalLosses ? lossMillis : Fleet.WIN_WINDOW_MILLIS;
            reference.bid(line.number, line.priceNanoUsd, millis() + holdMillis, cost);
            line.referenceBids++;
            line.referenceSpendNanoUsd += cost;
        }
        Bid bid =
                exchange == null ? bidder.bid(line.id, delaySeconds) : bidder.bid(line.id, exchange.name(), 1, 0, true);
        if (bid != null) {
            line.bids++;
            // Just after an edit, a bid may still have the old price.
            long paid = wins ? Math.round((double) bid.reservedNanoUsd() * line.priceShare) : 0;
            line.spendNanoUsd += paid;
            line.bidsByRegion[bidder.region()]++;
            line.bidsByLease[(int) (bid.brokerLease() % line.bidsByLease.length)]++;
            if (slowMillis > 0 && line.zeroFirst) {
                notifyAfter(noticeMillis, bidder, new Notice(Notice.Kind.UNPRICED_WIN, bid, 0, 0));
            }
            if (wins) {
                notifyAfter(winMillis, bidder, new Notice(Notice.Kind.WIN, bid, paid, 0));
            } else if (line.finalLosses) {
                notifyAfter(lossMillis, bidder, new Notice(Notice.Kind.FINAL_LOSS, bid, 0, 0));
            }
        }
    }

    /** Offers the fleet alone an impression that counts as many. A bid on it wins in full. */
    public void offer(Line line, BidderNode bidder, int impressions) {
        line.matches++;
        Bid bid = bidder.bid(line.id, "default", impressions, 0, true);
        if (bid != null) {
            line.bids++;
            line.spendNanoUsd += bid.reservedNanoUsd();
            notifyAfter(100, bidder, new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), 0));
        }
    }

    void notifyAfter(long millis, BidderNode bidder, Notice notice) {
        world.scheduler().after(millis, () -> bidder.take(notice, _ -> {}));
    }

    private boolean isOnPlan(Line line) {
        if (line.pacing == Campaign.Pacing.ASAP || days[line.number] == 0) {
            return true;
        }
        Plan plan = plan(line);
        double bid = (double) ((line.referenceBids - line.referenceBidsAtStart) * line.priceNanoUsd);
        return bid * line.winShare * line.priceShare <= (double) plan.plannedNanoUsd(world.wallMillis());
    }
}
