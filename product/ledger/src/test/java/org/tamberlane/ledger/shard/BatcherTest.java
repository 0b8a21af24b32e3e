package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class BatcherTest {
    @Test
    void itemsAreRefusedOnceTheThreadHasEnded() {
        List<String> taken = new ArrayList<>();
        var thread = Executors.newSingleThreadScheduledExecutor();
        var batcher = new Batcher<String>(thread, Duration.ZERO, taken::addAll);
        assertThat(batcher.add("early")).isTrue();
        thread.close();

        assertThat(batcher.add("late")).isFalse();
        assertThat(batcher.add("later")).isFalse();
        assertThat(taken).containsExactly("early");
    }
}
