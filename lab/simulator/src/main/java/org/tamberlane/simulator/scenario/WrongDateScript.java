package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.TimeChecks;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;

/**
 * Most of the ledger's wall clocks leap for a while, and their processes or machines may restart on them. The ledger's
 * time must not follow, nothing may be lost, a flight must go on, and the day must not bill two budgets. An outage of days
 * must then start the right day, which takes an operator only if the machines booted. So does taking back a false date.
 * No outage may leave a bid or a new budget on the date before it, nor may clocks that were corrected open a day early.
 * Last, the machines boot beside nodes whose count of the time is wrong.
 */
final class WrongDateScript extends Script implements Observer {
    private static final String ID = "in-flight";
    private static final String SMALL = "small";
    private static final GroupId ORDER = GroupId.order("idle");
    private static final long SMALL_BIDS = 100;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long RECOVERY_MILLIS = 60_000;
    private static final long LEAP_MILLIS = 10_000;
    private static final long BELIEVED_MILLIS = Duration.ofMinutes(15).toMillis();

    private final SortedMap<LocalDate, Long> chargedByDay = new TreeMap<>();
    private final ShardLog shard = world.shards().getFirst();
    private long smallBids;
    private long bids;
    private long dailyDollars = 1_000;

    /** The daily budget under which each date before an outage ended, for {@link #ID} and {@link #ORDER} alike. */
    private final SortedMap<LocalDate, Long> endedNanoUsdByDay = new TreeMap<>();

    /** No day may begin before its true time, and no bid may name one that has ended. */
    private boolean checksDates;

    /** How far the ledger's time may be ahead of the truth. */
    private long allowedLeadMillis = TimeChecks.WALL_SKEW_MILLIS;

    WrongDateScript(Setup setup) {
        super(setup, layout(setup));
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        Dice dice = setup.dice();
        var geography = Geography.random(dice.count(2, 4), 1, setup.biddersOr(2), dice.seed());
        return new Layout(
                geography,
                1,
                50,
                50,
                NOON_MILLIS,
                new BooksSettings(Duration.ofSeconds(dice.between(2, 60)), Duration.ofHours(1)));
    }

    @Override
    void play() {
        putBudgets();
        scheduler.every(0, 200, () -> dice.pick(world.bidders()).bid(ID));
        operator.put(campaign(SMALL, "10", "1"));
        scheduler.every(0, 200, () -> world.bidders().getFirst().bid(SMALL));
        scheduler.every(0, 7_000, shard.store()::capture);
        scheduler.runFor(5_000);

        leapAndComeBack();
        awaitTheRightDate();
        if (smallBids > SMALL_BIDS) {
            throw new Violation("one real day paid for %d bids, and its budget for %d", smallBids, SMALL_BIDS);
        }

        checksDates = true;
        stopForDays();
        awaitTheRightDate();
        if (dice.chance(0.5)) {
            stopForADayWhileClocksAreUnheard();
        } else {
            correctClocksThatWereBelieved();
        }
        awaitTheRightDate();
        checksDates = false;

        if (dice.chance(0.5)) {
            creep();
        } else {
            confirmAFalseDate();
        }
        world.ledgers().forEach(node -> node.setWallError(0));
        confirmClocks(0);
        allowedLeadMillis = TimeChecks.WALL_SKEW_MILLIS;
        awaitTheRightDate();
        if (dice.chance(0.5)) {
            bootBesideASuspendedNode();
        } else {
            bootBesideBrokersThatMissedAConfirmation();
        }
        awaitTheRightDate();
    }

    /** Gives the campaign and the order today's {@link #dailyDollars}. */
    private void putBudgets() {
        Campaign usual = campaign(ID, "3", Long.toString(dailyDollars));
        Offer offer = usual.offer();
        Instant end = Instant.ofEpochMilli(NOON_MILLIS + 30 * DAY_MILLIS);
        operator.put(new Campaign(
                new Offer(ID, offer.bidCpm(), offer.zoneName(), null, end, offer.targeting(), List.of()),
                usual.advertiser(),
                usual.status(),
                usual.dailyBudget(),
                null,
                usual.pacing(),
                usual.version()));
        putOrder();
    }

    private void putOrder() {
        Group order = Group.unlimited(ORDER, "advertiser").withLimits(Campaign.Status.ACTIVE, dailyBudget(), null);
        dice.pick(world.ledgers())
                .submit(new GroupCommand.Write(order, Merge.Part.ALL, CampaignWrite.ANY_VERSION, false), isStored -> {
                    if (!isStored) {
                        scheduler.after(100, this::putOrder);
                    }
                });
    }

    private Money dailyBudget() {
        return Money.parse(Long.toString(dailyDollars));
    }

    /** Every node must be down. They start, and new budgets may arrive before the ledger has the time. */
    private void restartAfterDays(long days) {
        endedNanoUsdByDay.put(trueDate(), dailyBudget().nanoUsd());
        world.skipWallTime(days * DAY_MILLIS);
        world.nodes().forEach(Node::start);
        // Not always, since an edit that waits holds the permits back by itself.
        if (dice.chance(0.5)) {
            dailyDollars += dice.chance(0.5) ? 1 : -1;
            putBudgets();
        }
    }

    private void stopForADayWhileClocksAreUnheard() {
        trace("the link ports are cut, two of them earlier, and everything stops for a day");
        world.ledgers().subList(3, 5).forEach(node -> node.muteClocks(true));
        scheduler.runFor(6_000);
        world.ledgers().forEach(node -> node.muteClocks(true));
        world.nodes().forEach(Node::crash);
        restartAfterDays(1);
        scheduler.runFor(dice.between(5_000, 15_000));
        world.ledgers().forEach(node -> node.muteClocks(false));
    }

    private void correctClocksThatWereBelieved() {
        long error = dice.between(20_000, 90_000);
        trace("before midnight all machines boot on clocks that are " + error + " ms ahead, and are then corrected");
        world.nodes().forEach(Node::crash);
        long midnightMillis = (world.wallMillis() / DAY_MILLIS + 1) * DAY_MILLIS;
        world.skipWallTime(midnightMillis - error - 50_000 - world.wallMillis());
        world.nodes().forEach(Node::start);
        scheduler.runFor(10_000);

        allowedLeadMillis = error + TimeChecks.WALL_SKEW_MILLIS;
        world.nodes().forEach(Node::crash);
        for (LedgerNode node : world.ledgers()) {
            node.setWallError(error);
            node.reboot();
        }
        world.nodes().forEach(Node::start);
        scheduler.runFor(15_000);
        world.ledgers().forEach(node -> node.setWallError(0));
        scheduler.runFor(midnightMillis + 5_000 - world.wallMillis());
        allowedLeadMillis = TimeChecks.WALL_SKEW_MILLIS;
    }

    private void bootBesideASuspendedNode() {
        Node suspended = dice.chance(0.5) ? dice.pick(world.brokers()) : dice.pick(world.ledgers());
        long millis = dice.between(30_000, 120_000);
        trace("%s is suspended for %d ms, while the other brokers and ledger nodes boot".formatted(suspended, millis));
        suspended.freeze();
        suspended.drift(-1_000_000);
        world.brokers().stream().filter(node -> !node.equals(suspended)).forEach(Node::crash);
        world.ledgers().stream().filter(node -> !node.equals(suspended)).forEach(LedgerNode::reboot);
        scheduler.runFor(millis);
        suspended.drift(0);
        suspended.thaw();
        world.nodes().forEach(Node::start);
        scheduler.runFor(20_000);
        Timeline timeline = shard.store().books().state().timeline();
        long lagMillis = world.wallMillis() - timeline.wallMillis();
        if (lagMillis > LEAP_MILLIS && !timeline.wallClock().awaitsTime()) {
            throw new Violation("the ledger goes on with a wall time that is %d ms behind", lagMillis);
        }
        confirmClocks(0);
    }

    private void bootBesideBrokersThatMissedAConfirmation() {
        long error = dice.between(30_000, BELIEVED_MILLIS - 60_000);
        trace("the brokers miss that the time is taken back by " + error + " ms, and the ledger's machines boot");
        allowedLeadMillis = error + TimeChecks.WALL_SKEW_MILLIS;
        world.ledgers().forEach(node -> node.setWallError(error));
        confirmClocks(error);
        scheduler.runFor(5_000);
        world.brokers().forEach(Node::freeze);
        world.ledgers().forEach(node -> node.setWallError(0));
        confirmClocks(0);
        allowedLeadMillis = TimeChecks.WALL_SKEW_MILLIS;
        world.ledgers().forEach(LedgerNode::reboot);
        world.ledgers().forEach(Node::start);
        world.brokers().forEach(Node::thaw);
    }

    private void leapAndComeBack() {
        boolean boots = dice.chance(0.5);
        boolean restarts = boots || dice.chance(0.5);
        long millis = dice.spread(1_000, 90_000);
        List<LedgerNode> wrong = new ArrayList<>(world.ledgers());
        for (int right = dice.count(0, 2); right > 0; right--) {
            wrong.remove(dice.pick(wrong));
        }
        long error = dice.spread(20_000, dice.chance(0.3) ? BELIEVED_MILLIS : 3_650 * DAY_MILLIS)
                * (dice.chance(0.8) ? 1 : -1);
        trace("%s are %d ms ahead for %d ms; restart: %s, boot: %s".formatted(wrong, error, millis, restarts, boots));
        tally.add(Figure.FAULTS, 1);
        for (LedgerNode node : wrong) {
            node.setWallError(error);
            if (boots) {
                node.reboot();
            } else if (restarts) {
                node.crash();
            }
            node.start();
        }
        scheduler.runFor(millis);
        wrong.forEach(node -> node.setWallError(0));
    }

    private void stopForDays() {
        long days = dice.between(1, 20);
        boolean boots = dice.chance(0.5);
        trace("everything stops for " + days + " days" + (boots ? ", and the machines boot" : ""));
        world.nodes().forEach(Node::crash);
        if (boots) {
            world.ledgers().forEach(LedgerNode::reboot);
        }
        restartAfterDays(days);
        if (boots) {
            long before = bids;
            scheduler.runFor(dice.between(10_000, 30_000));
            if (bids > before) {
                throw new Violation("%d bids were made before the time was confirmed", bids - before);
            }
            confirmClocks(0);
        }
    }

    private void creep() {
        trace("the machines boot again and again, each time with clocks that are further ahead");
        allowedLeadMillis = BELIEVED_MILLIS;
        long error = 0;
        for (int boot = 0; boot < 4; boot++) {
            error += dice.between(60_000, BELIEVED_MILLIS);
            world.brokers().forEach(Node::crash);
            for (LedgerNode node : world.ledgers()) {
                node.setWallError(error);
                node.reboot();
            }
            world.nodes().forEach(Node::start);
            scheduler.runFor(10_000);
        }
    }

    private void confirmAFalseDate() {
        long error = dice.spread(DAY_MILLIS, 3_650 * DAY_MILLIS);
        trace("the operator confirms clocks that are " + error + " ms ahead");
        allowedLeadMillis = error + TimeChecks.WALL_SKEW_MILLIS;
        world.ledgers().forEach(node -> node.setWallError(error));
        confirmClocks(error);
        dailyDollars++;
        putBudgets();
        scheduler.runFor(dice.between(1_000, 30_000));
    }

    private void confirmClocks(long errorMillis) {
        scheduler.runFor(3_000);
        shard.submit(new TimeCommand.ConfirmTime(world.wallMillis() + errorMillis));
        scheduler.runFor(2_000);
    }

    private void awaitTheRightDate() {
        LocalDate today = trueDate();
        scheduler.runFor(RECOVERY_MILLIS);
        DaySpend spend = world.reports(ID).spend(ID, null).orElseThrow();
        if (!spend.day().equals(today)) {
            throw new Violation("it is %s, and the campaign is on %s", today, spend.day());
        }
        awaitBids(List.of(ID), RECOVERY_MILLIS);
        checkBudgets(today, dailyBudget().nanoUsd());
        endedNanoUsdByDay.forEach(this::checkBudgets);
        chargedByDay.headMap(today.plusDays(1)).forEach((day, charged) -> {
            Optional<DaySpend> report = world.reports(ID).spend(ID, day);
            if (report.isEmpty() || report.get().totals().chargedNanoUsd() != charged) {
                throw new Violation("%s was charged %d, and its report says %s", day, charged, report);
            }
        });
    }

    private void checkBudgets(LocalDate day, long nanoUsd) {
        long own = world.reports(ID).spend(ID, day).orElseThrow().budgetNanoUsd();
        long orders = Objects.requireNonNull(shard.books().state().groups().get(ORDER))
                .budgetNanoUsd((int) day.toEpochDay());
        if (own != nanoUsd || orders != nanoUsd) {
            throw new Violation("%s had budgets of %d, and the books show %d and %d", day, nanoUsd, own, orders);
        }
    }

    private LocalDate trueDate() {
        return LocalDate.ofEpochDay(world.wallMillis() / DAY_MILLIS);
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        if (checksDates && bid.day() < trueDate().toEpochDay()) {
            throw new Violation("a bid of %s was booked to %s", trueDate(), LocalDate.ofEpochDay(bid.day()));
        }
        bids++;
        smallBids += campaign.equals(SMALL) ? 1 : 0;
        (campaign.equals(SMALL) ? world.bidders().getFirst() : dice.pick(world.bidders()))
                .take(new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis()), outcome -> {
                    if (outcome == NoticeOutcome.GONE) {
                        throw new Violation("the prompt win of %s was refused", bid.id());
                    }
                });
    }

    @Override
    public void committed(int number, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        wins.stream()
                .filter(row -> row.campaign().equals(ID))
                .forEach(row -> chargedByDay.merge(row.day(), row.chargedNanoUsd(), Long::sum));
        tally.add(Figure.WINS, wins.size());
        for (CampaignBook book : books.state().campaigns()) {
            if (checksDates && book.today().startMillis() > world.wallMillis() + TimeChecks.WALL_SKEW_MILLIS) {
                throw new Violation("%s opened early", book.today().date());
            }
        }
        long leadMillis = books.reports().wallMillis() - world.wallMillis();
        if (leadMillis > allowedLeadMillis) {
            throw new Violation("the ledger's wall time is %d ms ahead", leadMillis);
        }
        long aheadMillis = books.state().timeline().reachedWallMillis() - world.wallMillis();
        if (aheadMillis > TimeChecks.WALL_SKEW_MILLIS) {
            throw new Violation("the time by which old data is deleted is %d ms ahead", aheadMillis);
        }
    }
}
