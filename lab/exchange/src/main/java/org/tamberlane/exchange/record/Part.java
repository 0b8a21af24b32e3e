package org.tamberlane.exchange.record;

import java.util.List;
import org.tamberlane.exchange.workload.WorkloadSpec;

/**
 * The header of one generator process's share of a record.
 *
 * @param generator unique among the parts of a record; it also keeps their streams apart
 * @param lanes the generator's threads, each with a file of events
 */
public record Part(
        int version,
        int generator,
        WorkloadSpec workload,
        long startMicros,
        int lanes,
        List<Bidder> bidders,
        List<String> exchanges) {
    public static final int VERSION = 1;

    public Part {
        if (version != VERSION) {
            throw new IllegalArgumentException("record format " + version + " is not the supported " + VERSION);
        }
    }

    /** Starts the id of each of this part's requests, and of no other run's. */
    public String requestIdPrefix() {
        return Long.toString(startMicros, Character.MAX_RADIX) + '-' + generator + '-';
    }

    static String headerName(int generator) {
        return "part-" + generator + ".json";
    }

    String laneName(int lane) {
        return "part-" + generator + "." + lane + ".events";
    }
}
