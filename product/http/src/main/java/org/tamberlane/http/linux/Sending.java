package org.tamberlane.http.linux;

/** What limits the next bytes that a TCP socket sends. */
public interface Sending {
    int segmentBytes();

    /** The client's receive window, less what was sent or queued and is not yet acknowledged. */
    long freePeerBytes();

    /** How many segments may be on their way at once. */
    int congestionSegments();

    /** Up to this, the congestion window doubles with each round trip. */
    int slowStartSegments();

    /** Those that are on their way or queued. */
    int waitingSegments();

    /** Whether the next send may find the congestion window shrunk for lack of use. */
    boolean hasRested();

    /** The shortest of late. The average would include the client's delayed acknowledgements. */
    long roundTripNanos();
}
