package org.tamberlane.simulator.gate;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Faults that need too many coincidences for a {@link RandomRun} to find. Each names who hears each message. */
final class ScriptedRun {
    interface Script {
        void play(ScriptedRun run) throws IOException;
    }

    static final List<Map.Entry<String, Script>> SCRIPTS = List.of(
            Map.entry("a vote arrives soon after a quick poll", run -> run.forgottenVoteIsJoinedAfter(0)),
            Map.entry("a vote arrives after a whole poll", run -> run.forgottenVoteIsJoinedAfter(3)),
            Map.entry("a fenced witness restarts", ScriptedRun::fencedWitnessRestarts),
            Map.entry("a fenced witness is wiped", ScriptedRun::fencedWitnessIsWiped),
            Map.entry("a spared leader misses the next poll", ScriptedRun::sparedLeaderMissesTheNextPoll));

    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;
    private static final int D = 3;
    private static final int E = 4;
    private static final int ROUNDS = 3;

    private boolean delaying;
    private final Cluster cluster = new Cluster(() -> delaying);

    ScriptedRun() throws IOException {
        for (Member member : cluster.members) {
            cluster.poll(
                    member,
                    Arrays.stream(cluster.members)
                            .filter(peer -> peer.id != member.id)
                            .toArray(Member[]::new));
        }
    }

    void run(Script script) throws IOException {
        script.play(this);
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
        cluster.start(B, Image.founded());
        cluster.passSeconds(seconds);
        poll(B, ROUNDS, C, D, E);
        cluster.inFlight.removeFirst().run();
        waitAndPoll(B, ROUNDS, C, D, E);
    }

    private void fencedWitnessRestarts() throws IOException {
        forgetAnAcknowledgement(Image.founded());
        waitAndPoll(B, ROUNDS, C, D, E);
        cluster.start(C, cluster.members[C].disk.copy());
        waitAndPoll(C, ROUNDS, A, D, E);
        replicateTo(C);
    }

    private void fencedWitnessIsWiped() throws IOException {
        forgetAnAcknowledgement(new Image());
        waitAndPoll(B, 1, C, D, E);
        poll(B, 1, C);
        cluster.start(C, new Image());
        waitAndPoll(C, ROUNDS, A, D, E);
        replicateTo(C);
        poll(B, ROUNDS, D, E);
    }

    private void sparedLeaderMissesTheNextPoll() throws IOException {
        forgetAnAcknowledgement(Image.founded());
        waitAndPoll(B, ROUNDS, A, C, D);
        cluster.passSeconds(60);
        poll(B, 1, C); // starts the next poll
        waitAndPoll(B, ROUNDS, C, D, E);
        replicateTo(C);
    }

    /** A leads, and holds B's acknowledgement of an entry that B then loses. One more would commit it. */
    private void forgetAnAcknowledgement(Image disk) throws IOException {
        cluster.stand(cluster.members[A], members(B, C, D, E));
        replicateTo(B);
        cluster.start(B, disk);
    }

    private void replicateTo(int follower) throws IOException {
        cluster.replicate(cluster.members[A], cluster.members[A].disk.log, members(follower));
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
