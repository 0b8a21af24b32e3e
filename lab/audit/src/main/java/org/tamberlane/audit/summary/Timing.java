package org.tamberlane.audit.summary;

/**
 * When a request left, and when the kernel received its answer. A generator can stall inside a write, so the first is
 * known only to lie between two times.
 */
public record Timing(long sentEarliest, long sentLatest, long received, long allowedNanos) {
    public boolean surelyLate() {
        return received - sentLatest > allowedNanos;
    }

    public boolean surelyOnTime() {
        return received - sentEarliest <= allowedNanos;
    }
}
