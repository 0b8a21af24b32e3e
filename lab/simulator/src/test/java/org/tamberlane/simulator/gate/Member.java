package org.tamberlane.simulator.gate;

import java.io.IOException;
import java.util.Arrays;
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
 * {@code ShardGuard} does. Members change as in Ratis: through a joint step, which a new leader cuts short.
 */
final class Member {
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
    private final long[] matchIndexes;
    private int votes;
    private Role role = Role.FOLLOWER;
    long commitIndex = -1;

    Member(int id, int nodes, Image disk, History history, long nowNanos) throws IOException {
        this.id = id;
        this.disk = disk;
        this.history = history;
        this.gate = new Gate(disk);
        this.matchIndexes = new long[nodes];
        List<String> peers = IntStream.range(0, nodes)
                .filter(node -> node != id)
                .mapToObj(String::valueOf)
                .toList();
        this.poll = new Poll(String.valueOf(id), () -> peers, nowNanos);
    }

    boolean leads() {
        return role == Role.LEADER;
    }

    Optional<Testimony> onQuestion(Poll.Question question) throws IOException {
        gate.fence(question.fenceTerm());
        return gate.testify(disk.term, disk.log.last, leads())
                .map(testimony -> testimony.withMembers(disk.log.voters.names()));
    }

    void onTestimony(int peer, Poll.Question question, Testimony testimony) throws IOException {
        poll.hear(String.valueOf(peer), question, testimony);
        advance();
    }

    void onNonWitness(int peer, Poll.Question question) throws IOException {
        poll.hearNonWitness(String.valueOf(peer), question);
        advance();
    }

    private void advance() throws IOException {
        Optional<Floor> floor = poll.floor();
        if (floor.isPresent()) {
            gate.learn(floor.get());
        }
        gate.advance(disk.log.last, true);
    }

    /** Starts an election, if the gate allows it. */
    boolean stand(long nowNanos) {
        see(gate.fenceTerm());
        if (!disk.log.voters.includes(id) || !gate.mayVote(disk.term + 1, disk.log.last)) {
            return false;
        }
        see(disk.term + 1);
        disk.votedFor = id;
        role = Role.CANDIDATE;
        votes = 1 << id;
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
            votes |= 1 << voter;
            if (disk.log.voters.haveMajorityIn(votes)) {
                role = Role.LEADER;
                commitIndex = -1;
                Arrays.fill(matchIndexes, -1);
                history.elected(disk.term, disk.log);
                // Ratis's short cut: the first entry has the new list alone, though the joint one may not have
                // committed.
                extendTo(disk.log.append(disk.term, disk.log.voters.withoutFormer()));
            }
        }
    }

    void propose() {
        extendTo(disk.log.append(disk.term));
    }

    /** Begins to add a node that is whole, or to remove another member, if the last change is over. Two members stay. */
    void change(Member node) {
        Voters voters = disk.log.voters;
        boolean isOver = !voters.isJoint() && commitIndex >= disk.log.votersIndex;
        if (isOver && (voters.includes(node.id) ? node.id != id && voters.size() > 2 : node.gate.isWitness())) {
            extendTo(disk.log.append(disk.term, voters.changing(node.id)));
        }
    }

    private void extendTo(Log log) {
        disk.log = log;
        matchIndexes[id] = log.last.index();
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
            Log shared = disk.log.upTo(majorityIndex());
            if (shared.last.term() == disk.term && shared.last.index() > commitIndex) {
                commitIndex = shared.last.index();
                history.committed(disk.term, shared);
                if (disk.log.voters.isJoint() && commitIndex >= disk.log.votersIndex) {
                    extendTo(disk.log.append(disk.term, disk.log.voters.withoutFormer()));
                }
            }
        }
    }

    private long majorityIndex() {
        long highest = Position.EMPTY.index();
        for (long index : matchIndexes) {
            int holders = 0;
            for (int node = 0; node < matchIndexes.length; node++) {
                holders |= matchIndexes[node] >= index ? 1 << node : 0;
            }
            if (disk.log.voters.haveMajorityIn(holders)) {
                highest = Math.max(highest, index);
            }
        }
        return highest;
    }

    private void see(long term) {
        if (term > disk.term) {
            disk.term = term;
            disk.votedFor = Image.NOBODY;
            role = Role.FOLLOWER;
        }
    }
}
