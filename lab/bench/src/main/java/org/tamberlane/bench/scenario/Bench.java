package org.tamberlane.bench.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.workload.WorkloadSpec;

/**
 * What every scenario starts from.
 *
 * @param importing how long the admin API took to store the campaigns
 */
public record Bench(Rig rig, WorkloadSpec workload, BenchOptions options, Console console, Duration importing) {
    static final int WARM_UP_SECONDS = 25;

    List<Target> targets() {
        return options.oneBidder ? oneBidder() : Target.of(rig.cluster().file());
    }

    /** Requests go to the first bidder alone; the others still take notices. */
    List<Target> oneBidder() {
        var targets = new ArrayList<>(Target.of(rig.cluster().file()));
        targets.subList(1, targets.size()).replaceAll(other -> new Target(other.bidder(), other.address(), Map.of()));
        return targets;
    }

    Plan plan(List<Target> targets, List<Phase> phases) {
        return new Plan(workload, targets, rig.record(), phases)
                .connections(options.connections)
                .pipelineLosses();
    }

    static Phase phase(double rate, int seconds) {
        return Phase.of(rate, Duration.ofSeconds(seconds));
    }

    /** A climb to the first phase's rate that lasts {@link #WARM_UP_SECONDS}, and then the phases. */
    static List<Phase> warmedUp(Phase... phases) {
        double rate = phases[0].rate();
        var all = new ArrayList<>(List.of(phase(rate / 20, 3), phase(rate / 4, 3), phase(rate / 2, 4)));
        all.add(phase(rate, WARM_UP_SECONDS - 10));
        all.addAll(List.of(phases));
        return all;
    }
}
