package org.tamberlane.ledger.link;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.blocks.Block;
import org.tamberlane.ledger.blocks.Copies;
import org.tamberlane.ledger.blocks.Segments;

/** Both ends of fetching blocks of the win log or the history from another replica. Any replica of the same origin will do: all its blocks are committed. */
public record PeerCopies(Peers peers, int shard, PeerCall.Kind kind) implements Copies {
    private static final Logger LOG = LoggerFactory.getLogger(PeerCopies.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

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
            return Block.parse(answer.bytes(), from);
        } catch (IOException e) {
            LOG.warn("{} failed: {}", kind, e.getMessage());
            return List.of();
        }
    }
}
