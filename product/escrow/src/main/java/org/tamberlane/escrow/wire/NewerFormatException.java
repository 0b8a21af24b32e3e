package org.tamberlane.escrow.wire;

/** The bytes may be sound, but only a later version can read them. */
public final class NewerFormatException extends MalformedException {
    NewerFormatException(String what, long found, int newest) {
        super(what + " " + found + " is unknown; this version reads up to " + newest + ", so run a later one");
    }
}
