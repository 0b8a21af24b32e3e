package org.tamberlane.escrow.broker;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage;
import org.tamberlane.escrow.message.DefinitionMessage.Definitions;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;
import org.tamberlane.escrow.message.DefinitionMessage.PackedDefinitions;
import org.tamberlane.escrow.message.DefinitionPacking;
import org.tamberlane.escrow.message.Feed;
import org.tamberlane.escrow.message.ModelFeed;
import org.tamberlane.escrow.message.Outbox;

/**
 * A broker's copy of a shard's definitions and models, which it serves to bidders in turn. They all ask for the same pages, so each
 * is packed once. A page that has aged does no harm, as whatever replaced its definitions is on a later one.
 */
final class DefinitionServer {
    /** Deflating a byte takes about as long as sending this many. */
    private static final int PACKING_COST = 8;

    private static final long MOST_KEPT_BYTES = 64 << 20;
    private static final long KEEP_NANOS = 60_000 * Terms.NANOS_PER_MILLI;

    final ModelFeed models = new ModelFeed();
    private final SequencedMap<String, DefinitionMessage.FetchPiece> pieceFetchesByBidder = new LinkedHashMap<>();
    private final Feed<Definition> definitions = new Feed<>();
    private final SequencedMap<String, FetchDefinitions> fetchesByBidder = new LinkedHashMap<>();
    private final SequencedMap<Long, PackedDefinitions> pagesByStart = new LinkedHashMap<>();
    private final Outbox toBidders;
    private final BulkWork bulk;
    private long keptBytes;
    private long servedNanos;

    DefinitionServer(Outbox toBidders, BulkWork bulk) {
        this.bulk = bulk;
        this.toBidders = toBidders;
    }

    void add(Definition definition) {
        definitions.add(definition);
    }

    void ask(String bidder, FetchDefinitions fetch) {
        fetchesByBidder.put(bidder, fetch);
    }

    void ask(String bidder, DefinitionMessage.FetchPiece fetch) {
        pieceFetchesByBidder.put(bidder, fetch);
    }

    /** Call it at the end of a turn, so that pages get only what the leases have left of its ration, and models the rest. */
    void tick(long nowNanos) {
        for (; bulk.hasRoom() && !fetchesByBidder.isEmpty(); servedNanos = nowNanos) {
            Map.Entry<String, FetchDefinitions> next = fetchesByBidder.pollFirstEntry();
            bulk.count(serve(next.getKey(), next.getValue()) / BulkWork.BYTES_PER_ITEM);
        }
        while (bulk.hasRoom() && !pieceFetchesByBidder.isEmpty()) {
            var next = pieceFetchesByBidder.pollFirstEntry();
            DefinitionMessage.NextPiece answer = models.answer(next.getValue());
            toBidders.send(next.getKey(), answer);
            answer.pieces().forEach(piece -> bulk.count(piece.bytes().length / BulkWork.BYTES_PER_ITEM));
        }
        while (keptBytes > MOST_KEPT_BYTES || (keptBytes > 0 && nowNanos - servedNanos > KEEP_NANOS)) {
            keptBytes -= pagesByStart.pollFirstEntry().getValue().bytes().length;
        }
    }

    /** Returns about how many bytes could have been sent in the time that it took. */
    private long serve(String bidder, FetchDefinitions fetch) {
        PackedDefinitions packed = fetch.packed() ? pagesByStart.get(fetch.after()) : null;
        if (packed != null) {
            toBidders.send(bidder, packed);
            return packed.bytes().length;
        }
        Definitions page = Definitions.page(fetch, definitions);
        long bytes = page.definitions().stream()
                .mapToLong(each -> each.offer().length)
                .sum();
        if (!fetch.packed() || bytes == 0) {
            toBidders.send(bidder, page);
            return bytes;
        }
        packed = DefinitionPacking.pack(page);
        pagesByStart.put(fetch.after(), packed);
        keptBytes += packed.bytes().length;
        toBidders.send(bidder, packed);
        return PACKING_COST * bytes;
    }
}
