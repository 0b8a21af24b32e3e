package org.tamberlane.bidder.bid;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjIntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.auction.index.IndexWriter;
import org.tamberlane.auction.index.RowWriter;
import org.tamberlane.auction.rules.Models;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.ModelPiece;
import org.tamberlane.escrow.wallet.Wallet;
import org.tamberlane.status.Heap;

/** The campaigns of all shards: their index, and a hint of which have money here. Any thread may use it. */
public final class CampaignIndexer {
    private record Pending(int shard, Definition definition) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Written(Offer offer, long[] row) {}

    private record Prepared(Pending pending, @Nullable Written written) {}

    private static final Logger LOG = LoggerFactory.getLogger(CampaignIndexer.class);

    /** Edits this far apart are not of one bulk edit. */
    private static final long QUIET_MILLIS = 1_000;

    /** Paced prices change all the time, and each new index costs the bidding threads their caches. So changes gather this long. */
    private static final long GATHER_MILLIS = 250;

    /** Edits that never end are tidied this often, once requests may come. */
    private static final long MOST_UNTIDY_NANOS = 10_000_000_000L;

    /** So long a run of definitions keeps new prices waiting. */
    private static final long RUN_NANOS = 20_000_000;

    /** Before any request comes, a longer run spares filing the same campaigns again and again. */
    private static final long LOADING_RUN_NANOS = 1_000_000_000;

    /** A run also keeps the collector busy, so a bulk edit at full speed would take processors from the requests. */
    private static final int REST_PER_RUN = 2;

    private static final long REST_STEP_NANOS = 10_000_000;

    /** The row of a larger definition may take seconds, so those are written on a thread of their own. */
    private static final int SMALL_BYTES = 16 << 10;

    /** A start hands so many definitions to a processor at once. */
    private static final int BATCH = 128;

    /** No more are fetched while so many wait, or a large import would be in the heap twice. */
    private static final int MOST_WAITING = 16_384;

    private static final long MOST_WAITING_BYTES = 16 << 20;

    private final int shards;
    private final Executor indexer;
    private final Executor afterQuiet;
    private final ModelLoader models;
    private final Executor afterGathering;
    private final IndexWriter writer;
    private final long heapBytes;

    /** The length of each slot's definition. */
    private final IntArrayList storedBytesBySlot = new IntArrayList();

    private ObjIntConsumer<Definition> watcher = (_, _) -> {};
    private final Digests digests = new Digests();
    private final AtomicLong finishedRuns = new AtomicLong();
    private final FundedWindows funded = new FundedWindows();
    private final Prices prices = new Prices();
    private final PacedPrices pacedPrices = new PacedPrices();
    private final Object queue = new Object();
    private final SequencedMap<Integer, Pending> smallBySlot = new LinkedHashMap<>();
    private final SequencedMap<Integer, Pending> largeBySlot = new LinkedHashMap<>();
    private final RowWriter largeRows = new RowWriter();

    /** The slot whose large definition was last taken from the queue, and whether a small one has come for it since. */
    private int largeSlot = -1;

    private boolean isOvertaken;
    private long waitingBytes;
    private long storedBytes;
    private volatile Heap heap;
    private volatile int skipped;
    private volatile boolean indexing;
    private volatile boolean indexingLarge;
    private volatile boolean rationed;
    private volatile long tidiedNanos = System.nanoTime();
    private volatile CampaignIndex index = CampaignIndex.EMPTY;

    /** Indexes are built on {@code indexer}, so that a bulk edit holds up neither requests nor renewals. */
    public CampaignIndexer(int shards, Executor indexer) {
        this(shards, indexer, Runtime.getRuntime().maxMemory());
    }

    CampaignIndexer(int shards, Executor indexer, long heapBytes) {
        this.heapBytes = heapBytes;
        writer = new IndexWriter(heapBytes);
        heap = new Heap(heapBytes, 0, 0);
        this.shards = shards;
        this.indexer = indexer;
        models = new ModelLoader(indexer, this::freeBytes, this::swapModels);
        afterQuiet = CompletableFuture.delayedExecutor(QUIET_MILLIS, TimeUnit.MILLISECONDS, indexer);
        afterGathering = CompletableFuture.delayedExecutor(GATHER_MILLIS, TimeUnit.MILLISECONDS, indexer);
    }

    public Wallet.Listener listenerFor(int shard) {
        return new Wallet.Listener() {
            @Override
            public void defined(List<Definition> definitions) {
                define(shard, definitions);
            }

            @Override
            public boolean takesDefinitions() {
                synchronized (queue) {
                    return smallBySlot.size() < MOST_WAITING && waitingBytes < MOST_WAITING_BYTES;
                }
            }

            @Override
            public void modelled(List<ModelPiece> pieces) {
                models.load(pieces);
            }

            @Override
            public void priced(int campaign, long nanoUsd, long oldUntilNanos) {
                if (prices.list(slot(shard, campaign), 1_000 * nanoUsd, oldUntilNanos)) {
                    startIndexing();
                }
            }

            @Override
            public void paced(int campaign, long nanoUsd) {
                if (pacedPrices.list(slot(shard, campaign), 1_000 * nanoUsd)) {
                    afterGathering.execute(CampaignIndexer.this::applyPacedPrices);
                }
            }

            @Override
            public void worthTrying(int campaign) {
                worthTryingIn(Windows.ORDINARY, campaign, false);
            }

            @Override
            public void funded(int campaign) {
                worthTryingIn(Windows.ORDINARY, campaign, true);
            }

            @Override
            public void worthTryingIn(int window, int campaign, boolean isFunded) {
                funded.mark(window, slot(shard, campaign), isFunded);
            }
        };
    }

    public CampaignIndex index() {
        return index;
    }

    public Heap heap() {
        return heap;
    }

    /** How many campaigns and models do not fit the heap, and so do not bid here. */
    public int skipped() {
        return skipped + models.skipped();
    }

    private long freeBytes() {
        synchronized (writer) {
            return writer.freeBytes();
        }
    }

    private void countRoom() {
        heap = new Heap(heapBytes, writer.neededHeapBytes(), storedBytes);
        skipped = writer.skipped();
    }

    /** Whether every definition, model and price received is in the index. */
    public boolean isIndexed() {
        return !indexing && !indexingLarge && models.isIdle();
    }

    /** Makes look-ups quicker. It also happens by itself once edits have ended. */
    public void tidy() {
        synchronized (writer) {
            index = writer.tidy();
            tidiedNanos = System.nanoTime();
        }
    }

    /** From now on, definitions get only a share of the indexing thread's time. Call it once requests may come. */
    public void pace() {
        rationed = true;
    }

    FundedWindows funded() {
        return funded;
    }

    Prices prices() {
        return prices;
    }

    /** Has each definition shown to this too, with its slot, before it is indexed. Call it before any arrives. */
    public void showDefinitionsTo(ObjIntConsumer<Definition> newWatcher) {
        watcher = newWatcher;
    }

    private void define(int shard, List<Definition> definitions) {
        definitions.forEach(each -> watcher.accept(each, slot(shard, each.campaign())));
        synchronized (queue) {
            for (Definition each : definitions) {
                int slot = slot(shard, each.campaign());
                boolean small = each.offer().length <= SMALL_BYTES;
                leaveQueue((small ? largeBySlot : smallBySlot).remove(slot));
                isOvertaken |= small && slot == largeSlot;
                leaveQueue((small ? smallBySlot : largeBySlot).put(slot, new Pending(shard, each)));
                waitingBytes += each.offer().length;
            }
        }
        startIndexing();
    }

    private @Nullable Pending leaveQueue(@Nullable Pending pending) {
        waitingBytes -= pending == null ? 0 : pending.definition().offer().length;
        return pending;
    }

    private void startIndexing() {
        synchronized (queue) {
            if (!indexing) {
                indexing = true;
                indexer.execute(this::indexPending);
            }
            if (!indexingLarge && !largeBySlot.isEmpty()) {
                indexingLarge = true;
                indexer.execute(this::indexLarge);
            }
        }
    }

    private void indexPending() {
        long restUntilNanos = System.nanoTime();
        while (hasWork()) {
            reprice();
            long startNanos = System.nanoTime();
            if (rationed && restUntilNanos - startNanos > 0) {
                LockSupport.parkNanos(Math.min(REST_STEP_NANOS, restUntilNanos - startNanos));
            } else {
                indexSome();
                long endNanos = System.nanoTime();
                restUntilNanos = endNanos + REST_PER_RUN * (endNanos - startNanos);
            }
        }
        tidyOnceQuiet();
    }

    /** A newer large definition of the same campaign waits behind the others, and may then use this one's row. */
    private void indexLarge() {
        for (Pending next; (next = takeLarge()) != null; ) {
            long startNanos = System.nanoTime();
            int slot = slot(next.shard(), next.definition().campaign());
            Written written = writeAhead(slot, next.definition());
            synchronized (writer) {
                if (!isOvertaken()) {
                    index(slot, next, written);
                    index = writer.publish();
                    funded.indexed(slot, next.definition().sequence());
                }
            }
            LockSupport.parkNanos(rationed ? REST_PER_RUN * Math.min(RUN_NANOS, System.nanoTime() - startNanos) : 0);
        }
        tidyOnceQuiet();
    }

    private @Nullable Pending takeLarge() {
        synchronized (queue) {
            Map.Entry<Integer, Pending> next = largeBySlot.pollFirstEntry();
            indexingLarge = next != null;
            largeSlot = next == null ? -1 : next.getKey();
            isOvertaken = false;
            return next == null ? null : leaveQueue(next.getValue());
        }
    }

    private boolean isOvertaken() {
        synchronized (queue) {
            return isOvertaken;
        }
    }

    /** Null if the slot's row will do, or the definition can't be read, which {@link #index} reports. */
    private @Nullable Written writeAhead(int slot, Definition definition) {
        try {
            Offer outline = CampaignCodec.decodeOutline(definition.offer());
            synchronized (writer) {
                if (digests.has(slot, outline, definition.offer())) {
                    return null;
                }
            }
        } catch (RuntimeException _) {
            return null;
        }
        return write(definition, largeRows);
    }

    private static @Nullable Written write(Definition definition, RowWriter rows) {
        try {
            Offer offer = CampaignCodec.decodeOffer(definition.offer());
            return new Written(offer, rows.write(offer, definition.sequence()).copy());
        } catch (RuntimeException _) {
            return null;
        }
    }

    private void tidyOnceQuiet() {
        long run = finishedRuns.incrementAndGet();
        afterQuiet.execute(() -> tidyIfLatest(run));
    }

    private void tidyIfLatest(long run) {
        boolean isOverdue = rationed && System.nanoTime() - tidiedNanos > MOST_UNTIDY_NANOS;
        if (!indexing && (finishedRuns.get() == run || isOverdue)) {
            tidy();
        }
    }

    private boolean hasWork() {
        synchronized (queue) {
            indexing = !smallBySlot.isEmpty() || prices.anyChanged();
            return indexing;
        }
    }

    private void reprice() {
        Prices.Batch batch = prices.takeChanged();
        if (batch.slots().length > 0) {
            synchronized (writer) {
                for (int i = 0; i < batch.slots().length; i++) {
                    writer.reprice(batch.slots()[i], batch.cpmNanoUsd()[i]);
                }
                index = writer.publish();
            }
            prices.applied();
        }
    }

    private void swapModels(Models latest) {
        synchronized (writer) {
            writer.setModels(latest);
            countRoom();
            index = writer.publish();
        }
    }

    private void applyPacedPrices() {
        synchronized (writer) {
            for (int slot : pacedPrices.takeChangedSlots()) {
                writer.pace(slot, pacedPrices.of(slot));
            }
            index = writer.publish();
        }
        tidyOnceQuiet();
    }

    private void indexSome() {
        var slotsAndRevisions = new LongArrayList();
        long untilNanos = System.nanoTime() + (rationed ? RUN_NANOS : LOADING_RUN_NANOS);
        synchronized (writer) {
            Stream<Pending> run = Stream.generate(() -> System.nanoTime() - untilNanos < 0 ? takePending() : null)
                    .takeWhile(Objects::nonNull);
            (rationed ? run.map(each -> new Prepared(each, null)) : writtenOnAllProcessors(run))
                    .forEachOrdered(next -> {
                        Definition definition = next.pending.definition();
                        int slot = slot(next.pending.shard(), definition.campaign());
                        index(slot, next.pending, next.written);
                        slotsAndRevisions.add(slot);
                        slotsAndRevisions.add(definition.sequence());
                    });
            index = slotsAndRevisions.isEmpty() ? index : writer.publish();
        }
        for (int i = 0; i < slotsAndRevisions.size(); i += 2) {
            funded.indexed((int) slotsAndRevisions.getLong(i), slotsAndRevisions.getLong(i + 1));
        }
    }

    /** Writing rows is most of a start's work, and no request needs the processors yet. The order stays. */
    private static Stream<Prepared> writtenOnAllProcessors(Stream<Pending> run) {
        return run.gather(Gatherers.windowFixed(BATCH))
                .gather(Gatherers.mapConcurrent(2 * Runtime.getRuntime().availableProcessors(), batch -> {
                    var rows = new RowWriter();
                    return batch.stream()
                            .map(each -> new Prepared(each, write(each.definition(), rows)))
                            .toList();
                }))
                .flatMap(List::stream);
    }

    private @Nullable Pending takePending() {
        synchronized (queue) {
            Map.Entry<Integer, Pending> next = smallBySlot.pollFirstEntry();
            return next == null ? null : leaveQueue(next.getValue());
        }
    }

    /** An offer that can't be read leaves the index, so that one campaign can't stop every bidder. */
    private void index(int slot, Pending pending, @Nullable Written written) {
        Definition definition = pending.definition();
        storedBytesBySlot.size(Math.max(storedBytesBySlot.size(), slot + 1));
        storedBytes += definition.offer().length - storedBytesBySlot.set(slot, definition.offer().length);
        try {
            Offer outline = CampaignCodec.decodeOutline(definition.offer());
            var _ = outline.zoneRules(); // Throws if this node lacks the zone.
            var price = new Money(prices.forDefinition(slot, outline.bidCpm().nanoUsd()));
            if (!digests.update(slot, outline, definition.offer())) {
                writer.revise(slot, definition.sequence(), outline.withBidCpm(price));
            } else if (!put(slot, definition, price, written)) {
                LOG.error("The campaign {} does not fit this bidder's heap, so it does not bid here", outline.id());
                digests.forget(slot);
            }
            writer.pace(slot, pacedPrices.of(slot));
        } catch (RuntimeException e) {
            LOG.error("Cannot read campaign {} of shard {}", definition.campaign(), pending.shard(), e);
            writer.remove(slot);
            digests.forget(slot);
        }
        countRoom();
    }

    private boolean put(int slot, Definition definition, Money price, @Nullable Written written) {
        return written != null
                ? writer.put(slot, written.offer.withBidCpm(price), written.row)
                : writer.put(
                        slot,
                        definition.sequence(),
                        CampaignCodec.decodeOffer(definition.offer()).withBidCpm(price));
    }

    private int slot(int shard, int campaign) {
        return campaign * shards + shard;
    }
}
