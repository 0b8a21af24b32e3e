package org.tamberlane.simulator;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Totals;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.BrokerNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Network;
import org.tamberlane.simulator.world.Network.Filter;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.VirtualDisk;
import org.tamberlane.simulator.world.World;

/**
 * Two bids are sent, and their budget is cut to nothing. One wins, and its notice comes in the window's last second,
 * while renewals get through and notices don't. Only the money that is held can pay for it.
 */
class OverdueWinsTest {
    private static final String ID = "sale";
    private static final long DOLLAR = 1_000_000_000;
    private static final Filter NOTICES = (_, _, message) -> message instanceof NoticeMessage.Notices;

    private final World world = new World(
            new Layout(
                    new Geography(List.of(List.of(0)), 2, List.of(0)),
                    1,
                    10,
                    10,
                    Instant.parse("2027-01-04T12:00:00Z").toEpochMilli(),
                    new BooksSettings(ofSeconds(10), Duration.ofHours(1))),
            1);
    private final ShardLog shard = world.shards().getFirst();
    private final BidderNode bidder = world.bidders().getFirst();
    private Node itsBroker;
    private Bid won;

    @BeforeEach
    void bidTwiceAndCut() {
        world.network().encodeEvery(1);
        world.observe(new Observer() {
            @Override
            public void said(Node from, Node to, Message message) {
                if (from.equals(bidder) && message instanceof LeaseMessage.Renewal) {
                    itsBroker = to;
                }
            }
        });
        world.awaitLedger();
        setBudget(100);
        run(ofSeconds(5));
        won = bidder.bid(ID);
        run(ofSeconds(1));
        assertThat(bidder.bid(ID)).isNotNull();
        setBudget(0);
        run(ofSeconds(8));
    }

    @ParameterizedTest
    @ValueSource(classes = {BrokerNode.class, LedgerNode.class})
    void aWinThatIsTurnedAwayForMinutesIsCharged(Class<?> overloaded) {
        Filter turnedAway = (from, to, message) -> overloaded.isInstance(to) && NOTICES.drops(from, to, message);
        spoolTheWin(turnedAway);
        run(ofMinutes(5));
        assertThat(shard.books().state().closingDelayMillis()).isGreaterThan(280_000);

        assertItIsChargedWithout(turnedAway);
    }

    @Test
    void itIsChargedThoughItsBidderBrokerAndLeaderAreAllLostMeanwhile() {
        spoolTheWin(NOTICES);
        run(ofSeconds(60));

        bidder.crash();
        run(ofSeconds(7));
        bidder.start();
        run(ofSeconds(60));

        itsBroker.crash();
        run(ofSeconds(60));

        // The next leader has only a snapshot and the entries after it.
        shard.store().capture();
        shard.leader().orElseThrow().crash();
        run(ofSeconds(60));

        assertItIsChargedWithout(NOTICES);
    }

    @Test
    void itIsChargedThoughItsBidderIsDownForNearlyAsLongAsItsMoneyMayWait() {
        spoolTheWin(NOTICES);
        run(ofSeconds(60));

        bidder.crash();
        run(ofSeconds(42));
        bidder.start();
        run(ofSeconds(30));

        assertItIsChargedWithout(NOTICES);
    }

    @Test
    void itIsChargedThoughNoBrokerLivedToPassItsClaimsOn() {
        setBudget(100);
        run(ofSeconds(5));
        won = bidder.bid(ID);
        setBudget(0);
        run(Duration.ofMillis(500));
        world.brokers().forEach(Node::crash);
        spoolTheWin(NOTICES);
        bidder.crash();
        world.brokers().forEach(Node::start);
        // Until 41 s after the cut.
        run(Duration.ofMillis(37_500));
        assertThat(shard.books().state().closingDelayMillis()).isZero();
        shard.store().capture();
        world.network().removeFilter(NOTICES);
        bidder.start();
        run(ofSeconds(3));
        assertThat(spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, 0, 1, 0));

        run(Duration.ofMillis(2_500));
        assertThat(spend().heldNanoUsd()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsChargedThoughItsBidderDiesWithItOnlyInAPage(boolean withBroker) {
        world.network().addFilter(NOTICES);
        bidder.take(new Notice(Notice.Kind.WIN, won, DOLLAR, 0), _ -> {});
        run(Duration.ofMillis(600));
        bidder.crash();
        if (withBroker) {
            itsBroker.crash();
            itsBroker.start();
        }
        world.network().removeFilter(NOTICES);
        run(ofSeconds(30));
        bidder.start();
        run(ofSeconds(3));
        assertItIsCharged();

        run(ofSeconds(4));
        assertThat(spend().heldNanoUsd()).isZero();
    }

    /** Its bidders move to the other, and nobody is missing. */
    @Test
    void olderLostBidsDoNotWaitForTheBiddersOfADeadBroker() {
        setBudget(100);
        run(ofSeconds(30));
        long lapsed = shard.books().state().campaignsById().get(ID).today().lapsedNanoUsd();
        assertThat(bidder.bid(ID)).isNotNull();
        run(ofSeconds(16));
        itsBroker.crash();
        run(ofSeconds(25));

        assertThat(shard.books().state().campaignsById().get(ID).today().lapsedNanoUsd())
                .isEqualTo(lapsed + DOLLAR);
    }

    @Test
    void itIsChargedThoughItsBiddersLinkAndThenItsBrokersAreSilentForNearlyALease() {
        Filter bidderIsCut = (from, to, _) -> from.equals(bidder) || to.equals(bidder);
        Filter ledgerIsCut = (from, to, _) -> from instanceof LedgerNode != to instanceof LedgerNode;
        // So that the win comes at the end of its window, and its period closes soonest after that.
        bidLateInAPeriodAndCut();
        run(Duration.ofMillis(9_900));

        world.network().addFilter(bidderIsCut);
        bidder.take(new Notice(Notice.Kind.WIN, won, DOLLAR, 0), _ -> {});
        run(Duration.ofMillis(9_300));
        world.network().removeFilter(bidderIsCut);
        world.network().addFilter(ledgerIsCut);
        run(Duration.ofMillis(9_300));
        world.network().removeFilter(ledgerIsCut);
        run(ofSeconds(5));
        assertThat(spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, 0, 1, 0));

        run(ofSeconds(8));
        assertThat(spend().heldNanoUsd()).isZero();
    }

    /** The bid's own broker is heard throughout, so its lease keeps nothing. */
    @ParameterizedTest
    @ValueSource(longs = {5_000, 9_300})
    void soItIsIfTheBidderHasMovedToAnotherBroker(long silentMillis) {
        bidLateInAPeriodAndCut();
        Node left = itsBroker;
        Filter bidderIsCut = (from, to, _) -> from.equals(bidder) || to.equals(bidder);
        Filter newBrokerIsCut = (from, to, _) ->
                from instanceof LedgerNode != to instanceof LedgerNode && !from.equals(left) && !to.equals(left);
        run(ofSeconds(2));
        world.network().add((from, to) -> from.equals(bidder) && to.equals(left));
        run(Duration.ofMillis(7_900));
        bidder.take(new Notice(Notice.Kind.WIN, won, DOLLAR, 0), _ -> {});
        for (Filter cut : List.of(bidderIsCut, newBrokerIsCut)) {
            world.network().addFilter(cut);
            run(Duration.ofMillis(silentMillis));
            world.network().removeFilter(cut);
        }
        run(ofSeconds(5));

        assertItIsCharged();
    }

    /** The ledger hears the broker between its two silences, but the bidder's link is still down then. */
    @ParameterizedTest
    @ValueSource(longs = {1_000, 2_500, 3_000, 4_000})
    void soItIsIfItsBrokerWasAlsoSilentWhileItsOwnLinkWas(long firstSilentAfterMillis) {
        bidLateInAPeriodAndCut();
        Node broker = itsBroker;
        Filter bidderIsCut = (from, to, _) -> from.equals(bidder) || to.equals(bidder);
        Filter brokerIsCut = (from, to, _) -> from.equals(broker) && to instanceof LedgerNode;
        world.network().add((from, to) -> from.equals(bidder) && !to.equals(broker));
        run(Duration.ofMillis(9_900));

        world.network().addFilter(bidderIsCut);
        bidder.take(new Notice(Notice.Kind.WIN, won, DOLLAR, 0), _ -> {});
        run(Duration.ofMillis(firstSilentAfterMillis));
        world.network().addFilter(brokerIsCut);
        run(Duration.ofMillis(8_000 - firstSilentAfterMillis));
        world.network().removeFilter(brokerIsCut);
        run(Duration.ofMillis(1_300));
        world.network().removeFilter(bidderIsCut);
        world.network().addFilter(brokerIsCut);
        run(Duration.ofMillis(9_300));
        world.network().removeFilter(brokerIsCut);
        run(ofSeconds(5));

        assertItIsCharged();
    }

    /** Both times run from the end of the window of a period's first bid, whose money waits longest. */
    @ParameterizedTest
    @CsvSource({"bidder, 12, 21500", "broker, 0, 21500", "broker, 11, 21500", "broker, 15, 25500", "broker, 17, 27500"})
    void lostMoneyWaitsForAnotherNodeOnlyUntilABrokersLeaseExpires(String role, int diesAtSeconds, long freeAtMillis) {
        bidAndCutAt(stamp -> stamp % 5_000 >= 100 && stamp % 5_000 < 500);
        run(ofSeconds(10 + diesAtSeconds));
        List<? extends Node> nodes = role.equals("bidder") ? world.bidders() : world.brokers();
        nodes.stream()
                .filter(node -> !node.equals(itsBroker))
                .findFirst()
                .orElseThrow()
                .crash();
        assertThat(spend().heldNanoUsd()).isPositive();

        run(Duration.ofMillis(freeAtMillis).minusSeconds(diesAtSeconds));

        assertThat(spend().heldNanoUsd()).isZero();
    }

    /** The slow reading stands for a spool of millions. A file without sums is read first, so it waits for no others. */
    @ParameterizedTest(name = "each access takes {0} ms, a read {1} ms more, and the sums are lost: {2}")
    @CsvSource({"2, 0, false", "2, 60000, false", "10000, 50000, false", "2, 0, true", "5000, 0, true"})
    void itIsChargedThoughItsRestartedBidderTakesLongToReadItsSpool(
            long accessMillis, long readMillis, boolean losesSums) {
        VirtualDisk disk = bidder.disks().getFirst();
        spoolTheWin(NOTICES);
        run(ofSeconds(60));
        bidder.crash();
        disk.set(VirtualDisk.Health.SOUND, accessMillis);
        disk.setFurtherReadMillis(readMillis);
        if (losesSums) {
            disk.loseSums();
        }
        bidder.start();
        run(ofSeconds(55));
        disk.set(VirtualDisk.Health.SOUND, VirtualDisk.USUAL_ACCESS_MILLIS);
        world.network().removeFilter(NOTICES);
        run(ofSeconds(15).plusMillis(accessMillis));

        assertItIsCharged();
    }

    /** A page has no sums, and the earlier processes' claims are renewed only once it has been read or set aside. */
    @Test
    void itIsChargedThoughAnotherWinsPageCannotBeReadAtSeveralStarts() {
        spoolTheWin(NOTICES);
        run(ofSeconds(60));
        bidder.take(new Notice(Notice.Kind.WIN, won, DOLLAR, 1), _ -> {});
        run(Duration.ofMillis(200));
        assertThat(bidder.disks().getFirst().hidePage()).isTrue();
        for (int start = 0; start < 8; start++) {
            bidder.crash();
            bidder.start();
            run(ofSeconds(8));
        }
        world.network().removeFilter(NOTICES);
        run(ofSeconds(5));

        assertItIsCharged();
    }

    /** A bidder that runs meanwhile claims only for its page, which must not end the claims that stand. */
    @ParameterizedTest
    @CsvSource({"false, false, 35", "true, false, 10", "true, false, 35", "true, true, 35"})
    void itIsChargedThoughItsFileCopyAndSumsAreUnreadableForAWhile(
            boolean runsMeanwhile, boolean getsThrough, int seconds) {
        VirtualDisk disk = crashWithOnlyAnotherWinReadable();
        if (runsMeanwhile) {
            bidder.start();
        }
        if (getsThrough) {
            world.network().removeFilter(NOTICES);
        }
        run(ofSeconds(5));
        shard.store().capture();
        run(ofSeconds(seconds - 5));
        shard.store().rebuild();
        disk.mendSectors();
        bidder.start();
        world.network().removeFilter(NOTICES);
        run(ofSeconds(20));

        assertThat(spend().totals().wins()).isEqualTo(2);
        assertThat(spend().totals().chargedNanoUsd()).isEqualTo(DOLLAR);
    }

    @Test
    void theMoneyReturnsInTimeIfTheyStayUnreadable() {
        var _ = crashWithOnlyAnotherWinReadable();
        bidder.start();
        run(ofSeconds(30));
        assertThat(spend().heldNanoUsd()).isEqualTo(DOLLAR);
        run(Duration.ofMillis(15_500));
        assertThat(spend().heldNanoUsd()).isZero();
    }

    @Test
    void theMoneyReturnsInTimeThoughElectionsStopLedgerTime() {
        spoolTheWin(NOTICES);
        run(ofSeconds(60));

        bidder.crash();
        for (int election = 0; election < 8; election++) {
            Node leader = shard.leader().orElseThrow();
            leader.crash();
            run(ofSeconds(3));
            leader.start();
            run(ofSeconds(2));
        }
        run(ofSeconds(9));
        assertThat(spend().heldNanoUsd()).isZero();
    }

    @Test
    void theMoneyReturnsOnceThatBidderIsDead() {
        assertTheMoneyReturnsAfter((from, _) -> from.equals(bidder));
    }

    @Test
    void theMoneyReturnsOnceThatBidderIsDeaf() {
        assertTheMoneyReturnsAfter((_, to) -> to.equals(bidder));
    }

    @Test
    void theMoneyReturnsOnceItsBrokersAreDeaf() {
        assertTheMoneyReturnsAfter((from, to) -> from instanceof LedgerNode && to instanceof BrokerNode);
    }

    @Test
    void aStreamOfReplayedWinsDelaysNothing() {
        for (int second = 0; second < 60; second++) {
            bidder.take(new Notice(Notice.Kind.WIN, won, DOLLAR, 0), _ -> {});
            run(ofSeconds(1));
            assertThat(shard.books().state().closingDelayMillis()).isZero();
        }

        assertThat(spend().heldNanoUsd()).isZero();
        assertThat(spend().totals().wins()).isOne();
    }

    @Test
    void itIsChargedThoughItsBidderAndBrokerAreEachHeardOnlyForAMomentInTurn() {
        Filter bidderIsCut = (from, to, _) -> from.equals(bidder) || to.equals(bidder);
        Filter ledgerIsCut = (from, to, _) -> from instanceof LedgerNode != to instanceof LedgerNode;
        world.network().addFilter(ledgerIsCut);
        run(Duration.ofMillis(500));
        world.network().addFilter(bidderIsCut);
        spoolTheWin(NOTICES);
        for (int turn = 0; turn < 10; turn++) {
            for (Filter cut : List.of(bidderIsCut, ledgerIsCut)) {
                world.network().removeFilter(cut);
                run(Duration.ofMillis(400));
                world.network().addFilter(cut);
                run(ofSeconds(2));
            }
        }
        world.network().removeFilter(bidderIsCut);
        world.network().removeFilter(ledgerIsCut);
        run(ofSeconds(3));
        assertItIsChargedWithout(NOTICES);
    }

    @Test
    void aWaitingRepeatOfAWinThatIsOnRecordKeepsNothing() {
        bidder.take(new Notice(Notice.Kind.WIN, won, DOLLAR, 0), _ -> {});
        run(Duration.ofMillis(500));
        assertThat(spend().totals().wins()).isOne();
        spoolTheWin(NOTICES);
        run(ofSeconds(25));
        assertThat(spend().heldNanoUsd()).isZero();
    }

    @Test
    void withdrawnClaimsAreNotBroughtBackByABrokerThatTheBidderHasLeft() {
        setBudget(100_000);
        List<Bid> bids = new ArrayList<>();
        while (bids.size() < 70 * Claims.MOST_LISTED) {
            IntStream.range(0, 350)
                    .mapToObj(_ -> bidder.bid(ID))
                    .filter(Objects::nonNull)
                    .forEach(bids::add);
            run(Duration.ofMillis(10));
        }
        setBudget(0);
        // Too many to be named, so the ledger can't tell that they are on record.
        List<Bid> winners = bids.subList(0, 35 * Claims.MOST_LISTED);
        Runnable notifyAll =
                () -> winners.forEach(bid -> bidder.take(new Notice(Notice.Kind.WIN, bid, DOLLAR, 0), _ -> {}));
        notifyAll.run();
        run(ofSeconds(1));
        world.network().addFilter(NOTICES);
        notifyAll.run();
        run(ofSeconds(40));
        assertThat(spend().heldNanoUsd()).isPositive();

        Node left = itsBroker;
        world.network().add((from, to) -> from.equals(bidder) && to.equals(left));
        run(ofSeconds(2));
        world.network().removeFilter(NOTICES);
        run(ofSeconds(10));

        assertThat(bidder.disks()).allMatch(VirtualDisk::isEmpty);
        assertThat(spend().heldNanoUsd()).isZero();
    }

    private void bidLateInAPeriodAndCut() {
        bidAndCutAt(stamp -> stamp % 5_000 >= 4_500);
    }

    private void bidAndCutAt(LongPredicate isStamp) {
        setBudget(100);
        run(ofSeconds(5));
        do {
            run(Duration.ofMillis(100));
        } while (!isStamp.test(bidder.newestStampMillis(0)));
        won = bidder.bid(ID);
        setBudget(0);
    }

    private VirtualDisk crashWithOnlyAnotherWinReadable() {
        spoolTheWin(NOTICES);
        run(ofSeconds(60));
        VirtualDisk disk = bidder.disks().getFirst();
        assertThat(disk.hideSector()).isTrue();
        disk.loseSums();
        NoticeFields ofOtherAccount = new NoticeFields().set(new Notice(Notice.Kind.WIN, won, DOLLAR, 1));
        ofOtherAccount.set(BidField.GENERATION, won.generation() + 5);
        ofOtherAccount.set(BidField.NUMBER, won.number() + 5);
        bidder.take(ofOtherAccount.notice(), _ -> {});
        run(Duration.ofMillis(200));
        bidder.crash();
        return disk;
    }

    private void spoolTheWin(Filter dropped) {
        world.network().addFilter(dropped);
        List<NoticeOutcome> outcomes = new ArrayList<>();
        bidder.take(new Notice(Notice.Kind.WIN, won, DOLLAR, 0), outcomes::add);
        run(ofSeconds(3));
        assertThat(outcomes).containsExactly(NoticeOutcome.SPOOLED);
    }

    private void assertItIsChargedWithout(Filter dropped) {
        assertThat(spend().totals().wins()).isZero();
        world.network().removeFilter(dropped);
        run(ofSeconds(2));
        assertThat(spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, 0, 1, 0));

        run(ofSeconds(1));
        assertThat(bidder.disks()).allMatch(VirtualDisk::isEmpty);
        assertThat(spend().heldNanoUsd()).isZero();
    }

    private void assertItIsCharged() {
        Totals totals = spend().totals();
        assertThat(totals.wins()).isOne();
        assertThat(totals.chargedNanoUsd()).isEqualTo(DOLLAR);
    }

    private void assertTheMoneyReturnsAfter(Network.Cut cut) {
        spoolTheWin(NOTICES);
        run(ofSeconds(60));
        assertThat(spend().heldNanoUsd()).as("only the waiting win's money").isEqualTo(DOLLAR);

        world.network().add(cut);
        // Not worked out from the product's constants, which must not raise it. The promise is 10 s, 30 s and the
        // window.
        run(Duration.ofMillis(45_500));
        assertThat(spend().heldNanoUsd()).isZero();
    }

    private void run(Duration time) {
        world.scheduler().runFor(time.toMillis());
    }

    private void setBudget(long dollars) {
        var offer =
                new Offer(ID, new Money(1_000 * DOLLAR), ZoneId.of("UTC"), null, null, Targeting.EVERYTHING, List.of());
        shard.submit(World.put(new Campaign(
                offer,
                "acme",
                Campaign.Status.ACTIVE,
                new Money(dollars * DOLLAR),
                null,
                Campaign.Pacing.ASAP,
                Campaign.UNVERSIONED)));
    }

    private DaySpend spend() {
        return shard.books().reports().spend(ID, null).orElseThrow();
    }
}
