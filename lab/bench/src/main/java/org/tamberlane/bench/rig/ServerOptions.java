package org.tamberlane.bench.rig;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.cluster.ClusterSpec;
import org.tamberlane.node.config.Role;
import picocli.CommandLine.Option;

/** Which build a benchmark's nodes run, and how, as a picocli mixin. */
public final class ServerOptions {
    @Option(
            names = "--java-options",
            paramLabel = "ROLE=OPTIONS",
            description = "Further JVM options for a role's nodes, such as a profiler's.")
    private Map<Role, String> javaOptions = new LinkedHashMap<>();

    @Option(
            names = "--servers",
            paramLabel = "DIR",
            description = "Measures the nodes of another checkout or unpacked release.")
    private @Nullable Path build;

    public ClusterSpec.Builder cluster() {
        ClusterSpec.Builder cluster = ClusterSpec.builder().servers(build);
        javaOptions.forEach(cluster::javaOptions);
        return cluster;
    }
}
