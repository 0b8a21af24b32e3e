package org.tamberlane.campaign.file;

/** A file of campaigns cannot be split into rows. The message tells its author why. */
public final class UnreadableFileException extends IllegalArgumentException {
    UnreadableFileException(String message) {
        super(message);
    }
}
