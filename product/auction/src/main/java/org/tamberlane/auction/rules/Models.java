package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.Kind;

/** The models of one moment, by name. Immutable. */
public final class Models {
    public static final Models NONE = new Models(Map.of());

    private final Long2ObjectOpenHashMap<Model> byKey = new Long2ObjectOpenHashMap<>();

    public Models(Map<String, Model> byName) {
        byName.forEach((name, model) -> byKey.put(key(name), model));
    }

    public long heapBytes() {
        return byKey.values().stream().mapToLong(Model::heapBytes).sum();
    }

    /** As a deal's id, a name keeps its letter case. The empty one has {@link Kind#NO_KEY}. */
    static long key(String name) {
        return Kind.DEAL.key(name);
    }

    @Nullable
    Model get(long key) {
        return byKey.get(key);
    }
}
