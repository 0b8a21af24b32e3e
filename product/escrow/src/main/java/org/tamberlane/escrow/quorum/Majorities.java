package org.tamberlane.escrow.quorum;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** Around a change of members, replicas name several lists of them, and only a majority of each is a quorum. */
final class Majorities {
    private Majorities() {}

    static boolean agree(Collection<List<String>> memberLists, Predicate<String> agrees) {
        for (List<String> members : memberLists) {
            int agreeing = 0;
            for (String member : members) {
                agreeing += agrees.test(member) ? 1 : 0;
            }
            if (agreeing <= members.size() / 2) {
                return false;
            }
        }
        return !memberLists.isEmpty();
    }
}
