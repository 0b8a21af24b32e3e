package org.tamberlane.auction.json;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Chooses the process's {@link Sweeps}. Until the optimising compiler has made instructions of them, vectors are objects,
 * and a hundred times slower than tables. It never does where the processor lacks an instruction. So a thread of its own
 * runs them on nothing, and requests get them once they make no garbage.
 */
final class SweepsTrial {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final int RUNS_WITHOUT_PAUSE = 1_000;
    private static final long PAUSE_GROWTH_NANOS = 1_000;
    private static final int BLOCKS = 3;

    private static volatile Sweeps best = new PlainSweeps();

    static {
        // The launcher adds the module only for a bidder that has the optimising compiler, and has the sweeps compiled
        // early.
        if (ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()) {
            Thread.ofPlatform().name("sweeps-trial").daemon().start(SweepsTrial::run);
        }
    }

    private SweepsTrial() {}

    static Sweeps best() {
        return best;
    }

    private static void run() {
        List<Sweeps> candidates = VectorSweeps.slowestFirst();
        Instant end = Instant.now().plus(PATIENCE);
        for (int run = 0, passed = 0;
                passed < candidates.size() && Instant.now().isBefore(end);
                run++) {
            for (int i = passed; i < candidates.size(); i++) {
                if (makesNoGarbage(candidates.get(i), 1 + run % BLOCKS)) {
                    best = candidates.get(i);
                    passed = i + 1;
                }
            }
            LockSupport.parkNanos((run - RUNS_WITHOUT_PAUSE) * PAUSE_GROWTH_NANOS);
        }
    }

    private static boolean makesNoGarbage(Sweeps sweeps, int blocks) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        byte[] bytes = new byte[Sweeps.BLOCK * (blocks + 2)];
        char[] places = new char[bytes.length];
        long[] masks = new long[Sweeps.WINDOW_MASKS * blocks];
        long before = threads.getCurrentThreadAllocatedBytes();
        sweeps.maskWindows(bytes, blocks, masks);
        sweeps.maskBlocks(bytes, 0, blocks, masks);
        sweeps.gather(bytes, 0, blocks, masks, bytes, places);
        return threads.getCurrentThreadAllocatedBytes() == before;
    }
}
