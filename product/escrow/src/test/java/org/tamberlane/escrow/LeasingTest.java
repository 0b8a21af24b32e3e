package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.escrow.Rig.BID;
import static org.tamberlane.escrow.Rig.REVISION;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.broker.Broker;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.PermitTerms;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.quorum.EditScope;
import org.tamberlane.escrow.wallet.FundingState;
import org.tamberlane.escrow.wallet.Permit;

class LeasingTest {
    private final Rig rig = new Rig();

    /** With the main region lost, each edit is held for most of a second before a broker has it from the log. */
    @ParameterizedTest
    @ValueSource(ints = {100, 300, 500})
    void aBidderFindsAnotherBrokerWhileEditsKeepEveryPermitShort(int millisBetweenEdits) {
        String dead = rig.wallet.broker();
        int withoutPermit = 0;
        for (int millis = 0; millis < 12_000; millis += 100) {
            if (millis % millisBetweenEdits == 0) {
                rig.replica.abandon(rig.replica.embargo(EditScope.campaign(7), false, rig.nowNanos), rig.nowNanos);
            }
            if (millis == 3_000) {
                rig.lost = hop -> hop.broker().equals(dead);
            }
            rig.run(100);
            withoutPermit += rig.wallet.permit().isValid(rig.nowNanos) ? 0 : 100;
        }
        assertThat(withoutPermit).isLessThanOrEqualTo(500);
    }

    @Test
    void aBidStandsReadyAndIsRefilled() {
        assertThat(rig.bid()).isTrue();
        assertThat(rig.bid()).isFalse();
        rig.run(500);
        assertThat(rig.bid()).isTrue();
        rig.run(6_000);
        assertThat(rig.usedNanoUsd()).isEqualTo(2 * BID);
    }

    @Test
    void aWalletIsSettledUnlessItHasReportsQueuedOrABrokerToLeave() {
        rig.wallet.receive(
                "a",
                new DefinitionMessage.Definitions(0, 0, List.of(new Definition(Rig.REVISION, 0, new byte[0]))),
                rig.nowNanos);
        assertThat(rig.wallet.isSettled(rig.nowNanos)).isTrue();

        rig.listMore(40_000);
        rig.run(5_000);
        assertThat(IntStream.rangeClosed(1, 40_000)).allMatch(rig::bid);
        rig.run(110);
        assertThat(rig.wallet.isSettled(rig.nowNanos)).isFalse();
        rig.run(15_000);
        assertThat(rig.wallet.isSettled(rig.nowNanos)).isTrue();

        rig.wallet.disconnected(rig.wallet.broker());
        assertThat(rig.wallet.isSettled(rig.nowNanos)).isFalse();
    }

    @Test
    void aLeaseWithMoreChangesThanOneRenewalTakesClosesOnlyAfterTheLast() {
        var random = new SplittableRandom(1);
        rig.lost = hop -> !hop.withLedger() && random.nextInt(10) == 0;
        rig.listMore(9_000);
        rig.run(5_000);
        assertThat(IntStream.rangeClosed(0, 9_000).filter(rig::bid).count()).isEqualTo(9_001);

        rig.wallet.close(rig.nowNanos);
        rig.run(9_000);

        assertThat(rig.wallet.isClosed()).isTrue();
        assertThat(rig.usedNanoUsd()).isEqualTo(9_001 * BID);
    }

    @Test
    void aBrokerOpensALeaseForEachOfACrowdAndNoneForARepeat() {
        Broker broker = rig.brokers.get("b");
        int before = broker.bidderLeases();
        for (int open = 0; open < 1_200; open++) {
            broker.fromBidder("crowd", new LeaseMessage.Open(0, open % 600, "crowd", "here"), rig.nowNanos);
        }
        assertThat(broker.bidderLeases() - before).isEqualTo(600);
    }

    @Test
    void standingMoneyComesWithNoReport() {
        rig.lost = hop -> !hop.withLedger()
                && hop.message() instanceof LeaseMessage.Renewal renewal
                && !renewal.reports().isEmpty();
        rig.listMore(40_000);
        rig.run(3_000);
        rig.listStanding(7, 64);
        rig.run(1_000);
        assertThat(IntStream.rangeClosed(0, 40_000)).allMatch(rig::bid);
        assertThat(IntStream.range(0, 100).filter(_ -> rig.bid(7))).hasSize(63);
    }

    @Test
    void aRestartedBrokerLendsStandingMoneyUnderALeaderThatHasNotCountedTheFleet() {
        rig.fleetBidders = 4;
        rig.listStanding(0, new Standing(1, 0, 4 * 256));
        rig.run(1_000);
        rig.fleetBidders = 0;
        rig.startBrokers();
        rig.run(5_000);
        assertThat(IntStream.range(0, 300).filter(_ -> rig.bid())).hasSize(256);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBidderInANewCrowdWaitsAWhileForTheCountBeforeItGetsStandingMoney(boolean isCounted) {
        rig.fleetBidders = 1;
        rig.listStanding(0, new Standing(1, 0, 64 * 32));
        rig.run(1_000);
        for (int nonce = 0; nonce < 63; nonce++) {
            rig.brokers.get("b").fromBidder("crowd", new LeaseMessage.Open(0, nonce, "crowd", "here"), rig.nowNanos);
        }
        var mostGranted = new AtomicLong();
        rig.lost = hop -> {
            if (hop.broker().equals("b") && !hop.withLedger() && hop.message() instanceof LeaseMessage.Reply reply) {
                reply.grants().forEach(grant -> mostGranted.accumulateAndGet(grant.grantedNanoUsd(), Math::max));
            }
            return hop.broker().equals("a");
        };
        rig.run(2_000);
        rig.fleetBidders = isCounted ? 64 : 1;
        rig.run(isCounted ? 1_000 : 2_500);

        assertThat(mostGranted).hasValue(64 * 32 * BID / rig.fleetBidders);
    }

    @Test
    void aGrantInAGenerationThatTheBidderNeverSawGoesBack() {
        rig.lost = hop -> !hop.withLedger() && hop.message() instanceof LeaseMessage.Reply;
        rig.list(2, true);
        rig.run(500);
        rig.list(3, false);
        rig.run(150);
        assertThat(rig.unspentNanoUsd()).isGreaterThanOrEqualTo(2 * BID);
        rig.lost = hop -> false;
        long lease = rig.wallet.permit().lease();
        rig.run(1_000);
        assertThat(rig.wallet.permit().lease()).isEqualTo(lease);
        assertThat(rig.unspentNanoUsd()).isZero();
        assertThat(rig.usedNanoUsd()).isZero();
    }

    @Test
    void aBrokerIsReadyOnlyOnceItHasTheDefinitions() {
        Broker broker = rig.brokers.get("b");
        assertThat(broker.status(rig.nowNanos).getFirst().takesBidders()).isFalse();
        broker.fromLedger(
                "ledger",
                new DefinitionMessage.Definitions(0, 0, List.of(new Definition(Rig.REVISION, 0, new byte[0]))),
                rig.nowNanos);
        rig.run(10);
        assertThat(broker.status(rig.nowNanos).getFirst().takesBidders()).isTrue();
    }

    @Test
    void aBidderWaitsLongerWhileEveryBrokerIsSlow() {
        List<Message> opened = new ArrayList<>();
        rig.lost = hop -> {
            if (!hop.withLedger() && hop.message() instanceof LeaseMessage.Opened) {
                opened.add(hop.message());
            }
            return !hop.withLedger() && hop.message() instanceof LeaseMessage.Reply;
        };
        rig.run(20_000);
        // Four at first, and then one in three seconds. With no patience it is one a second.
        assertThat(opened).hasSizeBetween(3, 11);
        rig.lost = hop -> false;
        rig.run(1_000);
        assertThat(rig.bid()).isTrue();
    }

    @Test
    void useThatOnlyALostRepeatCarriedIsStillReported() {
        rig.listStanding(1, 64);
        rig.run(1_000);
        List<Message> renewals = new ArrayList<>();
        rig.lost = hop -> !hop.withLedger()
                && hop.message() instanceof LeaseMessage.Renewal renewal
                && !renewal.reports().isEmpty()
                && renewals.add(renewal);
        assertThat(rig.bid(1)).isTrue();
        while (renewals.isEmpty()) {
            rig.run(10);
        }
        assertThat(rig.bid(1)).isTrue();
        rig.run(100);
        rig.brokers.get("a").fromBidder("bidder", renewals.getFirst(), rig.nowNanos);
        rig.run(20);
        rig.lost = hop -> false;
        rig.wallet.close(rig.nowNanos);
        rig.run(20_000);
        assertThat(rig.usedNanoUsd()).isEqualTo(2 * BID);
    }

    @Test
    void missesThatBringNoMoneyAreCountedForOnlyASecond() {
        rig.grants = false;
        while (rig.bid()) {
            rig.run(200); // Until the broker's stock is gone too.
        }
        rig.run(200);
        assertThat(rig.bid()).isFalse();
        rig.run(1_000);
        assertThat(rig.wallet.permit().isWorthTrying(0)).isTrue();
        assertThat(rig.bid()).isFalse();
        rig.run(200);
        assertThat(rig.wallet.permit().isWorthTrying(0)).isFalse();

        rig.grants = true;
        rig.run(1_000);
        assertThat(rig.bid()).isTrue();
    }

    @Test
    void aDrySliceAsksAgainWhenItsBrokerAcknowledgedALargeWantWithoutHearingIt() {
        rig.listStanding(1, Standing.MOST_BIDS);
        rig.run(1_000);
        rig.lost = hop -> {
            if (hop.withLedger() || !(hop.message() instanceof LeaseMessage.Renewal renewal)) {
                return false;
            }
            // A copy without the reports comes first, so the real one is outdated.
            var copy = new LeaseMessage.Renewal(
                    renewal.shard(),
                    renewal.lease(),
                    renewal.sequence(),
                    renewal.lastReply(),
                    renewal.listingsSeen(),
                    false,
                    renewal.watermarkMillis(),
                    List.of(),
                    renewal.key(),
                    renewal.bidders(),
                    true,
                    0);
            rig.brokers.get(hop.broker()).fromBidder("bidder", copy, rig.nowNanos);
            return true;
        };
        assertThat(IntStream.range(0, Standing.MOST_BIDS)).allMatch(_ -> rig.bid(1));
        rig.run(10_000);
        // These make the want urgent, which is news once only.
        assertThat(IntStream.range(0, 2).filter(_ -> rig.bid(1))).isEmpty();
        rig.run(300);
        rig.lost = hop -> false;

        IntStream.range(0, 10).forEach(_ -> rig.bid(1));
        rig.run(500);

        assertThat(rig.bid(1)).isTrue();
    }

    @Test
    void aLeaseThatIsBeingFilledIsGivenUpOnceItsOwnPermitRunsLow() {

        rig.lost = hop -> hop.withLedger() && hop.broker().equals("a");
        while (!rig.wallet.broker().equals("b")) {
            rig.run(10);
        }
        long first = rig.wallet.permit().lease();
        // Its broker was about to lose the ledger too, so its replies bring little time.
        rig.lost = hop -> {
            if (!hop.withLedger() && hop.broker().equals("b") && hop.message() instanceof LeaseMessage.Reply reply) {
                PermitTerms given = reply.permit();
                var low = new PermitTerms(100_000_000, given.stampMillis(), given.loggedStampMillis(), List.of());
                rig.wallet.receive(
                        "b",
                        new LeaseMessage.Reply(
                                0,
                                reply.lease(),
                                reply.sequence(),
                                low,
                                false,
                                reply.stops(),
                                reply.grants(),
                                reply.listings(),
                                false,
                                reply.terms()),
                        rig.nowNanos);
                return true;
            }
            return hop.withLedger() && hop.broker().equals("a");
        };
        rig.run(50);

        assertThat(rig.wallet.permit().lease()).isEqualTo(first);
        assertThat(rig.wallet.broker()).isEqualTo("a");
    }

    @Test
    void stopsWhoseNodeHasDiedStopOnlyTheirRegionAndExchange() {
        for (Stops stops :
                List.of(new Stops(false, List.of("west"), List.of()), new Stops(false, List.of(), List.of("x")))) {
            var scope = EditScope.stopSwitch(stops);
            rig.replica.abandon(rig.replica.embargo(scope, false, rig.nowNanos), rig.nowNanos);
        }
        for (int millis = 0; millis < 7_000; millis += 10) {
            rig.run(10);
            Permit permit = rig.wallet.permit();
            assertThat(permit.isValid(rig.nowNanos)).as("after %d ms", millis).isTrue();
            assertThat(permit.stops().stops("east", "y")).isFalse();
            if (millis >= Terms.PERMIT_MILLIS && millis < Terms.BROKER_PERMIT_MILLIS) {
                assertThat(permit.stops().stops("west", "y")).isTrue();
                assertThat(permit.stops().stops("east", "x")).isTrue();
            }
        }
        assertThat(rig.wallet.permit().stops()).isEqualTo(Stops.NONE);
    }

    @Test
    void anOutdatedDefinitionGetsNoMoney() {
        assertThat(rig.wallet.permit().reserve(0, REVISION - 1, BID)).isNegative();
        assertThat(rig.wallet.permit().isSuperseded(0, REVISION - 1)).isTrue();
        assertThat(rig.wallet.permit().isSuperseded(0, REVISION)).isFalse();
    }

    @Test
    void anImpressionWorthManyBidsIsCoveredNextTime() {
        assertThat(rig.wallet.permit().reserve(0, REVISION, 30 * BID)).isNegative();
        rig.run(60_000);
        assertThat(rig.wallet.permit().reserve(0, REVISION, 30 * BID)).isNotNegative();
    }

    @Test
    void aRecallWhoseFirstRepliesAreLostStillArrives() {
        rig.lost = hop -> hop.message() instanceof LeaseMessage.Reply;
        rig.list(2, false);
        rig.run(400);
        rig.lost = hop -> false;
        rig.run(600);
        assertThat(rig.wallet.permit().isValid(rig.nowNanos)).isTrue();
        assertThat(rig.bid()).isFalse();
        assertThat(rig.unspentNanoUsd()).isZero();
        assertThat(rig.usedNanoUsd()).isZero();
    }

    @Test
    void aReservationIsNeitherUsedNorReturnedUntilItsSendIsDecided() {
        Permit permit = rig.wallet.permit();
        int row = permit.reserve(0, REVISION, BID);
        rig.list(2, false);
        rig.run(6_000);
        assertThat(rig.unspentNanoUsd()).isEqualTo(BID);
        permit.cancel(row, BID);
        rig.run(1_000);
        assertThat(rig.unspentNanoUsd()).isZero();
        assertThat(rig.usedNanoUsd()).isZero();
    }

    @Test
    void biddingStopsWithinAPermitOfLosingTheLedger() {
        rig.lost = Rig.Hop::withLedger;
        rig.run(Terms.PERMIT_MILLIS + 20);
        assertThat(rig.bid()).isFalse();
    }

    @Test
    void aBidderMovesToAnotherBrokerAndBack() {
        long home = Terms.brokerLease(rig.wallet.permit().lease());
        rig.lost = hop -> hop.broker().equals("a") && !hop.withLedger();
        rig.run(1_800);
        assertThat(rig.bid()).isTrue();
        assertThat(rig.wallet.broker()).isEqualTo("b");
        rig.lost = hop -> false;
        rig.run(10_000);
        assertThat(Terms.brokerLease(rig.wallet.permit().lease())).isEqualTo(home);
        assertThat(rig.usedNanoUsd()).isEqualTo(BID);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400, 700, 1_200})
    void aBidderMovesBackOnlyOnceItsMoneyHasComeFromALedgerThatSlowsMeanwhile(int slowMillis) {
        rig.listMore(40_000);
        rig.run(5_000);
        rig.lost = hop -> hop.broker().equals("a");
        rig.run(20_000);
        long awayLease = rig.wallet.permit().lease();
        rig.lost = hop -> false;
        while (!rig.wallet.broker().equals("a")) {
            rig.run(10);
        }
        rig.delayMillis = hop -> hop.withLedger()
                        && hop.message() instanceof LeaseMessage.Renewal renewal
                        && !renewal.reports().isEmpty()
                ? slowMillis
                : 0;

        for (int millis = 0; rig.wallet.permit().lease() == awayLease; millis += 10) {
            assertThat(millis).isLessThan(60_000);
            rig.run(10);
        }

        assertThat(IntStream.rangeClosed(1, 40_000).filter(rig::bid).count()).isEqualTo(40_000);
    }

    @Test
    void aBidderKeepsItsMoneyWhileAnElectionHoldsUpItsMoveBack() {
        rig.lost = hop -> hop.broker().equals("a") && !hop.withLedger();
        rig.run(3_000);
        rig.listStanding(1, 16);
        rig.run(12_000);
        long away = rig.wallet.permit().lease();
        rig.lost = hop -> false;
        while (!rig.wallet.broker().equals("a")) {
            rig.run(10);
        }
        rig.lost = hop -> hop.withLedger() && hop.message() instanceof LeaseMessage.Renewal;
        for (int millis = 0; millis < 8_000; millis += 10) {
            if (millis == 3_800) {
                rig.term++;
                rig.lost = hop -> false;
            }
            rig.run(10);
            assertThat(rig.wallet.permit().isValid(rig.nowNanos)).isTrue();
            assertThat(rig.wallet.permit().fundingState(1))
                    .as("after %d ms", millis)
                    .isEqualTo(FundingState.FUNDED);
        }
        assertThat(rig.wallet.broker()).isEqualTo("a");
        assertThat(rig.wallet.permit().lease()).isNotEqualTo(away);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 900, 2_000, 5_000})
    void aBidderDoesNotBlameItsBrokerForItsOwnStalls(int stallMillis) {
        long opened = rig.brokers.get("b").openedLeases();
        long lease = rig.wallet.permit().lease();
        for (int awakeMillis = 100; awakeMillis < 200; awakeMillis += 10) {
            rig.stallWallet(stallMillis);
            rig.run(awakeMillis);
        }
        assertThat(rig.brokers.get("b").openedLeases()).isEqualTo(opened);
        assertThat(rig.wallet.permit().lease()).isEqualTo(lease);
        assertThat(rig.bid()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {800, 1_000, 1_200, 2_000})
    void aBidderThatWakesToAFrozenBrokerSoonAsksAnother(int stallMillis) {
        rig.lost = hop -> hop.broker().equals("a");
        rig.stallWallet(stallMillis);
        rig.run(10);
        assertThat(rig.wallet.isSettled(rig.nowNanos)).isFalse();
        rig.run(60);
        assertThat(rig.wallet.broker()).isEqualTo("b");
    }

    @Test
    void aBidderThatOnlyWakesForMomentsDoesNotBlameItsBroker() {
        long opened = rig.brokers.get("b").openedLeases();
        rig.stallWallet(1_000);
        rig.run(10);
        rig.stallWallet(1_000);
        rig.run(500);
        assertThat(rig.brokers.get("b").openedLeases()).isEqualTo(opened);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 120})
    void aBidderThatWakesWaitsAsLongAsItsBrokerUsuallyTakes(int replyMillis) {
        long opened = rig.brokers.get("b").openedLeases();
        rig.delayMillis = hop -> !hop.withLedger() && hop.message() instanceof LeaseMessage.Reply ? replyMillis : 0;
        rig.run(3_000);
        rig.stallWallet(1_000);
        rig.run(1_000);
        assertThat(rig.brokers.get("b").openedLeases()).isEqualTo(opened);
    }

    @Test
    void aBidderOpensNoLeaseThatItsBrokersLateAnswerHasMadeNeedless() {
        rig.delayMillis = hop -> hop.withLedger() ? 0 : hop.broker().equals("a") ? 30 : 70;
        rig.stallWallet(1_000);
        long opened = rig.brokers.get("b").openedLeases();
        for (int millis = 0; millis < 1_000; millis += 10) {
            rig.run(10);
            assertThat(rig.wallet.broker()).isEqualTo("a");
        }
        assertThat(rig.brokers.get("b").openedLeases()).isEqualTo(opened + 1);
    }

    /** A starved thread takes 40 microseconds for each slice that it opens, and does nothing else meanwhile. */
    @Test
    void aStarvedBidderKeepsItsPermitWhileItOpensALease() {
        rig.listMore(40_000);
        rig.run(3_000);
        rig.lost = hop -> hop.broker().equals("a");
        int withoutPermit = 0;
        for (int millis = 0, busyMillis = 0; millis < 4_000; millis += 10) {
            rig.pricesHeard = 0;
            if (busyMillis >= 10) {
                rig.stallWallet(10);
            } else {
                rig.run(10);
            }
            busyMillis = Math.max(0, busyMillis - 10) + rig.pricesHeard / 25;
            withoutPermit += rig.wallet.permit().isValid(rig.nowNanos) ? 0 : 10;
        }
        assertThat(withoutPermit).isLessThan(250);
        assertThat(rig.wallet.permit().fundingState(39_999)).isEqualTo(FundingState.FUNDED);
    }

    @Test
    void aBidderThatChangesBrokersGetsItsListingsAtOnceWhileNewOnesWait() {
        rig.listMore(9_000);
        rig.run(3_000);
        var answers = new ArrayList<Message>();
        rig.lost = hop -> hop.broker().equals("b") && !hop.withLedger() && answers.add(hop.message());
        Broker broker = rig.brokers.get("b");
        for (int nonce = 0; nonce <= 100; nonce++) {
            broker.fromBidder("crowd", new LeaseMessage.Open(0, nonce, "crowd", "here"), rig.nowNanos);
            long lease = ((LeaseMessage.Opened) answers.getLast()).lease();
            long seen = nonce == 100 ? 8_000 : 0;
            var first = new LeaseMessage.Renewal(
                    0, lease, 1, 0, seen, false, LeaseMessage.Renewal.NO_WATERMARK, List.of(), nonce, 0, false, 0);
            broker.fromBidder("crowd", first, rig.nowNanos);
        }

        assertThat(((LeaseMessage.Reply) answers.get(answers.size() - 3)).listings())
                .hasSizeLessThan(100);
        assertThat(((LeaseMessage.Reply) answers.getLast()).moreListings()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {110, 130, 170, 190, 230})
    void aBusyBidderLeavesADeadBrokerBeforeItsPermitEnds(int busyMillis) {
        rig.listMore(40_000);
        rig.run(3_000);
        rig.lost = hop -> hop.broker().equals("a");
        rig.delayMillis = hop -> hop.withLedger() && hop.message() instanceof LeaseMessage.Renewal ? 1_000 : 0;
        rig.wallet.disconnected("a");
        for (int millis = 0; millis < 3_000; millis += 10) {
            if (millis % busyMillis == 0) {
                rig.run(10);
            } else {
                rig.stallWallet(10);
            }
            assertThat(rig.wallet.permit().isValid(rig.nowNanos))
                    .as("after %d ms", millis)
                    .isTrue();
        }
    }

    /** The other broker is slow, but not silent for so long that it is given up. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600})
    void aDrainingBrokerWhosePeerIsSlowLeavesNoGap(int slowMillis) {
        rig.listStanding(1, 16);
        rig.run(12_000);
        rig.delayMillis = hop -> hop.broker().equals("b") && !hop.withLedger() ? slowMillis / 2 : 0;
        rig.brokers.get("a").drain(rig.nowNanos);
        for (int millis = 0; millis < 8_000; millis += 10) {
            rig.run(10);
            assertThat(rig.wallet.permit().isValid(rig.nowNanos))
                    .as("after %d ms", millis)
                    .isTrue();
            assertThat(rig.wallet.permit().fundingState(1))
                    .as("after %d ms", millis)
                    .isEqualTo(FundingState.FUNDED);
        }
    }

    @Test
    void aBidderKeepsANewLeaseThatTookItLongToOpen() {
        long opened = rig.brokers.get("b").openedLeases();
        rig.lost = hop -> hop.broker().equals("a");
        while (!rig.wallet.broker().equals("b")) {
            rig.run(10);
        }
        rig.stallWallet(1_200);
        rig.run(100);
        assertThat(rig.brokers.get("b").openedLeases()).isEqualTo(opened + 1);
        assertThat(rig.wallet.permit().isValid(rig.nowNanos)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBidderThatKeepsStallingStillLeavesABrokerInTrouble(boolean cutFromLedger) {
        rig.lost = hop -> hop.broker().equals("a") && hop.withLedger() == cutFromLedger;
        for (int stalls = 0; stalls < 8; stalls++) {
            rig.stallWallet(300);
            rig.run(10);
        }
        assertThat(rig.wallet.broker()).isEqualTo("b");
        assertThat(rig.wallet.permit().isValid(rig.nowNanos)).isTrue();
    }

    @Test
    void whatASilentBidderHeldIsReportedAsUsedAsSoonAsItsLeaseExpires() {
        rig.lost = hop -> !hop.withLedger();
        rig.run(Terms.LEASE_MILLIS + 300);
        assertThat(rig.usedNanoUsd()).isEqualTo(BID);
        assertThat(rig.usedStampMillis()).isEqualTo(rig.wallet.permit().stampMillis());
    }

    @Test
    void leasesThatWereNeverUsedExpireAllAtOnce() {
        var broker = rig.brokers.get("b");
        for (int nonce = 0; nonce < 5_000; nonce++) {
            broker.fromBidder("deaf", new LeaseMessage.Open(0, nonce, "deaf", "here"), rig.nowNanos);
        }
        assertThat(broker.bidderLeases()).isGreaterThanOrEqualTo(5_000);
        rig.run(Terms.LEASE_MILLIS + 20);
        assertThat(broker.bidderLeases()).isZero();
    }

    @Test
    void aBiddersLeaseEndsWithItsBrokers() {
        long first = rig.wallet.permit().lease();
        rig.lost = Rig.Hop::withLedger;
        rig.run(Terms.LEASE_MILLIS + 500);
        rig.lost = hop -> false;
        rig.run(5_000);
        assertThat(rig.leases.get(Terms.brokerLease(first)).hasEnded()).isTrue();
        assertThat(rig.leases
                        .get(Terms.brokerLease(rig.wallet.permit().lease()))
                        .hasEnded())
                .isFalse();
        assertThat(rig.bid()).isTrue();
    }

    @Test
    void afterAnOutageABidderWaitsAMomentForItsOwnBroker() {
        rig.lost = Rig.Hop::withLedger;
        rig.run(Terms.LEASE_MILLIS + 500);
        long healedNanos = rig.nowNanos;
        rig.lost = hop -> hop.withLedger()
                && hop.message() instanceof LeaseMessage.Opened
                && rig.nowNanos - healedNanos < (hop.broker().equals("a") ? 1_000 : 400) * Terms.NANOS_PER_MILLI;

        rig.run(1_900);

        assertThat(rig.brokers.get("b").bidderLeases()).isZero();
        assertThat(rig.bid()).isTrue();
    }

    @Test
    void aDrainingBrokerHandsOverWithoutAGap() {
        rig.brokers.get("a").drain(rig.nowNanos);
        for (int step = 0; step < 200; step++) {
            rig.run(10);
            Permit permit = rig.wallet.permit();
            int row = permit.reserve(0, REVISION, BID);
            assertThat(row).isNotNegative();
            permit.cancel(row, BID);
        }
        assertThat(rig.brokers.get("a").isDrained()).isTrue();
        assertThat(rig.usedNanoUsd()).isZero();
    }

    @Test
    void racingThreadsAreAccountedForExactly() throws InterruptedException {
        var committed = new AtomicLong();
        var stop = new AtomicBoolean();
        List<Thread> threads = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            threads.add(Thread.ofPlatform().start(() -> {
                for (long turn = 0; !stop.get(); turn++) {
                    Permit permit = rig.wallet.permit();
                    int row = permit.reserve(0, REVISION, BID);
                    if (row != Permit.REFUSED && turn % 3 == 0) {
                        permit.cancel(row, BID);
                    } else if (row != Permit.REFUSED) {
                        committed.addAndGet(BID);
                        permit.commit(row, BID, 0, 0);
                    }
                }
            }));
        }
        for (int generation = 2; generation < 200 || committed.get() < 100_000 * BID; generation++) {
            rig.list(generation, true);
            rig.run(1_500);
        }
        stop.set(true);
        for (Thread thread : threads) {
            thread.join();
        }
        rig.wallet.close(rig.nowNanos);
        rig.brokers.values().forEach(broker -> broker.drain(rig.nowNanos));
        rig.run(2_000);
        assertThat(rig.wallet.isClosed()).isTrue();
        assertThat(rig.usedNanoUsd()).isEqualTo(committed.get());
        assertThat(rig.unspentNanoUsd()).isZero();
    }
}
