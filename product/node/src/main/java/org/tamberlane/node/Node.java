package org.tamberlane.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.command.EarlyStop;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.HttpsFiles;
import org.tamberlane.node.config.NodeConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.link.Links;
import org.tamberlane.node.port.ConnectionLimit;
import org.tamberlane.node.tls.NodeCertificate;
import org.tamberlane.node.tls.RaftHosts;
import org.tamberlane.node.web.WebServer;

/** What every role's process has: its configuration, data folder, links, status pages and life cycle. */
public final class Node<C extends NodeConfig> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);
    private static final int CRASH_STATUS = 70;
    private static final AtomicInteger EXIT_STATUS = new AtomicInteger();

    private static final LogQueue LOG_QUEUE = new LogQueue(System.err);
    private static final Duration LAST_LINES_LIMIT = Duration.ofSeconds(1);

    private final C self;
    private final ConfigWatch config;
    private final HttpsWatch https;
    private final FileChannel dataDirLock;
    private final NodeCertificate certificate;
    private final Links links;
    private final WebServer http;
    private final Readiness readiness = new Readiness();
    private final PrometheusRegistry metrics = new PrometheusRegistry();

    /** Opens a node without taking over the process, as a test needs. It does not yet {@link #serve}. */
    public Node(Path configFile, FleetConfig fleet, C self) {
        this.self = self;
        this.config = new ConfigWatch(configFile, fleet, self.role());
        this.certificate = new NodeCertificate(fleet.tls(), self.role(), RaftHosts.of(fleet, List.of(self)));
        this.dataDirLock = lock(self.dataDir());
        var userKey = new UserKeyNote(self.dataDir(), self.role());
        userKey.follow(fleet);
        config.onReload(userKey::follow);
        this.links = new Links(certificate);
        readiness.watch(links.thread());
        this.http = createServer(fleet, self.role());
        StatusPages.mount(http, readiness, metrics);
        this.https = new HttpsWatch(
                HttpsFiles.of(fleet, self.role()).orElse(null),
                NodeMetrics.registerExpiries(metrics, fleet, certificate));
        NodeMetrics.register(metrics, self, readiness, () -> config.isRefused() || https.isRefused());
    }

    /**
     * Runs a node until the process ends.
     *
     * @param find picks the node's own settings, given its name; such as {@code FleetConfig::broker}
     */
    public static <C extends NodeConfig> void run(
            NodeOptions options, BiFunction<FleetConfig, String, C> find, Service.Starter<C> starter) throws Exception {
        LOG_QUEUE.start();
        System.setErr(new PrintStream(LOG_QUEUE, true, UTF_8));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> LOG_QUEUE.awaitWritten(LAST_LINES_LIMIT), "last-lines"));
        FleetConfig fleet = options.readConfig();
        C self = find.apply(fleet, options.name());
        var drain = new CompletableFuture<Runnable>();
        var limit = new DrainLimit(Node::crash);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(self.role(), drain, limit), "stop"));
        EarlyStop.end();
        Node<C> node;
        try {
            node = new Node<>(options.configFile(), fleet, self);
            Service service = starter.start(node);
            limit.spareWhile(service::needsMoreTime);
            node.serve();
            drain.complete(() -> node.drainAndExit(service));
        } finally {
            drain.complete(() -> {}); // A start that failed keeps its exit status.
        }
        LOG.info(
                "Started {} {} in {}, with status pages on {}",
                self.role(),
                self.name(),
                self.region(),
                self.listenOn(self.httpPort()));
        while (true) {
            Thread.sleep(RELOAD_INTERVAL);
            node.reload();
        }
    }

    /** Ends the process at once, with no drain. For a broken invariant, after which no state can be trusted. */
    public static void crash(Throwable cause) {
        LOG.error("Stopping after an error: {}", cause.getMessage(), cause);
        halt(CRASH_STATUS);
    }

    /** For a loop without which the node must not go on. A {@link Watcher} starts again instead. */
    public static Thread.Builder vitalThread(String name) {
        return Thread.ofPlatform().daemon().name(name).uncaughtExceptionHandler((_, cause) -> crash(cause));
    }

    private static void halt(int status) {
        LOG_QUEUE.awaitWritten(LAST_LINES_LIMIT);
        Runtime.getRuntime().halt(status);
    }

    /** Drains as on SIGTERM, and then ends as after a {@link #crash}. For a node whose state is sound but of no more use. */
    public static void drainAndFail(Throwable cause) {
        if (EXIT_STATUS.getAndSet(CRASH_STATUS) != CRASH_STATUS) {
            LOG.error("Stopping: {}", cause.getMessage());
            Thread.ofPlatform().start(() -> Runtime.getRuntime().exit(CRASH_STATUS));
        }
    }

    /**
     * It will hold campaigns and wins. So a new folder is for this user alone, and an old one is closed to others. One that
     * is another user's, as a mounted volume is root's, has its entries closed instead.
     */
    public static Path createDataDir(Path dataDir) throws IOException {
        Files.createDirectories(
                dataDir, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        if (closeToOthers(dataDir)) {
            return dataDir;
        }
        if (OpenFolders.letsOthersRename(dataDir)) {
            throw new UserError("data_dir: other users can rename what is in " + dataDir
                    + ", and this one can't change that; run chmod +t on it, or give it to this user");
        }
        try (var entries = Files.newDirectoryStream(dataDir)) {
            for (Path entry : entries) {
                // Anyone may have put a link there, and a volume's lost+found is root's.
                if (Files.isSymbolicLink(entry) || (!entry.endsWith("lost+found") && !closeToOthers(entry))) {
                    throw new UserError("data_dir: other users can open " + entry
                            + ", and this one can't change that; run chmod o= on " + dataDir);
                }
            }
        }
        return dataDir;
    }

    /** False if it stays open. */
    private static boolean closeToOthers(Path file) throws IOException {
        Set<PosixFilePermission> mode = Files.getPosixFilePermissions(file);
        try {
            if (mode.removeAll(PosixFilePermissions.fromString("------rwx"))) {
                Files.setPosixFilePermissions(file, mode);
            }
            return true;
        } catch (FileSystemException _) {
            return false;
        }
    }

    /** Takes the HTTP port, and returns it. Any sooner, a caller would wait for the node to start when it could try another. */
    public int serve() {
        return http.listen(self.listenOn(self.httpPort()));
    }

    public C self() {
        return self;
    }

    /** The configuration now in force. */
    public FleetConfig fleet() {
        return config.current();
    }

    /** Hears each later configuration, on the main thread. It may throw to refuse one. */
    public void onReload(Consumer<FleetConfig> listener) {
        config.onReload(listener);
    }

    /** Hears each later certificate for this role's HTTPS, on the main thread. */
    public void onNewCertificate(HttpsWatch.Listener listener) {
        https.tell(listener);
    }

    void reload() {
        config.poll();
        https.poll(HttpsFiles.of(fleet(), self.role()).orElse(null), Instant.now());
    }

    public NodeCertificate certificate() {
        return certificate;
    }

    public Links links() {
        return links;
    }

    /** Serves the status pages, and whatever is mounted on it. */
    public WebServer http() {
        return http;
    }

    public Readiness readiness() {
        return readiness;
    }

    public PrometheusRegistry metrics() {
        return metrics;
    }

    @Override
    public void close() throws IOException {
        links.close();
        http.close();
        dataDirLock.close();
    }

    /** A bidder takes wins before its start has ended, so it finishes that and drains. The others have nothing to hand over yet. */
    private static void stop(Role role, CompletableFuture<Runnable> drain, DrainLimit limit) {
        if (!drain.isDone() && role != Role.BIDDER) {
            LOG.info("Stopped while starting");
            halt(EXIT_STATUS.get());
        }
        limit.start();
        drain.join().run();
    }

    private void drainAndExit(Service service) {
        LOG.info("Draining");
        readiness.startDraining();
        try {
            service.drain();
            links.close();
        } catch (Exception e) {
            crash(e);
        }
        LOG.info("Stopped");
        // Without this, a JVM that was sent SIGTERM reports failure.
        halt(EXIT_STATUS.get());
    }

    private static FileChannel lock(Path dataDir) {
        try {
            createDataDir(dataDir);
            FileChannel lock =
                    FileChannel.open(dataDir.resolve("node.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (lock.tryLock() == null) {
                lock.close();
                throw new UserError("data_dir: another process is using " + dataDir);
            }
            return lock;
        } catch (IOException e) {
            throw new UserError("data_dir: cannot write to " + dataDir + ": " + e, e);
        }
    }

    private static WebServer createServer(FleetConfig fleet, Role role) {
        HttpsFiles https = role == Role.LEDGER ? fleet.adminHttps() : null;
        return new WebServer(
                https == null ? null : https.loadForNetty(),
                ConnectionLimit.ofFiles(1.0 / 8, role == Role.LEDGER ? 4096 : 512));
    }
}
