package org.tamberlane.node.config;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** What a node does. */
public enum Role {
    LEDGER,
    BROKER,
    BIDDER,
    PROFILES;

    /** The roles that may open a link to this one. No other certificate gets past the handshake, at either end. */
    public Set<Role> callers() {
        return switch (this) {
            case LEDGER -> EnumSet.of(LEDGER, BROKER, PROFILES);
            case BROKER, PROFILES -> EnumSet.of(BIDDER);
            case BIDDER -> EnumSet.noneOf(Role.class);
        };
    }

    /** The roles that this one opens links to. A store of users gets links of its own, so that it can never pose as a broker. */
    public Set<Role> callees() {
        Set<Role> callees = EnumSet.of(LEDGER, BROKER);
        callees.removeIf(other -> !other.callers().contains(this));
        return callees;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
