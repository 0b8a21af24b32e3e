package org.tamberlane.escrow.message;

/**
 * Who took a win notice and when, which decides what it is owed however late it reaches the ledger.
 *
 * @param taker a random number for the bidder's process, under which its {@link NoticeMessage.Claims} stand
 * @param takenStampMillis the newest stamp that the process had heard, or had made claims under, by then
 * @param forwarded its sender was told to try again, so it must go on record even past the horizon
 */
public record TakenBy(long taker, long takenStampMillis, boolean forwarded) {
    public static final TakenBy NONE = new TakenBy(0, 0, false);
}
