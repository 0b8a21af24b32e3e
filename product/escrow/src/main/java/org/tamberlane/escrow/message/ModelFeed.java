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
    /** About what a piece's numbers take on a link. */
    private static final int HEAD_BYTES = 16;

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

    /** The next piece, and as many after it as make no more than a full one together. */
    public DefinitionMessage.NextPiece answer(DefinitionMessage.FetchPiece fetch) {
        List<ModelPiece> page = new ArrayList<>();
        long bytes = 0;
        for (ModelPiece piece : bySequence.tailMap(fetch.after(), false).values()) {
            bytes += HEAD_BYTES + piece.name().length() + piece.bytes().length;
            if (bytes > ModelPiece.MOST_BYTES && !page.isEmpty()) {
                break;
            }
            page.add(piece);
        }
        return new DefinitionMessage.NextPiece(fetch.shard(), fetch.after(), page);
    }
}
