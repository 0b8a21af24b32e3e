package org.tamberlane.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.node.config.Yaml;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

class MonitoringTest {
    private static final Path ALERTS = Path.of("../../deploy/monitoring/alerts.yaml");
    private static final Path DASHBOARD = Path.of("../../deploy/monitoring/dashboard.json");
    private static final Path MANUAL = Path.of("../../docs/operations.md");
    private static final Pattern METRIC = Pattern.compile("\\b(?:tamberlane|process|jvm)_[a-z_]+");
    private static final Pattern SELECTOR = Pattern.compile("([a-z_]+)\\{([^}]*)}");
    private static final Pattern MATCHER = Pattern.compile("([a-z_]+)=~?\"([a-z_|]+)\"");

    @Test
    void theNodesServeEveryMetricAndLabelValueThatIsNamed() throws Exception {
        StringBuilder scraped = new StringBuilder();
        try (TestCluster cluster =
                TestCluster.up("monitoring", TestCluster.spec().regions(1).ledgers(1))) {
            ClusterFile file = cluster.nodes().file();
            Http.post(file.withRole("bidder").getFirst().bidUrls().get("default"), "{}");
            for (ClusterFile.Node node : file.nodes()) {
                scraped.append(Http.get(node.url() + "/metrics").body());
            }
        }
        String queries = String.join("\n", queriesIn(ALERTS)) + String.join("\n", queriesIn(DASHBOARD));

        assertThat(METRIC.matcher(queries + Files.readString(MANUAL)).results().map(MatchResult::group))
                .hasSizeGreaterThan(30)
                .allSatisfy(metric -> assertThat(
                                scraped.toString().lines().anyMatch(line -> line.matches(metric + "[{ ].*")))
                        .as(metric)
                        .isTrue());
        SELECTOR.matcher(queries)
                .results()
                .filter(selector -> !selector.group(1).equals("up"))
                .forEach(selector -> MATCHER.matcher(selector.group(2))
                        .results()
                        .forEach(matcher -> {
                            for (String value : matcher.group(2).split("\\|")) {
                                assertThat(scraped)
                                        .containsPattern(
                                                selector.group(1) + "\\{.*" + matcher.group(1) + "=\"" + value + "\"");
                            }
                        }));
    }

    @Test
    void everyAlertHasAnEntryInTheRunbook() {
        assertThat(Yaml.read(ALERTS).findValuesAsText("alert"))
                .isNotEmpty()
                .allSatisfy(alert ->
                        assertThat(Path.of("../../docs/runbook.md")).content().contains("`" + alert + "`"));
    }

    @Test
    void promtoolAcceptsEveryQueryAndTheAlertsFire(@TempDir Path dir) throws Exception {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(":"))
                        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "promtool"))),
                "promtool is not installed");
        var panels = queriesIn(DASHBOARD).stream()
                .map(query -> Map.of("record", "panel", "expr", query.replace("$__rate_interval", "1m")))
                .toList();
        Yaml.write(dir.resolve("panels.yaml"), Map.of("groups", List.of(Map.of("name", "dashboard", "rules", panels))));

        promtool(
                "check",
                "rules",
                "--lint=none",
                ALERTS.toString(),
                dir.resolve("panels.yaml").toString());
        promtool("test", "rules", "src/test/resources/alerts-test.yaml");
    }

    private static List<String> queriesIn(Path file) {
        return Yaml.read(file).findValuesAsText("expr");
    }

    private static void promtool(String... arguments) throws Exception {
        ProcessBuilder command = new ProcessBuilder("promtool").redirectErrorStream(true);
        command.command().addAll(List.of(arguments));
        Process process = command.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
