package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Report;

/** No message grows with the number of campaigns, and a doubt about a broker costs little. */
class BoundedMessagesTest {
    private final Rig rig = new Rig();
    private final List<Rig.Hop> hops = new ArrayList<>();

    @Test
    void listingsAndReportsComeInPages() {
        recordAndLose(_ -> false);
        rig.listMore(50_000);
        rig.run(8_000);

        assertThat(rig.bid(50_000)).isTrue();
        assertThat(messages(Reply.class)).allMatch(reply -> reply.listings().size() <= 20_000);
        assertThat(messages(Renewal.class))
                .allMatch(renewal -> renewal.reports().size() <= 20_000);
    }

    @Test
    void aBusyCampaignIsRefilledAheadOfAFloodOfIdleOnes() {
        for (int step = 0; step < 300; step++) {
            rig.bid();
            rig.run(10);
        }
        rig.listMore(200_000);

        int missed = 0;
        for (int step = 0; step < 600; step++) {
            missed += rig.bid() ? 0 : 1;
            rig.run(10);
        }

        assertThat(missed).isZero();
    }

    @Test
    void aPermitWaitsForTheLastPage() {
        recordAndLose(hop -> !hop.withLedger()
                && hop.message() instanceof Reply reply
                && !reply.listings().isEmpty()
                && !reply.moreListings());
        rig.listMore(30_000);
        rig.list(2, false);
        rig.run(Terms.PERMIT_MILLIS + 300);

        assertThat(messages(Reply.class)).anyMatch(Reply::moreListings);
        assertThat(rig.bid()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBrokerThatStallsBrieflyCostsItsNeighbourOnlyTheBusyCampaigns(boolean towardsLedger) {
        rig.listMore(9_000);
        rig.run(5_000);
        for (int step = 0; step < 200; step++) {
            rig.bid(9_000);
            rig.run(10);
        }

        recordAndLose(hop -> hop.broker().equals("a") && hop.withLedger() == towardsLedger);
        rig.run(towardsLedger ? 900 : 600);
        recordAndLose(_ -> false);
        rig.run(3_000);

        assertThat(rig.wallet.broker()).isEqualTo("a");
        assertThat(hops.stream()
                        .filter(hop -> hop.broker().equals("b") && !hop.withLedger())
                        .flatMap(hop -> hop.message() instanceof Renewal renewal ? renewal.reports().stream() : null)
                        .map(Report::campaign))
                .containsOnly(9_000);
    }

    @Test
    void demandIsRememberedThroughAnOutage() {
        for (int step = 0; step < 300; step++) {
            rig.bid();
            rig.run(10);
        }
        recordAndLose(Rig.Hop::withLedger);
        for (int step = 0; step < 1_500; step++) {
            rig.bid();
            rig.run(10);
        }

        recordAndLose(_ -> false);
        rig.run(1_200);

        assertThat(IntStream.range(0, 200).filter(_ -> rig.bid()).count()).isGreaterThan(40);
    }

    @Test
    void closingALeaseReportsOnlyWhatWasUsed() {
        rig.listMore(9_000);
        rig.run(5_000);
        assertThat(rig.bid(5)).isTrue();

        recordAndLose(_ -> false);
        rig.wallet.close(rig.nowNanos);
        rig.run(6_000);

        assertThat(rig.wallet.isClosed()).isTrue();
        assertThat(rig.usedNanoUsd()).isEqualTo(Rig.BID);
        assertThat(hops.stream()
                        .filter(hop -> !hop.withLedger())
                        .flatMap(hop -> hop.message() instanceof Renewal renewal ? renewal.reports().stream() : null)
                        .map(Report::campaign))
                .containsOnly(5);
    }

    private void recordAndLose(Predicate<Rig.Hop> lost) {
        rig.lost = hop -> hops.add(hop) && lost.test(hop);
    }

    private <T extends Message> List<T> messages(Class<T> type) {
        return hops.stream()
                .map(Rig.Hop::message)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
