package org.tamberlane.cluster;

/** JVM options for nodes that share one machine, where none may size its threads and heap as if it were alone. */
final class SharedMachine {
    private static final int FEW_PROCESSORS = 4;

    private SharedMachine() {}

    static String javaOptions(String role) {
        int processors = Runtime.getRuntime().availableProcessors();
        boolean bidder = role.equals("bidder");
        if (processors > FEW_PROCESSORS) {
            return "-Xms64m -XX:ActiveProcessorCount=" + FEW_PROCESSORS
                    + (bidder ? " -Xmx4g -Dtamberlane.brief-warm-up=true" : "");
        }
        // The optimising compiler, running in every node at once, would leave no processor for the work.
        return "-Xms32m -XX:TieredStopAtLevel=1 "
                + (bidder
                        ? "-Xmx2g -XX:SoftMaxHeapSize=320m"
                        : "-XX:MaxNewSize=48m -XX:GCTimeRatio=2 -XX:MinHeapFreeRatio=15");
    }
}
