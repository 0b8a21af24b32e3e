package org.tamberlane.exchange.play;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.net.Sockets;
import org.tamberlane.exchange.net.WallClock;
import org.tamberlane.exchange.record.EventWriter;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.record.Recording;
import org.tamberlane.exchange.workload.Workload;

/** A run of the exchanges in background threads. It ends by itself once its phases are over and its notices drained. */
public final class Exchange implements AutoCloseable {
    private static final long CONNECTING_MICROS = 1_000_000;

    private static final int SPARE_FILES = 500;

    private final Part part;
    private final List<FutureTask<Long>> lanes = new ArrayList<>();
    private volatile boolean stopped;

    private Exchange(Part part) {
        this.part = part;
    }

    /** The first request falls due a second later, when connections are open. */
    public static Exchange start(Plan plan) throws IOException {
        if (!System.getProperty("os.name").equals("Linux")) {
            throw new UserError("the exchange needs Linux, whose kernel tells when each answer arrived");
        }
        requireSockets(plan);
        plan.phases.forEach(phase -> new Routes(plan.targets, phase.avoidedRegions()));
        var _ = new Workload(plan.workload).request(0, 0); // Loads the workload's classes before the clock starts.
        var part = new Part(
                Part.VERSION,
                plan.generator,
                plan.workload,
                WallClock.micros() + CONNECTING_MICROS,
                plan.lanes,
                plan.targets.stream().map(Target::bidder).toList(),
                plan.targets.stream()
                        .flatMap(target -> target.bidPaths().keySet().stream())
                        .distinct()
                        .toList());
        var exchange = new Exchange(part);
        try {
            Recording.add(plan.record, part).forEach(record -> exchange.startLane(plan, record));
        } catch (FileAlreadyExistsException e) {
            throw new UserError(e.getFile() + " exists; a record is a folder, with one part for each generator", e);
        }
        return exchange;
    }

    public Part part() {
        return part;
    }

    /** Returns when the run is this far along. */
    public void sleepUntil(Duration elapsed) throws InterruptedException {
        WallClock.sleepUntil(part.startMicros() + TimeUnit.MICROSECONDS.convert(elapsed));
    }

    /** Sends no more requests. Notices still drain. */
    public void stop() {
        stopped = true;
    }

    public boolean wasStopped() {
        return stopped;
    }

    /** Returns when the record is complete, with the CPU time that the generator's threads took. */
    public Duration await() throws IOException, InterruptedException {
        long cpuNanos = 0;
        for (FutureTask<Long> lane : lanes) {
            try {
                cpuNanos += lane.get();
            } catch (ExecutionException e) {
                stop();
                if (e.getCause() instanceof UserError error) {
                    throw error;
                }
                throw new IOException("the exchange failed: " + e.getCause(), e);
            }
        }
        return Duration.ofNanos(cpuNanos);
    }

    @Override
    public void close() {
        stop();
    }

    /** Fewer connections than were asked for would make the run easier without a sign. */
    private static void requireSockets(Plan plan) {
        long perBidder = plan.connections
                + plan.phases.stream().mapToLong(Phase::newConnections).sum();
        long needed = SPARE_FILES
                + perBidder
                        * plan.targets.stream()
                                .filter(target -> !target.bidPaths().isEmpty())
                                .count();
        long allowed = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        if (needed > allowed) {
            throw new UserError("these connections need " + needed + " open files, but `ulimit -n` allows " + allowed);
        }
    }

    private void startLane(Plan plan, EventWriter record) {
        int index = lanes.size();
        var lane = new FutureTask<>(() -> {
            try (record;
                    var sockets = new Sockets()) {
                new Lane(plan, part, index, sockets, record).run(() -> stopped);
            }
            return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        });
        lanes.add(lane);
        Thread.ofPlatform().name("exchange-" + index).daemon().start(lane);
    }
}
