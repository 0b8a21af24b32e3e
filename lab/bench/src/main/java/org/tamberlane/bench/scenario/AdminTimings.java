package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.io.InputStream;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** Times the import and the export of all campaigns, and the export of the wins of a run in which every bid wins. */
final class AdminTimings implements Scenario {
    private record Download(long rows, double seconds) {}

    @Override
    public WorkloadSpec adapt(WorkloadSpec workload) {
        return workload.with("win_share", 1);
    }

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        Console console = bench.console();
        console.step("Playing the exchanges, to have wins to export");
        Bench.Course course = bench.warmedUp(
                bench.targets(),
                Bench.phase(bench.options().rate() / 2, bench.options().seconds()));
        int end = course.from() + bench.options().seconds();
        Trial trial = bench.play(bench.plan(bench.targets(), course.phases()));
        Download campaigns = download(bench, "/v1/campaigns");
        Download wins = download(bench, "/v1/wins");
        return Findings.of(trial, course.from(), end, _ -> {
            double importSeconds = bench.importing().toMillis() / 1000.0;
            double winRate = wins.rows() / wins.seconds();
            console.check(
                    "Import",
                    importSeconds <= 5,
                    "%,d campaigns in %.1f s, on a cluster just started (at most 5)",
                    campaigns.rows(),
                    importSeconds);
            console.check("Export", campaigns.seconds() <= 2, "%.1f s (at most 2)", campaigns.seconds());
            console.check(
                    "Wins export",
                    winRate >= 500_000,
                    "%,d rows at %,.0f a second (at least 500,000)",
                    wins.rows(),
                    winRate);
            console.keep("import_s", importSeconds);
            console.keep("export_s", campaigns.seconds());
            console.keep("win_rows_per_s", winRate);
        });
    }

    private static Download download(Bench bench, String path) throws IOException {
        long startNanos = System.nanoTime();
        long rows = 0;
        byte[] bytes = new byte[1 << 16];
        try (InputStream body = bench.rig().admin().get(path)) {
            for (int length = body.read(bytes); length >= 0; length = body.read(bytes)) {
                for (int i = 0; i < length; i++) {
                    rows += bytes[i] == '\n' ? 1 : 0;
                }
            }
        }
        return new Download(rows, (System.nanoTime() - startNanos) / 1e9);
    }
}
