package org.tamberlane.bench.floor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.tamberlane.exchange.summary.Tally.Count.FAILED;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS_BID_ON;
import static org.tamberlane.exchange.summary.Tally.Count.WINS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.record.Bidder;
import org.tamberlane.exchange.summary.Tally;
import org.tamberlane.exchange.workload.WorkloadSpec;

class FloorTest {
    @TempDir
    Path dir;

    @Test
    void answersEveryGzippedRequestAndBidsOnItsShareWithoutWinning() throws Exception {
        Target bidder = Target.of(new Bidder("b", "east"), Map.of("default", "http://127.0.0.1/bid"), () -> null);
        try (var floor = new Floor(program(), List.of(bidder), 2, 0.4, dir)) {
            var plan = new Plan(
                    WorkloadSpec.standard(1), floor.targets(), dir, List.of(Phase.of(1000, Duration.ofSeconds(1))));

            Tally total = Trial.run(plan.bodies(true, 16_000).connections(32), floor::servers, Trial.Script.NONE)
                    .series()
                    .total();

            assertThat(total.get(FAILED)).isZero();
            assertThat(total.get(REQUESTS_BID_ON) / (double) total.sent()).isBetween(0.37, 0.43);
            assertThat(total.get(WINS)).isZero();
        }
    }

    private static Path program() {
        try {
            return Floor.build();
        } catch (IOException e) {
            return abort("the floor can't be built here: " + e.getMessage());
        }
    }
}
