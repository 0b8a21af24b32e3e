package org.tamberlane.http;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.tamberlane.http.framing.Answer;

/** Answers the request being handled. Answers leave in the order of their requests. Times are {@code nanoTime}s. */
public interface Responder {
    /** Hears what became of a response with a deadline. */
    @FunctionalInterface
    interface Outcome {
        /** {@code maybeSent} is false only if the client will never get the response. */
        void accept(boolean maybeSent);
    }

    /** The earliest moment at which the request's first byte can have reached this machine, or a load balancer that stamped it. */
    long arrivalNanos();

    /** How long the whole request may have waited in a queue of others; zero if the event loop has no queue. */
    long backlogNanos(long nowNanos);

    /** Whether the event loop has had a long queue for so long that it won't go away by itself. */
    boolean isOverloaded();

    void send(Answer answer);

    /**
     * Answers 200 with this JSON body, which is copied from its array. If the deadline passes first, or the body would have to wait
     * behind other bytes, it answers 204 instead. Either happens before the event loop next polls.
     *
     * @param outcome hears which, exactly once and on this thread, even if this throws
     */
    void sendBefore(long deadlineNanos, ByteBuffer json, Outcome outcome);

    /** Keeps the request's place in the order. The result takes the answer, once, on any thread. */
    Consumer<Answer> defer();

    /** If an earlier answer is still deferred, has this request handled again after that one, and returns true. */
    boolean postponeIfBehind();

    /**
     * For a request without a deadline. If the event loop has done enough of those for now, or it must wait anyway, has it
     * handled again a little later, and returns true. It never waits when there is little room to keep its bytes.
     */
    boolean postponeUntilItsTurn(boolean mustWait);
}
