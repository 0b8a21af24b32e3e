package org.tamberlane.http;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.tamberlane.http.framing.Answer;

/** Answers the request being handled. Answers leave in the order of their requests. Times are {@code nanoTime}s. */
public interface Responder {
    /** The earliest moment at which the request's first byte can have reached this machine. */
    long arrivalNanos();

    /** How long the whole request may have waited in a queue of others; zero if the event loop has no queue. */
    long backlogNanos(long nowNanos);

    void send(Answer answer);

    /**
     * Sends a 200 with this JSON body, unless the deadline passes first or it would have to wait behind other bytes.
     *
     * @return false if the client will never get it; the request then still needs an answer
     */
    boolean sendBefore(long deadlineNanos, ByteBuffer json);

    /** Keeps the request's place in the order. The result takes the answer, once, on any thread. */
    Consumer<Answer> defer();

    /** If an earlier answer is still deferred, has this request handled again after that one, and returns true. */
    boolean postponeIfBehind();
}
