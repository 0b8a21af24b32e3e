package org.tamberlane.bench.scenario;

import java.io.IOException;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** One way to load a cluster that already has its campaigns. Everything that it plays is audited afterwards. */
public interface Scenario {
    default WorkloadSpec adapt(WorkloadSpec workload) {
        return workload;
    }

    default boolean reportsDelivery() {
        return false;
    }

    Findings run(Bench bench) throws IOException, InterruptedException;
}
