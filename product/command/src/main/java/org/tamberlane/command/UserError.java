package org.tamberlane.command;

/** A failure that the user can mend. The command line prints its message alone, with no stack trace, and exits 1. */
public class UserError extends RuntimeException {
    public UserError(String message) {
        super(message);
    }

    public UserError(String message, Throwable cause) {
        super(message, cause);
    }
}
