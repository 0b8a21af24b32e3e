package org.tamberlane.consensus.gate;

import java.util.List;

/**
 * What a peer with a log of its own, a witness, tells a replica that has just started.
 *
 * @param memberLists the voters by its log: two lists during a change
 */
public record Testimony(long term, Position last, boolean leads, List<List<String>> memberLists) {
    public Testimony(long term, Position last, boolean leads) {
        this(term, last, leads, List.of());
    }

    public Testimony withMembers(List<List<String>> lists) {
        return new Testimony(term, last, leads, lists);
    }
}
