package org.tamberlane.ledger.link;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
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
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(10);

    /** It only matters for a peer whose disk hangs, as a link that dies fails its calls. */
    private static final Duration MOST_PATIENCE = Duration.ofMinutes(10);

    private final Supplier<List<String>> peers;
    private final Call call;
    private final PeerCall.Kind kind;

    /** An answer that comes too late is lost whole, so this follows the time that answers take to cross. */
    private volatile Duration patience = LEAST_PATIENCE;

    /** As {@link Peers#call}. */
    interface Call {
        byte[] make(String peer, byte[] request, Duration timeout) throws IOException, InterruptedException;
    }

    public PeerCopies(Peers peers, int shard, PeerCall.Kind kind) {
        this(peers::connected, (peer, request, timeout) -> peers.call(peer, kind, shard, request, timeout), kind);
    }

    PeerCopies(Supplier<List<String>> peers, Call call, PeerCall.Kind kind) {
        this.peers = peers;
        this.call = call;
        this.kind = kind;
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
        boolean timedOut = false;
        for (String peer : peers.get()) {
            try {
                List<Block> blocks = fetchFrom(peer, offset);
                if (!blocks.isEmpty()
                        && (earliest.isEmpty()
                                || blocks.getFirst().offset()
                                        < earliest.getFirst().offset())) {
                    earliest = blocks;
                    if (earliest.getFirst().offset() == offset) {
                        break;
                    }
                }
            } catch (IOException e) {
                LOG.warn("{} failed: {}", kind, e.getMessage());
                timedOut |= e.getCause() instanceof TimeoutException;
            }
        }
        if (earliest.isEmpty() && timedOut) {
            allowTwice(patience.toNanos());
        }
        return earliest.isEmpty() ? Optional.empty() : Optional.of(earliest);
    }

    private List<Block> fetchFrom(String peer, long offset) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        var answer =
                new WireReader(call.make(peer, new WireWriter().number(offset).toBytes(), patience));
        long from = answer.amount();
        List<Block> blocks = Block.parse(answer.bytes(), from);
        if (!blocks.isEmpty()) {
            allowTwice(System.nanoTime() - startNanos);
        }
        return blocks;
    }

    private void allowTwice(long nanos) {
        patience = Duration.ofNanos(Math.clamp(2 * nanos, LEAST_PATIENCE.toNanos(), MOST_PATIENCE.toNanos()));
    }
}
