package org.tamberlane.simulator.gate;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The lists of members that a log entry puts in force, with a bit for each node.
 *
 * @param former during the joint step of a change, the list before it. Otherwise zero.
 */
record Voters(int current, int former) {
    static final int MOST_NODES = 6;

    private static final List<List<String>> NAMES_BY_LIST =
            IntStream.range(0, 1 << MOST_NODES).mapToObj(Voters::namesOf).toList();

    static Voters firstOf(int count) {
        return new Voters((1 << count) - 1, 0);
    }

    /** The joint step that adds a node, or removes it if it is a member. */
    Voters changing(int node) {
        return new Voters(current ^ (1 << node), current);
    }

    Voters withoutFormer() {
        return new Voters(current, 0);
    }

    boolean isJoint() {
        return former != 0;
    }

    boolean includes(int node) {
        return (current & (1 << node)) != 0;
    }

    int size() {
        return Integer.bitCount(current);
    }

    boolean haveMajorityIn(int nodes) {
        return isMajority(nodes, current) && (!isJoint() || isMajority(nodes, former));
    }

    /** As a testimony has them. */
    List<List<String>> names() {
        return isJoint()
                ? List.of(NAMES_BY_LIST.get(current), NAMES_BY_LIST.get(former))
                : List.of(NAMES_BY_LIST.get(current));
    }

    private static boolean isMajority(int nodes, int list) {
        return Integer.bitCount(nodes & list) > Integer.bitCount(list) / 2;
    }

    private static List<String> namesOf(int list) {
        return IntStream.range(0, MOST_NODES)
                .filter(node -> (list & (1 << node)) != 0)
                .mapToObj(String::valueOf)
                .toList();
    }
}
