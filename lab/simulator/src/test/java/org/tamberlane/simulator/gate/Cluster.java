package org.tamberlane.simulator.gate;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.tamberlane.consensus.gate.Gate;
import org.tamberlane.consensus.gate.Poll;
import org.tamberlane.consensus.gate.Position;
import org.tamberlane.consensus.gate.Testimony;

/**
 * The nodes of a fleet file, of which the first have just founded a ledger, and the messages between them. A request may
 * reach a later life of its addressee. An answer, like a gRPC one, dies with the asker.
 */
final class Cluster {
    interface Delivery {
        void run() throws IOException;
    }

    final Member[] members;
    final List<Delivery> inFlight = new ArrayList<>();
    private final History history = new History();
    private final BooleanSupplier delays;
    private final Log emptyLog;
    private long nowNanos;

    /** {@code delays} says of each message whether it stays in flight, or arrives at once. */
    Cluster(int nodes, int founders, BooleanSupplier delays) throws IOException {
        this.members = new Member[nodes];
        this.delays = delays;
        this.emptyLog = new Log(Voters.firstOf(founders));
        for (int id = 0; id < nodes; id++) {
            start(id, id < founders ? foundersDisk() : emptyDisk());
        }
    }

    Image emptyDisk() {
        return new Image(emptyLog);
    }

    /** As it was before the first start. */
    Image foundersDisk() {
        Image disk = emptyDisk();
        disk.markWitness();
        return disk;
    }

    void passSeconds(int seconds) {
        nowNanos += Duration.ofSeconds(seconds).toNanos();
    }

    void requireSafe() {
        history.requireNoRival(members);
    }

    void start(int id, Image disk) throws IOException {
        members[id] = new Member(id, members.length, disk, history, nowNanos);
    }

    void poll(Member asker, Member... audience) throws IOException {
        for (Member peer : audience) {
            if (asker.gate.stage() != Gate.Stage.OPEN) {
                Poll.Question question = asker.poll.question(nowNanos);
                send(() -> {
                    Optional<Testimony> testimony = members[peer.id].onQuestion(question);
                    if (testimony.isPresent()) {
                        answer(asker, () -> asker.onTestimony(peer.id, question, testimony.get()));
                    } else {
                        answer(asker, () -> asker.onNonWitness(peer.id, question));
                    }
                });
            }
        }
    }

    void stand(Member candidate, Member... audience) throws IOException {
        if (candidate.stand(nowNanos)) {
            long term = candidate.disk.term;
            Position last = candidate.disk.log.last;
            for (Member peer : audience) {
                send(() -> {
                    Member.Answer vote = members[peer.id].onVoteRequest(candidate.id, term, last);
                    answer(candidate, () -> candidate.onVote(peer.id, vote, nowNanos));
                });
            }
        }
    }

    void replicate(Member leader, Log prefix, Member... audience) throws IOException {
        long term = leader.disk.term;
        for (Member peer : audience) {
            send(() -> {
                Member.Answer answer = members[peer.id].onAppend(term, prefix);
                answer(leader, () -> leader.onAcknowledgement(peer.id, answer, prefix.last.index()));
            });
        }
    }

    private void answer(Member asker, Delivery delivery) throws IOException {
        send(() -> {
            if (members[asker.id] == asker) {
                delivery.run();
            }
        });
    }

    private void send(Delivery delivery) throws IOException {
        if (delays.getAsBoolean()) {
            inFlight.add(delivery);
        } else {
            delivery.run();
        }
    }
}
