package org.tamberlane.node.config;

import java.util.Locale;

/** What a node does. */
public enum Role {
    LEDGER,
    BROKER,
    BIDDER;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
