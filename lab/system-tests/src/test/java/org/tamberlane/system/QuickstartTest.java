package org.tamberlane.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Runs the commands of docs/quickstart.md in one shell, and expects the output that the page shows, in its order. */
class QuickstartTest {
    /** Only ends a run that hangs. The page's commands wait or retry, so a slow machine just takes longer. */
    private static final String HUNG_AFTER_SECONDS = "900";

    @Test
    void theCommandsPrintWhatThePageShows() throws Exception {
        String page = Files.readString(Path.of("../../docs/quickstart.md"));
        List<String> shown = blocks(page, "text");
        assertThat(shown).isNotEmpty();
        Path folder = Path.of("target/clusters/quickstart").toAbsolutePath();
        TestCluster.delete(folder);
        Files.createDirectories(folder);
        Files.createSymbolicLink(folder.resolve("bin"), Path.of("../../bin").toAbsolutePath());

        TestCluster.keepClearOfMidnight();
        try {
            TestCluster.Output output = bash(folder, String.join("", blocks(page, "sh")));

            assertThat(output.exitCode()).as(output.text()).isZero();
            assertThat(output.text())
                    .containsPattern(shown.stream().map(QuickstartTest::pattern).collect(joining("(?s:.*)")));
        } finally {
            bash(folder, "bin/tamberlane cluster down");
        }
    }

    private static List<String> blocks(String page, String language) {
        return Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(page)
                .results()
                .map(block -> block.group(1))
                .toList();
    }

    /** Matches whole lines. An ellipsis stands for any text, and a table's columns may have any width. */
    private static String pattern(String shown) {
        return Arrays.stream(shown.split(" +"))
                .map(word ->
                        Arrays.stream(word.split("…", -1)).map(Pattern::quote).collect(joining(".+")))
                .collect(joining(" +", "(?m:^)", ""));
    }

    private static TestCluster.Output bash(Path folder, String script) throws Exception {
        var builder = new ProcessBuilder("timeout", HUNG_AFTER_SECONDS, "bash", "-euo", "pipefail", "-c", script)
                .directory(folder.toFile())
                .redirectErrorStream(true);
        builder.environment().keySet().removeIf(name -> name.startsWith("TAMBERLANE_"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("TAMBERLANE_CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("TAMBERLANE_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
        Process process = builder.start();
        String text = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new TestCluster.Output(process.waitFor(), text);
    }
}
