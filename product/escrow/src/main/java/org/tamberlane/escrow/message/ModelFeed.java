package org.tamberlane.escrow.message;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The pieces of each model's latest version, in the order in which the ledger wrote them. They travel apart from the campaigns'
 * definitions, so that no edit waits behind a model.
 */
public final class ModelFeed {
    private final NavigableMap<Long, ModelPiece> bySequence = new TreeMap<>();
    private final Map<String, List<ModelPiece>> byName = new HashMap<>();

    /** Takes the next piece. Returns all of its model's if it is the last, and otherwise none. */
    public List<ModelPiece> add(ModelPiece piece) {
        List<ModelPiece> pieces = byName.computeIfAbsent(piece.name(), _ -> new ArrayList<>());
        if (piece.index() == 0) {
            pieces.forEach(old -> bySequence.remove(old.sequence()));
            pieces.clear();
        }
        pieces.add(piece);
        bySequence.put(piece.sequence(), piece);
        return pieces.size() == piece.count() ? List.copyOf(pieces) : List.of();
    }

    public DefinitionMessage.NextPiece answer(DefinitionMessage.FetchPiece fetch) {
        Map.Entry<Long, ModelPiece> next = bySequence.higherEntry(fetch.after());
        return new DefinitionMessage.NextPiece(
                fetch.shard(), fetch.after(), next == null ? List.of() : List.of(next.getValue()));
    }
}
