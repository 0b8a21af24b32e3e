package org.tamberlane.bidder.bid;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.auction.rules.Model;
import org.tamberlane.auction.rules.Models;
import org.tamberlane.escrow.message.ModelPiece;

/** Builds each model's table on a thread of its own, and hands over all the tables whenever one is whole. Any thread may use it. */
final class ModelLoader {
    private static final Logger LOG = LoggerFactory.getLogger(ModelLoader.class);

    private final Executor builder;
    private final LongSupplier freeBytes;
    private final Consumer<Models> onChange;
    private final SequencedMap<String, List<ModelPiece>> waiting = new LinkedHashMap<>();

    /** Only the building thread uses it. */
    private final Map<String, Model> built = new HashMap<>();

    private final Set<String> skipped = ConcurrentHashMap.newKeySet();
    private boolean building;

    ModelLoader(Executor builder, LongSupplier freeBytes, Consumer<Models> onChange) {
        this.freeBytes = freeBytes;
        this.builder = builder;
        this.onChange = onChange;
    }

    synchronized void load(List<ModelPiece> pieces) {
        waiting.put(pieces.getFirst().name(), pieces);
        if (!building) {
            building = true;
            builder.execute(this::buildWaiting);
        }
    }

    synchronized boolean isIdle() {
        return !building;
    }

    /** How many did not fit. */
    int skipped() {
        return skipped.size();
    }

    private void buildWaiting() {
        for (List<ModelPiece> pieces; (pieces = take()) != null; ) {
            String name = pieces.getFirst().name();
            built.remove(name);
            skipped.remove(name);
            try {
                if (pieces.getFirst().bytes().length > 0) {
                    build(name, pieces);
                }
            } catch (RuntimeException e) {
                LOG.error("Cannot read the model {}, so its campaigns do not bid", name, e);
            }
            onChange.accept(new Models(built));
        }
    }

    /** If the old version is in the way, its campaigns do without until the new one is whole. */
    private void build(String name, List<ModelPiece> pieces) {
        long bytes = Model.bytesToBuild(ModelPiece.join(pieces));
        if (bytes > freeBytes.getAsLong()) {
            onChange.accept(new Models(built));
        }
        if (bytes > freeBytes.getAsLong()) {
            LOG.error("The model {} does not fit this bidder's heap, so its campaigns do not bid here", name);
            skipped.add(name);
        } else {
            built.put(name, new Model(ModelPiece.join(pieces)));
        }
    }

    private synchronized @Nullable List<ModelPiece> take() {
        building = !waiting.isEmpty();
        return building ? waiting.pollFirstEntry().getValue() : null;
    }
}
