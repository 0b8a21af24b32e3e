package org.tamberlane.admin.shard;

/** A shard cannot serve a call for now. The admin API answers 503, with this message. */
public final class UnavailableException extends RuntimeException {
    public UnavailableException(String message) {
        super(message);
    }

    public UnavailableException(String message, Throwable cause) {
        super(message, cause);
    }
}
