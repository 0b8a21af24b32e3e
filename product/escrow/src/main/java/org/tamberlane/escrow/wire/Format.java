package org.tamberlane.escrow.wire;

/**
 * The versions that messages, tokens, log entries, snapshots and win rows share. A shard's log says which one it is
 * at, and what a newer one adds may be used only from then on. docs/formats.md tells how to add a field.
 */
public final class Format {
    /** Fields follow each other with nothing to mark where a group of them ends. So they do in format 2. */
    public static final int FIRST = 1;

    /** Each group of fields is a record with a length, so it can grow. This build starts no log entry in an older one. */
    public static final int RECORDS = 3;

    // Format 4 has a constant for each rule or field that waits for it.

    // Edits and campaigns

    // Days and windows

    // Charges and write-offs

    // Claims and notices

    /** Claims name the bids that they are for. The leader takes the names out, so the log has an empty list. */
    public static final int NAMED_CLAIMS = 4;

    /** A day's figures by exchange have a limited number of names. */
    public static final int BOUNDED_EXCHANGES = 4;

    // Pacing and leases

    // Stored bytes

    /** The newest that this build knows. */
    public static final int NEWEST = 4;

    private Format() {}

    /** @throws NewerFormatException if only a later version can read it */
    public static void requireKnown(String what, int format) {
        if (format > NEWEST) {
            throw new NewerFormatException(what, format, NEWEST);
        }
    }
}
