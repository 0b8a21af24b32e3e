package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.tamberlane.ledger.TestFleet.PATIENCE;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
class StuckLeaderTest {
    private static final String[] ALL = {"a", "b", "c"};

    /** A write to a hung disk holds the books in the same way. */
    @Test
    void aLeaderWhoseBooksAreHeldForGoodIsReplacedAndRejoins(@TempDir Path folder) throws Exception {
        try (var fleet = new TestFleet(folder, ALL)) {
            for (String name : ALL) {
                fleet.onDisk(name, "init");
            }
            fleet.start(ALL);
            fleet.awaitReady(ALL);
            String stuck = await().atMost(PATIENCE).until(() -> leader(fleet, ""), Objects::nonNull);
            var held = new CompletableFuture<Void>();
            var released = new CompletableFuture<Void>();
            Thread.startVirtualThread(() -> fleet.shard(stuck, 0).books().withBooks(_ -> {
                held.complete(null);
                return released.join();
            }));
            try {
                assertThat(held).succeedsWithin(PATIENCE);

                await().atMost(Duration.ofSeconds(30)).until(() -> leader(fleet, stuck) != null);
            } finally {
                released.complete(null);
            }
            fleet.awaitReady(ALL);
        }
    }

    private static String leader(TestFleet fleet, String except) {
        return Stream.of(ALL)
                .filter(name -> !name.equals(except)
                        && fleet.shard(name, 0).log().leadingTerm().isPresent())
                .findAny()
                .orElse(null);
    }
}
