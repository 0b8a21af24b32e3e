package org.tamberlane.simulator.gate;

import static org.tamberlane.simulator.gate.Member.MEMBERS;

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
 * Five newly founded replicas and the messages between them. A request may reach a later life of its addressee. An
 * answer, like a gRPC one, dies with the asker.
 */
final class Cluster {
    interface Delivery {
        void run() throws IOException;
    }

    final Member[] members = new Member[MEMBERS];
    final List<Delivery> inFlight = new ArrayList<>();
    private final History history = new History();
    private final BooleanSupplier delays;
    private long nowNanos;

    /** {@code delays} says of each message whether it stays in flight, or arrives at once. */
    Cluster(BooleanSupplier delays) throws IOException {
        this.delays = delays;
        for (int id = 0; id < MEMBERS; id++) {
            start(id, Image.founded());
        }
    }

    void passSeconds(int seconds) {
        nowNanos += Duration.ofSeconds(seconds).toNanos();
    }

    void requireSafe() {
        history.requireNoRival(members);
    }

    void start(int id, Image disk) throws IOException {
        members[id] = new Member(id, disk, history, nowNanos);
    }

    void poll(Member asker, Member... audience) throws IOException {
        for (Member peer : audience) {
            if (asker.gate.stage() != Gate.Stage.OPEN) {
                Poll.Question question = asker.poll.question(nowNanos);
                send(() -> {
                    Optional<Testimony> testimony = members[peer.id].onQuestion(question);
                    if (testimony.isPresent()) {
                        answer(asker, () -> asker.onTestimony(peer.id, question, testimony.get()));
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
