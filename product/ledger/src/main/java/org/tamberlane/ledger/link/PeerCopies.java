package org.tamberlane.ledger.link;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.blocks.Block;
import org.tamberlane.ledger.blocks.Copies;
import org.tamberlane.ledger.blocks.Segments;

/** Both ends of fetching blocks of the win log or the history from another replica. Any replica of the same origin will do: all its blocks are committed. */
public final class PeerCopies implements Copies {
    private static final Logger LOG = LoggerFactory.getLogger(PeerCopies.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** It only matters for a peer whose disk hangs, as a link that dies fails its calls. */
    private static final Duration CALL_LIFETIME = Duration.ofMinutes(10);

    private final Supplier<List<String>> peers;
    private final Call call;
    private final PeerCall.Kind kind;
    private final Duration patience;

    /** An answer may only be slow to cross, so a later fetch takes up the wait for it, and does not ask again. */
    private final Map<Question, Asked> overdueByQuestion = new ConcurrentHashMap<>();

    private record Question(String peer, long offset) {}

    private record Asked(CompletableFuture<byte[]> answer, long nanos) {}

    /** As {@link Peers#ask}. */
    interface Call {
        CompletableFuture<byte[]> make(String peer, byte[] request);
    }

    public PeerCopies(Peers peers, int shard, PeerCall.Kind kind) {
        this(peers::connected, (peer, request) -> peers.ask(peer, kind, shard, request), kind, PATIENCE);
    }

    PeerCopies(Supplier<List<String>> peers, Call call, PeerCall.Kind kind, Duration patience) {
        this.peers = peers;
        this.call = call;
        this.kind = kind;
        this.patience = patience;
    }

    public static byte[] serve(Segments segments, byte[] request) throws IOException {
        long offset = Math.max(new WireReader(request).amount(), segments.firstOffset());
        return new WireWriter()
                .number(offset)
                .bytes(Block.join(segments.read(offset)))
                .toBytes();
    }

    @Override
    public Optional<List<Block>> fetch(long offset) throws InterruptedException {
        List<Block> earliest = List.of();
        giveUp((_, asked) -> System.nanoTime() - asked.nanos > CALL_LIFETIME.toNanos());
        for (String peer : peers.get()) {
            try {
                List<Block> blocks = fetchFrom(new Question(peer, offset));
                if (!blocks.isEmpty()
                        && (earliest.isEmpty()
                                || blocks.getFirst().offset()
                                        < earliest.getFirst().offset())) {
                    earliest = blocks;
                    if (earliest.getFirst().offset() == offset) {
                        giveUp((question, _) -> question.offset == offset);
                        break;
                    }
                }
            } catch (IOException e) {
                LOG.warn("{} failed: {}", kind, e.getMessage());
            }
        }
        return earliest.isEmpty() ? Optional.empty() : Optional.of(earliest);
    }

    private List<Block> fetchFrom(Question question) throws IOException, InterruptedException {
        Asked asked = overdueByQuestion.remove(question);
        if (asked == null) {
            byte[] request = new WireWriter().number(question.offset).toBytes();
            asked = new Asked(call.make(question.peer, request), System.nanoTime());
        }
        try {
            var answer = new WireReader(Peers.await(question.peer, asked.answer, patience));
            long from = answer.amount();
            return Block.parse(answer.bytes(), from);
        } catch (IOException e) {
            boolean isOverdue = e.getCause() instanceof TimeoutException;
            if (!isOverdue || overdueByQuestion.putIfAbsent(question, asked) != null) {
                asked.answer.cancel(false);
            }
            throw e;
        }
    }

    private void giveUp(BiPredicate<Question, Asked> isNeedless) {
        overdueByQuestion.forEach((question, asked) -> {
            if (isNeedless.test(question, asked) && overdueByQuestion.remove(question, asked)) {
                asked.answer.cancel(false);
            }
        });
    }
}
