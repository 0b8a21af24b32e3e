package org.tamberlane.bidder;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import org.tamberlane.node.job.Job;

/**
 * Keeps ZGC's heap close to the size of the campaigns in it. Left alone, ZGC grows towards a quarter of the machine's
 * memory; held to a fixed size, it collects without pause once the campaigns outgrow that.
 */
final class HeapTarget {
    private static final String OPTION = "SoftMaxHeapSize";
    private static final long SPARE_BYTES = 128L << 20;

    private HeapTarget() {}

    /** Does nothing under another collector, or if the operator has set the size. */
    static void follow(ScheduledExecutorService timer) {
        var vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (vm.getVMOption(OPTION).getOrigin() == VMOption.Origin.VM_CREATION) {
            return;
        }
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals("ZGC Old Generation")) {
                new Job("heap-target", timer, Duration.ofSeconds(1), () -> adjust(vm, pool)).start();
            }
        }
    }

    private static void adjust(HotSpotDiagnosticMXBean vm, MemoryPoolMXBean old) {
        long liveBytes = Math.max(SPARE_BYTES, old.getCollectionUsage().getUsed());
        long targetBytes = Math.min(
                SPARE_BYTES + liveBytes + liveBytes / 4, Runtime.getRuntime().maxMemory());
        vm.setVMOption(OPTION, Long.toString(targetBytes));
    }
}
