package org.tamberlane.simulator.gate;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tamberlane.consensus.gate.Candidacy;
import org.tamberlane.consensus.gate.Floor;
import org.tamberlane.consensus.gate.Gate;
import org.tamberlane.consensus.gate.Poll;
import org.tamberlane.consensus.gate.Position;
import org.tamberlane.consensus.gate.Testimony;

/**
 * One life of a replica, from a start to a crash: textbook Raft, which consults the real gate wherever the product's
 * {@code ShardGuard} does.
 */
final class Member {
    static final int MEMBERS = 5;
    static final int MAJORITY = 3;

    private static final List<String> NAMES =
            IntStream.range(0, MEMBERS).mapToObj(String::valueOf).toList();

    record Answer(long term, boolean yes) {}

    private enum Role {
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    final int id;
    final Image disk;
    final Gate gate;
    final Poll poll;
    private final Candidacy candidacy = new Candidacy();
    private final History history;
    private final BitSet votes = new BitSet();
    private final long[] matchIndexes = new long[MEMBERS];
    private Role role = Role.FOLLOWER;
    long commitIndex = -1;

    Member(int id, Image disk, History history, long nowNanos) throws IOException {
        this.id = id;
        this.disk = disk;
        this.history = history;
        this.gate = new Gate(disk);
        this.poll = new Poll(String.valueOf(id), MEMBERS, nowNanos);
    }

    boolean leads() {
        return role == Role.LEADER;
    }

    Optional<Testimony> onQuestion(Poll.Question question) throws IOException {
        gate.fence(question.fenceTerm());
        return gate.testify(disk.term, disk.log.last, leads()).map(testimony -> testimony.withMembers(List.of(NAMES)));
    }

    void onTestimony(int peer, Poll.Question question, Testimony testimony) throws IOException {
        poll.hear(String.valueOf(peer), question, testimony);
        Optional<Floor> floor = poll.floor();
        if (floor.isPresent()) {
            gate.learn(floor.get());
        }
        gate.advance(disk.log.last, true);
    }

    /** Starts an election, if the gate allows it. */
    boolean stand(long nowNanos) {
        see(gate.fenceTerm());
        if (!gate.mayVote(disk.term + 1, disk.log.last)) {
            return false;
        }
        see(disk.term + 1);
        disk.votedFor = id;
        role = Role.CANDIDATE;
        votes.clear();
        votes.set(id);
        candidacy.ask(disk.term, nowNanos);
        return true;
    }

    boolean wouldVote(long term, Position candidate) {
        return (term > disk.term || (term == disk.term && disk.votedFor == Image.NOBODY))
                && candidate.reaches(disk.log.last)
                && gate.mayVote(term, candidate);
    }

    Answer onVoteRequest(int candidate, long term, Position last) {
        if (!gate.mayVote(term, last)) {
            return new Answer(gate.fenceTerm(), false);
        }
        see(term);
        boolean yes = wouldVote(term, last);
        if (yes) {
            disk.votedFor = candidate;
        }
        return new Answer(disk.term, yes);
    }

    void onVote(int voter, Answer answer, long nowNanos) {
        see(answer.term);
        if (role == Role.CANDIDATE
                && answer.yes
                && answer.term == disk.term
                && candidacy.mayCount(disk.term, nowNanos)) {
            votes.set(voter);
            if (votes.cardinality() == MAJORITY) {
                role = Role.LEADER;
                commitIndex = -1;
                Arrays.fill(matchIndexes, -1);
                history.elected(disk.term, disk.log);
                propose();
            }
        }
    }

    void propose() {
        disk.log = disk.log.append(disk.term);
        matchIndexes[id] = disk.log.last.index();
    }

    /** An append carries a whole prefix of the leader's log, which stands for the back-and-forth of finding a match. */
    Answer onAppend(long term, Log prefix) throws IOException {
        if (!gate.mayFollow(term)) {
            return new Answer(gate.stage() == Gate.Stage.POLLING ? 0 : gate.fenceTerm(), false);
        }
        see(term);
        if (term < disk.term) {
            return new Answer(disk.term, false);
        }
        role = Role.FOLLOWER;
        if (!disk.log.contains(prefix)) {
            disk.log = prefix;
        }
        gate.advance(disk.log.last, true);
        return new Answer(term, true);
    }

    void onAcknowledgement(int follower, Answer answer, long index) {
        see(answer.term);
        if (leads() && answer.yes && answer.term == disk.term) {
            matchIndexes[follower] = Math.max(matchIndexes[follower], index);
            long[] sorted = matchIndexes.clone();
            Arrays.sort(sorted);
            Log shared = disk.log.upTo(sorted[MEMBERS - MAJORITY]);
            if (shared.last.term() == disk.term && shared.last.index() > commitIndex) {
                commitIndex = shared.last.index();
                history.committed(disk.term, shared);
            }
        }
    }

    private void see(long term) {
        if (term > disk.term) {
            disk.term = term;
            disk.votedFor = Image.NOBODY;
            role = Role.FOLLOWER;
        }
    }
}
