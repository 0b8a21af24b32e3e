package org.tamberlane.bench;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.check.Report;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.bench.scenario.Bench;
import org.tamberlane.bench.scenario.BenchOptions;
import org.tamberlane.bench.scenario.Findings;
import org.tamberlane.bench.scenario.Scenario;
import org.tamberlane.command.Subcommand;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tamberlane bench}. */
@Command(
        name = "bench",
        sortOptions = false,
        description =
                "Runs the main job on a cluster of its own, audits it, and ends with the on-time answers per CPU-second of all server processes. Exits 0 only if the audit passes.")
public final class BenchCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private BenchOptions options;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Saves each run's figures for each second there, as CSV.")
    private @Nullable Path out;

    @Option(names = "--keep", description = "Keeps the cluster's folder, with its logs and the record.")
    private boolean keep;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var console = new Console(command.commandLine().getOut());
        Scenario scenario = options.scenario();
        WorkloadSpec spec = scenario.adapt(options.workload());
        if (out != null) {
            Files.createDirectories(out);
        }
        Rig rig = Rig.up("bench", options.cluster(), console);
        Duration importing = rig.load(new Workload(spec).campaigns());
        Findings findings = scenario.run(new Bench(rig, spec, options, console, importing));
        Report report = rig.audit();
        if (out != null) {
            copySeries(rig.record(), out);
        }
        if (keep || !report.passed()) {
            rig.cluster().killAll();
            rig.keep();
            console.step("The logs and the record stay in %s", rig.cluster().dir());
        } else {
            rig.discard();
        }
        console.gap();
        report.print(console.out());
        console.gap();
        findings.details().accept(report);
        console.gap();
        console.out()
                .println(
                        !report.passed()
                                ? "The audit failed, so there is no figure."
                                : Math.round(findings.answersPerCpuSecond()) + " answers per CPU-second");
        return report.passed() ? 0 : 1;
    }

    private static void copySeries(Path record, Path out) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(record, "*.csv")) {
            for (Path file : files) {
                Files.copy(file, out.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
