package org.tamberlane.simulator.gate;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.tamberlane.consensus.gate.Floor;
import org.tamberlane.consensus.gate.Gate;
import org.tamberlane.consensus.gate.Position;

/**
 * Replicas under a seeded adversary, who chooses who hears each message and when, and restarts replicas on their own,
 * old or empty disks. It keeps to what the gate promises to survive until the gates have opened: one old disk or two
 * empty ones among five members that stay, and one of either while members change.
 */
final class RandomRun {
    private static final int STEPS = 150;

    enum Members {
        FIVE,
        /** Three to six nodes are listed, and two or more of them vote. */
        CHANGING
    }

    private enum Loss {
        NONE,
        OLD_DISK,
        EMPTY_DISK
    }

    private enum Move {
        REPLICATE(16),
        STAND(6),
        POLL(24),
        LOSE_DISK(8),
        RESTART(2),
        WAIT(1),
        DELIVER_LATE(6);

        final int mostCards;

        Move(int mostCards) {
            this.mostCards = mostCards;
        }
    }

    private final SplittableRandom random;
    private final boolean changes;
    private final Cluster cluster;
    private final Member[] members;
    private final Loss[] losses;
    private final List<Image[]> backups = new ArrayList<>();

    /** Each run draws its moves from a mix of its own. */
    private final List<Move> deck = new ArrayList<>();

    private final boolean wipes;
    private int delayPercent;
    private boolean hasLostADisk;

    RandomRun(long seed, Members kind) throws IOException {
        random = new SplittableRandom(seed);
        wipes = random.nextBoolean();
        delayPercent = random.nextInt(3) * 10;
        for (Move move : Move.values()) {
            deck.addAll(Collections.nCopies(1 + random.nextInt(move.mostCards), move));
        }
        changes = kind == Members.CHANGING;
        int nodes = changes ? random.nextInt(3, Voters.MOST_NODES + 1) : 5;
        cluster = new Cluster(nodes, changes ? nodes - random.nextInt(2) : nodes, this::delays);
        members = cluster.members;
        losses = new Loss[nodes];
    }

    private boolean delays() {
        return random.nextInt(100) < delayPercent;
    }

    /** False if it ends in the one stall that is known. */
    boolean run() throws IOException {
        Arrays.fill(losses, Loss.NONE);
        for (int step = 0; step < STEPS; step++) {
            if (step == 0 || random.nextInt(10) == 0) {
                backups.add(
                        Arrays.stream(members).map(member -> member.disk.copy()).toArray(Image[]::new));
            }
            step();
        }
        return recovers();
    }

    private void step() throws IOException {
        Member member = members[random.nextInt(members.length)];
        switch (deck.get(random.nextInt(deck.size()))) {
            case REPLICATE -> replicateAnywhere();
            case STAND -> cluster.stand(member, audience(member));
            case POLL -> pollAnywhere();
            case LOSE_DISK -> loseDisk(member.id);
            case RESTART -> restart(random.nextInt(4) == 0 ? members : audience(member));
            case WAIT -> cluster.passSeconds(random.nextInt(12));
            case DELIVER_LATE -> deliverLate();
        }
        cluster.requireSafe();
    }

    private void deliverLate() throws IOException {
        for (int left = random.nextInt(4); left >= 0 && !cluster.inFlight.isEmpty(); left--) {
            cluster.inFlight
                    .remove(Math.max(0, cluster.inFlight.size() - 1 - random.nextInt(8)))
                    .run();
        }
    }

    /** Some of a member's peers, in random order. */
    private Member[] audience(Member speaker) {
        return audience(speaker, 1 + random.nextInt(members.length - 1));
    }

    private Member[] audience(Member speaker, int size) {
        Member[] peers = peersOf(speaker);
        for (int i = peers.length - 1; i > 0; i--) {
            int other = random.nextInt(i + 1);
            Member moved = peers[other];
            peers[other] = peers[i];
            peers[i] = moved;
        }
        return Arrays.copyOf(peers, size);
    }

    private Member[] peersOf(Member member) {
        Member[] peers = new Member[members.length - 1];
        Arrays.setAll(peers, i -> members[(member.id + 1 + i) % members.length]);
        return peers;
    }

    private void replicateAnywhere() throws IOException {
        for (Member leader : members) {
            if (leader.leads() && random.nextBoolean()) {
                if (random.nextInt(3) == 0) {
                    leader.propose();
                }
                if (changes && random.nextBoolean()) {
                    leader.change(members[random.nextInt(members.length)]);
                }
                Log log = leader.disk.log;
                Log prefix = random.nextInt(8) == 0 ? log.upTo(log.last.index() - 1) : log;
                Member[] audience = audience(leader);
                cluster.replicate(leader, prefix, random.nextBoolean() ? audience : Arrays.copyOf(audience, 1));
            }
        }
    }

    /** Polls for a few rounds. Mostly the same peers are silent throughout. */
    private void pollAnywhere() throws IOException {
        for (Member member : members) {
            if (member.gate.stage() != Gate.Stage.OPEN && random.nextBoolean()) {
                Member[] audience = random.nextBoolean() ? audience(member) : audience(member, members.length - 2);
                for (int left = random.nextInt(5); left >= 0; left--) {
                    cluster.passSeconds(random.nextInt(3));
                    cluster.poll(member, audience);
                    if (random.nextInt(4) == 0) {
                        audience = audience(member);
                    }
                }
            }
        }
    }

    private void loseDisk(int id) throws IOException {
        hasLostADisk = true;
        int others = 0;
        for (Member member : members) {
            if (member.gate.stage() == Gate.Stage.OPEN) {
                losses[member.id] = Loss.NONE;
            }
            others += member.id != id && losses[member.id] != Loss.NONE ? 1 : 0;
        }
        if (wipes && others < mostEmptyDisks()) {
            losses[id] = Loss.EMPTY_DISK;
            cluster.start(id, cluster.emptyDisk());
        } else if (!wipes && others == 0) {
            losses[id] = Loss.OLD_DISK;
            cluster.start(id, backups.get(random.nextInt(backups.size()))[id].copy());
        }
    }

    private int mostEmptyDisks() {
        return changes ? 1 : 2;
    }

    private void restart(Member[] crashed) throws IOException {
        for (Member member : crashed) {
            if (member.gate.stage() == Gate.Stage.OPEN) {
                losses[member.id] = Loss.NONE;
            }
            cluster.start(member.id, member.disk.copy());
        }
    }

    /** The peers that are left may be too few for a poll, so the operator must speak for their disks. */
    private void vouchIfTooManyDisksAreEmpty() throws IOException {
        List<Member> witnesses =
                Arrays.stream(members).filter(member -> member.gate.isWitness()).toList();
        long emptied = Arrays.stream(members)
                .filter(member -> !member.gate.isWitness() && losses[member.id] != Loss.NONE)
                .count();
        if (emptied == mostEmptyDisks()) {
            for (Member member : witnesses) {
                member.gate.learn(Floor.NONE);
                member.gate.advance(member.disk.log.last, true);
            }
        }
    }

    /** Once every message arrives, some member must be elected, commit an entry, and open every gate. */
    private boolean recovers() throws IOException {
        delayPercent = 0;
        vouchIfTooManyDisksAreEmpty();
        for (int turn = 0; turn < 10 * members.length; turn++) {
            cluster.passSeconds(1);
            for (Member member : members) {
                cluster.poll(member, peersOf(member));
            }
            Member member = members[turn % members.length];
            cluster.stand(member, peersOf(member));
            if (member.leads()) {
                cluster.replicate(member, member.disk.log, peersOf(member));
                if (member.commitIndex >= 0
                        && Arrays.stream(members).allMatch(each -> each.gate.stage() == Gate.Stage.OPEN)) {
                    return true;
                }
            }
        }
        if (!(hasLostADisk && noLongestLogMayStand())) {
            throw new IllegalStateException("no recovery after the faults ended");
        }
        return false;
    }

    /**
     * A known stall, which loses nothing: only a node that is joining or leaving has the last entry of a lost disk. The
     * gate wants a leader with that entry, and Ratis lets no such node stand.
     */
    private boolean noLongestLogMayStand() {
        Position longest = Collections.max(
                Arrays.stream(members).map(member -> member.disk.log.last).toList());
        return Arrays.stream(members)
                .noneMatch(
                        member -> member.disk.log.last.equals(longest) && member.disk.log.voters.includes(member.id));
    }
}
