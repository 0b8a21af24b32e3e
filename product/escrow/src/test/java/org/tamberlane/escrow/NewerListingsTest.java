package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Report;

/** A bidder that has moved may have seen newer listings than its broker, which cannot catch up during an election. */
class NewerListingsTest {
    private final Rig rig = new Rig();

    @Test
    void theBrokerAnswersIfItKnowsEveryGenerationReported() {
        assertThat(answersToAReportOf(0, 1)).hasSize(1);
    }

    @Test
    void theBrokerWaitsForAGenerationThatItHasNotHeardOf() {
        assertThat(answersToAReportOf(0, 2)).isEmpty();
    }

    @Test
    void theBrokerWaitsForACampaignThatItHasNotHeardOf() {
        assertThat(answersToAReportOf(1, 1)).isEmpty();
    }

    @Test
    void theBrokerWaitsForAGenerationThatItKnowsOnlyAsClosed() {
        rig.list(2, false);
        rig.run(1_000);

        assertThat(answersToAReportOf(0, 2)).isEmpty();
    }

    @Test
    void aBidderTakesNoPageThatWouldSkipAListing() {
        List<Renewal> renewals = new ArrayList<>();
        rig.lost = hop -> !hop.withLedger() && hop.message() instanceof Renewal renewal && renewals.add(renewal);
        rig.listMore(2);
        rig.run(250);
        Renewal last = renewals.getLast();
        rig.lost = _ -> false;

        rig.brokers.get("a").fromBidder("bidder", withListingsSeen(last, 1, List.of()), rig.nowNanos);
        rig.run(1_000);
        rig.bid(1);
        rig.run(1_000);

        assertThat(rig.bid(1)).isTrue();
    }

    private static Renewal withListingsSeen(Renewal sent, int more, List<Report> reports) {
        return new Renewal(
                sent.shard(),
                sent.lease(),
                sent.sequence(),
                sent.lastReply(),
                sent.listingsSeen() + more,
                false,
                sent.watermarkMillis(),
                reports,
                sent.key(),
                sent.bidders(),
                true,
                0);
    }

    private List<Message> answersToAReportOf(int campaign, int generation) {
        List<Renewal> renewals = new ArrayList<>();
        rig.lost = hop -> !hop.withLedger() && hop.message() instanceof Renewal renewal && renewals.add(renewal);
        rig.run(120);
        Renewal ahead = withListingsSeen(
                renewals.getLast(), 5, List.of(new Report(campaign, generation, 0, 0, Rig.BID, false, 0)));
        List<Message> answers = new ArrayList<>();
        rig.lost = hop -> hop.withLedger() || answers.add(hop.message());

        rig.brokers.get("a").fromBidder("bidder", ahead, rig.nowNanos);

        return answers;
    }
}
