package org.tamberlane.profiles.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.cluster.SlotHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
            if gained ~= 0 and redis.call('EXISTS', KEYS[2]) == 1 then redis.call('INCRBY', KEYS[2], gained) end
            if #ARGV > #KEYS + 1 then redis.call('PEXPIREAT', KEYS[#KEYS], ARGV[#KEYS + 1]) end
            local now = redis.call('TIME')
            return now[1] * 1000 + math.floor(now[2] / 1000)
            """;

    private static final String WRITE_IF_ROOM = "local needsRoom = true\n" + WRITE;
    private static final String WRITE_ANYWAY = "local needsRoom = false\n" + WRITE;

    /** A rebuild waits until no canary has gone for this long, since a deletion that goes on would take its first profiles. */
    private static final Duration QUIET = Duration.ofSeconds(3);

    private static final Duration ADDRESS_CHECKS_GAP = Duration.ofSeconds(5);

    /** The next seal waits for that check, so one that takes longer is passed over. */
    private static final long ADDRESS_CHECK_MILLIS = 200;

    private static final String LOST_KEYS = "the store has lost keys, and must be rebuilt";

    /** A token ends with the sweep's place, so that the next feeder goes on from there. */
    private static final Pattern SWEPT = Pattern.compile(" (\\d{1,3}) (\\d+)$");

    private final Valkey valkey;
    private final Servers servers;
    private final byte[] feeder;
    private final Owner fleet;
    private final List<Bucket> buckets = new ArrayList<>();

    /** Those that are no profiles. */
    private final Set<ByteBuffer> ownKeys = new HashSet<>();

    /** In a cluster, only the keys in these are counted. */
    private final IntSet slots = new IntOpenHashSet();

    private long addressCheckedNanos = System.nanoTime();
    private Servers.Place swept = Servers.Place.START;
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

        /** An empty value deletes them. */
        CompletableFuture<Void> set(byte[] value, String... names) {
            return write(
                    WRITE_ANYWAY,
                    new ArrayList<>(Stream.of(names)
                            .map(name -> valkey.key(number, name))
                            .toList()),
                    new ArrayList<>(Collections.nCopies(names.length, value)));
        }

        /** A value after those of the keys is when the last key expires. */
        CompletableFuture<Void> write(String script, List<byte[]> keys, List<byte[]> values) {
            keys.addFirst(valkey.key(number, Valkey.COUNT));
            values.addFirst(Valkey.NOTHING);
            byte[] next = (UUID.randomUUID() + " " + swept.bucket() + " " + swept.cursor()).getBytes(US_ASCII);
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
        servers = new Servers(valkey);
        try {
            claim();
            while (isLosingKeys()) {
                Thread.sleep(QUIET);
            }
            Matcher place = SWEPT.matcher(new String(await(valkey.get(0, Valkey.TOKEN)), US_ASCII));
            if (place.find()) {
                swept = new Servers.Place(Integer.parseInt(place.group(1)) % valkey.buckets(), place.group(2));
            }
            boolean hasLostKeys = surpluses().contains(-1L);
            for (int number = 0; number < valkey.buckets(); number++) {
                var bucket = new Bucket(number, await(valkey.get(number, Valkey.TOKEN)));
                await(bucket.set(Valkey.NOTHING));
                buckets.add(bucket);
                LossCheck.ownKeys(valkey, number).map(ByteBuffer::wrap).forEach(ownKeys::add);
                slots.add(SlotHash.getSlot(valkey.key(number, Valkey.TOKEN)));
            }
            if (hasLostKeys || hasLostPruning()) {
                empty();
            }
            requireExactCount();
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
            each.add(bytes.length == 0 ? Progress.NONE : Progress.decode(bytes));
        }
        return each.stream().reduce(Progress::least).orElseThrow();
    }

    @Override
    public Catalog catalog() throws IOException {
        byte[] bytes = await(valkey.catalog());
        return bytes.length == 0 ? Catalog.EMPTY : Catalog.decode(bytes);
    }

    @Override
    public Memory memory() throws IOException {
        return servers.memory();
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

    /** Each bucket then notes it, so that one which goes back to before it can be told from the rest. */
    @Override
    public void prune(long[] users, byte[][] profiles) throws IOException {
        writeProfiles(WRITE_ANYWAY, users, profiles);
        byte[] mark = UUID.randomUUID().toString().getBytes(US_ASCII);
        onEachBucket(bucket -> bucket.set(mark, Valkey.PRUNED));
    }

    private void writeBy(String script, long[] users, byte[][] profiles, State state) throws IOException {
        writeProfiles(script, users, profiles);
        onEachBucket(bucket -> write(bucket, state));
        written = state.catalog();
    }

    private void writeProfiles(String script, long[] users, byte[][] profiles) throws IOException {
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
            throw new FullException("its maxmemory");
        }
    }

    @Override
    public long[] someUsers() throws IOException, InterruptedException {
        requireSameAddress();
        nextChecked = (nextChecked + 1) % buckets.size();
        LossCheck.Finding finding = await(LossCheck.run(valkey, nextChecked));
        if (finding != LossCheck.Finding.WHOLE) {
            // This takes the other buckets' seals too, if they have lost keys.
            if (isLosingKeys() || finding == LossCheck.Finding.LOSING) {
                Thread.sleep(QUIET);
            }
            throw new IOException(LOST_KEYS);
        }
        Servers.Page page = servers.scan(swept, 500);
        swept = page.next();
        requireExactCount();
        if (page.keys().stream()
                .anyMatch(this::isCountedStranger)) { // The count is right, so it stands in for a profile.
            unseal();
            throw new IOException(LOST_KEYS);
        }
        return usersIn(page.keys());
    }

    @Override
    public void visitUsers(UserVisitor visitor) throws IOException {
        servers.visitAll(keys -> visitor.visit(usersIn(keys)));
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

    /** Bidders that dial anew would otherwise find a store that nobody feeds. */
    private void requireSameAddress() throws IOException {
        if (System.nanoTime() - addressCheckedNanos < ADDRESS_CHECKS_GAP.toNanos()) {
            return;
        }
        addressCheckedNanos = System.nanoTime();
        byte[] token = buckets.getFirst().token;
        byte[] found = await(valkey.getAnew(Valkey.TOKEN)
                .exceptionally(_ -> token)
                .completeOnTimeout(token, ADDRESS_CHECK_MILLIS, TimeUnit.MILLISECONDS));
        if (!Arrays.equals(found, token)) {
            throw new IOException("the store was emptied, or its address now leads to another server");
        }
    }

    private void requireExactCount() throws IOException {
        List<Long> surpluses = surpluses();
        if (surpluses.contains(-1L)) {
            throw new IOException(LOST_KEYS);
        }
        if (surpluses.stream().anyMatch(surplus -> surplus > 0)) {
            throw new IOException(
                    "the store has keys that this node did not write, and each could hide a lost profile; "
                            + "delete them, or give the region a store of its own");
        }
    }

    private List<Long> surpluses() throws IOException {
        List<CompletableFuture<Long>> counts = IntStream.range(0, valkey.buckets())
                .mapToObj(number -> LossCheck.surplus(valkey, number))
                .toList();
        await(CompletableFuture.allOf(counts.toArray(CompletableFuture<?>[]::new)));
        return counts.stream().map(CompletableFuture::join).toList();
    }

    private boolean isCountedStranger(byte[] key) {
        return valkey.userOf(key).findAny().isEmpty()
                && !ownKeys.contains(ByteBuffer.wrap(key))
                && (buckets.size() == 1 || slots.contains(SlotHash.getSlot(key)));
    }

    private boolean hasLostPruning() throws IOException {
        Set<ByteBuffer> marks = new HashSet<>();
        for (Bucket bucket : buckets) {
            marks.add(ByteBuffer.wrap(await(valkey.get(bucket.number, Valkey.PRUNED))));
        }
        return marks.size() > 1;
    }

    /**
     * A lost profile had the only links to its wins under other ids, so no erasure could reach those. The counts come back last,
     * so a node that dies meanwhile starts this again.
     */
    private void empty() throws IOException {
        unseal();
        visitUsers(users -> writeProfiles(WRITE_ANYWAY, users, new byte[users.length][0]));
        onEachBucket(bucket -> bucket.set("0".getBytes(US_ASCII), Valkey.COUNT));
    }

    private void unseal() throws IOException {
        onEachBucket(bucket -> bucket.set(Valkey.NOTHING, Valkey.COUNT, Valkey.PROGRESS, Valkey.SEAL, Valkey.PRUNED));
    }

    private long[] usersIn(List<byte[]> keys) {
        return keys.stream().flatMapToLong(valkey::userOf).toArray();
    }

    private void onEachBucket(Function<Bucket, CompletableFuture<?>> command) throws IOException {
        await(CompletableFuture.allOf(buckets.stream().map(command).toArray(CompletableFuture<?>[]::new)));
    }

    private boolean isLosingKeys() throws IOException {
        boolean isLosing = false;
        for (int number = 0; number < valkey.buckets(); number++) {
            isLosing |= await(LossCheck.run(valkey, number)) == LossCheck.Finding.LOSING;
        }
        return isLosing;
    }

    private CompletableFuture<?> write(Bucket bucket, State state) {
        long expiryMillis = TimeUnit.NANOSECONDS.toMillis(state.sealedUntilNanos()) + bucket.clockLeadMillis;
        var keys = new ArrayList<>(
                List.of(valkey.key(bucket.number, Valkey.PROGRESS), valkey.key(bucket.number, Valkey.SEAL)));
        var values = new ArrayList<>(List.of(
                state.progress().encode(),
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

    static <T> T await(CompletableFuture<T> answer) throws IOException {
        try {
            return answer.copy().orTimeout(LOST_SECONDS, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        }
    }
}
