package org.tamberlane.profiles;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.node.Node;
import org.tamberlane.node.Service;
import org.tamberlane.node.config.ExchangeConfig;
import org.tamberlane.node.config.ProfilesConfig;
import org.tamberlane.node.config.StoreConfig;
import org.tamberlane.node.link.Links;
import org.tamberlane.profiles.store.OwnStore;
import org.tamberlane.profiles.store.Owner;
import org.tamberlane.profiles.store.Store;
import org.tamberlane.profiles.store.ValkeyStore;

/** The profiles process. It is ready while its region's store is sealed. */
final class ProfilesService implements Service {
    private static final Logger LOG = LoggerFactory.getLogger(ProfilesService.class);
    private static final Duration REST = Duration.ofMillis(150);
    private static final Duration RETRY = Duration.ofMillis(250);
    private static final String COPYING = "the erasures are being copied from the ledger";
    private static final String CATCHING_UP = "the store is catching up with the ledger";

    private final Node<ProfilesConfig> node;
    private final LedgerLinks ledger;
    private final ErasureFile erasures;
    private final OwnStore ownStore = new OwnStore(Runtime.getRuntime().maxMemory());

    private volatile long sealedUntilNanos = System.nanoTime();
    private volatile String trouble = CATCHING_UP;
    private volatile @Nullable String erasureTrouble = COPYING;

    ProfilesService(Node<ProfilesConfig> node, boolean acceptsLoss) throws IOException {
        this.node = node;
        ProfilesConfig self = node.self();
        erasures = new ErasureFile(self.dataDir());
        ledger = new LedgerLinks(node);
        // On a thread of their own, look-ups never wait behind a batch.
        new Links(node.certificate()).listen(self.listenOn(self.linkPort()), self.name(), ownStore);
        node.readiness()
                .add("store", () -> sealedUntilNanos - System.nanoTime() > 0 ? Optional.empty() : Optional.of(trouble));
        var keeper = new ErasureKeeper(self.region(), new LedgerLinks(node), erasures, acceptsLoss);
        node.readiness().add("erasures", () -> Optional.ofNullable(erasureTrouble));
        start("erasures", () -> copyErasures(keeper));
        start("feed", this::run);
    }

    private static void start(String name, Runnable work) {
        Thread.ofPlatform()
                .daemon()
                .name(name)
                .uncaughtExceptionHandler((_, cause) -> Node.crash(cause))
                .start(work);
    }

    /** No erasure was confirmed on its word before it was synced. */
    @Override
    public void drain() {}

    private void copyErasures(ErasureKeeper keeper) {
        try {
            while (true) {
                try {
                    boolean hasMore = keeper.copy();
                    erasureTrouble = keeper.hasCaughtUp() ? null : COPYING;
                    if (!hasMore) {
                        Thread.sleep(REST);
                    }
                } catch (IOException | RuntimeException e) {
                    String reason = String.valueOf(e.getMessage());
                    if (!reason.equals(erasureTrouble)) {
                        LOG.warn("Erasures are not being copied: {}", reason);
                    }
                    erasureTrouble = reason;
                    Thread.sleep(RETRY);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        try {
            while (true) {
                try {
                    feed(storeConfig());
                } catch (IOException | RuntimeException e) {
                    String reason = e.getCause() == null || e instanceof IOException
                            ? String.valueOf(e.getMessage())
                            : e.getMessage() + ": " + e.getCause().getMessage();
                    noteTrouble(reason);
                    Thread.sleep(RETRY);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns when the fleet file names another store, or other nodes. */
    private void feed(@Nullable StoreConfig config) throws IOException, InterruptedException {
        String self = node.self().name() + " at " + node.self().linkAddress();
        Owner fleet = Owner.of(node.fleet());
        try (Store store = config == null
                ? ownStore
                : new ValkeyStore(config, self, fleet.with(node.self().dataDir()))) {
            var feeder = new Feeder(
                    node.self().region(),
                    ledger,
                    store,
                    erasures,
                    new LastCatalog(node.self().dataDir().resolve("lists")),
                    new HeldFile(node.self().dataDir().resolve("held")),
                    () -> node.fleet().exchanges().stream()
                            .map(ExchangeConfig::name)
                            .toList());
            while (Objects.equals(config, storeConfig()) && fleet.equals(Owner.of(node.fleet()))) {
                if (!feedBatch(feeder)) {
                    Thread.sleep(REST);
                }
            }
        } catch (Store.ForeignException e) {
            // To try again would take the store as it restarts empty.
            noteTrouble(String.valueOf(e.getMessage()));
            while (Objects.equals(config, storeConfig())) {
                Thread.sleep(RETRY);
            }
        }
    }

    /** Returns whether more is waiting. */
    private boolean feedBatch(Feeder feeder) throws IOException, InterruptedException {
        try {
            boolean hasMore = feeder.feed();
            sealedUntilNanos = feeder.sealedUntilNanos();
            if (!trouble.equals(CATCHING_UP)) {
                LOG.info("The store is being fed again");
                trouble = CATCHING_UP;
            }
            return hasMore;
        } catch (Store.FullException e) {
            noteTrouble(String.valueOf(e.getMessage()));
            return false;
        }
    }

    private void noteTrouble(String reason) {
        if (!reason.equals(trouble)) {
            LOG.warn("The store is not being fed: {}", reason);
        }
        trouble = reason;
    }

    private @Nullable StoreConfig storeConfig() {
        return node.fleet().region(node.self().region()).profileStore();
    }
}
