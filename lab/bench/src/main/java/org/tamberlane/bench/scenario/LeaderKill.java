package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.time.Duration;
import org.tamberlane.audit.witness.Event.Fault;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.bench.rig.Metrics;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.UserError;

/** Kills a ledger leader under the steady load, and times the gap in each shard's bids. */
final class LeaderKill implements Scenario {

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        Rig rig = bench.rig();
        int from = Bench.WARM_UP_SECONDS;
        int end = from + bench.options().seconds();
        bench.console().step("Playing %,.0f requests a second", bench.options().rate());
        Trial trial;
        try (Witness witness = rig.witness()) {
            var phases = Bench.warmedUp(
                    Bench.phase(bench.options().rate(), bench.options().seconds()));
            trial = rig.play(bench.plan(bench.targets(), phases), exchange -> {
                exchange.sleepUntil(Duration.ofSeconds(from).plusMillis(500));
                String leader = leader(rig.cluster().file());
                bench.console().step("Killing the leader %s", leader);
                witness.fault(Fault.Kind.KILL, Fault.Scope.LEDGER, leader);
                rig.cluster().kill(leader);
            });
        }
        double[] gaps = BidGaps.longestSeconds(
                rig.record(), trial.part(), bench.options().cluster().shards(), from, end);
        return Findings.of(trial, from, end, _ -> {
            Figures.printLoad(trial, from, end, bench.console());
            for (int shard = 0; shard < gaps.length; shard++) {
                bench.console()
                        .check(
                                "Gap in shard " + shard + "'s bids",
                                gaps[shard] <= 3,
                                "%.2f s at the worst bidder (at most 3)",
                                gaps[shard]);
            }
        });
    }

    private static String leader(ClusterFile cluster) throws IOException {
        for (ClusterFile.Node node : cluster.withRole("ledger")) {
            if (Metrics.sum(node, "tamberlane_ledger_leader") > 0) {
                return node.name();
            }
        }
        throw new UserError("no shard had a leader to kill");
    }
}
