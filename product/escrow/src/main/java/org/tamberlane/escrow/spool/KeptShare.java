package org.tamberlane.escrow.spool;

/** The parts of the room for {@link KeptFiles}. A flood of one kind leaves the others theirs. Their names are those of files. */
public enum KeptShare {
    CLICKS(16),
    CONVERSIONS(16),
    ADDITIONS(48),
    /** For the campaigns and audiences that have few here, once one of those three is full. */
    RESERVE(7),
    /** Word of the audiences that have lost an addition. */
    LOST_ADDITIONS(1),
    UNVERIFIED_WINS(32),
    UNVERIFIED_EVENTS(8);

    final long mostBytes;

    KeptShare(long mostMebibytes) {
        mostBytes = mostMebibytes << 20;
    }

    /** Whether it is written to a disk that is nearly full, and stays there when the spool needs room. */
    boolean isVital() {
        return this == LOST_ADDITIONS || this == UNVERIFIED_WINS;
    }
}
