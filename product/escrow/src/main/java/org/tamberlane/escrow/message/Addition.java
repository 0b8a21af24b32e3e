package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.Format;

/**
 * A user who joins a live audience. It travels as a notice, and is kept as a row of the first shard's win log.
 *
 * @param audience the key of its pixel on the way to the books, and of its list in a row. It takes the place of a bid's epoch
 * @param user the hash of an id
 * @param timeMillis when a bidder took it, or in a row the date that the books gave it
 */
public record Addition(long audience, long user, long timeMillis) {
    /** Word that a bidder has lost one of that audience's, from {@link Format#FORWARDED_EVENTS} on. No id has the hash zero. */
    public static Addition lostBy(long audience) {
        return new Addition(audience, 0, 0);
    }

    public boolean isLost() {
        return user == 0;
    }

    public static Addition of(NoticeFields notice) {
        return new Addition(notice.epoch(), notice.get(BidField.USER), notice.timeMillis());
    }

    public static Addition of(Notice notice) {
        return new Addition(notice.bid().epoch(), notice.bid().user(), notice.timeMillis());
    }

    /** Fills fields that have held nothing but additions. */
    public NoticeFields into(NoticeFields notice) {
        notice.setAccount(0, 0, 0, 0, audience).set(BidField.USER, user);
        return notice.setOutcome(Notice.Kind.ADDITION, 0, 0, timeMillis);
    }
}
