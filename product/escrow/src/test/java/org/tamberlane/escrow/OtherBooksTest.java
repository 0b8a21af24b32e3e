package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.lease.KnownEpoch;
import org.tamberlane.escrow.message.Bid;

/** Holders that outlive their books. */
class OtherBooksTest {
    @ParameterizedTest
    @ValueSource(longs = {Bid.UNTAGGED, 7})
    void aBrokerStopsAtTheFirstReplyOfOtherBooks(long epoch) {
        var rig = new Rig(Rig.BID, epoch);
        assertThat(rig.bid()).isTrue();

        rig.epoch = 8;

        assertThatThrownBy(() -> rig.run(500))
                .isInstanceOf(KnownEpoch.ChangedException.class)
                .hasStackTraceContaining("ShardBroker");
        assertThat(rig.wallet.permit().epoch()).isEqualTo(epoch);
    }

    @ParameterizedTest
    @ValueSource(longs = {Bid.UNTAGGED, 7})
    void aBidderStopsThoughItsBrokersWereRestarted(long epoch) {
        var rig = new Rig(Rig.BID, epoch);
        rig.listMore(10);
        rig.run(1_000);
        // It asks for money that no broker of the new books has heard of.
        IntStream.range(0, 20).forEach(_ -> rig.bid(10));
        rig.lost = _ -> true;
        rig.run(100);
        rig.startBrokers();
        rig.foundAnew(8);
        rig.lost = _ -> false;

        assertThatThrownBy(() -> rig.run(10_000))
                .isInstanceOf(KnownEpoch.ChangedException.class)
                .hasStackTraceContaining("Wallet.receive");
        assertThat(rig.wallet.permit().epoch()).isNotEqualTo(8);
    }

    @Test
    void booksWithoutATagGiveNoPermitForTheCampaignsOfOthers() {
        var rig = new Rig(Rig.BID, 7);

        rig.epoch = Bid.UNTAGGED;
        rig.run(7_000);

        assertThat(rig.bid()).isFalse();
    }
}
