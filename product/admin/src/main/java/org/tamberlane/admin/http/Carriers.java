package org.tamberlane.admin.http;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Sets how many threads carry the virtual ones. Those are never preempted, so with a carrier for each core a few busy calls
 * would hold up the rest. But a crowd of edits would keep every spare carrier running, and leave the threads that serve votes
 * and embargoes a seventieth of the processors each.
 */
public final class Carriers {
    /** The threads that the lanes and downloads let compute for long. */
    private static final int SPARE = 64;

    /** A download or an import has helpers. */
    private static final int FOR_A_HEAVY_CALL = 4;

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private final int processors = Runtime.getRuntime().availableProcessors();
    private final Admission admission;

    public Carriers(Admission admission) {
        this.admission = admission;
    }

    /** Call it often, and not on a virtual thread. If all carriers are stuck, no edit comes in and the spare ones return. */
    public void adjust() {
        int spare = admission.hasCrowd() ? Math.min(SPARE, FOR_A_HEAVY_CALL * admission.heavyCalls()) : SPARE;
        if (scheduler.getParallelism() != processors + spare) {
            scheduler.setParallelism(processors + spare);
        }
    }
}
