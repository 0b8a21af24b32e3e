package org.tamberlane.profiles;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.Store;

/** Brings a store from wherever it stands up to the ledger, a batch at a time. After an exception, start another, unless it only says that the store is full. */
final class Feeder {
    /** While there is more to load, the ledger's leaders are asked no more often. */
    private static final Duration RENEWAL = Duration.ofMillis(200);

    /** How many steps the sweep takes with a batch while a list waits for room, and for how long at most. */
    private static final int HURRIED_STEPS = 16;

    private static final Duration HURRIED_SWEEP = Duration.ofMillis(50);

    /** How often {@link Held} is noted while the lists stay the same. */
    private static final long NOTE_HELD_MILLIS = 10_000;

    /** The ledger. */
    interface Source {
        Batch ask(Ask ask) throws IOException, InterruptedException;

        /** To every node. */
        void report(Ask report);
    }

    private record Rewritten(long[] users, byte[][] profiles) {}

    private final String region;
    private final Source ledger;
    private final Store store;
    private final ErasureFile erasures;
    private final LastCatalog last;
    private final Supplier<List<String>> exchanges;
    private final HeldFile heldFile;
    private Held held;
    private long digestWhenHeld;
    private Room room;
    private Backlog backlog = new Backlog();

    /** Apart from the backlog's additions, and those that had no room. */
    private Progress progress;

    private Catalog inForce;
    private Catalog ofLedger = Catalog.EMPTY;
    private long sealedUntilNanos = System.nanoTime();
    private long renewAtNanos = System.nanoTime();

    /** No addition in the store is from other books than this epoch's. */
    private long epochOfAdditions;

    /** A store that is being built gets its additions with its wins. */
    private boolean isBuilt;

    /** The last try to renew the seal worked. Until one does, the backlog waits. */
    private boolean wasRenewed;

    /** Until then, seals of another feeder may vouch for any list. */
    private boolean hasWritten;

    /** @param exchanges the names of all that the fleet file lists */
    Feeder(
            String region,
            Source ledger,
            Store store,
            ErasureFile erasures,
            LastCatalog last,
            HeldFile heldFile,
            Supplier<List<String>> exchanges)
            throws IOException {
        this.region = region;
        this.ledger = ledger;
        this.store = store;
        this.erasures = erasures;
        this.last = last;
        this.heldFile = heldFile;
        held = heldFile.read();
        this.exchanges = exchanges;
        Progress stored = store.progress();
        room = new Room(store, stored.dropped());
        progress = stored.withDropped(Map.of());
        isBuilt = !progress.equals(Progress.NONE);
        epochOfAdditions = progress.epoch();
        inForce = store.catalog().sharedWith(last.read()).loadedBefore(progress.serial(), Catalog.EMPTY);
    }

    long sealedUntilNanos() {
        return sealedUntilNanos;
    }

    /** Applies one batch, and returns whether more is waiting. */
    boolean feed() throws IOException, InterruptedException {
        long askedNanos = System.nanoTime();
        boolean renews = askedNanos - renewAtNanos >= 0;
        if (renews && sealedUntilNanos - askedNanos > 0) {
            ledger.report(ask(Ask.Kind.REPORT, stored(progress), 0));
        }
        boolean readsBacklog = !renews && wasRenewed && !backlog.isEmpty();
        Batch batch = ledger.ask(
                readsBacklog
                        ? ask(Ask.Kind.MORE, progress.atFirstShardRow(backlog.firstRow(0)), Backlog.MOST_ADDITIONS)
                        : ask(renews ? Ask.Kind.LATEST : Ask.Kind.MORE, progress, 0));
        if (!erasures.isKnownTo(batch.next().epoch())) {
            return false; // Those books may lack erasures until the keeper has handed them in.
        }
        if (batch.next().epoch() != progress.epoch()) {
            readsBacklog = false;
            isBuilt = false;
            backlog.clear();
            room = new Room(store, Map.of());
        }
        Catalog told = Objects.requireNonNullElse(batch.catalog(), ofLedger);
        // The backlog's batch brings no wins, so it ends no cap's growth.
        ofLedger = readsBacklog ? new Catalog(told.items(), ofLedger.partial(), told.live()) : told;
        if (batch.next().epoch() != epochOfAdditions) {
            dropAdditions();
            epochOfAdditions = batch.next().epoch();
        }
        boolean seals = renews && batch.hasAllWins();
        Backlog before = backlog.copy();
        long fromRow = batch.next().epoch() != progress.epoch()
                ? 0
                : readsBacklog ? backlog.firstRow(0) : progress.firstShardRow();
        try {
            apply(
                    room.fit(
                            readsBacklog ? backlogOf(batch) : withoutBacklog(batch),
                            ofLedger,
                            addition -> held.has(addition, batch.next().epoch(), fromRow)),
                    renews,
                    seals ? askedNanos + Seal.LIFE.toNanos() : sealedUntilNanos);
        } catch (Store.FullException e) {
            // Only the sweep can make room.
            backlog = before;
            wasRenewed = false;
            Progress stood = batch.next().epoch() == progress.epoch() ? progress : Progress.NONE;
            apply(batch.with(stood, List.of(), List.of()), true, askedNanos);
            throw e;
        }
        isBuilt |= seals;
        wasRenewed = renews ? seals : wasRenewed;
        boolean hasMore = !batch.hasAllWins()
                || !backlog.isEmpty()
                || (!inForce.equals(ofLedger) && room.waitingList() == 0)
                || !inForce.partial().keys().isEmpty();
        if (!hasMore || (!renews && !wasRenewed && batch.hasAllWins())) {
            renewAtNanos = System.nanoTime();
        } else if (renews) {
            renewAtNanos = System.nanoTime() + RENEWAL.toNanos();
        }
        return hasMore;
    }

    private Batch withoutBacklog(Batch batch) {
        return isBuilt
                ? batch.with(
                        batch.next(),
                        backlog.passOver(
                                batch.impressions(),
                                progress.firstShardRow(),
                                batch.next().firstShardRow()),
                        batch.members())
                : batch;
    }

    /** It keeps its erasures, which its additions may follow. */
    private Batch backlogOf(Batch batch) {
        return batch.with(
                batch.next().withWinsOf(progress),
                backlog.take(batch.impressions(), batch.next().firstShardRow()),
                batch.members());
    }

    /** Another feeder goes on from the backlog's first row. */
    private Progress stored(Progress reached) {
        return reached.atFirstShardRow(Math.min(reached.firstShardRow(), backlog.firstRow(reached.firstShardRow())))
                .withDropped(room.dropped());
    }

    /** Only the sweep makes room for a list that waits. */
    private long[] usersToSweep() throws IOException, InterruptedException {
        long untilNanos = System.nanoTime() + HURRIED_SWEEP.toNanos();
        var users = new LongArrayList(store.someUsers());
        for (int step = 1;
                room.waitingList() != 0 && step < HURRIED_STEPS && System.nanoTime() - untilNanos < 0;
                step++) {
            users.addElements(users.size(), store.someUsers());
        }
        return users.toLongArray();
    }

    /**
     * A new epoch is fed from the start, and its books may lack additions that the store has. The store's progress stays at none
     * until all are gone, so a node that dies meanwhile does this again.
     */
    private void dropAdditions() throws IOException {
        if (ofLedger.live().isEmpty()) {
            return;
        }
        LongPredicate isLive = ofLedger.liveByList()::containsKey;
        progress = Progress.NONE;
        sealedUntilNanos = System.nanoTime();
        var unsealed = new Store.State(progress, Catalog.EMPTY, new Seal(0, 0, 0, false), sealedUntilNanos);
        store.tidy(new long[0], new byte[0][], unsealed);
        store.visitUsers(users -> {
            Rewritten changed = rewrite(users, (_, profile) -> Changes.withoutLists(profile, isLive));
            store.tidy(changed.users, changed.profiles, unsealed);
        });
    }

    /** Returns those that differ from the stored ones. */
    private Rewritten rewrite(long[] users, BiFunction<Long, byte[], byte[]> change) throws IOException {
        byte[][] profiles = store.read(users);
        int changed = 0;
        for (int i = 0; i < users.length; i++) {
            byte[] profile = change.apply(users[i], profiles[i]);
            if (!Arrays.equals(profile, profiles[i])) {
                users[changed] = users[i];
                profiles[changed++] = profile;
            }
        }
        return new Rewritten(Arrays.copyOf(users, changed), Arrays.copyOf(profiles, changed));
    }

    private void apply(Batch batch, boolean tidies, long untilNanos) throws IOException, InterruptedException {
        // Bidders go by the old catalog until this batch is written, so its lists stay until the next.
        var listsInUse = new LongOpenHashSet();
        Stream.concat(inForce.items().stream(), ofLedger.items().stream()).forEach(item -> listsInUse.add(item.list()));
        if (room.waitingList() != 0) {
            listsInUse.remove(room.waitingList());
        }
        var changes = new Changes(
                batch,
                tidies ? usersToSweep() : new long[0],
                list -> !hasWritten || listsInUse.contains(list),
                ofLedger);
        if (!batch.erasures().isEmpty()) {
            changes.eraseWithin(
                    exchanges.get().stream().map(UserHasher::scopeOf).toList());
        }
        pruneOtherIds(changes);
        Rewritten changed = rewrite(changes.users(), changes::applyTo);
        changes.droppedMillisByList().forEach(room::noteDropped);
        Catalog catalog = ofLedger.loadedBefore(
                batch.next().serial(),
                batch.next().epoch() == progress.epoch() ? inForce.at(batch.wallMillis()) : Catalog.EMPTY);
        Progress stored = stored(batch.next());
        Catalog marked = catalog.lackingMembersOf(
                list -> stored.dropped().containsKey(list) || backlog.isLate(list, batch.wallMillis()));
        long digest = marked.digest();
        var seal = new Seal(
                batch.fingerprint(),
                digest,
                batch.wallMillis(),
                batch.mayLackErasures(),
                System.nanoTime(),
                !catalog.partial().keys().isEmpty());
        // Even a write that fails may bring it into force.
        if (!hasWritten || !catalog.equals(inForce)) {
            last.write(catalog);
        }
        var state = new Store.State(stored, marked, seal, untilNanos);
        if (batch.impressions().isEmpty() && batch.members().isEmpty()) {
            store.tidy(changed.users, changed.profiles, state);
        } else {
            store.write(changed.users, changed.profiles, state);
        }
        progress = batch.next();
        inForce = catalog;
        hasWritten = true;
        sealedUntilNanos = untilNanos;
        if (batch.hasAllWins()
                && backlog.isEmpty()
                && batch.wallMillis() > 0
                && !catalog.live().isEmpty()) {
            noteHeld(stored, digest, batch.wallMillis());
        }
    }

    /** Later additions come after the same uploads in a rebuild as they did here, so a note may be some seconds old. */
    private void noteHeld(Progress stored, long digest, long wallMillis) {
        if (digest != digestWhenHeld || Math.abs(wallMillis - held.wallMillis()) >= NOTE_HELD_MILLIS) {
            held = new Held(
                    stored.epoch(),
                    stored.firstShardRow(),
                    wallMillis,
                    stored.dropped().keySet());
            digestWhenHeld = digest;
            heldFile.write(held);
        }
    }

    /** This is written first, since an erased user's links are all that leads to their wins under other ids. */
    private void pruneOtherIds(Changes changes) throws IOException {
        long[] erased = changes.erasedUsers();
        byte[][] ofErased = store.read(erased);
        var linked = new LongOpenHashSet();
        for (int i = 0; i < erased.length; i++) {
            linked.addAll(changes.followLinks(erased[i], ofErased[i]));
        }
        if (!linked.isEmpty()) {
            long[] others = linked.toLongArray();
            byte[][] profiles = store.read(others);
            Arrays.setAll(profiles, i -> changes.pruned(others[i], profiles[i]));
            store.prune(others, profiles);
        }
    }

    private Ask ask(Ask.Kind kind, Progress from, int mostWins) {
        return new Ask(
                ThreadLocalRandom.current().nextLong(),
                kind,
                region,
                from,
                ofLedger.digest(),
                List.of(),
                Format.NEWEST,
                List.of(),
                false,
                mostWins,
                room.fullLists());
    }
}
