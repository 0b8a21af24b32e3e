package org.tamberlane.node.config;

/**
 * A bearer token for the admin API.
 *
 * @param name who holds it, as the record of changes shows
 */
public record AdminToken(String name, Role role, Secret secret) {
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
