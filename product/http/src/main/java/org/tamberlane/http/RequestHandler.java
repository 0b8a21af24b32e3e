package org.tamberlane.http;

import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.RefusedLine;
import org.tamberlane.http.framing.Request;

/** Serves the requests of one worker, on that worker's thread. */
public interface RequestHandler {
    /** What a request turned out to be. */
    enum Kind {
        /** It showed a key, and has a deadline. */
        URGENT,
        /** It showed a key or a token. Such requests get only a share of each turn. */
        PATIENT,
        /** The same, and it is likely needless, as in a flood of repeats. Connections that bring many take turns behind the others. */
        SURPLUS,
        /** It showed neither. These share with the patient ones, and their connections are the first to be dropped. */
        KEYLESS
    }

    /**
     * Must answer, defer or postpone the request, or throw before doing so. It keeps neither argument. Every request that has
     * arrived whole comes here, even if its client can no longer be answered.
     */
    Kind handle(Request request, Responder responder) throws RefusedException;

    /** Must answer or defer a request that could not be read, or that never ended. It may act on the line alone. */
    Kind handleRefused(RefusedLine line, Answer refusal, Responder responder);

    /** What a request is, by its head alone. */
    Kind kindOf(Request head);

    /** False to leave patient requests in their sockets for now. A few may still come. */
    boolean hasRoom();

    /** Hears what became of a response with a deadline. {@code maybeSent} is false only if the client will never get it. */
    void settle(int tag, boolean maybeSent);

    /** Whether its clients are made up, so that a response that leaves late is worth no warning. */
    default boolean isRehearsal() {
        return false;
    }

    /** Resumes the postponed requests whose wait is over. Returns the most nanoseconds until it must be called again. */
    default long tend(Postponed postponed) {
        return Long.MAX_VALUE;
    }
}
