package org.tamberlane.bidder.user;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.auction.request.User;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.campaign.Profile;
import org.tamberlane.node.Node;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.BidderConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.StoreConfig;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.store.OwnStoreReader;
import org.tamberlane.profiles.store.Owner;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.StoreReader;
import org.tamberlane.profiles.store.Valkey;

/** A bidder's one connection to its region's store of users. It follows the fleet file, and probes the store while it is open. */
public final class StoreConnection {
    private static final Logger LOG = LoggerFactory.getLogger(StoreConnection.class);
    private static final Duration PROBE_GAP = Duration.ofMillis(100);

    /** Code that is still interpreted would outlast a request's wait, so the first probes come at once. */
    private static final int WARMING_PROBES = 1_000;

    /** Lettuce would keep a connection to a machine that has vanished for as long as the kernel does. */
    private static final int MOST_FAILURES = 3;

    /**
     * A server that answers with no seal for so long, and up to as long again, may no longer be the one that its address leads to.
     * It is twice a seal's life, so that an election in the ledger makes nobody dial.
     */
    private static final long MOST_UNSEALED_NANOS = 2 * Seal.LIFE.toNanos();

    /** A call that has not ended by then never will, as its reader was closed under it. */
    static final long LOST_NANOS = 2 * StoreReader.PATIENCE.toNanos();

    final LargeProfiles large = new LargeProfiles();

    private final ClockCorrection correction = new ClockCorrection();
    private final Renewals renewals = new Renewals();
    private volatile @Nullable String key;
    private volatile @Nullable StoreReader reader;
    private volatile long soundUntilNanos = System.nanoTime();

    // Buckets change their seals one by one, so two catalogs may be in force.
    private volatile @Nullable Lists lists;
    private volatile @Nullable Lists listsBefore;
    private volatile boolean hasAudiences = true;
    /** Until then a catalog is on its way. */
    private volatile long catalogDueNanos = System.nanoTime();

    /** Only the probing thread uses it. */
    private boolean saidUnsealed;

    /** Where the store is. It is the node itself if no other is named. */
    private record Place(
            String node, Address address, @Nullable StoreConfig store) {}

    private record Lists(
            long digest,
            Long2LongOpenHashMap audienceByList,
            LongOpenHashSet audiences,
            PartialCaps partial,
            LongOpenHashSet partialKeys,
            Long2ObjectMap<Catalog.Live> liveByList)
            implements User.Audiences {
        static Lists of(Catalog catalog) {
            var lists = new Lists(
                    catalog.digest(),
                    new Long2LongOpenHashMap(),
                    new LongOpenHashSet(),
                    catalog.partial(),
                    new LongOpenHashSet(catalog.partial().keys()),
                    catalog.liveByList());
            for (Catalog.Item item : catalog.items()) {
                lists.audienceByList.put(item.list(), item.audience());
                Catalog.Live live = lists.liveByList.get(item.list());
                if (live == null || !live.mayLackMembers()) {
                    lists.audiences.add(item.audience());
                }
            }
            return lists;
        }

        @Override
        public boolean has(long audience) {
            return audiences.contains(audience);
        }

        @Override
        public long audienceOf(long list) {
            return audienceByList.get(list);
        }

        @Override
        public boolean hasExpired(long list, long addedMillis, long booksMillis) {
            Catalog.Live live = Profile.keptHours(list) == 0 ? liveByList.get(list) : null;
            return live != null && live.hasExpired(addedMillis, booksMillis);
        }

        @Override
        public boolean isPartial(long capKey) {
            return partialKeys.contains(capKey);
        }

        @Override
        public boolean knowsOf(long growth) {
            return partial.knowsOf(growth);
        }
    }

    /** One with no store, until it {@link #follow}s a fleet file. */
    public StoreConnection() {}

    StoreConnection(String key, StoreReader reader) {
        this.key = key;
        this.reader = reader;
    }

    public void follow(Node<BidderConfig> node) {
        Thread.ofPlatform()
                .daemon()
                .name("store-probe")
                .uncaughtExceptionHandler((_, cause) -> Node.crash(cause))
                .start(() -> {
                    for (String trouble = ""; ; LockSupport.parkNanos(StoreReader.PATIENCE.toNanos())) {
                        try {
                            placeOf(node).ifPresent(place -> keepOpen(place, node));
                        } catch (RuntimeException e) {
                            String reason = e.getMessage()
                                    + (e.getCause() == null
                                            ? ""
                                            : ": " + e.getCause().getMessage());
                            if (!reason.equals(trouble)) {
                                LOG.warn("The store of users can't be opened: {}", reason);
                            }
                            trouble = reason;
                        }
                    }
                });
    }

    /** Whether it has lately given a sealed answer. If not, no request waits for it. */
    public boolean isSound() {
        return soundUntilNanos - System.nanoTime() > 0;
    }

    /** What to add to this machine's wall clock to date a bid or a win that counts against a cap. */
    public long clockCorrectionMillis() {
        return correction.millis();
    }

    /** Under which ids are hashed. */
    @Nullable
    String key() {
        return key;
    }

    @Nullable
    StoreReader reader() {
        return reader;
    }

    /** By the catalog of the latest seal. Without any, no request needs more than its first choice of id. */
    boolean hasAudiences() {
        return hasAudiences;
    }

    /** It need not be the last one fetched, since a rebuild ends with the catalog that was in force before it. */
    private void goBy(Lists inForce) {
        boolean hasAny = !inForce.audienceByList.isEmpty();
        if (hasAny != hasAudiences) {
            hasAudiences = hasAny;
        }
    }

    /** Null if that catalog has yet to be fetched. */
    User.@Nullable Audiences audiencesUnder(Seal seal) {
        return listsUnder(seal);
    }

    private @Nullable Lists listsUnder(Seal seal) {
        Lists known = lists;
        if (known == null || known.digest != seal.catalogDigest()) {
            known = listsBefore;
        }
        return known != null && known.digest == seal.catalogDigest() ? known : null;
    }

    /** Returns whether the seal may be believed. */
    boolean heard(@Nullable Seal seal, StoreReader from) {
        if (seal == null || !renewals.vouchFor(seal.madeNanos(), System.nanoTime())) {
            return false;
        }
        soundUntilNanos = System.nanoTime() + StoreReader.PATIENCE.toNanos();
        correction.hear(seal.wallMillis(), System.currentTimeMillis(), System.nanoTime());
        Lists named = listsUnder(seal);
        if (named != null) {
            goBy(named);
        } else if (System.nanoTime() - catalogDueNanos >= 0) {
            catalogDueNanos = System.nanoTime() + LOST_NANOS;
            var _ = CompletableFuture.completedFuture(from)
                    .thenComposeAsync(StoreReader::catalog, from.thread())
                    .thenAccept(bytes -> {
                        Lists fetched = Lists.of(Catalog.decode(bytes));
                        if (!fetched.equals(lists)) {
                            listsBefore = lists;
                            lists = fetched;
                        }
                        goBy(fetched);
                    })
                    .whenComplete((_, _) -> catalogDueNanos = System.nanoTime());
        }
        return true;
    }

    /** Returns when the fleet file names another, or it has stopped answering. */
    private void keepOpen(Place place, Node<BidderConfig> node) {
        for (boolean dials = true; dials; ) {
            try (StoreReader opened = place.store == null
                    ? new OwnStoreReader(node.certificate(), place.address, place.node)
                    : new Valkey(place.store)) {
                try {
                    dials = probe(opened, place, node);
                } finally {
                    reader = null; // Before it is closed, so that it gets no more questions.
                }
            }
        }
    }

    /** Returns whether to dial again at once. */
    private boolean probe(StoreReader opened, Place place, Node<BidderConfig> node) {
        CompletableFuture<Owner> owner = askOwner(opened);
        requireOwn(owner, node);
        reader = opened;
        long patienceNanos = MOST_UNSEALED_NANOS + ThreadLocalRandom.current().nextLong(MOST_UNSEALED_NANOS);
        long sealedNanos = System.nanoTime();
        for (int warming = WARMING_PROBES, failures = 0; placeOf(node).equals(Optional.of(place)); ) {
            key = Objects.requireNonNull(node.fleet().userKey()).text();
            // In a cluster, the server that has the owner's key may be down while the others are of use.
            if (owner.isDone()) {
                requireOwn(owner, node);
                owner = askOwner(opened);
            }
            long[] users = ThreadLocalRandom.current().longs(2).toArray();
            boolean answered = CompletableFuture.completedFuture(users)
                    .thenComposeAsync(
                            some -> opened.lookUp(some, some.length, (_, _, seal) -> heard(seal, opened))
                                    .handle((_, failure) -> failure == null),
                            opened.thread())
                    .completeOnTimeout(false, LOST_NANOS, TimeUnit.NANOSECONDS)
                    .join();
            failures = answered ? 0 : failures + 1;
            if (failures == MOST_FAILURES && place.store != null) {
                return false;
            }
            if (isSound()) {
                sealedNanos = System.nanoTime();
                noteUnsealed(false);
            } else if (System.nanoTime() - sealedNanos > patienceNanos) {
                noteUnsealed(true);
                return true;
            }
            boolean warms = isSound() && warming > 0;
            warming -= warms ? 1 : 0;
            LockSupport.parkNanos(PROBE_GAP.toNanos() / (warms ? 100 : 1));
        }
        return false;
    }

    private void noteUnsealed(boolean isUnsealed) {
        if (isUnsealed && !saidUnsealed) {
            LOG.warn(
                    "The store of users has no seal, so the campaigns that need it do not bid. It is dialled anew until it has one");
        } else if (saidUnsealed && !isUnsealed) {
            LOG.info("The store of users is sealed again");
        }
        saidUnsealed = isUnsealed;
    }

    private static CompletableFuture<Owner> askOwner(StoreReader opened) {
        return CompletableFuture.completedFuture(opened)
                .thenComposeAsync(StoreReader::owner, opened.thread())
                .exceptionally(_ -> Owner.NOBODY)
                .completeOnTimeout(Owner.NOBODY, LOST_NANOS, TimeUnit.NANOSECONDS);
    }

    /** Under the same user key, another fleet's seals would vouch for profiles that have none of this one's wins. */
    private static void requireOwn(CompletableFuture<Owner> owner, Node<BidderConfig> node) {
        if (!owner.join().admits(Owner.of(node.fleet()))) {
            throw new IllegalStateException("it is fed by another fleet, that of "
                    + owner.join().marks().getFirst());
        }
    }

    private static Optional<Place> placeOf(Node<BidderConfig> node) {
        FleetConfig fleet = node.fleet();
        String region = node.self().region();
        return fleet.profilesIn(region)
                .map(feeder -> new Place(
                        feeder.name(),
                        fleet.route(node.self(), feeder.linkAddress()),
                        fleet.region(region).profileStore()));
    }
}
