package org.tamberlane.http;

import org.tamberlane.http.framing.Answer;

/** Takes the answers to one worker's deferred requests. */
@FunctionalInterface
public interface Answers {
    /** Call it once for each ticket, on any thread. */
    void give(int ticket, Answer answer);
}
