package org.tamberlane.delivery.market;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.tamberlane.audit.reference.CentralCounter;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.World;

/**
 * Offers the same random matches to the campaigns of one order and to a central counter of its daily budget. Their own
 * budgets never bind. Half of the bids win, and the others hold their money for the window.
 */
public final class OrderMarket {
    private static final long PRICE_CPM_CENTS = 250;
    private static final long NOTICE_MILLIS = 500;

    public final World world;
    public long bids;
    public long referenceBids;

    /** The commands that have moved shares, in all shards. */
    public long shareCommands;

    private final SplittableRandom random;
    private final List<Line> lines = new ArrayList<>();
    private final List<BidderNode> picks;
    private final CentralCounter reference = new CentralCounter(new long[1]);

    /** It returns once the fleet has had time to place its standing money. */
    public OrderMarket(int bidders, int shards, long budgetDollars, double[] matchesPerSecond, long seed) {
        random = new SplittableRandom(seed);
        world = Fleet.start(
                bidders, shards, Instant.parse("2027-03-01T12:00:00Z").toEpochMilli(), random.nextLong());
        picks = Fleet.picks(world, random).get(Fleet.REGIONS);
        world.observe(new Observer() {
            @Override
            public void committed(
                    int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
                shareCommands += entry.getFirst() instanceof GroupCommand ? 1 : 0;
            }
        });
        world.scheduler().runFor(3_000);
        setBudget(budgetDollars);
        world.scheduler().runFor(1_000);
        for (double rate : matchesPerSecond) {
            var line = new Line("", 100_000, PRICE_CPM_CENTS, rate);
            line.id = "c" + lines.size();
            line.untilNextMatch = random.nextExponential();
            lines.add(line);
            world.shardOf(line.id).submit(World.put(line.toCampaign().withOrder("order")));
        }
        world.scheduler().runFor(10_000);
    }

    /** The bids that a budget pays for. */
    public static long bidsFor(long dollars) {
        return dollars * 100_000 / PRICE_CPM_CENTS;
    }

    public void setBudget(long dollars) {
        Group order = Group.unlimited(GroupId.order("order"), "a")
                .withLimits(Campaign.Status.ACTIVE, new Money(dollars * Line.DOLLAR), null);
        world.ledgers()
                .getFirst()
                .submit(
                        new GroupCommand.Write(
                                order,
                                Merge.Part.ALL,
                                CampaignWrite.ANY_VERSION,
                                world.shards().size() > 1),
                        _ -> {});
        reference.setBudget(0, dollars * Line.DOLLAR);
    }

    public void run(long millis) {
        for (long left = millis; left > 0; left -= Market.STEP_MILLIS) {
            world.scheduler().runFor(Market.STEP_MILLIS);
            reference.advanceTo(world.scheduler().millis());
            for (Line line : lines) {
                line.untilNextMatch -= line.matchesPerSecond * Market.STEP_MILLIS / 1_000;
                for (; line.untilNextMatch < 0; line.untilNextMatch += random.nextExponential()) {
                    match(line, picks.get(random.nextInt(picks.size())), random.nextBoolean());
                }
            }
        }
    }

    private void match(Line line, BidderNode bidder, boolean wins) {
        if (reference.covers(0, line.priceNanoUsd)) {
            long holdMillis = wins ? NOTICE_MILLIS : Fleet.WIN_WINDOW_MILLIS;
            reference.bid(0, line.priceNanoUsd, world.scheduler().millis() + holdMillis, wins ? line.priceNanoUsd : 0);
            referenceBids++;
        }
        Bid bid = bidder.bid(line.id);
        bids += bid == null ? 0 : 1;
        if (bid != null && wins) {
            var notice = new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), 0);
            world.scheduler().after(NOTICE_MILLIS, () -> bidder.take(notice, _ -> {}));
        }
    }
}
