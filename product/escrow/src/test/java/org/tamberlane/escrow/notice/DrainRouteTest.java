package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.bidder.BidderShard;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wallet.Wallet;
import org.tamberlane.escrow.wallet.WindowNotes;

class DrainRouteTest {
    private static final class Deaf implements Wallet.Listener {
        @Override
        public void defined(List<Definition> definitions) {}

        @Override
        public void worthTrying(int campaign) {}
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutALeaseWinsGoToTheBrokerThatAnswers(boolean deadOneSeemsConnected) {
        List<NoticeMessage.Notices> atLiveBroker = new ArrayList<>();
        Outbox outbox = (broker, message) -> {
            if (broker.equals("live") && message instanceof NoticeMessage.Notices batch) {
                atLiveBroker.add(batch);
            }
        };
        var random = new SplittableRandom(1);
        var disk = new ModelDisk(8_000, List.of());
        var shard = new BidderShard(
                new Wallet(
                        0,
                        "bidder",
                        "east",
                        List.of("dead", "live"),
                        outbox,
                        new Deaf(),
                        WindowNotes.Disk.NONE,
                        random,
                        0),
                new NoticeCommitter(0, disk, outbox, random, 0),
                broker -> deadOneSeemsConnected || broker.equals("live"),
                0);
        shard.close(0);

        List<NoticeOutcome> outcomes = new ArrayList<>();
        for (int step = 0; step < 50; step++) {
            long nowNanos = step * 100L * Terms.NANOS_PER_MILLI;
            var bid = new Bid(0, 1, 1, 20_000, 1, 0, step, 1_000, 1_000, 1_000_000, 0, "x", "c", "r", "1");
            shard.committer().submit(new Notice(Notice.Kind.WIN, bid, 1_000, 0), (_, given) -> outcomes.add(given), 0);
            shard.tick(nowNanos);
            disk.work();
            for (NoticeMessage.Notices batch : atLiveBroker) {
                shard.receive(
                        "live", new NoticeMessage.Receipts(0, batch.batch(), List.of(Receipt.SAVED)), nowNanos + 1);
            }
            atLiveBroker.clear();
        }

        assertThat(outcomes).hasSize(50).containsOnly(NoticeOutcome.SAVED);
    }
}
