package org.tamberlane.escrow.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Whether the first shard's rates may be bid at. */
class PermitRunTest {
    private final List<PermitRun> runs = List.of(new PermitRun(0), new PermitRun(0), new PermitRun(0));
    private long now;
    private boolean hasLeader = true;

    @Test
    void aBidderThatWasCutOffWaitsForTheFirstShard() {
        assertThat(permit(0, 1, 2)).isTrue();
        permit();

        assertThat(permit(2)).isFalse();
        assertThat(permit(1, 2)).isFalse();
        assertThat(permit(0)).isTrue();
    }

    @Test
    void ratesOutlastAnOutageOfTheFirstShardWhileAnotherIsHeard() {
        permit(0, 1, 2);

        assertThat(permit(1)).isTrue();
        assertThat(permit(1, 2)).isTrue();
    }

    @Test
    void votesAloneKeepTheRatesButDoNotBringThemBack() {
        permit(0, 1, 2);
        hasLeader = false;
        assertThat(permit(0, 1, 2)).isTrue();

        permit();
        assertThat(permit(0, 1, 2)).isFalse();
    }

    private boolean permit(int... shards) {
        for (long end = now + 10; now < end; ) {
            now++;
            for (int shard : shards) {
                runs.get(shard).hearLeader(hasLeader ? now + 2 : 0);
                runs.get(shard).extend(now + 2, now);
            }
        }
        return PermitRun.reachesFromFirst(runs, run -> run);
    }
}
