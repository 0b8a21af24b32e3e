package org.tamberlane.auction.text;

/** A body that is not a bid request, or is past a limit. It is an expected outcome, so it has no stack trace. */
public final class MalformedRequest extends RuntimeException {
    public MalformedRequest(String problem) {
        super(problem, null, false, false);
    }
}
