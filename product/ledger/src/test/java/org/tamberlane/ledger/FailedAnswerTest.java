package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.tamberlane.ledger.TestFleet.PATIENCE;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.consensus.gate.Origin;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.ledger.link.Inbound;
import org.tamberlane.ledger.link.LeaderOutbox;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.ledger.shard.ShardLeader;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.link.Link;

class FailedAnswerTest {
    @Test
    void aLeaderThatFailsWhileItAnswersAnEntryStopsItsNode(@TempDir Path folder) throws Exception {
        try (var fleet = new TestFleet(folder, "a")) {
            fleet.onDisk("a", "init");
            fleet.start("a");
            fleet.awaitReady("a");
            HostedShard shard = fleet.shard("a", 0);
            shard.leader().close();
            shard.leader().thread().join();
            var links = new Inbound(() -> Origin.UNNAMED, (_, _) -> {}, _ -> {}, _ -> new byte[0]);
            var broker = new FailingOnce();
            links.opened(broker);
            var leader = new ShardLeader(shard.books(), shard.log(), new LeaderOutbox(links), _ -> {});
            var failure = new CompletableFuture<Throwable>();
            leader.start(failure::complete);
            try {
                await().atMost(PATIENCE).until(() -> {
                    leader.receive(broker.peer(), new LeaseMessage.Open(0, 1, "broker", "r"));
                    return broker.hasFailed.get();
                });

                assertThat(failure.get(20, TimeUnit.SECONDS)).hasMessage("broken on purpose");
            } finally {
                leader.close();
            }
        }
    }

    private static final class FailingOnce implements Link {
        final AtomicBoolean hasFailed = new AtomicBoolean();

        @Override
        public boolean send(byte[] frame, Lane lane, @Nullable Object subject) {
            if (!hasFailed.getAndSet(true)) {
                throw new IllegalArgumentException("broken on purpose");
            }
            return true;
        }

        @Override
        public void close() {}

        @Override
        public Role role() {
            return Role.BROKER;
        }

        @Override
        public String peer() {
            return "broker";
        }
    }
}
