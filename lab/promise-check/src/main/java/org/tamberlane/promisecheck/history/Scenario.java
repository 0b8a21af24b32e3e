package org.tamberlane.promisecheck.history;

/** A group of faults, which runs on a cluster of its own. */
public enum Scenario {
    CRASHES,
    LINKS,
    SPOOLS,
    DAYS,
    CLIENTS,
    /** Some of the crashes again, under clicks and conversions. It runs only when it is named. */
    CONVERSIONS,
    /** Takes 13 minutes, so it runs only when it is named. */
    SILENCE
}
