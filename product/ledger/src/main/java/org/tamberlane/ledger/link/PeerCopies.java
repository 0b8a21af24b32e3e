package org.tamberlane.ledger.link;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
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
    private static final long LEAST_CALL_NANOS = Duration.ofSeconds(20).toNanos();
    private static final long MOST_CALL_NANOS = Duration.ofMinutes(10).toNanos();

    private final Supplier<List<String>> peers;
    private final Call call;
    private final CopyWindows windows;
    private final PeerCall.Kind kind;
    private final LongSupplier clock;

    /** An answer may only be slow to cross, so a later fetch takes up the wait for it, and does not ask again. */
    private final Map<Question, Asked> overdueByQuestion = new ConcurrentHashMap<>();

    /** A full link drops answers, so a call is made anew after this time, which follows what the peer's answers take. */
    private final Map<String, Long> callNanosByPeer = new ConcurrentHashMap<>();

    private record Question(String peer, long offset) {}

    private record Asked(CompletableFuture<byte[]> answer, long nanos) {}

    /** As {@link Peers#ask}. */
    interface Call {
        CompletableFuture<byte[]> make(String peer, byte[] request);
    }

    public PeerCopies(Peers peers, CopyWindows windows, int shard, PeerCall.Kind kind) {
        this(
                peers::connected,
                (peer, request) -> peers.ask(peer, kind, shard, request),
                windows,
                kind,
                System::nanoTime);
    }

    PeerCopies(Supplier<List<String>> peers, Call call, CopyWindows windows, PeerCall.Kind kind, LongSupplier clock) {
        this.windows = windows;
        this.peers = peers;
        this.call = call;
        this.kind = kind;
        this.clock = clock;
    }

    /** A request with a length asks for bytes, and one without for blocks. */
    public static byte[] serve(Segments segments, byte[] request) throws IOException {
        var in = new WireReader(request);
        long asked = in.amount();
        if (in.more()) {
            return segments.readBytes(asked, in.index());
        }
        long offset = Math.max(asked, segments.firstOffset());
        return new WireWriter()
                .number(offset)
                .bytes(Block.join(segments.read(offset)))
                .toBytes();
    }

    @Override
    public Optional<List<Block>> fetch(long offset) throws InterruptedException {
        List<Block> earliest = List.of();
        giveUp((_, asked) -> ageNanos(asked) > 2 * MOST_CALL_NANOS);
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

    @Override
    public Optional<Range> ask(long offset, int length, Set<String> notOf, boolean isAwaited) {
        List<String> others =
                peers.get().stream().filter(peer -> !notOf.contains(peer)).toList();
        return windows.take(others, isAwaited).map(peer -> {
            long askedNanos = clock.getAsLong();
            CompletableFuture<byte[]> bytes = call.make(
                    peer, new WireWriter().number(offset).number(length).toBytes());
            var _ = bytes.whenComplete((sent, _) ->
                    windows.ended(peer, sent != null && sent.length == length, clock.getAsLong() - askedNanos));
            return new Range(peer, offset, length, bytes);
        });
    }

    private List<Block> fetchFrom(Question question) throws IOException, InterruptedException {
        Asked asked = ask(question);
        try {
            var answer = new WireReader(Peers.await(question.peer, asked.answer, PATIENCE));
            long from = answer.amount();
            List<Block> blocks = Block.parse(answer.bytes(), from);
            if (!blocks.isEmpty()) {
                allowTwice(question.peer, ageNanos(asked));
            }
            return blocks;
        } catch (IOException e) {
            boolean isOverdue = e.getCause() instanceof TimeoutException;
            if (!isOverdue || overdueByQuestion.putIfAbsent(question, asked) != null) {
                asked.answer.cancel(false);
            }
            throw e;
        }
    }

    private Asked ask(Question question) {
        Asked overdue = overdueByQuestion.remove(question);
        if (overdue != null) {
            long allowedNanos = callNanosByPeer.getOrDefault(question.peer, LEAST_CALL_NANOS);
            if (ageNanos(overdue) < allowedNanos || !overdue.answer.cancel(false)) {
                return overdue;
            }
            allowTwice(question.peer, allowedNanos);
        }
        byte[] request = new WireWriter().number(question.offset).toBytes();
        return new Asked(call.make(question.peer, request), clock.getAsLong());
    }

    private void allowTwice(String peer, long nanos) {
        callNanosByPeer.put(peer, Math.clamp(2 * nanos, LEAST_CALL_NANOS, MOST_CALL_NANOS));
    }

    private long ageNanos(Asked asked) {
        return clock.getAsLong() - asked.nanos;
    }

    private void giveUp(BiPredicate<Question, Asked> isNeedless) {
        overdueByQuestion.forEach((question, asked) -> {
            if (isNeedless.test(question, asked) && overdueByQuestion.remove(question, asked)) {
                asked.answer.cancel(false);
            }
        });
    }
}
