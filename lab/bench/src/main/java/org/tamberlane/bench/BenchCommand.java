package org.tamberlane.bench;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.check.Report;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.bench.scenario.Bench;
import org.tamberlane.bench.scenario.BenchOptions;
import org.tamberlane.bench.scenario.Findings;
import org.tamberlane.bench.scenario.Scenario;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tamberlane bench}. */
@Command(
        name = "bench",
        sortOptions = false,
        description =
                "Runs the main job on a cluster of its own, audits it, and ends with the on-time answers per CPU-second of all server processes. Exits 0 only if the audit passes.")
public final class BenchCommand extends ConsoleCommand {
    @Mixin
    private BenchOptions options;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Saves each run's figures for each second there, as CSV, and the report's as figures.json.")
    private @Nullable Path out;

    @Option(names = "--keep", description = "Keeps the cluster's folder, with its logs and the record.")
    private boolean keep;

    @Override
    boolean run(Console console) throws IOException, InterruptedException {
        Map<String, Scenario> scenarios = options.scenarios();
        WorkloadSpec spec = scenarios.values().iterator().next().adapt(options.workload());
        if (out != null) {
            Files.createDirectories(out);
        }
        CompletableFuture<List<Campaign>> campaigns = CompletableFuture.supplyAsync(new Workload(spec)::campaigns);
        Map<String, String> environment = new HashMap<>();
        for (Scenario scenario : scenarios.values()) {
            environment.putAll(scenario.environment(options));
        }
        Rig rig = Rig.up("bench", options.cluster(), environment, console);
        String own = scenarios.values().stream()
                .map(scenario -> scenario.ownCampaigns(options.cluster().shards()))
                .distinct()
                .collect(Collectors.joining());
        if (!own.isEmpty()) {
            rig.admin().write("POST", "/v1/campaigns", own);
        }
        var bench = new Bench(rig, options, console, rig.load(campaigns.join(), spec));
        var findings = new LinkedHashMap<String, Findings>();
        for (Map.Entry<String, Scenario> scenario : scenarios.entrySet()) {
            findings.put(scenario.getKey(), bench.run(scenario.getValue()));
        }
        Report report = rig.audit(scenarios.values().stream().anyMatch(Scenario::reportsDelivery));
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
        print(report, findings, console);
        // An older build may have a fault that today's audit finds, and its speed is still worth comparing.
        if (out != null && (report.passed() || options.cluster().servers() != null)) {
            console.section("audit");
            console.keep("passed", report.passed() ? 1 : 0);
            Json.MAPPER
                    .writerWithDefaultPrettyPrinter()
                    .writeValue(out.resolve("figures.json").toFile(), console.kept());
        }
        return report.passed();
    }

    private static void print(Report report, SequencedMap<String, Findings> findings, Console console) {
        console.gap();
        report.print(console.out());
        findings.forEach((name, found) -> {
            console.gap();
            if (findings.size() > 1) {
                console.figure("Scenario", "%s", name);
            }
            console.section(name);
            found.details().accept(report);
        });
        console.gap();
        long figure = Math.round(findings.lastEntry().getValue().answersPerCpuSecond());
        console.out()
                .println(
                        report.passed()
                                ? figure + " answers per CPU-second"
                                : "The audit failed, so there is no figure.");
    }

    private static void copySeries(Path record, Path out) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(record, "*.csv")) {
            for (Path file : files) {
                Files.copy(file, out.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
