package org.tamberlane.bidder.rehearsal;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;

/** Runs the {@link Rehearsal} on a thread of its own while the bidder starts, and decides when it is over. */
public final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int REQUESTS = 40_000;

    /**
     * Makes the bidder ready up to 4 s sooner. It is off, since more of a heavy first load is then answered late: see
     * journal/shorter-queues.md. It suits nodes that share a machine, or have no optimising compiler.
     */
    private static final boolean BRIEF = Boolean.getBoolean("tamberlane.brief-warm-up");

    /** Once the process is this old, the rehearsal goes on only while the bidder is waiting for campaigns anyway. */
    private static final Duration AGE_LIMIT = Duration.ofMillis(BRIEF ? 4_400 : 8_500);

    /** A starved process grows old with hardly any rehearsal, and would meet its load cold. See journal/where-the-time-goes.md. */
    private static final int LEAST_BIDS = BRIEF ? 0 : 5_000;

    private static final Duration COMPILER_POLL = Duration.ofMillis(500);
    private static final long QUIET_COMPILER_MILLIS = 30;

    private static final Duration LOADED_POLL = Duration.ofMillis(20);

    private volatile BooleanSupplier loaded = () -> false;
    private volatile Runnable tidy = () -> {};
    private volatile boolean over;

    public void start(FleetConfig fleet) {
        Thread.ofPlatform().daemon().name("rehearsal").start(() -> {
            try {
                rehearse(fleet);
                cleanUp();
            } finally {
                over = true;
            }
        });
    }

    /** Lets it stop early, once {@code loaded} is true, the process is no longer young, and it has bid enough. It then runs {@code tidy}. */
    public void goOnUntil(BooleanSupplier loaded, Runnable tidy) {
        this.tidy = tidy;
        this.loaded = loaded;
    }

    public boolean isOver() {
        return over;
    }

    private void rehearse(FleetConfig fleet) {
        long ageMillis = ManagementFactory.getRuntimeMXBean().getUptime();
        long limitNanos = System.nanoTime() + AGE_LIMIT.minusMillis(ageMillis).toNanos();
        try {
            Rehearsal.Result result = Rehearsal.run(
                    REQUESTS,
                    LEAST_BIDS,
                    () -> System.nanoTime() - limitNanos > 0 && loaded.getAsBoolean(),
                    fleet.bidders().kernelGuard(),
                    fleet.bidHttps());
            LOG.info("Warmed up on {} made-up bids and {} notices", result.bids(), result.receipts());
        } catch (IOException | UserError e) {
            LOG.warn("Could not warm up over loopback, so the first requests will be slow: {}", e.getMessage());
        }
    }

    /** Loading and rehearsing leave much garbage, whose collection would otherwise pause the first seconds of traffic. */
    private void cleanUp() {
        while (!loaded.getAsBoolean()) {
            LockSupport.parkNanos(LOADED_POLL.toNanos());
        }
        tidy.run();
        if (!BRIEF) {
            awaitCompilers();
        }
        System.gc();
    }

    private static void awaitCompilers() {
        var compilers = ManagementFactory.getCompilationMXBean();
        while (compilers != null && ManagementFactory.getRuntimeMXBean().getUptime() < AGE_LIMIT.toMillis()) {
            long beforeMillis = compilers.getTotalCompilationTime();
            LockSupport.parkNanos(COMPILER_POLL.toNanos());
            if (compilers.getTotalCompilationTime() - beforeMillis <= QUIET_COMPILER_MILLIS) {
                return;
            }
        }
    }
}
