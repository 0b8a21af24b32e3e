package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A built checkout of an earlier release. */
record Release(Path home) {
    /** The checkout that {@code -Dtamberlane.release=PATH} names, or else one from git's history. */
    static Release of(String commit) throws IOException, InterruptedException {
        String named = System.getProperty("tamberlane.release");
        if (named != null) {
            return new Release(Path.of(named).toAbsolutePath());
        }
        Path home = Path.of("target/release-" + commit).toAbsolutePath();
        if (!Files.exists(home.resolve("cli/target/lib/.built"))) {
            assumeTrue(shell("git cat-file -e " + commit, Path.of(".")), "git's history lacks " + commit);
            String build = "git -C ../../../.. archive " + commit + " | tar -x && bin/tamberlane --help >/dev/null";
            assertThat(shell(build, Files.createDirectories(home))).as(build).isTrue();
        }
        return new Release(home);
    }

    /** The environment in which {@code bin/tamberlane} is that release. */
    Map<String, String> environment() {
        return Map.of("TAMBERLANE_CLASSPATH", home + "/cli/target/lib/*");
    }

    private static boolean shell(String command, Path folder) throws IOException, InterruptedException {
        Process process = new ProcessBuilder("bash", "-c", command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        process.getInputStream().transferTo(System.out);
        return process.waitFor() == 0;
    }
}
