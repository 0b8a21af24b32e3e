package org.tamberlane.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.World;

/** Money waits for no win that could not claim it, and for no window but its own. That is 10 s. */
class NeedlessHoldsTest {
    private static final long DOLLAR = 1_000_000_000;

    private World world;

    @Test
    void aBacklogOfMoreAccountsThanClaimsListKeepsOnlyItsOwnMoney() {
        start(new Geography(List.of(List.of(0, 70), List.of(70, 0)), 1, List.of(0, 1)), 1);
        BidderNode near = world.bidders().getFirst();
        BidderNode far = world.bidders().getLast();
        List<String> dear = names("dear", Claims.MOST_LISTED);
        List<String> cheap = names("cheap", Claims.MOST_LISTED);
        dear.forEach(id -> put(id, 50, Campaign.Status.ACTIVE));
        cheap.forEach(id -> put(id, 2, Campaign.Status.ACTIVE));
        put("repeat", 1, Campaign.Status.ACTIVE);
        world.scheduler().runFor(10_000);

        // Each campaign has a win that waits, and a lost bid in each region.
        List<Bid> waiting = new ArrayList<>();
        for (List<String> ids : List.of(dear, cheap, List.of("repeat"))) {
            for (String id : ids) {
                waiting.add(Objects.requireNonNull(far.bid(id)));
                assertThat(List.of(far, near)).allMatch(bidder -> bidder.bid(id) != null);
            }
        }
        win(near, waiting.getLast());
        world.scheduler().runFor(1_000);
        world.network().addFilter((_, _, message) -> message instanceof NoticeMessage.Notices);
        waiting.forEach(bid -> win(far, bid));
        dear.forEach(id -> put(id, 50, Campaign.Status.PAUSED));
        cheap.forEach(id -> put(id, 2, Campaign.Status.PAUSED));
        put("repeat", 1, Campaign.Status.PAUSED);
        world.scheduler().runFor(45_000);

        assertThat(dear.stream().map(this::heldNanoUsd).distinct()).containsExactly(50 * DOLLAR / 1_000);
        assertThat(cheap.stream().map(this::heldNanoUsd).distinct()).containsExactly(2 * DOLLAR / 1_000);
        assertThat(heldNanoUsd("repeat")).isZero();
    }

    /** The probe's account is neither among the largest nor the smallest, unless it has no neighbours. */
    @ParameterizedTest
    @CsvSource({"0, 40", "0, 20", "700, 0", "700, 20", "700, 40"})
    void inALargeBacklogAnAccountKeepsJustTheMoneyOfItsUnpaidWins(int neighbours, int paid) {
        start(new Geography(List.of(List.of(0)), 1, List.of(0, 0)), 1);
        names("dear", neighbours).forEach(id -> put(id, 50, Campaign.Status.ACTIVE));
        names("cheap", neighbours).forEach(id -> put(id, 2, Campaign.Status.ACTIVE));
        put("busy", 1, Campaign.Status.ACTIVE);
        put("probe", 1, Campaign.Status.ACTIVE);
        world.scheduler().runFor(10_000);
        List<Bid> waiting = bids("busy", 25_000);
        names("dear", neighbours).forEach(id -> waiting.addAll(bids(id, 1)));
        names("cheap", neighbours).forEach(id -> waiting.addAll(bids(id, 1)));
        List<Bid> won = bids("probe", 140).subList(0, 40);
        waiting.addAll(won);

        won.stream().limit(paid).forEach(bid -> win(world.bidders().getFirst(), bid));
        world.scheduler().runFor(1_000);
        world.network().addFilter((_, _, message) -> message instanceof NoticeMessage.Notices);
        waiting.forEach(bid -> win(world.bidders().getLast(), bid));
        put("probe", 1, Campaign.Status.PAUSED);
        world.scheduler().runFor(40_000);

        assertThat(heldNanoUsd("probe")).isEqualTo((won.size() - paid) * DOLLAR / 1_000);
    }

    /** No claims can tell that both bidders mean the same wins. The rest of the backlog takes minutes. */
    @Test
    void aPausedCampaignsMoneyDoesNotWaitForTheWinsOfOthers() {
        start(new Geography(List.of(List.of(0)), 1, List.of(0, 0)), 1);
        put("busy", 1, Campaign.Status.ACTIVE);
        put("sale", 20, Campaign.Status.ACTIVE);
        List<Bid> ahead = bids("busy", 30_000);
        List<Bid> won = bids("sale", 170).subList(0, 70);
        long[] nextMillis = {world.scheduler().millis() + 4_000};
        world.network().addFilter((_, to, message) -> {
            if (!(message instanceof NoticeMessage.Receipts receipts && to instanceof BidderNode)) {
                return false;
            }
            boolean tooSoon = world.scheduler().millis() < nextMillis[0];
            nextMillis[0] += tooSoon ? 0 : 4L * receipts.receipts().size();
            return tooSoon;
        });
        for (BidderNode bidder : world.bidders()) {
            ahead.forEach(bid -> win(bidder, bid));
            won.forEach(bid -> win(bidder, bid));
        }
        world.scheduler().runFor(5_000);
        put("sale", 20, Campaign.Status.PAUSED);
        world.scheduler().runFor(40_000);

        assertThat(heldNanoUsd("busy")).isGreaterThan(10 * DOLLAR);
        assertThat(heldNanoUsd("sale")).isZero();
    }

    /** The others go on, and all their bids win at once. Where the raise falls among their reports depends on the seed. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aDeadBiddersMoneyDoesNotWaitForAWindowThatIsRaisedAfterwards(long seed) {
        start(new Geography(List.of(List.of(0)), 1, Collections.nCopies(6, 0)), seed);
        put("sale", 1, Campaign.Status.ACTIVE);
        world.scheduler().runFor(5_000);
        BidderNode dead = world.bidders().getFirst();
        assertThat(dead.bid("sale")).isNotNull();
        dead.crash();
        for (LedgerNode node : world.ledgers()) {
            node.setFleetFile(new BooksSettings(Duration.ofMinutes(10), Duration.ofHours(1)));
            if (!node.equals(world.shards().getFirst().leader().orElseThrow())) {
                node.crash();
                node.start();
            }
        }
        for (int millis = 0; millis < 15_000; millis += 30) {
            for (BidderNode other : world.bidders().subList(1, 6)) {
                Bid bid = other.bid("sale");
                if (bid != null) {
                    win(other, bid);
                }
            }
            world.scheduler().runFor(30);
        }
        assertThat(world.shards().getFirst().books().state().timeline().terms().winWindowMillis())
                .isEqualTo(600_000);
        put("sale", 1, Campaign.Status.PAUSED);
        world.scheduler().runFor(35_000);

        assertThat(heldNanoUsd("sale")).isZero();
    }

    /** The bids of the old window lose, and those of the new one win. */
    @ParameterizedTest
    @CsvSource({"1, bidders", "2, bidders", "3, bidders", "1, broker", "2, broker", "3, broker"})
    void norDoLostBidsWhoseReportsAreLostAtTheRaise(long seed, String whose) {
        start(new Geography(List.of(List.of(0)), 1, Collections.nCopies(3, 0)), seed);
        put("sale", 1, Campaign.Status.ACTIVE);
        Map<Node, Long> heardMillis = new HashMap<>();
        world.network().addFilter((from, to, message) -> {
            long now = world.scheduler().millis();
            if (message instanceof LeaseMessage.Reply reply
                    && reply.terms().windowFromMillis() > 0
                    && (to instanceof BidderNode) == whose.equals("bidders")) {
                heardMillis.putIfAbsent(to, now);
            }
            return message instanceof LeaseMessage.Renewal
                    && heardMillis.containsKey(from)
                    && now - heardMillis.get(from) < 900;
        });
        world.scheduler()
                .every(
                        0,
                        30,
                        () -> world.bidders().forEach(bidder -> {
                            Bid bid = bidder.bid("sale");
                            long fromMillis = world.shards()
                                    .getFirst()
                                    .books()
                                    .state()
                                    .timeline()
                                    .terms()
                                    .windowFromMillis();
                            if (bid != null && fromMillis > 0 && bid.stampMillis() >= fromMillis) {
                                win(bidder, bid);
                            }
                        }));
        for (LedgerNode node : world.ledgers()) {
            world.scheduler().runFor(4_000);
            node.setFleetFile(new BooksSettings(Duration.ofMinutes(10), Duration.ofHours(1)));
            if (!node.equals(world.shards().getFirst().leader().orElseThrow())) {
                node.crash();
                node.start();
            }
        }
        world.scheduler().runFor(10_000);
        put("sale", 1, Campaign.Status.PAUSED);
        world.scheduler().runFor(35_000);

        assertThat(heardMillis).isNotEmpty();
        assertThat(heldNanoUsd("sale")).isZero();
    }

    /** Claims can't pay for a period that closed before they began, and they stand for the window of their own time. */
    @Test
    void aWinWhoseMoneyHasLapsedKeepsNoOtherBidsMoney() {
        start(new Geography(List.of(List.of(0)), 1, List.of(0, 0)), 1);
        BidderNode taker = world.bidders().getFirst();
        put("sale", 1, Campaign.Status.ACTIVE);
        world.scheduler().runFor(5_000);
        world.network().addFilter((_, _, message) -> message instanceof NoticeMessage.Notices);
        win(taker, Objects.requireNonNull(taker.bid("sale")));
        world.scheduler().runFor(3_000);
        taker.crash();
        world.scheduler().runFor(60_000);

        assertThat(world.bidders().getLast().bid("sale")).isNotNull();
        put("sale", 1, Campaign.Status.PAUSED);
        world.scheduler().runFor(3_000);
        taker.start();
        world.scheduler().runFor(30_000);

        assertThat(heldNanoUsd("sale")).isZero();
    }

    @Test
    void aDrainOfTheOnlyBrokerStrandsNoUnbidMoney() {
        start(new Geography(List.of(List.of(0)), 1, List.of(0, 0)), 1);
        put("sale", 1, Campaign.Status.ACTIVE);
        bids("sale", 3).forEach(bid -> win(world.bidders().getFirst(), bid));
        world.scheduler().runFor(2_000);
        assertThat(heldNanoUsd("sale")).isPositive();

        world.brokers().getFirst().drain();
        world.scheduler().runFor(5_000);

        assertThat(heldNanoUsd("sale")).isZero();
        world.brokers().getFirst().start();
        assertThat(bids("sale", 1)).hasSize(1);
    }

    private void start(Geography geography, long seed) {
        long noonMillis = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
        var settings = new BooksSettings(Duration.ofSeconds(10), Duration.ofHours(1));
        world = new World(new Layout(geography, 1, 10, 10, noonMillis, settings), seed);
        world.network().encodeEvery(1);
        world.awaitLedger();
    }

    private static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
    }

    private List<Bid> bids(String id, int count) {
        List<Bid> bids = new ArrayList<>();
        for (long untilMillis = world.scheduler().millis() + 10_000; bids.size() < count; ) {
            Bid bid = world.bidders().getFirst().bid(id);
            if (bid == null) {
                assertThat(world.scheduler().millis()).isLessThan(untilMillis);
                world.scheduler().runFor(10);
            } else {
                bids.add(bid);
            }
        }
        return bids;
    }

    private static void win(BidderNode bidder, Bid bid) {
        bidder.take(new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), 0), _ -> {});
    }

    private void put(String id, long cpm, Campaign.Status status) {
        var offer =
                new Offer(id, new Money(cpm * DOLLAR), ZoneId.of("UTC"), null, null, Targeting.EVERYTHING, List.of());
        world.shardOf(id)
                .submit(World.put(new Campaign(
                        offer,
                        "acme",
                        status,
                        new Money(100 * DOLLAR),
                        null,
                        Campaign.Pacing.ASAP,
                        Campaign.UNVERSIONED)));
    }

    private long heldNanoUsd(String id) {
        return world.reports(id).spend(id, null).orElseThrow().heldNanoUsd();
    }
}
