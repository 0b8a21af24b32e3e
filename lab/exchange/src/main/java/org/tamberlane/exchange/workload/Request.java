package org.tamberlane.exchange.workload;

import java.util.List;

/**
 * The facts of one banner request: all that can decide which campaign gets it.
 *
 * @param finalLosses whether it comes from the exchange that sends final loss notices
 * @param property the site's domain or the app's bundle
 * @param optedOut whether the user refuses tracking, so that no campaign may use {@code segments}
 */
public record Request(
        int stream,
        long number,
        boolean finalLosses,
        int tmaxMillis,
        String country,
        boolean app,
        String property,
        List<String> segments,
        boolean optedOut,
        List<String> blockedCategories,
        List<String> blockedDomains,
        List<Imp> imps) {
    public static final int LEAST_TMAX_MILLIS = 80;

    /** An ad slot, whose id is its position counted from 1. Its floor is for one impression. */
    public record Imp(List<String> sizes, long floorNanoUsd) {}

    public List<String> usableSegments() {
        return optedOut ? List.of() : segments;
    }
}
