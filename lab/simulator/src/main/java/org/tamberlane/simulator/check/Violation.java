package org.tamberlane.simulator.check;

import java.util.Locale;

/** A promise was broken. */
public final class Violation extends RuntimeException {
    @SuppressWarnings("AnnotateFormatMethod")
    public Violation(String format, Object... arguments) {
        super(String.format(Locale.ROOT, format, arguments));
    }
}
