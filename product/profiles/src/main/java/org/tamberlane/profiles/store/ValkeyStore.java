package org.tamberlane.profiles.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lettuce.core.KeyScanCursor;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanCursor;
import io.lettuce.core.ScriptOutputType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.node.config.StoreConfig;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;

/**
 * Feeds {@link Valkey}. Each write to a bucket replaces a random token, and needs the one before. So after a flush, a failover
 * or a start from an old file, nothing is written and no seal is renewed until the feed has gone back to what the bucket has.
 */
public final class ValkeyStore implements Store {

    /** A look-up waits for one command, which this keeps to a fraction of a millisecond. */
    private static final int USERS_PER_COMMAND = 128;

    /** The client ends each command far sooner, unless it has lost it. */
    private static final long LOST_SECONDS = 10;

    /** So long after its last batch, a node still keeps others from feeding its store. */
    private static final Duration TENURE = Duration.ofSeconds(10);

    /** The second key is the owner's. It answers with the node that has the store, or with nothing if the owner has just changed. */
    private static final String CLAIM = """
            if (redis.call('GET', KEYS[2]) or '') ~= ARGV[3] then return '' end
            local feeder = redis.call('GET', KEYS[1])
            if feeder and feeder ~= ARGV[1] then return feeder end
            redis.call('DEL', KEYS[1])
            redis.call('SET', KEYS[1], ARGV[1], 'PX', ARGV[2])
            redis.call('SET', KEYS[2], ARGV[4])
            return ARGV[1]
            """;

    /**
     * The first keys are the token and the count of profiles. A full server refuses a script's first write if that takes memory, and
     * none after a {@code DEL}.
     */
    private static final String WRITE = """
            if (redis.call('GET', KEYS[1]) or '') ~= ARGV[#ARGV] then
              return redis.error_reply('the store was emptied, failed over or written by another node')
            end
            if redis.pcall('SET', KEYS[1], ARGV[1]).err then
              redis.call('DEL', KEYS[1])
              redis.call('SET', KEYS[1], ARGV[1])
              if needsRoom then return 0 end
            end
            local gained = 0
            for i = 3, #KEYS do
              local key, stays = KEYS[i], ARGV[i] ~= ''
              if #key == #KEYS[1] - #'token' + 8 then gained = gained + (stays and 1 or 0) - redis.call('EXISTS', key) end
              if stays then redis.call('SET', key, ARGV[i]) else redis.call('DEL', key) end
            end
            if ARGV[2] ~= '' then
              redis.call('SET', KEYS[2], ARGV[2])
            elseif gained ~= 0 and redis.call('EXISTS', KEYS[2]) == 1 then
              redis.call('INCRBY', KEYS[2], gained)
            end
            if #ARGV > #KEYS + 1 then redis.call('PEXPIREAT', KEYS[#KEYS], ARGV[#KEYS + 1]) end
            local now = redis.call('TIME')
            return now[1] * 1000 + math.floor(now[2] / 1000)
            """;

    private static final String WRITE_IF_ROOM = "local needsRoom = true\n" + WRITE;
    private static final String WRITE_ANYWAY = "local needsRoom = false\n" + WRITE;

    /** A rebuild waits until no canary has gone for this long, since a deletion that goes on would take its first profiles. */
    private static final Duration QUIET = Duration.ofSeconds(3);

    private final Valkey valkey;
    private final byte[] feeder;
    private final Owner fleet;
    private final List<Bucket> buckets = new ArrayList<>();
    private ScanCursor cursor = ScanCursor.INITIAL;
    private int nextChecked;
    private volatile boolean lackedRoom;
    private @Nullable Catalog written;

    private final class Bucket {
        final int number;
        volatile byte[] token;

        /** Its server's clock less ours, or a little less. Our wall clock and its own need not agree. */
        volatile long clockLeadMillis;

        Bucket(int number, byte[] token) {
            this.number = number;
            this.token = token;
        }

        /** A value after those of the keys is when the last key expires. */
        CompletableFuture<Void> write(String script, List<byte[]> keys, List<byte[]> values) {
            return write(script, Valkey.NOTHING, keys, values);
        }

        CompletableFuture<Void> setCount(long profiles) {
            return write(
                    WRITE_ANYWAY, Long.toString(profiles).getBytes(US_ASCII), new ArrayList<>(), new ArrayList<>());
        }

        private CompletableFuture<Void> write(String script, byte[] count, List<byte[]> keys, List<byte[]> values) {
            keys.addFirst(valkey.key(number, Valkey.COUNT));
            values.addFirst(count);
            byte[] next = UUID.randomUUID().toString().getBytes(US_ASCII);
            keys.addFirst(valkey.key(number, Valkey.TOKEN));
            values.addFirst(next);
            values.add(token);
            token = next;
            return valkey.commands
                    .<Long>eval(
                            script,
                            ScriptOutputType.INTEGER,
                            keys.toArray(byte[][]::new),
                            values.toArray(byte[][]::new))
                    .toCompletableFuture()
                    .thenAccept(serverMillis -> {
                        if (serverMillis == 0) {
                            lackedRoom = true;
                        } else {
                            clockLeadMillis = serverMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
                        }
                    });
        }
    }

    /** @param feeder tells this node from every other, of any fleet */
    public ValkeyStore(StoreConfig config, String feeder, Owner fleet) throws IOException, InterruptedException {
        this.fleet = fleet;
        this.feeder = feeder.getBytes(UTF_8);
        valkey = new Valkey(config);
        try {
            claim();
            while (isLosingKeys()) {
                Thread.sleep(QUIET);
            }
            dropStaleCounts();
            var _ = isShort();
            for (int number = 0; number < valkey.buckets(); number++) {
                var bucket = new Bucket(number, await(valkey.get(number, Valkey.TOKEN)));

                await(bucket.write(WRITE_ANYWAY, new ArrayList<>(), new ArrayList<>()));
                buckets.add(bucket);
            }
            countProfiles();
        } catch (IOException | InterruptedException | RuntimeException e) {
            valkey.close();
            throw e;
        }
    }

    @Override
    public Progress progress() throws IOException {
        List<Progress> each = new ArrayList<>();
        for (Bucket bucket : buckets) {
            byte[] bytes = await(valkey.get(bucket.number, Valkey.PROGRESS));
            each.add(bytes.length == 0 ? Progress.NONE : decode(bytes));
        }
        return each.stream().reduce(Progress::least).orElseThrow();
    }

    /** 0.3.0-beta.2 wrote no flag and left no entry for an erasure, so its store is given them all again. */
    private static Progress decode(byte[] bytes) {
        var in = new WireReader(bytes);
        Progress stored = Progress.read(in);
        return in.atEnd() ? new Progress(stored.epoch(), stored.winRows(), 0, stored.serial(), stored.page()) : stored;
    }

    @Override
    public Catalog catalog() throws IOException {
        byte[] bytes = await(valkey.catalog());
        return bytes.length == 0 ? Catalog.EMPTY : Catalog.decode(bytes);
    }

    @Override
    public byte[][] read(long[] users) throws IOException {
        var profiles = new byte[users.length][];
        inSmallCommands(
                users,
                (_, places) -> valkey.lookUp(
                        places.intStream().mapToLong(place -> users[place]).toArray(),
                        places.size(),
                        (i, profile, _) -> profiles[places.getInt(i)] = profile));
        return profiles;
    }

    @Override
    public void write(long[] users, byte[][] profiles, State state) throws IOException {
        writeBy(WRITE_IF_ROOM, users, profiles, state);
    }

    @Override
    public void tidy(long[] users, byte[][] profiles, State state) throws IOException {
        writeBy(WRITE_ANYWAY, users, profiles, state);
    }

    private void writeBy(String script, long[] users, byte[][] profiles, State state) throws IOException {
        claim();
        lackedRoom = false;
        inSmallCommands(
                users,
                (bucket, places) -> bucket.write(
                        script,
                        new ArrayList<>(places.intStream()
                                .mapToObj(place -> valkey.key(users[place]))
                                .toList()),
                        new ArrayList<>(places.intStream()
                                .mapToObj(place -> profiles[place])
                                .toList())));
        if (lackedRoom) {
            throw new FullException();
        }
        await(CompletableFuture.allOf(
                buckets.stream().map(bucket -> write(bucket, state)).toArray(CompletableFuture<?>[]::new)));
        written = state.catalog();
    }

    @Override
    public long[] someUsers() throws IOException, InterruptedException {
        nextChecked = (nextChecked + 1) % buckets.size();
        LossCheck.Finding finding = await(LossCheck.run(valkey, nextChecked, false));
        if (finding != LossCheck.Finding.WHOLE) {
            // This takes the other buckets' seals too, if they have lost keys.
            if (isLosingKeys() || finding == LossCheck.Finding.LOSING) {
                Thread.sleep(QUIET);
            }
            throw new IOException("the store has lost keys, and must be rebuilt");
        }
        if (isShort()) {
            throw new IOException("the store has lost keys, and must be rebuilt");
        }
        KeyScanCursor<byte[]> page =
                await(valkey.commands.scan(cursor, ScanArgs.Builder.limit(500)).toCompletableFuture());
        cursor = page.isFinished() ? ScanCursor.INITIAL : page;
        return page.getKeys().stream().flatMapToLong(valkey::userOf).toArray();
    }

    @Override
    public void close() {
        valkey.close();
    }

    /** The tokens keep two feeders from doing harm, and this from undoing each other's work. */
    private void claim() throws IOException {
        Owner owner = await(valkey.owner());
        if (!owner.admits(fleet)) {
            throw new ForeignException(owner.marks().getFirst());
        }
        byte[][] keys = {valkey.key(0, Valkey.FEEDER), valkey.key(0, Valkey.OWNER)};
        byte[] millis = Long.toString(TENURE.toMillis()).getBytes(US_ASCII);
        byte[] holder = await(valkey.commands
                .<byte[]>eval(CLAIM, ScriptOutputType.VALUE, keys, feeder, millis, owner.encode(), fleet.encode())
                .toCompletableFuture());
        if (holder.length == 0) {
            throw new IOException("the store has just been emptied, or taken by another node");
        }
        if (!Arrays.equals(holder, feeder)) {
            throw new IOException("the store is fed by " + new String(holder, UTF_8)
                    + "; each region of each fleet needs a store of its own, and one profiles node");
        }
    }

    private boolean isShort() throws IOException {
        return await(IntStream.range(0, valkey.buckets())
                .mapToObj(number -> LossCheck.isShort(valkey, number))
                .reduce((one, other) -> one.thenCombine(other, Boolean::logicalOr))
                .orElseThrow());
    }

    /** An older release may have fed the store since it was counted. */
    private void dropStaleCounts() throws IOException {
        for (int number = 0; number < valkey.buckets(); number++) {
            if (!isOfCountingFeeder(await(valkey.get(number, Valkey.PROGRESS)))) {
                var _ = await(
                        valkey.commands.del(valkey.key(number, Valkey.COUNT)).toCompletableFuture());
            }
        }
    }

    /** Such a feeder ends its progress in a second flag. */
    private static boolean isOfCountingFeeder(byte[] progress) {
        if (progress.length == 0) {
            return false;
        }
        var in = new WireReader(progress);
        var _ = Progress.read(in);
        if (!in.atEnd()) {
            var _ = in.flag();
        }
        return !in.atEnd();
    }

    /** For the buckets that are new, have lost some, or were fed by an older release. */
    private void countProfiles() throws IOException {
        List<Bucket> uncounted = new ArrayList<>();
        for (Bucket bucket : buckets) {
            if (await(valkey.get(bucket.number, Valkey.COUNT)).length == 0) {
                uncounted.add(bucket);
            }
        }
        var counts = new long[buckets.size()];
        for (ScanCursor next = ScanCursor.INITIAL; !uncounted.isEmpty() && !next.isFinished(); ) {
            claim();
            KeyScanCursor<byte[]> page = await(
                    valkey.commands.scan(next, ScanArgs.Builder.limit(10_000)).toCompletableFuture());
            page.getKeys().stream().flatMapToLong(valkey::userOf).forEach(user -> counts[valkey.bucketOf(user)]++);
            next = page;
        }
        for (Bucket bucket : uncounted) {
            await(bucket.setCount(counts[bucket.number]));
        }
    }

    private boolean isLosingKeys() throws IOException {
        boolean isLosing = false;
        for (int number = 0; number < valkey.buckets(); number++) {
            isLosing |= await(LossCheck.run(valkey, number, buckets.isEmpty())) == LossCheck.Finding.LOSING;
        }
        return isLosing;
    }

    private CompletableFuture<?> write(Bucket bucket, State state) {
        var progress = new WireWriter();
        Progress.write(progress, state.progress());
        long expiryMillis = TimeUnit.NANOSECONDS.toMillis(state.sealedUntilNanos()) + bucket.clockLeadMillis;
        var keys = new ArrayList<>(
                List.of(valkey.key(bucket.number, Valkey.PROGRESS), valkey.key(bucket.number, Valkey.SEAL)));
        var values = new ArrayList<>(List.of(
                progress.flag(true).flag(true).toBytes(),
                state.seal().encode(),
                Long.toString(expiryMillis).getBytes(US_ASCII)));
        if (bucket.number == 0 && !state.catalog().equals(written)) {
            keys.addFirst(valkey.key(0, Valkey.CATALOG));
            values.addFirst(state.catalog().encode());
        }
        return bucket.write(WRITE_ANYWAY, keys, values);
    }

    /** Few are under way at a time, since a server runs all that one connection has sent before it turns to a bidder's. */
    private void inSmallCommands(long[] users, BiFunction<Bucket, IntList, CompletableFuture<?>> command)
            throws IOException {
        List<CompletableFuture<?>> underWay = new ArrayList<>();
        int usersUnderWay = 0;
        for (Map.Entry<Integer, IntArrayList> bucket :
                valkey.placesByBucket(users, users.length).entrySet()) {
            IntArrayList places = bucket.getValue();
            for (int from = 0; from < places.size(); from += USERS_PER_COMMAND) {
                IntList some = places.subList(from, Math.min(from + USERS_PER_COMMAND, places.size()));
                underWay.add(command.apply(buckets.get(bucket.getKey()), some));
                usersUnderWay += some.size();
                if (usersUnderWay >= 2 * USERS_PER_COMMAND) {
                    await(CompletableFuture.allOf(underWay.toArray(CompletableFuture<?>[]::new)));
                    underWay.clear();
                    usersUnderWay = 0;
                }
            }
        }
        await(CompletableFuture.allOf(underWay.toArray(CompletableFuture<?>[]::new)));
    }

    private static <T> T await(CompletableFuture<T> answer) throws IOException {
        try {
            return answer.copy().orTimeout(LOST_SECONDS, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        }
    }
}
