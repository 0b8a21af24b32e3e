package org.tamberlane.http.framing;

import org.jspecify.annotations.Nullable;

/** Bad input from a client. It has no stack trace, so refusing stays cheap. */
public final class RefusedException extends Exception {
    private final Refusal refusal;
    private final transient @Nullable RefusedLine line;

    RefusedException(Refusal refusal) {
        this(refusal, null);
    }

    RefusedException(Refusal refusal, @Nullable RefusedLine line) {
        super(refusal.name(), null, false, false);
        this.refusal = refusal;
        this.line = line;
    }

    public Refusal refusal() {
        return refusal;
    }

    /** A reader tells of each refused request's line once. */
    public @Nullable RefusedLine line() {
        return line;
    }
}
