package org.tamberlane.http.framing;

/** Bad input from a client. It has no stack trace, so refusing stays cheap. */
public final class RefusedException extends Exception {
    private final Refusal refusal;

    RefusedException(Refusal refusal) {
        super(refusal.name(), null, false, false);
        this.refusal = refusal;
    }

    public Refusal refusal() {
        return refusal;
    }
}
