package org.tamberlane.exchange.record;

/**
 * One HTTP call as the exchange saw it. Times are microseconds since 1970 on the generator's machine.
 *
 * <p>A status is the answer's HTTP status or one of the constants here.
 */
public sealed interface Event permits Answer, Notice {
    /** No byte was sent: the bidder took no connection, or none came free in time. */
    int NOT_SENT = 0;

    /** The connection broke before the answer was complete. */
    int BROKEN = 1;

    /** The generator stopped waiting and closed the connection. */
    int TIMED_OUT = 2;

    /** The answer was not HTTP, or a 200 whose body held no readable bid. */
    int UNREADABLE = 3;

    Bidder bidder();

    int status();

    /** When the call should have been sent. */
    long dueMicros();

    /** Read just before the call's first byte was written. */
    long sentMicros();

    /** When the kernel received the answer's last byte, or when the call failed. Generator pauses do not move it. */
    long endMicros();
}
