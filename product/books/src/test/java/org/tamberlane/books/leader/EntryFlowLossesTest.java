package org.tamberlane.books.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Terms;

class EntryFlowLossesTest {
    /** Losses never hurry an entry, so the entries that come anyway must have room for them. */
    @Test
    void theUsualEntriesCarryAFleetsLosses() {
        var flow = new EntryFlow(0);
        Queue<Long> commitMillis = new ArrayDeque<>();
        int waiting = 0;
        for (long millis = 0; millis < 10_000; millis += 10) {
            long nanos = millis * Terms.NANOS_PER_MILLI;
            waiting += millis < 2_000 ? 0 : 1_500;
            while (!commitMillis.isEmpty() && commitMillis.element() <= millis) {
                commitMillis.remove();
                flow.completed(nanos);
            }
            flow.tick(nanos);
            if (flow.isDue(nanos)) {
                int taken = Math.clamp(flow.lossRoom(), 0, waiting);
                waiting -= taken;
                flow.proposed(taken, false, nanos);
                commitMillis.add(millis + 110);
            }
        }

        assertThat(waiting).isLessThan(15_000);
    }
}
