package org.tamberlane.auction.json;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/**
 * Chooses the process's {@link Sweeps}. Until the optimising compiler has made instructions of them, vectors are objects,
 * and a hundred times slower than tables. It never does where the processor lacks an instruction. So a thread of its own
 * runs them on nothing, and requests get them once they make no garbage.
 */
final class SweepsTrial {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofMillis(1);
    private static final int RUNS_WITHOUT_PAUSE = 6_000;
    private static final int BLOCKS = 3;

    private static volatile Sweeps best = new PlainSweeps();

    static {
        // The launcher adds the module only for a bidder that has the optimising compiler.
        if (ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()) {
            Thread.ofPlatform().name("sweeps-trial").daemon().start(SweepsTrial::run);
        }
    }

    private SweepsTrial() {}

    static Sweeps best() {
        return best;
    }

    private static void run() {
        for (Sweeps candidate : VectorSweeps.slowestFirst()) {
            if (comesToMakeNoGarbage(candidate)) {
                best = candidate;
            }
        }
    }

    private static boolean comesToMakeNoGarbage(Sweeps sweeps) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        byte[] bytes = new byte[Sweeps.BLOCK * (BLOCKS + 2)];
        int[] places = new int[bytes.length];
        long[] masks = new long[Sweeps.WINDOW_MASKS * BLOCKS];
        Instant end = Instant.now().plus(PATIENCE);
        for (int run = 0; Instant.now().isBefore(end); run++) {
            int blocks = 1 + run % BLOCKS;
            long before = threads.getCurrentThreadAllocatedBytes();
            sweeps.maskWindows(bytes, blocks, masks);
            sweeps.maskBlocks(bytes, 0, blocks, masks);
            sweeps.gather(bytes, 0, blocks, masks, bytes, places);
            if (threads.getCurrentThreadAllocatedBytes() == before) {
                return true;
            }
            LockSupport.parkNanos(run < RUNS_WITHOUT_PAUSE ? 0 : PAUSE.toNanos());
        }
        return false;
    }
}
