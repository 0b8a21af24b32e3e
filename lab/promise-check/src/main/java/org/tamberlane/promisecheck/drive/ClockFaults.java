package org.tamberlane.promisecheck.drive;

import static org.tamberlane.promisecheck.history.History.SECOND;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.tamberlane.promisecheck.cluster.Cluster;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.cluster.WallClocks;
import org.tamberlane.promisecheck.history.History;

/** A midnight among other faults, and a majority of wrong clocks, which must leave the date alone. */
record ClockFaults(Cluster cluster, Disruptions disrupt, Targets targets, Calendar calendar, RandomGenerator random) {
    /** How long after midnight a bid may still be booked to the old day. */
    private static final long MIDNIGHT_DOUBT = SECOND / 4;
    /** How long the run goes on once the clocks are right. */
    private static final long RECOVERY = 10 * SECOND;

    /** Long enough for a ledger that ignored only brief leaps to follow. */
    private static final long LASTING = 36 * SECOND;

    void cause(Fault fault) throws IOException, InterruptedException {
        switch (fault) {
            case MIDNIGHT -> midnight();
            case CLOCKS_AHEAD_BRIEFLY -> wrongClocks(Duration.ofDays(365), 2 * SECOND);
            case CLOCKS_A_YEAR_AHEAD -> wrongClocks(Duration.ofDays(365), LASTING);
            case CLOCKS_A_DAY_AHEAD -> wrongClocks(Duration.ofDays(1), LASTING);
            case CLOCKS_BEHIND -> wrongClocks(Duration.ofDays(-2), 2 * SECOND);
            default -> throw new IllegalArgumentException(fault.name());
        }
    }

    /** At midnight one region is cut off, a bidder is frozen, and the leader has just been killed. */
    private void midnight() throws IOException, InterruptedException {
        long midnight = calendar.nextMidnight();
        if (midnight - History.now() > 60 * SECOND) {
            throw new IOException("midnight passed before the load had begun");
        }
        calendar.endCertainty(midnight - SECOND / 100);
        calendar.beginCertainty(midnight + MIDNIGHT_DOUBT);
        String region = targets.minorRegion();
        List<Node> frozen = Targets.outside(region, cluster.nodes("bidder")).subList(0, 1);
        sleepUntil(midnight - 2 * SECOND);
        disrupt.partition(
                region,
                () -> disrupt.freeze(frozen, 4000, () -> {
                    sleepUntil(midnight - random.nextLong(SECOND / 2));
                    cluster.kill(List.of(targets.leader()));
                    targets.cuts().singly(Targets.insideFirst(region, targets.followers()));
                }));
        cluster.start(targets.leader());
        sleepUntil(midnight + 25 * SECOND);
    }

    private void wrongClocks(Duration error, long lasting) throws IOException, InterruptedException {
        var clocks = new WallClocks(cluster);
        List<Node> majority = targets.ledgers().subList(0, 3);

        clocks.set(majority, calendar.secondsAhead() + error.toSeconds());
        sleepUntil(History.now() + lasting);
        targets.cuts().singly(targets.ledgers());
        Thread.sleep(random.nextInt(3000, 8000));
        clocks.set(majority, calendar.secondsAhead());

        sleepUntil(History.now() + RECOVERY + 3 * SECOND);
    }

    private static void sleepUntil(long time) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(time - History.now());
    }
}
