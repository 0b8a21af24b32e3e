package org.tamberlane.node.config;

import java.util.Set;

/**
 * A bearer token for the admin API.
 *
 * @param name who holds it, as the record of changes shows
 * @param advertisers if there are any, it sees and changes only what is theirs
 */
public record AdminToken(String name, Role role, Secret secret, Set<String> advertisers) {
    /** Each role may do all that the one before it may. */
    public enum Role {
        /** Reads campaigns, spend and wins. */
        READ,
        /** Also changes campaigns. */
        WRITE,
        /** Also runs the fleet. */
        OPERATE
    }
}
