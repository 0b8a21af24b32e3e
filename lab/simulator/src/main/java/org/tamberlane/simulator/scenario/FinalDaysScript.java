package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.simulator.check.ExchangeBooks;
import org.tamberlane.simulator.check.GroupChecks;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;

/**
 * A bidder spools some of a day's wins, and stays away until that day is final. Their money is partly spent again, and so are the
 * next days' budgets. Exactly what their day left must be charged for them, and no line may pass its budget. The budget is each
 * campaign's own, or their advertiser's.
 */
final class FinalDaysScript extends Script implements Observer {
    private static final List<String> IDS = List.of("first", "second", "third");
    private static final GroupId ADVERTISER = GroupId.advertiser("advertiser");
    private static final long BID_NANO_USD = 2_000_000;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long PATIENCE_MILLIS = 150_000;

    /** Longer than a dead bidder's claims stand. */
    private static final long LAPSE_MILLIS = 50_000;

    private record Line(String owner, LocalDate date) {}

    private final boolean isOfGroup = dice.chance(0.5);

    /** They know no groups. */
    private final @Nullable ExchangeBooks books = isOfGroup ? null : new ExchangeBooks(world, tally);

    private final GroupChecks groups = new GroupChecks(world, tally);
    private final BidderNode away = world.bidders().getFirst();
    private final BidderNode present = world.bidders().getLast();
    private final LocalDate firstDay = today();

    /** By the owner of the budget, as are the next two. */
    private final Map<Line, Long> chargedNanoUsd = new HashMap<>();

    private final Map<String, Long> spooledNanoUsd = new HashMap<>();
    private final Map<String, Long> chargedLaterNanoUsd = new HashMap<>();
    private final Set<Bid> unrecorded = new HashSet<>();
    private long budgetNanoUsd;
    private int edits;
    private int bidsLeft;
    private boolean spools = true;
    private boolean isAway;

    FinalDaysScript(Setup setup) {
        super(setup, layout(setup));
        world.observe(books == null ? groups : books);
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        Dice dice = setup.dice();
        var geography = Geography.random(2, 1, 2, dice.seed());
        return new Layout(geography, dice.count(1, 2), 100, 100, NOON_MILLIS, new BooksSettings(2_000, 25_000, 30));
    }

    @Override
    void play() {
        int budgetBids = dice.count(8, 40);
        int allBids = isOfGroup ? budgetBids : budgetBids * IDS.size();
        setBudget(budgetBids);
        scheduler.every(0, 50, () -> {
            if (bidsLeft > 0 && present.isRunning() && present.bid(dice.pick(IDS)) != null) {
                bidsLeft--;
            }
        });
        spoolWins(dice.count(1, allBids));
        bid(dice.count(0, allBids));

        passMidnight();
        setBudget(dice.pick(List.of(budgetBids, budgetBids / 2 + 1, 3 * budgetBids)));
        bid(dice.chance(0.7) ? Integer.MAX_VALUE : dice.count(0, allBids));
        await("the first day is not final", () -> firstLines().stream().allMatch(DaySpend::isFinal));
        List<DaySpend> finalLines = firstLines();
        trace("the bidder is back");
        isAway = false;
        world.network().heal();
        away.start();
        await("spooled wins are not on record", unrecorded::isEmpty);

        for (int day = 0; day < 3; day++) {
            bid(Integer.MAX_VALUE);
            passMidnight();
        }
        if (isOfGroup) {
            // Its other members may have been first each day.
            setBudget(10 * allBids);
        }
        var _ = scheduler.runUntil(() -> paidNanoUsd().equals(dueNanoUsd(budgetBids)), isOfGroup ? PATIENCE_MILLIS : 0);
        if (!paidNanoUsd().equals(dueNanoUsd(budgetBids))) {
            throw new Violation(
                    "a final day has paid %s, and left %s for its wins", paidNanoUsd(), dueNanoUsd(budgetBids));
        }
        if (!firstLines().equals(finalLines)) {
            throw new Violation("final lines have changed from %s to %s", finalLines, firstLines());
        }
        if (books != null) {
            books.checkReports();
        }
        world.shards().forEach(shard -> shard.store().rebuild());
    }

    private void spoolWins(int count) {
        world.network().addFilter((from, _, message) -> from.equals(away) && message instanceof NoticeMessage.Notices);
        bid(count);
        scheduler.runFor(8_000);
        trace("a bidder goes away with " + unrecorded.size() + " wins");
        spools = false;
        isAway = true;
        away.crash();
        scheduler.runFor(LAPSE_MILLIS);
    }

    /** Makes up to so many bids, for a few seconds. */
    private void bid(int count) {
        bidsLeft = count;
        var _ = scheduler.runUntil(() -> bidsLeft == 0, 20_000);
        bidsLeft = 0;
        scheduler.runFor(1_000);
    }

    /** The fleet is down until just before midnight, or until the next noon. */
    private void passMidnight() {
        world.shards().forEach(shard -> shard.store().capture());
        world.nodes().forEach(Node::crash);
        long leftMillis = DAY_MILLIS - world.wallMillis() % DAY_MILLIS;
        LocalDate next = today().plusDays(1);
        world.skipWallTime(leftMillis + (dice.chance(0.5) ? -dice.between(1_000, 20_000) : DAY_MILLIS / 2));
        world.nodes().stream().filter(node -> !(isAway && node.equals(away))).forEach(Node::start);
        await(
                "the day has not turned",
                () -> IDS.stream()
                        .allMatch(id ->
                                world.reports(id).today(id).orElseThrow().day().equals(next)));
        trace("it is " + next);
    }

    private void setBudget(int bids) {
        trace("the daily budget is %d bids%s".formatted(bids, isOfGroup ? " for all campaigns" : ""));
        long nanoUsd = bids * BID_NANO_USD;
        budgetNanoUsd = Math.max(budgetNanoUsd, nanoUsd);
        if (isOfGroup) {
            setGroupBudget(new Money(nanoUsd));
        }
        IDS.forEach(id -> operator.put(
                campaign(id, Money.format(1_000 * BID_NANO_USD), isOfGroup ? "1" : Money.format(nanoUsd))));
        await("an edit is not acknowledged", operator::isDone);
        budgetNanoUsd = nanoUsd;
    }

    private void setGroupBudget(Money budget) {
        for (var acknowledged = new AtomicBoolean(); !acknowledged.get(); ) {
            Group group = Group.unlimited(ADVERTISER, ADVERTISER.name())
                    .withLimits(Campaign.Status.ACTIVE, budget, null)
                    .withNaming(new Naming("edit " + ++edits, List.of()));
            var write = new GroupCommand.Write(
                    group,
                    Merge.Part.ALL,
                    CampaignWrite.ANY_VERSION,
                    world.shards().size() > 1);
            LedgerNode node = dice.pick(world.ledgers());
            var answered = new AtomicBoolean();
            node.submit(
                    write.with(-edits, null, Command.NO_KEY),
                    groups.arrives(node, group).andThen(acknowledged::set).andThen(_ -> answered.set(true)));
            await("an edit has no answer", answered::get);
        }
    }

    private void await(String failure, BooleanSupplier condition) {
        if (!scheduler.runUntil(condition, PATIENCE_MILLIS)) {
            throw new Stall(failure);
        }
    }

    private List<DaySpend> firstLines() {
        return IDS.stream()
                .map(id -> world.reports(id).spend(id, firstDay).orElseThrow())
                .toList();
    }

    private Map<String, Long> paidNanoUsd() {
        Map<String, Long> paid = new HashMap<>();
        spooledNanoUsd.keySet().forEach(owner -> paid.put(owner, chargedLaterNanoUsd.getOrDefault(owner, 0L)));
        return paid;
    }

    private Map<String, Long> dueNanoUsd(int budgetBids) {
        Map<String, Long> due = new HashMap<>(spooledNanoUsd);
        due.replaceAll((owner, spooled) -> Math.min(
                spooled, budgetBids * BID_NANO_USD - chargedNanoUsd.getOrDefault(new Line(owner, firstDay), 0L)));
        return due;
    }

    private String ownerOf(String campaign) {
        return isOfGroup ? ADVERTISER.name() : campaign;
    }

    private LocalDate today() {
        return LocalDate.ofEpochDay(world.wallMillis() / DAY_MILLIS);
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        if (spools) {
            unrecorded.add(bid);
            spooledNanoUsd.merge(ownerOf(campaign), BID_NANO_USD, Long::sum);
        }
        (spools ? away : present)
                .take(new Notice(Notice.Kind.WIN, bid, bid.mediaNanoUsd(), world.wallMillis()), _ -> {});
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        for (WinRow row : wins) {
            unrecorded.remove(row.bid());
            String owner = ownerOf(row.campaign());
            long ofLine = chargedNanoUsd.merge(new Line(owner, row.day()), row.chargedNanoUsd(), Long::sum);
            if (row.chargedNanoUsd() > 0 && ofLine > budgetNanoUsd) {
                throw new Violation("%s is charged %d on %s, over its budget", owner, ofLine, row.day());
            }
            if (row.recorded().day() != row.bid().day()) {
                chargedLaterNanoUsd.merge(owner, row.chargedNanoUsd(), Long::sum);
                tally.add(Figure.WINS_CHARGED_ON_A_LATER_LINE, row.isCorrection() ? 1 : 0);
            }
        }
    }
}
