package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.QuorumMessage;
import org.tamberlane.escrow.message.Report;

/** What a broker tells the ledger, and when. */
class BrokerReportsTest {
    private final Rig rig = new Rig();

    @Test
    void slowUseCostsOneReportInFiveSeconds() {
        bidEachSecond(20);
        Set<Report> reports = new HashSet<>();
        rig.lost = hop -> {
            if (hop.withLedger() && hop.message() instanceof LeaseMessage.Renewal renewal) {
                reports.addAll(renewal.reports());
            }
            return false;
        };

        bidEachSecond(50);

        assertThat(reports).hasSizeBetween(8, 11);
    }

    @Test
    void anIdleAccountKeepsOnlyAFewBids() {
        bidEachSecond(60);
        rig.run(15_000);

        assertThat(rig.usedNanoUsd()).isEqualTo(60 * Rig.BID);
        assertThat(rig.unspentNanoUsd()).isBetween(Rig.BID, 20 * Rig.BID);
    }

    @Test
    void aNewLeaderIsAskedForAPermitAtOnce() {
        List<QuorumMessage.PermitVote> votes = new ArrayList<>();
        rig.lost = hop ->
                hop.broker().equals("a") && hop.message() instanceof QuorumMessage.PermitVote vote && votes.add(vote);
        rig.term++;
        rig.run(200);
        List<Message> sent = new ArrayList<>();
        rig.lost = hop -> !sent.add(hop.message());

        rig.brokers.get("a").fromLedger("ledger", votes.getLast(), rig.nowNanos);

        assertThat(sent).singleElement().isInstanceOf(LeaseMessage.Renewal.class);
    }

    private void bidEachSecond(int seconds) {
        for (int i = 0; i < seconds; i++) {
            assertThat(rig.bid()).isTrue();
            rig.run(1_000);
        }
    }
}
