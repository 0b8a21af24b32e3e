package org.tamberlane.escrow.message;

/** What the ledger did with a notice. */
public enum Receipt {
    /** On a quorum's disks, now or before. */
    SAVED,
    /** Past the horizon. */
    GONE,
    /** Not on record yet, since other shards must first allow for it in a group's budget. Send it again. */
    DEFERRED
}
