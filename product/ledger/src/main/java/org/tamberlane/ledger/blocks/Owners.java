package org.tamberlane.ledger.blocks;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tamberlane.books.report.LogOwners;

/** The owner that a block of one log must name at each offset. It tells ledgers, restores, shards and logs apart. */
final class Owners {
    static final Owners UNKNOWN = new Owners(new LogOwners(0, 0, List.of()), 0, Segments.WINS);

    private final int ofLineage;
    private final int beforeRestores;
    private final NavigableMap<Long, Integer> byFirstOffset = new TreeMap<>();

    Owners(LogOwners owners, int shard, String suffix) {
        ofLineage = name(owners.lineage(), shard, suffix);
        beforeRestores = name(owners.tag(), shard, suffix);
        for (LogOwners.Restore restore : owners.restores()) {
            long from = suffix.equals(Segments.WINS) ? restore.winLogFrom() : restore.historyFrom();
            byFirstOffset.put(from, name(restore.tag(), shard, suffix));
        }
    }

    int ofNewBlockAt(long offset) {
        Map.Entry<Long, Integer> restore = byFirstOffset.floorEntry(offset);
        return restore == null ? beforeRestores : restore.getValue();
    }

    boolean mayOwn(Block block) {
        if (block.owner() == ofNewBlockAt(block.offset())) {
            return true;
        }
        // Nothing says at which offsets the format was raised.
        return byFirstOffset.floorKey(block.offset()) == null
                && (block.owner() == ofLineage || block.owner() == Block.NO_OWNER || ofLineage == Block.NO_OWNER);
    }

    private static int name(long tag, int shard, String suffix) {
        return tag == 0 ? Block.NO_OWNER : (int) (HashCommon.mix(tag + suffix.hashCode()) >>> 34) + shard + 1;
    }
}
