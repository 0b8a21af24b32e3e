package org.tamberlane.escrow.message;

/** What the ledger did with a notice. */
public enum Receipt {
    /** On a quorum's disks, now or before. */
    SAVED,
    /** Past the horizon. */
    GONE
}
