package org.tamberlane.bidder.browser;

import org.jspecify.annotations.Nullable;
import org.tamberlane.http.framing.Answer;

/**
 * A browser whose privacy signals allow it an id.
 *
 * @param newCookie null if it had the id already
 */
public record Visitor(String id, @Nullable String newCookie) {
    /** That answer, with the cookie if the browser lacks it. */
    public Answer marking(Answer answer) {
        return newCookie == null ? answer : answer.withCookie(newCookie);
    }
}
