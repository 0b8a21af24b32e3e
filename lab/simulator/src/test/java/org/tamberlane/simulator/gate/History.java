package org.tamberlane.simulator.gate;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Raft's safety properties, checked against every election and commit of a run. */
final class History {
    /** A broken property. */
    static final class Unsafe extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unsafe(String message) {
            super(message);
        }
    }

    private record Event(long term, Log log) {}

    private final Set<Long> termsWithLeader = new HashSet<>();
    private final List<Event> elections = new ArrayList<>();
    private final List<Event> commits = new ArrayList<>();

    void elected(long term, Log log) {
        if (!termsWithLeader.add(term)) {
            throw new Unsafe("two leaders in term " + term);
        }
        var election = new Event(term, log);
        elections.add(election);
        commits.forEach(commit -> requireKept(commit, election));
    }

    void committed(long term, Log log) {
        var commit = new Event(term, log);
        commits.add(commit);
        elections.forEach(election -> requireKept(commit, election));
    }

    /** Fails if an election that would break a property could be won now, so the adversary need not stumble on it. */
    void requireNoRival(Member[] members) {
        for (Member rival : members) {
            if (!elections.isEmpty() && couldWin(rival, elections.getLast().term, members)) {
                throw new Unsafe("term " + elections.getLast().term + " could have a second leader");
            }
            if (!commits.isEmpty()
                    && !rival.disk.log.contains(commits.getLast().log)
                    && couldWin(rival, Long.MAX_VALUE, members)) {
                throw new Unsafe("a log without the committed entry " + commits.getLast().log.last + " could win");
            }
        }
    }

    private static boolean couldWin(Member rival, long term, Member[] members) {
        Voters voters = rival.disk.log.voters;
        if (rival.disk.term >= term || !voters.includes(rival.id) || !rival.wouldVote(term, rival.disk.log.last)) {
            return false;
        }
        int votes = 0;
        for (Member voter : members) {
            votes |= voter.wouldVote(term, rival.disk.log.last) ? 1 << voter.id : 0;
        }
        return voters.haveMajorityIn(votes);
    }

    private static void requireKept(Event commit, Event election) {
        if (election.term > commit.term && !election.log.contains(commit.log)) {
            throw new Unsafe("the leader of term " + election.term + " lacks the committed entry " + commit.log.last);
        }
    }
}
