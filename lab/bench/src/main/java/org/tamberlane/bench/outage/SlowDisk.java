package org.tamberlane.bench.outage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.tamberlane.bench.rig.CCompiler;
import org.tamberlane.command.ClusterFile.Node;

/** Slows one process's syncs through a preloaded library, which needs no privileges but a C compiler. */
public final class SlowDisk {
    private static final String FLAG = Path.of(System.getProperty("java.io.tmpdir"), "tamberlane-slow-disk-")
            .toString();

    private SlowDisk() {}

    /** What the nodes must be started with. */
    public static Map<String, String> environment() throws IOException {
        Path library = CCompiler.build(SlowDisk.class, "slow-disk.c", "-shared", "-fPIC");
        return Map.of("LD_PRELOAD", library.toString(), "SLOW_DISK_FLAG", FLAG);
    }

    static Path flagOf(Node node) {
        return Path.of(FLAG + node.pid());
    }
}
