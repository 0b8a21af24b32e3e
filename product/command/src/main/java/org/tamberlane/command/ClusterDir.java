package org.tamberlane.command;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option, as a picocli mixin. */
public final class ClusterDir {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            defaultValue = "${env:TAMBERLANE_DIR:-.tamberlane}",
            description = "The local cluster's folder. Default: TAMBERLANE_DIR if set, else .tamberlane")
    private Path dir;

    public Path path() {
        return dir.toAbsolutePath().normalize();
    }

    public ClusterFile read() {
        return ClusterFile.read(path());
    }
}
