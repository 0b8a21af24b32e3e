package org.tamberlane.profiles.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lettuce.core.ScriptOutputType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Asks the servers of a {@link Valkey} about all their keys. Each is reached through the first bucket that it has. */
final class Servers {
    private static final Duration LAYOUT_LIFE = Duration.ofSeconds(5);

    private static final String NAME = "return redis.call('CLUSTER', 'MYID')";

    /** A server's epoch rises when it takes a slot back. */
    private static final String NAME_AND_EPOCH =
            "return redis.call('CLUSTER', 'MYID') .. redis.call('CLUSTER', 'INFO'):match('cluster_my_epoch(:%d+)')";

    private static final String SCAN = """
            local page = redis.call('SCAN', ARGV[1], 'COUNT', ARGV[2])
            table.insert(page[2], page[1])
            return page[2]
            """;

    private static final String MEMORY = """
            local info = redis.call('INFO', 'memory')
            local function bytes(name) return tonumber(info:match('\\n' .. name .. ':(%d+)') or 0) end
            return {bytes('maxmemory'), bytes('used_memory') - bytes('mem_not_counted_for_evict')}
            """;

    /** How far a scan of all servers has come. */
    record Place(int bucket, String cursor) {
        static final Place START = new Place(0, "0");
    }

    record Page(List<byte[]> keys, Place next) {}

    interface KeyVisitor {
        void visit(List<byte[]> keys) throws IOException;
    }

    private final Valkey valkey;
    private NavigableMap<Integer, Integer> bucketsByFirst = new TreeMap<>();
    private long layoutUntilNanos = System.nanoTime();

    Servers(Valkey valkey) {
        this.valkey = valkey;
    }

    /** After the last page it starts again. It misses the keys that move behind it. */
    Page scan(Place from, int keys) throws IOException {
        return scan(from, keys, layout());
    }

    /** Misses no key, since it goes round again if a bucket has moved meanwhile. It throws while one is half moved. */
    void visitAll(KeyVisitor visitor) throws IOException {
        List<String> before;
        List<String> after = wholeOwners();
        do {
            before = after;
            NavigableMap<Integer, Integer> layout = layoutOf(before);
            Place place = Place.START;
            do {
                Page page = scan(place, 10_000, layout);
                visitor.visit(page.keys);
                place = page.next;
            } while (!place.equals(Place.START));
            after = wholeOwners();
        } while (!after.equals(before));
    }

    /** As if every bucket had as little room as those of the tightest server. */
    Store.Memory memory() throws IOException {
        Store.Memory tightest = Store.Memory.UNLIMITED;
        for (Map.Entry<Integer, Integer> server : layout().entrySet()) {
            List<Long> bytes = ValkeyStore.await(run(MEMORY, ScriptOutputType.MULTI, keysOf(server.getKey())));
            var memory = new Store.Memory(
                    bytes.getFirst() * valkey.buckets() / server.getValue(),
                    bytes.getLast() * valkey.buckets() / server.getValue());
            if (memory.mostBytes() > 0 && memory.fullness() > tightest.fullness()) {
                tightest = memory;
            }
        }
        return tightest;
    }

    private Page scan(Place from, int most, NavigableMap<Integer, Integer> layout) throws IOException {
        List<byte[]> found = ValkeyStore.await(
                run(SCAN, ScriptOutputType.MULTI, keysOf(from.bucket), from.cursor, Integer.toString(most)));
        String cursor = new String(found.getLast(), US_ASCII);
        int bucket = cursor.equals(Place.START.cursor)
                ? Objects.requireNonNullElse(layout.higherKey(from.bucket), 0)
                : from.bucket;
        return new Page(found.subList(0, found.size() - 1), new Place(bucket, cursor));
    }

    private NavigableMap<Integer, Integer> layout() throws IOException {
        if (System.nanoTime() - layoutUntilNanos >= 0) {
            bucketsByFirst = layoutOf(owners(NAME));
            layoutUntilNanos = System.nanoTime() + LAYOUT_LIFE.toNanos();
        }
        return bucketsByFirst;
    }

    private static NavigableMap<Integer, Integer> layoutOf(List<String> owners) {
        Map<String, Integer> firstByOwner = new HashMap<>();
        NavigableMap<Integer, Integer> layout = new TreeMap<>();
        for (int bucket = 0; bucket < owners.size(); bucket++) {
            Integer first = firstByOwner.putIfAbsent(owners.get(bucket), bucket);
            layout.merge(Objects.requireNonNullElse(first, bucket), 1, Integer::sum);
        }
        return layout;
    }

    /** A slot that is half moved refuses a script that names a key which it lacks. */
    private List<String> wholeOwners() throws IOException {
        return owners(NAME_AND_EPOCH, Valkey.ABSENT);
    }

    private List<String> owners(String script, String... moreKeys) throws IOException {
        if (valkey.buckets() == 1) {
            return List.of("");
        }
        List<CompletableFuture<byte[]>> answers = IntStream.range(0, valkey.buckets())
                .mapToObj(bucket -> this.<byte[]>run(script, ScriptOutputType.VALUE, keysOf(bucket, moreKeys)))
                .toList();
        List<String> owners = new ArrayList<>();
        for (CompletableFuture<byte[]> answer : answers) {
            owners.add(new String(ValkeyStore.await(answer), US_ASCII));
        }
        return owners;
    }

    private byte[][] keysOf(int bucket, String... more) {
        return Stream.concat(Stream.of(Valkey.TOKEN), Stream.of(more))
                .map(name -> valkey.key(bucket, name))
                .toArray(byte[][]::new);
    }

    private <T> CompletableFuture<T> run(String script, ScriptOutputType type, byte[][] keys, String... values) {
        byte[][] bytes =
                Arrays.stream(values).map(value -> value.getBytes(US_ASCII)).toArray(byte[][]::new);
        return valkey.commands.<T>eval(script, type, keys, bytes).toCompletableFuture();
    }
}
