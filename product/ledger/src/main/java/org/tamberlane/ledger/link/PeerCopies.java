package org.tamberlane.ledger.link;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.gate.Origin;
import org.tamberlane.consensus.storage.OriginFile;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.blocks.Block;
import org.tamberlane.ledger.blocks.Copies;
import org.tamberlane.ledger.blocks.Segments;

/** Both ends of fetching blocks of the win log or the history from another replica. Any replica of the same origin will do: all its blocks are committed. */
public record PeerCopies(Peers peers, OriginFile origin, int shard, PeerCall.Kind kind) implements Copies {
    private static final Logger LOG = LoggerFactory.getLogger(PeerCopies.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    public static byte[] serve(Segments segments, byte[] request) throws IOException {
        long offset = Math.max(new WireReader(request).amount(), segments.firstOffset());
        return new WireWriter()
                .number(offset)
                .bytes(Block.join(segments.read(offset)))
                .toBytes();
    }

    /** Adds this node's origin to what {@link #serve} gave. */
    public static byte[] signed(byte[] answer, OriginFile origin) throws IOException {
        byte[] tail = new WireWriter().bytes(origin.read().encode()).toBytes();
        return ByteBuffer.allocate(answer.length + tail.length)
                .put(answer)
                .put(tail)
                .array();
    }

    @Override
    public Optional<List<Block>> fetch(long offset) throws InterruptedException {
        List<Block> earliest = List.of();
        for (String peer : peers.connected()) {
            List<Block> blocks = fetchFrom(peer, offset);
            if (!blocks.isEmpty()
                    && (earliest.isEmpty()
                            || blocks.getFirst().offset() < earliest.getFirst().offset())) {
                earliest = blocks;
                if (earliest.getFirst().offset() == offset) {
                    break;
                }
            }
        }
        return earliest.isEmpty() ? Optional.empty() : Optional.of(earliest);
    }

    private List<Block> fetchFrom(String peer, long offset) throws InterruptedException {
        try {
            byte[] request = new WireWriter().number(offset).toBytes();
            WireReader answer = new WireReader(peers.call(peer, kind, shard, request, TIMEOUT));
            long from = answer.amount();
            byte[] blocks = answer.bytes();
            Origin theirs = answer.more() ? Origin.decode(answer.bytes()) : Origin.UNNAMED;
            return origin.read().isKinOf(theirs) ? Block.parse(blocks, from) : List.of();
        } catch (IOException e) {
            LOG.warn("{} failed: {}", kind, e.getMessage());
            return List.of();
        }
    }
}
