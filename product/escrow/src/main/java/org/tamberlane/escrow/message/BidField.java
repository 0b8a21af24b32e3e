package org.tamberlane.escrow.message;

import java.util.List;

/**
 * The fields of a {@link Bid}, in the order of its record on the wire and in a token. {@link NoticeFields} holds each, so a
 * token and a notice are one flat object. A new field goes last, and is 0 or empty in what an earlier version wrote.
 */
public enum BidField {
    SHARD(NoticeFields.SHARD),
    CAMPAIGN(NoticeFields.CAMPAIGN),
    GENERATION(NoticeFields.GENERATION),
    DAY(NoticeFields.DAY),
    LEASE(NoticeFields.LEASE),
    THREAD(NoticeFields.THREAD),
    NUMBER(NoticeFields.NUMBER),
    STAMP(NoticeFields.STAMP),
    RESERVED(NoticeFields.RESERVED),
    QUANTITY(NoticeFields.QUANTITY),
    /** Held as its distance from the stamp, so it is set after that. */
    TIME(NoticeFields.BID_TIME),
    EXCHANGE,
    CREATIVE,
    REQUEST_ID,
    IMP_ID,
    EPOCH(NoticeFields.EPOCH),
    SOURCE(NoticeFields.SOURCE),
    /** A record ends before this field unless it or a later one is set. */
    USER(NoticeFields.USER),
    // Of a ForeignBid.
    CURRENCY(NoticeFields.CURRENCY),
    FOREIGN_COST(NoticeFields.FOREIGN_COST),
    /** A record ends before the first of these that is not set. */
    SECOND_USER(NoticeFields.OTHER_USERS),
    THIRD_USER(NoticeFields.OTHER_USERS + 1),
    FOURTH_USER(NoticeFields.OTHER_USERS + 2);

    public static final List<BidField> OTHER_USERS = List.of(SECOND_USER, THIRD_USER, FOURTH_USER);

    private static final int TEXT = -1;

    /** Among a notice's numbers. */
    final int place;

    BidField(int place) {
        this.place = place;
    }

    BidField() {
        this(TEXT);
    }

    public boolean isText() {
        return place == TEXT;
    }
}
