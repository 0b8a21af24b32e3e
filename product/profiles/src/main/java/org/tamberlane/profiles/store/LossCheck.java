package org.tamberlane.profiles.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.cluster.SlotHash;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds out whether a bucket has lost profiles, and if so takes away its seal, its progress and its count. A user with no key looks
 * new, so the loss shows only in the server's counts of evictions and of keys, and in <em>canaries</em>: keys that lie among the
 * profiles for good.
 */
final class LossCheck {
    /** The order is that of the script's answers. */
    enum Finding {
        WHOLE,
        /** It has been emptied, or has evicted keys, or is new. */
        LOST,
        /** Some of its keys were deleted, and more may follow. */
        LOSING
    }

    private static final int CANARIES_OF_SERVER = 512;
    private static final int CANARIES_OF_CLUSTER_BUCKET = 64;

    /** Only seals expire, so the volatile policies evict no profile. */
    private static final String SCRIPT = """
            local count, token, fed, seal, evicted = unpack(KEYS, 1, 5)
            local function info(section, name) return redis.call('INFO', section):match('\\n' .. name .. ':(%S+)') or '' end
            local policy, run, evictions = info('memory', 'maxmemory_policy'), info('server', 'run_id'), info('stats', 'evicted_keys')
            local before = redis.call('GET', evicted)
            local runBefore, evictionsBefore = (before or ''):match('(.*) (.*)')
            local canaries = redis.call('EXISTS', unpack(KEYS, 6))
            local lacks = canaries < #KEYS - 5
            local isLost = lacks or (runBefore == run and evictionsBefore ~= evictions and not policy:find('volatile'))
            if isLost then redis.call('DEL', count, token, fed, seal) end
            if policy:find('allkeys') then
              redis.call('DEL', seal)
              return redis.error_reply('the store may evict profiles, which would lift caps; set maxmemory-policy to noeviction')
            end
            if before ~= run .. ' ' .. evictions then
              redis.call('DEL', evicted) -- so that a full server allows the rest
              redis.call('SET', evicted, run .. ' ' .. evictions)
            end
            if lacks then
              for i = 6, #KEYS do redis.call('SET', KEYS[i], '') end
            end
            return not isLost and 0 or (lacks and canaries > 0) and 2 or 1
            """;

    /**
     * It answers with the keys that are too many, or -1 for too few. The last key never exists, so a slot that is half moved to
     * another server refuses the script.
     */
    private static final String COUNT = """
            local others = redis.call('EXISTS', unpack(KEYS)) + ARGV[1]
            local all = ARGV[2] and redis.call('CLUSTER', 'COUNTKEYSINSLOT', ARGV[2]) or redis.call('DBSIZE')
            local profiles = redis.call('GET', KEYS[1])
            local surplus = profiles and all - others - tonumber(profiles) or -1
            if surplus < 0 then redis.call('DEL', unpack(KEYS, 1, 4)) end
            if surplus > 0 then redis.call('DEL', KEYS[4]) end
            return math.max(surplus, -1)
            """;

    /** What a bucket has beside its profiles and canaries. The scripts know the first five by their places. */
    private static final List<String> NAMES = List.of(
            Valkey.COUNT,
            Valkey.TOKEN,
            Valkey.PROGRESS,
            Valkey.SEAL,
            "evicted",
            Valkey.FEEDER,
            Valkey.OWNER,
            Valkey.CATALOG,
            Valkey.PRUNED);

    private LossCheck() {}

    /** Every key of the bucket that is no profile. */
    static Stream<byte[]> ownKeys(Valkey valkey, int bucket) {
        return Stream.concat(NAMES.stream(), canaries(valkey)).map(name -> valkey.key(bucket, name));
    }

    /**
     * How many keys the bucket has beyond those that it was given, or -1 if it has lost some. A surplus ends its seal too, since each
     * such key could stand in for a lost profile. This is cheap enough for every seal.
     */
    static CompletableFuture<Long> surplus(Valkey valkey, int bucket) {
        byte[][] keys = Stream.concat(NAMES.stream(), Stream.of(Valkey.ABSENT))
                .map(name -> valkey.key(bucket, name))
                .toArray(byte[][]::new);
        IntStream numbers = valkey.buckets() == 1
                ? IntStream.of(CANARIES_OF_SERVER)
                : IntStream.of(CANARIES_OF_CLUSTER_BUCKET, SlotHash.getSlot(keys[0]));
        byte[][] values = numbers.mapToObj(each -> Integer.toString(each).getBytes(US_ASCII))
                .toArray(byte[][]::new);
        return valkey.commands
                .<Long>eval(COUNT, ScriptOutputType.INTEGER, keys, values)
                .toCompletableFuture()
                .exceptionallyCompose(e ->
                        isOfMovingSlot(e) ? CompletableFuture.completedFuture(0L) : CompletableFuture.failedFuture(e));
    }

    /** Its count can wait, since such a slot also refuses a bidder's look-up of a profile that it lacks. */
    private static boolean isOfMovingSlot(Throwable failure) {
        return failure instanceof RedisCommandExecutionException
                && String.valueOf(failure.getMessage()).startsWith("TRYAGAIN");
    }

    static CompletableFuture<Finding> run(Valkey valkey, int bucket) {
        byte[][] keys = Stream.concat(NAMES.stream().limit(5), canaries(valkey))
                .map(name -> valkey.key(bucket, name))
                .toArray(byte[][]::new);
        return valkey.commands
                .<Long>eval(SCRIPT, ScriptOutputType.INTEGER, keys)
                .toCompletableFuture()
                .thenApply(answer -> Finding.values()[answer.intValue()]);
    }

    private static Stream<String> canaries(Valkey valkey) {
        return IntStream.range(0, valkey.buckets() == 1 ? CANARIES_OF_SERVER : CANARIES_OF_CLUSTER_BUCKET)
                .mapToObj(number -> "canaries:" + number);
    }
}
