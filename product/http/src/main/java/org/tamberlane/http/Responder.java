package org.tamberlane.http;

import org.tamberlane.http.framing.Answer;

/** Answers the request being handled. Answers leave in the order of their requests. Times are {@code nanoTime}s. */
public interface Responder {
    int NO_TICKET = -1;

    /** The earliest moment at which the request's first byte can have reached this machine, or a proxy that stamped it. */
    long arrivalNanos();

    /** The shortest of late between this machine and the client, or zero if the kernel does not know. */
    long roundTripNanos();

    /** How long TCP would hold back the end of an answer of so many bytes. It passes any deadline if nothing says how long. */
    long sendDelayNanos(int bytes);

    /** The most bytes that {@link #sendBefore} would make of this body. It compresses the body if the client accepts that. */
    int answerBytes(byte[] body, int length);

    /** Says how long after its arrival this request had to be answered, which bounds the worker's naps. */
    void allow(long nanos);

    /**
     * Answers 204, now or later, and returns true if the worker has no time for this request. So it does if the request may have
     * waited longer than this in a queue of others. Those with the least {@code chance} of a bid go first.
     */
    boolean shedIfOverloaded(long longestWaitNanos, double chance);

    /** Says that this request was not shed, but had waited too long for a bid all the same. */
    default void missedDeadline() {}

    void send(Answer answer);

    /**
     * Answers 200 with the first {@code length} bytes of {@code json}, which are copied. If their end can't be shown to
     * leave by the deadline, it answers 204 instead. {@link RequestHandler#settle} hears which, once and with this
     * tag, before the worker next polls and even if this throws.
     */
    void sendBefore(long deadlineNanos, byte[] json, int length, int tag);

    /** Keeps the request's place in the order, and returns a ticket for {@link Answers#give}. */
    int defer();

    /** Whether so many requests wait behind deferred ones that reading will stop, unless the oldest are answered soon. */
    default boolean isShortOfPlaces() {
        return false;
    }

    /** If an earlier answer is still deferred, has this request handled again after that one, and returns true. */
    boolean postponeIfBehind();

    /**
     * Keeps a request that is not behind another, and returns a ticket for {@link Postponed#resume}. After {@link #NO_TICKET} it
     * must be answered now.
     */
    default int postpone() {
        return NO_TICKET;
    }

    /** The one under which the request being handled has waited, if it has. */
    default int ticket() {
        return NO_TICKET;
    }
}
