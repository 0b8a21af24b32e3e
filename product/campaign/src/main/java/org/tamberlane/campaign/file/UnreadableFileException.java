package org.tamberlane.campaign.file;

/** A file cannot be split into rows. The message tells its author why. */
public class UnreadableFileException extends IllegalArgumentException {
    UnreadableFileException(String message) {
        super(message);
    }
}
