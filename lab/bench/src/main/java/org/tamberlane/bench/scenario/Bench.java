package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** What every scenario starts from, and what it inherits from those before it: warm bidders, and the rates found. */
public final class Bench {
    private static final int WARM_UP_SECONDS = 25;
    private static final int RESTART_SECONDS = 5;

    private final Rig rig;
    private final BenchOptions options;
    private final Console console;
    private final Duration importing;
    private final Set<Target> warm = new HashSet<>();
    private WorkloadSpec workload;
    private @Nullable Double capacity;
    private @Nullable Double peakRate;

    public Bench(Rig rig, BenchOptions options, Console console, Duration importing) {
        this.rig = rig;
        this.options = options;
        this.console = console;
        this.importing = importing;
        this.workload = options.workload();
    }

    public Findings run(Scenario scenario) throws IOException, InterruptedException {
        workload = scenario.adapt(options.workload());
        return scenario.run(this);
    }

    Rig rig() {
        return rig;
    }

    BenchOptions options() {
        return options;
    }

    Console console() {
        return console;
    }

    WorkloadSpec workload() {
        return workload;
    }

    /** How long the admin API took to store the campaigns. */
    Duration importing() {
        return importing;
    }

    /** One bidder's, in requests a second. It leaves that bidder warm. */
    double capacity() throws IOException, InterruptedException {
        if (capacity == null) {
            var search = new Capacity(this, oneBidder(), options.connections);
            Double given = options.capacity;
            if (given != null) {
                search.warmUp(given / 2);
            }
            capacity = given != null ? given : search.from(options.rate() / 4);
        }
        return capacity;
    }

    /** The steady rate: the peak's, once that has been found. */
    double rate() {
        return peakRate != null ? peakRate : options.rate();
    }

    void peakFound(double rate) {
        peakRate = rate;
    }

    List<Target> targets() {
        return options.oneBidder ? oneBidder() : Target.of(rig.cluster().file());
    }

    /** Requests go to the first bidder alone; the others still take notices. */
    List<Target> oneBidder() {
        var targets = new ArrayList<>(Target.of(rig.cluster().file()));
        targets.subList(1, targets.size()).replaceAll(Target::forNoticesOnly);
        return targets;
    }

    Plan plan(List<Target> targets, List<Phase> phases) {
        return plan(workload, targets, phases);
    }

    /** For a run whose notices come within a second, so that the next can soon follow. */
    Plan briefPlan(List<Target> targets, List<Phase> phases) {
        return plan(workload.with("max_notice_delay_seconds", 1), targets, phases);
    }

    Trial play(Plan plan) throws IOException, InterruptedException {
        return rig.play(plan, Trial.Script.NONE);
    }

    static Phase phase(double rate, int seconds) {
        return Phase.of(rate, Duration.ofSeconds(seconds));
    }

    /** A climb to the first phase's rate, which is short for bidders that have had one, and then the phases. */
    Course warmedUp(List<Target> targets, Phase... phases) {
        double rate = phases[0].rate();
        boolean cold = warm.addAll(
                targets.stream().filter(target -> !target.bidPaths().isEmpty()).toList());
        var all = new ArrayList<>(
                cold
                        ? List.of(
                                phase(rate / 20, 3),
                                phase(rate / 4, 3),
                                phase(rate / 2, 4),
                                phase(rate, WARM_UP_SECONDS - 10))
                        : List.of(phase(rate / 2, 1), phase(rate, RESTART_SECONDS - 1)));
        all.addAll(List.of(phases));
        return new Course(all, cold ? WARM_UP_SECONDS : RESTART_SECONDS);
    }

    /** Phases, and the second at which their warm-up ends. */
    record Course(List<Phase> phases, int from) {}

    private Plan plan(WorkloadSpec spec, List<Target> targets, List<Phase> phases) {
        return options.wire
                .applyTo(new Plan(spec, targets, rig.record(), phases))
                .connections(options.connections)
                .pipelineLosses();
    }
}
