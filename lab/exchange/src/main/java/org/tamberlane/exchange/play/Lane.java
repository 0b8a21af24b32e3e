package org.tamberlane.exchange.play;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.tamberlane.exchange.net.Pool;
import org.tamberlane.exchange.net.Sockets;
import org.tamberlane.exchange.net.WallClock;
import org.tamberlane.exchange.record.EventWriter;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.record.Visit;
import org.tamberlane.exchange.workload.Arrivals;
import org.tamberlane.exchange.workload.Dice;
import org.tamberlane.exchange.workload.Market;

/**
 * One thread's share of a run. Requests fall due as its {@link Arrivals} say.
 *
 * <p>The thread sleeps between turns rather than wait on its sockets: the kernel stamps each answer, so reading it a
 * little later changes no measurement.
 */
final class Lane {
    private static final long TURN_MICROS = 250;
    private static final long LONGEST_SLEEP_MICROS = 2000;
    private static final int REQUESTS_PER_TURN = 64;

    private final Plan plan;
    private final long startMicros;
    private final Sockets sockets;
    private final Arrivals arrivals;
    private final Notices notices;
    private final Visitors visitors;
    private final Auctions auctions;
    private final List<Pool> pools;

    Lane(Plan plan, Part part, int index, Sockets sockets, EventWriter record) {
        this.plan = plan;
        this.startMicros = part.startMicros();
        int firstStream = (part.generator() * Plan.MAX_LANES + index) * Arrivals.STREAMS;
        this.sockets = sockets;
        this.arrivals = new Arrivals(plan.workload, firstStream, plan.origin);
        this.notices = new Notices(
                plan, sockets, record, new Dice(plan.workload.seed(), Dice.Subject.ARRIVALS, firstStream, 1));
        this.visitors = new Visitors(
                plan,
                sockets,
                Visit.fileOf(plan.record, part, index),
                new Dice(plan.workload.seed(), Dice.Subject.ARRIVALS, firstStream, -1));
        this.auctions = new Auctions(plan, part, sockets, record, notices, visitors);
        this.pools = Stream.of(auctions.pools(), notices.pools(), visitors.pools())
                .flatMap(List::stream)
                .toList();
    }

    void run(BooleanSupplier stopped) {
        long phaseStartMicros = startMicros;
        for (Phase phase : plan.phases) {
            long phaseEndMicros = phaseStartMicros + TimeUnit.MICROSECONDS.convert(phase.duration());
            play(phase, phaseStartMicros, phaseEndMicros, stopped);
            phaseStartMicros = phaseEndMicros;
        }
        drain();
    }

    private void play(Phase phase, long fromMicros, long toMicros, BooleanSupplier stopped) {
        var routes = new Routes(plan.targets, phase.avoidedRegions());
        auctions.addConnections(Math.ceilDiv(phase.newConnections(), plan.lanes));
        double lengthMicros = (double) (toMicros - fromMicros);
        double rate = phase.rate() / plan.lanes;
        double replayRate = phase.replayRate() / plan.lanes;
        double nextRequest = arrivals.gapMicros((double) (fromMicros - startMicros), rate);
        double nextReplay = arrivals.steadyGapMicros(replayRate);
        while (!stopped.getAsBoolean()) {
            long nowMicros = WallClock.micros();
            double horizon = Math.min((double) (nowMicros - fromMicros), lengthMicros);
            for (int sent = 0; nextRequest < horizon && sent < REQUESTS_PER_TURN; sent++) {
                long dueMicros = fromMicros + (long) nextRequest;
                Arrivals.Arrival arrival = arrivals.next(dueMicros - startMicros);
                int target = routes.target(Market.originOf(arrival.stream()), arrival.route());
                auctions.hold(arrival.stream(), arrival.number(), target, dueMicros, nowMicros);
                nextRequest += arrivals.gapMicros((double) (fromMicros - startMicros) + nextRequest, rate);
            }
            for (; nextReplay < horizon; nextReplay += arrivals.steadyGapMicros(replayRate)) {
                notices.replay(fromMicros + (long) nextReplay);
            }
            if (nowMicros >= toMicros && nextRequest >= lengthMicros) {
                return;
            }
            turn(fromMicros + (long) Math.min(nextRequest, lengthMicros));
        }
    }

    private void drain() {
        long endMicros = WallClock.micros();
        long patienceMicros = TimeUnit.MICROSECONDS.convert(plan.drain);
        while (!(auctions.isIdle() && notices.isIdle() && visitors.isIdle())
                && WallClock.micros() < Math.max(endMicros, notices.lastFirstDueMicros()) + patienceMicros) {
            turn(Long.MAX_VALUE);
        }
        pools.forEach(pool -> pool.abandon(WallClock.micros()));
    }

    private void turn(long nextDueMicros) {
        boolean more = sockets.poll();
        long nowMicros = WallClock.micros();
        notices.sendDue(nowMicros);
        visitors.sendDue(nowMicros);
        for (Pool pool : pools) {
            pool.tend(nowMicros);
        }
        // No request is held back for longer than a turn, and one wake-up serves all that fall due in it.
        long wakeMicros = Math.min(nextDueMicros, nowMicros + LONGEST_SLEEP_MICROS) + TURN_MICROS;
        if (!more) {
            LockSupport.parkNanos((wakeMicros - WallClock.micros()) * 1000);
        }
    }
}
