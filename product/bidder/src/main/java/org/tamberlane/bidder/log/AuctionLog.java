package org.tamberlane.bidder.log;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.text.Output;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.campaign.Rates;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.bidder.Source;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.node.config.AuctionLogConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.RegionConfig;

/**
 * A bidder's auction log. Each bidding thread has {@link AuctionLines} of its own, and one more thread compresses and writes them.
 * Nothing waits for that one: lines that it is too far behind for, or that the disk refuses, are dropped and counted.
 */
public final class AuctionLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuctionLog.class);
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final Duration CLOSING_LIMIT = Duration.ofSeconds(2);

    final AuctionLogConfig config;
    final String region;
    final LongAdder droppedLines = new LongAdder();

    /** The JSON members that name each slot's campaign and advertiser. */
    volatile byte[][] namesBySlot = {};

    record Seller(String name, int currency) {
        static final Seller UNKNOWN = new Seller("", Currencies.UNKNOWN);
    }

    private volatile Int2ObjectMap<Seller> exchangeBySource = new Int2ObjectOpenHashMap<>();

    private final LongAdder deletedFiles = new LongAdder();
    private final List<LineBuffer> buffers = new CopyOnWriteArrayList<>();
    private final LogFiles files;
    private final Thread writer =
            Thread.ofPlatform().daemon().name("auction-log").unstarted(this::run);
    private volatile boolean closing;
    private boolean failing;

    public AuctionLog(AuctionLogConfig config, String bidder, String region) {
        this.config = config;
        this.region = region;
        files = new LogFiles(config.folderOf(bidder), config.maxBytes(), deletedFiles);
    }

    public void start() {
        writer.start();
    }

    /** For one thread, on which it asks for the rates. */
    public AuctionLines newLines(Supplier<Rates> rates) {
        var buffer = new LineBuffer(droppedLines);
        buffers.add(buffer);
        return new AuctionLines(this, buffer, rates);
    }

    public void follow(FleetConfig fleet) {
        Int2ObjectMap<Seller> names = new Int2ObjectOpenHashMap<>(exchangeBySource);
        for (RegionConfig each : fleet.regions()) {
            fleet.exchanges()
                    .forEach(exchange -> names.put(
                            Source.idOf(each.name(), exchange.name()),
                            new Seller(exchange.name(), exchange.rules().currency())));
        }
        exchangeBySource = names;
    }

    /** A loss's token does not name it. */
    Seller exchangeOf(NoticeFields bid) {
        return exchangeBySource.getOrDefault(bid.source(), Seller.UNKNOWN);
    }

    /** For one thread at a time. */
    public void name(Definition definition, int slot) {
        var members = new JsonOutput();
        try {
            members.raw(",\"campaign\":")
                    .quoted(CampaignCodec.decodeOutline(definition.offer()).id());
        } catch (IllegalArgumentException _) {
            return; // The index can't read it either, so it never bids.
        }
        byte[][] names = ObjectArrays.grow(namesBySlot, slot + 1);
        names[slot] =
                members.raw(",\"advertiser\":").quoted(definition.advertiser()).toByteArray();
        namesBySlot = names;
    }

    public long droppedLines() {
        return droppedLines.sum();
    }

    public long deletedFiles() {
        return deletedFiles.sum();
    }

    /** Finishes the open file, unless the disk is too slow. */
    public void close() throws InterruptedException {
        closing = true;
        writer.join(CLOSING_LIMIT);
    }

    private void run() {
        attempt(files::recover);
        for (boolean last = false; !last; ) {
            last = closing;
            long startNanos = System.nanoTime();
            buffers.forEach(buffer -> attempt(() -> write(buffer.take())));
            attempt(last ? files::finish : files::finishIfDue);
            LockSupport.parkNanos(closing ? 0 : PAUSE.toNanos() - (System.nanoTime() - startNanos));
        }
    }

    private void write(Output<?> lines) throws IOException {
        int written = 0;
        try {
            while (written < lines.length()) {
                written = files.write(lines.bytes(), written, lines.length());
                failing = false;
            }
        } finally {
            droppedLines.add(LineBuffer.count(lines, written));
        }
    }

    private interface DiskWork {
        void run() throws IOException;
    }

    private void attempt(DiskWork work) {
        try {
            work.run();
        } catch (IOException | RuntimeException e) {
            if (!failing) {
                LOG.warn("The auction log drops its lines until they can be written: {}", e.toString());
            }
            failing = true;
        }
    }
}
