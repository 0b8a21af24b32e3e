package org.tamberlane.escrow.message;

/** What the ledger did with a notice. */
public enum Receipt {
    /** On a quorum's disks, now or before. */
    SAVED,
    /**
     * These books lack the bid's epoch or campaign. They may be the wrong ones, so a spooled win is kept for others. Before
     * format 9 this also stands for {@link #GONE}.
     */
    REFUSED,
    /** Not on record yet, since other shards must first allow for it in a group's budget. Send it again. */
    DEFERRED,
    /** Past the horizon, and not on record. No books would take it. */
    GONE,
    /** A click or a conversion that the books have no room to tell from its repeats or can't date yet, or an addition that they can't take now. It may be sent again later. */
    FULL,
    /** A conversion whose bid has all that it may count. Before format 10 it gets {@link #SAVED}. */
    TOO_MANY
}
