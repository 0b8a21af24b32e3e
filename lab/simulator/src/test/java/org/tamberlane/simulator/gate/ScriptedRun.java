package org.tamberlane.simulator.gate;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Faults that need too many coincidences for a {@link RandomRun} to find. Each names who hears each message. */
final class ScriptedRun {
    interface Moves {
        void play(ScriptedRun run) throws IOException;
    }

    record Script(String name, int nodes, int founders, Moves moves) {
        Script(String name, Moves moves) {
            this(name, 5, 5, moves);
        }
    }

    static final List<Script> SCRIPTS = List.of(
            new Script("a vote arrives soon after a quick poll", run -> run.forgottenVoteIsJoinedAfter(0)),
            new Script("a vote arrives after a whole poll", run -> run.forgottenVoteIsJoinedAfter(3)),
            new Script("a fenced witness restarts", ScriptedRun::fencedWitnessRestarts),
            new Script("a fenced witness is wiped", ScriptedRun::fencedWitnessIsWiped),
            new Script("a spared leader misses the next poll", ScriptedRun::sparedLeaderMissesTheNextPoll),
            new Script("the witnesses miss a removal", 4, 4, ScriptedRun::witnessesMissARemoval),
            new Script("the witnesses name a list that never commits", 4, 3, ScriptedRun::witnessesNameALostList),
            new Script("one of two members misses an addition", 3, 2, ScriptedRun::oneOfTwoMissesAnAddition),
            new Script("nodes that have left answer first", ScriptedRun::formerMembersAnswerFirst));

    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;
    private static final int D = 3;
    private static final int E = 4;
    private static final int ROUNDS = 3;

    private boolean delaying;
    private final Cluster cluster;
    private final Moves moves;

    ScriptedRun(Script script) throws IOException {
        cluster = new Cluster(script.nodes(), script.founders(), () -> delaying);
        moves = script.moves();
        for (Member member : cluster.members) {
            cluster.poll(
                    member,
                    Arrays.stream(cluster.members)
                            .filter(peer -> peer.id != member.id)
                            .toArray(Member[]::new));
        }
    }

    void run() throws IOException {
        moves.play(this);
        cluster.requireSafe();
    }

    private void forgottenVoteIsJoinedAfter(int seconds) throws IOException {
        Member candidate = cluster.members[A];
        for (int unheard = 0; unheard < 10; unheard++) {
            cluster.stand(candidate); // Its term rises beyond any fence.
        }
        delaying = true;
        cluster.stand(candidate, members(B, C));
        delaying = false;
        cluster.inFlight.removeFirst().run();
        cluster.start(B, cluster.foundersDisk());
        cluster.passSeconds(seconds);
        poll(B, ROUNDS, C, D, E);
        cluster.inFlight.removeFirst().run();
        waitAndPoll(B, ROUNDS, C, D, E);
    }

    private void fencedWitnessRestarts() throws IOException {
        forgetAnAcknowledgement(cluster.foundersDisk());
        waitAndPoll(B, ROUNDS, C, D, E);
        cluster.start(C, cluster.members[C].disk.copy());
        waitAndPoll(C, ROUNDS, A, D, E);
        replicateTo(C);
    }

    private void fencedWitnessIsWiped() throws IOException {
        forgetAnAcknowledgement(cluster.emptyDisk());
        waitAndPoll(B, 1, C, D, E);
        poll(B, 1, C);
        cluster.start(C, cluster.emptyDisk());
        waitAndPoll(C, ROUNDS, A, D, E);
        replicateTo(C);
        poll(B, ROUNDS, D, E);
    }

    private void sparedLeaderMissesTheNextPoll() throws IOException {
        forgetAnAcknowledgement(cluster.foundersDisk());
        waitAndPoll(B, ROUNDS, A, C, D);
        cluster.passSeconds(60);
        poll(B, 1, C); // starts the next poll
        waitAndPoll(B, ROUNDS, C, D, E);
        replicateTo(C);
    }

    private void witnessesMissARemoval() throws IOException {
        lead(A, B, C, D);
        change(D, B);
        cluster.stand(cluster.members[A], members(B, D));
        replicateTo(B);
        cluster.start(A, cluster.emptyDisk());
        waitAndPoll(A, ROUNDS, C, D);
    }

    private void witnessesNameALostList() throws IOException {
        lead(A, B, C);
        change(D, D);
        cluster.stand(cluster.members[A], members(B, D));
        replicateTo(D);
        lead(B, C);
        cluster.start(C, cluster.emptyDisk());
        waitAndPoll(C, ROUNDS, A, D);
    }

    private void oneOfTwoMissesAnAddition() throws IOException {
        lead(A, B);
        change(C, C);
        cluster.stand(cluster.members[A], members(B, C));
        replicateTo(C);
        cluster.start(A, cluster.emptyDisk());
        waitAndPoll(A, ROUNDS, B);
    }

    private void formerMembersAnswerFirst() throws IOException {
        lead(A, B, C, D, E);
        for (int leaving : List.of(E, D)) {
            change(leaving, B, C);
            replicateTo(B, C);
        }
        cluster.members[A].propose();
        replicateTo(B);
        cluster.start(A, cluster.emptyDisk());
        waitAndPoll(A, ROUNDS, E, D, C);
    }

    /** The followers elect the leader, and take its first entry. */
    private void lead(int leader, int... followers) throws IOException {
        Member member = cluster.members[leader];
        cluster.stand(member, members(followers));
        cluster.replicate(member, member.disk.log, members(followers));
    }

    /** A begins to add or remove a node, and the followers take the joint entry. */
    private void change(int node, int... followers) throws IOException {
        cluster.members[A].change(cluster.members[node]);
        replicateTo(followers);
    }

    /** A leads, and holds B's acknowledgement of an entry that B then loses. One more would commit it. */
    private void forgetAnAcknowledgement(Image disk) throws IOException {
        cluster.stand(cluster.members[A], members(B, C, D, E));
        replicateTo(B);
        cluster.start(B, disk);
    }

    private void replicateTo(int... followers) throws IOException {
        cluster.replicate(cluster.members[A], cluster.members[A].disk.log, members(followers));
    }

    private void waitAndPoll(int asker, int rounds, int... peers) throws IOException {
        cluster.passSeconds(3);
        poll(asker, rounds, peers);
    }

    private void poll(int asker, int rounds, int... peers) throws IOException {
        for (int round = 0; round < rounds; round++) {
            cluster.poll(cluster.members[asker], members(peers));
        }
    }

    private Member[] members(int... ids) {
        return Arrays.stream(ids).mapToObj(id -> cluster.members[id]).toArray(Member[]::new);
    }
}
