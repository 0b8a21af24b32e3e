package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFailIf;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.broker.Broker;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Message;

/** Each of these, if it failed, would give slow brokers more to do. */
class SlowBrokersTest {
    private final Rig rig = new Rig();
    private final List<Rig.Hop> hops = new ArrayList<>();

    @Test
    void aLeaseThatIsOnlyOfferedIsNotCountedAsABidder() {
        for (int nonce = 1; nonce <= 10; nonce++) {
            rig.brokers.get("a").fromBidder("crowd", new LeaseMessage.Open(0, nonce, "crowd", "here"), rig.nowNanos);
        }
        recordAndLose(_ -> false);
        rig.run(500);

        assertThat(rig.brokers.get("a").bidderLeases()).isEqualTo(11);
        assertThat(sent(Renewal.class, "a", true)).isNotEmpty().allMatch(renewal -> renewal.bidders() == 1);
    }

    @Test
    void aBidderIsCountedOnceWhileItFillsALeaseAtABetterBroker() {
        rig.listMore(100);
        rig.run(1_000);
        rig.delayMillis =
                hop -> hop.broker().equals("b") && hop.withLedger() && hop.message() instanceof Reply ? 2_000 : 0;
        recordAndLose(_ -> false);
        rig.wallet.follow(List.of("b", "a"));
        rig.run(1_500);

        assertThat(List.of("a", "b")).allMatch(rig.wallet::leasesFrom);
        assertThat(sent(Renewal.class, "a", true).getLast().bidders()).isZero();
        assertThat(sent(Renewal.class, "b", true).getLast().bidders()).isOne();
    }

    @Test
    void inALongTurnABrokerAnswersOnlyTheNewestRenewalOfALease() {
        rig.listMore(9_000);
        rig.run(3_000);
        recordAndLose(hop -> !hop.withLedger());
        Broker broker = rig.brokers.get("b");
        broker.fromBidder("other", new LeaseMessage.Open(0, 7, "other", "here"), rig.nowNanos);
        long lease = sent(LeaseMessage.Opened.class, "b", false).getLast().lease();

        for (int sequence = 1; sequence <= 100; sequence++) {
            var renewal = new Renewal(0, lease, sequence, 0, 1, false, Renewal.NO_WATERMARK, List.of(), 7, 0, false, 0);
            broker.fromBidder("other", renewal, rig.nowNanos);
        }
        broker.tick(rig.nowNanos);

        assertThat(sent(Reply.class, "b", false).stream().map(Reply::sequence))
                .hasSizeLessThan(20)
                .endsWith(100L);
    }

    @Test
    void aBidderFillsNoLeaseAtABrokerThatIsAsSlowAsItsOwn() {
        recordAndLose(_ -> false);
        rig.delayMillis = hop -> !hop.withLedger() && hop.message() instanceof Reply ? 400 : 0;
        rig.run(20_000);

        assertThat(sent(Renewal.class, "b", false)).isNotEmpty().noneMatch(Renewal::wantsStanding);
    }

    @Test
    void aBidderStopsAskingAroundOnceItsBrokerHasComeBackFromAStall() {
        stallBroker();
        long offered = rig.brokers.get("b").openedLeases();
        for (int stall = 0; stall < 10; stall++) {
            stallBroker();
        }
        assertThat(rig.brokers.get("b").openedLeases()).isEqualTo(offered);
    }

    @Test
    void aWaryBidderStillLeavesABrokerThatStaysSilent() {
        stallBroker();
        rig.lost = hop -> hop.broker().equals("a");
        rig.run(1_800);

        assertThat(rig.wallet.broker()).isEqualTo("b");
        assertThat(rig.bid()).isTrue();
    }

    /** Expected to fail after a late answer, which makes the bidder wait for its broker. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBidderKeepsItsPermitWhenItsBrokerFreezes(boolean hasAnsweredLate) {
        rig.delayMillis = hop -> hasAnsweredLate && !hop.withLedger() && hop.message() instanceof Reply ? 900 : 0;
        rig.run(2_000);
        rig.delayMillis = _ -> 0;
        rig.run(2_000);
        assertThat(rig.wallet.permit().isValid(rig.nowNanos)).isTrue();

        String frozen = rig.wallet.broker();
        rig.lost = hop -> hop.broker().equals(frozen);
        int steps = 0;
        for (; steps < 500 && rig.wallet.permit().isValid(rig.nowNanos); steps++) {
            rig.run(10);
        }

        int permittedMillis = 10 * steps;
        expectToFailIf(hasAnsweredLate, () -> assertThat(permittedMillis).isEqualTo(5_000));
    }

    @Test
    void aWaryBidderLeavesAtOnceWhenItsLinkBreaks() {
        stallBroker();
        rig.lost = hop -> hop.broker().equals("a");
        rig.wallet.disconnected("a");

        for (int step = 0; step < 300; step++) {
            rig.run(10);
            assertThat(rig.wallet.permit().isValid(rig.nowNanos)).isTrue();
        }
    }

    @Test
    void aNewLeaseAsksNothingForCampaignsThatMatchedLongAgo() {
        listAndBidOnce(1_000);
        rig.run(10_000);
        rig.lost = hop -> hop.broker().equals("a");
        rig.run(2_000);
        rig.lost = _ -> false;
        rig.run(12_000);
        assertThat(rig.wallet.broker()).isEqualTo("a");

        recordAndLose(hop -> hop.broker().equals("a"));
        rig.run(3_000);

        assertThat(sent(Renewal.class, "b", false).stream()
                        .map(renewal -> renewal.reports().size()))
                .containsOnly(0);
    }

    @Test
    void aClosingLeaseLeavesOutWantsThatWereNotHeard() {
        listAndBidOnce(1_000);
        recordAndLose(hop -> hop.broker().equals("a") || (!hop.withLedger() && hop.message() instanceof Reply));
        rig.wallet.disconnected("a");
        rig.run(300);
        assertThat(sent(Renewal.class, "b", false).getLast().reports()).hasSize(1_000);

        rig.wallet.close(rig.nowNanos);
        rig.run(1_000);

        Renewal last = sent(Renewal.class, "b", false).getLast();
        assertThat(last.closing()).isTrue();
        assertThat(last.reports()).isEmpty();
    }

    private void listAndBidOnce(int campaigns) {
        rig.listMore(campaigns);
        rig.run(3_000);
        for (int campaign = 1; campaign <= campaigns; campaign++) {
            assertThat(rig.bid(campaign)).isTrue();
        }
        rig.run(2_000);
    }

    private void stallBroker() {
        rig.lost = hop -> hop.broker().equals("a") && !hop.withLedger();
        rig.run(600);
        rig.lost = _ -> false;
        rig.run(1_400);
    }

    private void recordAndLose(Predicate<Rig.Hop> lost) {
        rig.lost = hop -> hops.add(hop) && lost.test(hop);
    }

    private <M extends Message> List<M> sent(Class<M> type, String broker, boolean withLedger) {
        return hops.stream()
                .filter(hop -> hop.broker().equals(broker) && hop.withLedger() == withLedger)
                .map(Rig.Hop::message)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
