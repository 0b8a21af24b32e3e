package org.tamberlane.bidder;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.auction.Auctioneer;
import org.tamberlane.bidder.bid.BidEndpoint;
import org.tamberlane.bidder.bid.BidderParts;
import org.tamberlane.bidder.bid.CampaignIndexer;
import org.tamberlane.bidder.fleet.Uplink;
import org.tamberlane.bidder.log.AuctionLog;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.notice.KeeperThread;
import org.tamberlane.bidder.rehearsal.WarmUp;
import org.tamberlane.bidder.route.Pages;
import org.tamberlane.bidder.route.Router;
import org.tamberlane.bidder.settings.CurrentSettings;
import org.tamberlane.bidder.settings.KeyCheck;
import org.tamberlane.bidder.settings.KeyNotes;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.user.StoreConnection;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.http.HttpListener;
import org.tamberlane.http.ListenerSettings;
import org.tamberlane.http.linux.DeadlineGuard.Kind;
import org.tamberlane.http.tls.TlsServer;
import org.tamberlane.node.Node;
import org.tamberlane.node.Service;
import org.tamberlane.node.config.AuctionLogConfig;
import org.tamberlane.node.config.BidderConfig;
import org.tamberlane.node.config.BidderTemplate;
import org.tamberlane.node.config.HttpsFiles;
import org.tamberlane.status.MatchCounts;
import org.tamberlane.status.Reporter;

/** The bidder process: how its parts are wired, when it is ready, and how it stops. */
final class Bidder implements Service {
    private static final Logger LOG = LoggerFactory.getLogger(Bidder.class);
    /** Longer than a notice waits before it is spooled. */
    private static final Duration DRAIN_STEP_LIMIT = Duration.ofSeconds(4);

    private final CampaignIndexer campaigns;
    private final Uplink uplink;
    private final KeeperThread kept;
    private final HttpListener listener;
    private final CurrentSettings settings;
    private final @Nullable AuctionLog auctionLog;
    private final Supplier<Duration> drainNotice;
    private volatile boolean loaded;
    private volatile boolean givesNotice;

    Bidder(Node<BidderConfig> node, WarmUp warmUp) throws IOException {
        HeapTarget.follow(node.links().thread());
        String region = node.self().region();
        drainNotice = () -> node.fleet().bidders().drainNotice();
        var notes = new KeyNotes(
                node.self().dataDir(),
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().daemon().name("key-notes").factory()));
        var keys = new KeyCheck(notes, node.fleet().signing(), Settings.of(node.fleet(), region));
        settings = keys.inForce();
        node.onReload(fleet -> keys.reload(fleet.signing(), Settings.of(fleet, region)));

        Thread.Builder indexer = Node.vitalThread("indexer");
        campaigns = new CampaignIndexer(node.fleet().shards(), indexer::start);
        var meters = new Meters(node.metrics());
        auctionLog = startAuctionLog(node, campaigns, meters);
        uplink = new Uplink(
                node.self(), node.fleet(), node.links(), campaigns::listenerFor, keys::hearLedger, warmUp::isOver);
        node.onReload(uplink::follow);
        keys.followPermits(uplink::hasPermit);
        kept = new KeeperThread(node.self().dataDir(), uplink.committers(), uplink::isSpoolFailing, settings, meters);
        var matches = new MatchCounts(node.fleet().shards());
        var isReady = new AtomicBoolean();
        var store = new StoreConnection();
        store.follow(node);
        var parts = new BidderParts(region, campaigns, uplink.wallets(), uplink.sources(), matches, store);
        var threads = new AtomicInteger();
        try {
            listener = HttpListener.start(listenerSettings(node), answers -> {
                var bids = new BidEndpoint(parts, threads.getAndIncrement());
                var pages = new Pages(auctionLog == null ? null : auctionLog.newLines(bids::rates), isReady::get);
                return new Router(settings, bids, uplink.committers(), kept.keeper(), answers, meters).with(pages);
            });
        } catch (IOException e) {
            throw new UserError("bidders.bid_port: " + e.getMessage(), e);
        }
        listener.onDeath(Node::crash);
        new BidderReadiness(node::fleet, region, uplink, keys, this::isLoaded, warmUp, listener)
                .addTo(node, isReady, meters);
        meters.watchExchanges(() -> node.fleet().exchanges());
        addGauges(meters);
        meters.gauge(
                "profile_store",
                "1 while the region's store of users answers, and is up to date.",
                () -> store.isSound() ? 1 : 0);
        meters.watchFingerprints(() -> node.fleet().signing().keys());
        Reporter.startForBidder(
                node,
                matches,
                () -> uplink.wallets().getFirst().newestTerms().format(),
                campaigns::heap,
                uplink::sendStatus);
        warmUp.goOnUntil(this::isLoaded, campaigns::tidy);
        LOG.info(
                "Taking bid requests on {}; deadlines are enforced by {}",
                node.self().listenOn(listener.address().getPort()),
                listener.guard()
                        .map(kind -> kind == Kind.IO_URING ? "the kernel (io_uring)" : "the kernel (AIO)")
                        .orElse("nothing, since neither io_uring nor AIO is allowed, so it will not bid"));
    }

    private static @Nullable AuctionLog startAuctionLog(
            Node<BidderConfig> node, CampaignIndexer campaigns, Meters meters) {
        AuctionLogConfig config = node.fleet().auctionLog();
        AuctionLog log = config == null
                ? null
                : new AuctionLog(config, node.self().name(), node.self().region());
        meters.count(
                "auction_log_dropped_lines_total",
                "Lines that the disk refused, or was too slow for.",
                () -> log == null ? 0 : (double) log.droppedLines());
        meters.count(
                "auction_log_deleted_files_total",
                "Finished files that were deleted to stay within max_bytes.",
                () -> log == null ? 0 : (double) log.deletedFiles());
        if (log != null) {
            log.follow(node.fleet());
            node.onReload(log::follow);
            campaigns.showDefinitionsTo(log::name);
            log.start();
        }
        return log;
    }

    private static ListenerSettings listenerSettings(Node<BidderConfig> node) throws IOException {
        BidderConfig self = node.self();
        HttpsFiles https = node.fleet().bidHttps();
        TlsServer tls = https == null ? null : new TlsServer(https.chain(), https.key());
        if (tls != null) {
            node.onNewCertificate(tls::use);
        }
        BidderTemplate template = node.fleet().bidders();
        return new ListenerSettings(
                self.listenOn(self.bidPort()).resolve(),
                tls,
                self.threads(),
                HttpListener.MAX_CONNECTIONS,
                Auctioneer.MAX_BODY_BYTES,
                template.idleTimeout(),
                template.maxConnectionAge(),
                template.kernelGuard());
    }

    /** Once loaded, it stays so through edits, and through the outage of some shards. */
    private boolean isLoaded() {
        if (uplink.isUpToDate() && campaigns.isIndexed()) {
            loaded = true;
            campaigns.pace();
        }
        return loaded;
    }

    private int isGuardedBy(Kind kind) {
        return listener.guard().equals(Optional.of(kind)) ? 1 : 0;
    }

    private void addGauges(Meters meters) {
        meters.watchSigningKeys(settings);
        meters.gauge("connections", "Open connections to the bid address.", listener::connections);
        meters.count(
                "unfinished_handshakes",
                "TLS handshakes that were cut, or given up by their clients.",
                listener::unfinishedHandshakes);
        meters.gauge(
                "campaigns", "Campaigns in the index.", () -> campaigns.index().size());
        meters.gauge(
                "skipped",
                "Campaigns and models that do not fit the heap, and so do not bid here.",
                campaigns::skipped);
        meters.gauge("needed_heap_bytes", "The heap in which all the campaigns and models would fit.", () ->
                (double) campaigns.heap().neededBytes());
        meters.gauge("shards_with_permit", "Shards that this bidder may bid for now.", uplink::shardsWithPermit);
        meters.flagByShard(
                "permit",
                "1 while this bidder may bid for the shard.",
                uplink.wallets().size(),
                uplink::hasPermit);
        meters.gauge("kernel_guard", "1 if io_uring enforces deadlines.", () -> isGuardedBy(Kind.IO_URING));
        meters.gauge(
                "aio_guard", "1 if Linux AIO enforces deadlines, in place of io_uring.", () -> isGuardedBy(Kind.AIO));
        meters.gauge(
                "bid_share",
                "The share of requests that may get bids; below 1 while the ledger is behind with wins.",
                uplink::bidShare);
        meters.gauge("notices_in_memory", "Notices neither committed nor spooled.", this::noticesInMemory);
        meters.gauge(
                "spool_bytes", "Wins on this bidder's disk that await the ledger.", () -> (double) uplink.spoolBytes());
        meters.gauge("refused_win_bytes", "Wins on this bidder's disk that the ledger has refused.", () ->
                (double) uplink.refusedBytes());
        meters.gauge(
                "unsent_bytes",
                "All wins and events on this bidder's disk that the ledger lacks. Keep the disk until it is 0.",
                () -> (double) unsentBytes());
        meters.count(
                "first_write_failures_total",
                "Wins that could not be written as they came, and failed syncs of them.",
                () -> (double) uplink.firstWriteFailures());
    }

    @Override
    public void drain() throws InterruptedException, IOException {
        // Balancers send new connections until they have seen that the bidder is unready.
        givesNotice = true;
        Thread.sleep(drainNotice.get());
        givesNotice = false;
        listener.drain();
        uplink.returnLeases();
        await(() -> uplink.hasReturnedLeases() && noticesInMemory() == 0 && uplink.spoolBytes() + kept.bytes() == 0);
        listener.close();
        kept.stopForwarding();
        await(() -> noticesInMemory() == 0);
        while (noticesInMemory() > 0) {
            LOG.error(
                    "Waiting to stop, with {} notices that neither the ledger nor the disk has taken; mend either, as a kill would lose them",
                    noticesInMemory());
            await(() -> noticesInMemory() == 0);
        }
        kept.close();
        if (unsentBytes() > 0) {
            LOG.warn("Uncommitted wins or events remain in the data folder; start a bidder on it to forward them");
        }
        if (auctionLog != null) {
            auctionLog.close();
        }
        uplink.close();
    }

    @Override
    public boolean needsMoreTime() {
        return givesNotice || noticesInMemory() > 0;
    }

    private static void await(BooleanSupplier done) throws InterruptedException {
        long limitNanos = System.nanoTime() + DRAIN_STEP_LIMIT.toNanos();
        while (!done.getAsBoolean() && System.nanoTime() - limitNanos < 0) {
            Thread.sleep(10);
        }
    }

    private long unsentBytes() {
        return uplink.spoolBytes() + uplink.refusedBytes() + kept.bytes();
    }

    private int noticesInMemory() {
        return uplink.committers().stream()
                .mapToInt(NoticeCommitter::noticesInMemory)
                .sum();
    }
}
