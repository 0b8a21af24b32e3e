package org.tamberlane.promisecheck.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Makes one node's disk full, with {@code prlimit}, or slow, with a library that {@code cc} builds. */
public record Disks(Cluster cluster) {
    public void fill(Node node) throws IOException, InterruptedException {
        limitFileSize(node, "0");
    }

    public void clear(Node node) throws IOException, InterruptedException {
        limitFileSize(node, "unlimited");
    }

    /** It stays slow until its next start. */
    public void restartWithSlowSyncs(Node node) throws IOException, InterruptedException {
        String library = cluster.dir().resolveSibling("slow-sync.so").toString();
        cluster.run(List.of("cc", "-shared", "-fPIC", "-o", library, "lab/promise-check/slow-sync.c"));
        cluster.kill(List.of(node));
        cluster.command(Map.of("LD_PRELOAD", library), "start", node.name());
        cluster.awaitReady();
    }

    private void limitFileSize(Node node, String bytes) throws IOException, InterruptedException {
        cluster.run(List.of("prlimit", "--pid", Long.toString(node.pid()), "--fsize=" + bytes + ":"));
    }
}
