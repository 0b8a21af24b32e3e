package org.tamberlane.admin.shard;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.EditPosition;

/**
 * How far a node, or one of its calls, has seen each shard's edits. A call's answer carries this, so a call notes a
 * position before it reads the books, and never one that is ahead of what it shows. Any thread may use it.
 */
public final class Seen {
    private final List<Shard> shards;
    private final @Nullable Seen node;
    private final @Nullable EditPosition[] byShard;

    /** A node's. It has seen what its replicas hold, and the results of its own writes, which they may lack. */
    public Seen(List<Shard> shards) {
        this(shards, null, new EditPosition[shards.size()]);
    }

    private Seen(List<Shard> shards, @Nullable Seen node, @Nullable EditPosition[] byShard) {
        this.shards = shards;
        this.node = node;
        this.byShard = byShard;
    }

    /** For a call that arrives now. */
    public synchronized Seen forCall() {
        shards.forEach(shard -> note(shard, shard.position()));
        return new Seen(shards, this, byShard.clone());
    }

    public void note(Shard shard, @Nullable EditPosition position) {
        if (position == null) {
            return;
        }
        int index = shards.indexOf(shard);
        synchronized (this) {
            EditPosition known = byShard[index];
            if (known == null || known.epoch() != position.epoch() || known.count() < position.count()) {
                byShard[index] = position;
            }
        }
        if (node != null) {
            node.note(shard, position);
        }
    }

    /** Null while a replica of this node is still empty, or replays a format that has no fences. */
    public synchronized @Nullable Position position() {
        List<EditPosition> all = Arrays.asList(byShard);
        return all.contains(null) ? null : new Position(List.copyOf(all));
    }

    public int shardCount() {
        return shards.size();
    }

    /** One shard's part of a position. */
    public EditPosition partOf(Position position, Shard shard) {
        return position.byShard().get(shards.indexOf(shard));
    }
}
