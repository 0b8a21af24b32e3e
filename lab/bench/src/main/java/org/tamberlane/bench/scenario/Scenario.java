package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.util.Map;
import org.tamberlane.cluster.ClusterSpec;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** One way to load a cluster that already has its campaigns. Everything that it plays is audited afterwards. */
public interface Scenario {
    default WorkloadSpec adapt(WorkloadSpec workload) {
        return workload;
    }

    default void adapt(ClusterSpec.Builder cluster) {}

    /** What every node must be started with. */
    default Map<String, String> environment(BenchOptions options) throws IOException, InterruptedException {
        return Map.of();
    }

    /** JSON Lines to load beside the workload's campaigns. */
    default String ownCampaigns(int shards) {
        return "";
    }

    default boolean reportsDelivery() {
        return false;
    }

    Findings run(Bench bench) throws IOException, InterruptedException;
}
