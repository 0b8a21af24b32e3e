package org.tamberlane.ledger.backup;

import java.time.Instant;
import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a backup holds.
 *
 * @param takenAt everything acknowledged before this time is in the backup
 */
public record Manifest(Instant takenAt, List<Shard> shards) {
    private static final int FORMAT = 1;

    /** The Raft term when the shard's books were captured, and the end of the win log that sums to them. */
    public record Shard(long term, long winLogEnd) {}

    static Manifest decode(byte[] bytes) {
        WireReader in = new WireReader(bytes).expectVersion("backup", FORMAT);
        return new Manifest(
                Instant.ofEpochMilli(in.amount()), in.list(shard -> new Shard(shard.amount(), shard.amount())));
    }

    byte[] encode() {
        return new WireWriter()
                .number(FORMAT)
                .number(takenAt.toEpochMilli())
                .list(shards, (out, shard) -> out.number(shard.term()).number(shard.winLogEnd()))
                .toBytes();
    }
}
