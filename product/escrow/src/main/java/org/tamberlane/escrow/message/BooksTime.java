package org.tamberlane.escrow.message;

/**
 * The books' wall time, as they tell it or as a broker has counted it on.
 *
 * @param confirmations how often an operator had set it. A count from before the last time means nothing.
 */
public record BooksTime(long millis, int confirmations) {
    public static final BooksTime UNKNOWN = new BooksTime(0, 0);

    public boolean isKnown() {
        return millis > 0;
    }
}
