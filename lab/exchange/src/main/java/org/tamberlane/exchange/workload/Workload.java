package org.tamberlane.exchange.workload;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Campaigns, requests and auction outcomes as pure functions of a {@link WorkloadSpec}. A record therefore names a
 * request by its stream and number alone, and an audit draws it again. Safe for use by many threads.
 */
public record Workload(WorkloadSpec spec) {

    /** Draws all campaigns anew; keep the list. */
    public List<Campaign> campaigns() {
        return IntStream.range(0, spec.campaigns())
                .mapToObj(index -> Advertisers.campaign(spec, index))
                .toList();
    }

    public Request request(int stream, long number) {
        return Traffic.request(spec, stream, number);
    }

    public Outcome outcome(int stream, long number, int impIndex) {
        return Traffic.outcome(spec, stream, number, impIndex);
    }
}
