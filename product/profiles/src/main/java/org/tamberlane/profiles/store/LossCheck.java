package org.tamberlane.profiles.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.cluster.SlotHash;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds out whether a bucket has lost profiles, and if so takes away its seal and its progress. A user with no key looks new, so
 * the loss shows only in the server's counts of evictions and of keys, and in <em>canaries</em>: keys that lie among the profiles for good.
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

    /** Only seals expire, so the volatile policies evict no profile. An older release fed its stores with no canaries. */
    private static final String SCRIPT = """
            local token, fed, seal, evicted = unpack(KEYS, 1, 4)
            local function info(section, name) return redis.call('INFO', section):match('\\n' .. name .. ':(%S+)') or '' end
            local policy, run, evictions = info('memory', 'maxmemory_policy'), info('server', 'run_id'), info('stats', 'evicted_keys')
            local before = redis.call('GET', evicted)
            local runBefore, evictionsBefore = (before or ''):match('(.*) (.*)')
            local canaries = redis.call('EXISTS', unpack(KEYS, 5))
            local lacks = canaries < #KEYS - 4
            local isOlder = ARGV[1] == 'opening' and canaries == 0 and not before and redis.call('EXISTS', token, fed) == 2
            local isLost = (lacks and not isOlder) or (runBefore == run and evictionsBefore ~= evictions and not policy:find('volatile'))
            if isLost then redis.call('DEL', token, fed, seal) end
            if policy:find('allkeys') then
              redis.call('DEL', seal)
              return redis.error_reply('the store may evict profiles, which would lift caps; set maxmemory-policy to noeviction')
            end
            if before ~= run .. ' ' .. evictions then
              redis.call('DEL', evicted) -- so that a full server allows the rest
              redis.call('SET', evicted, run .. ' ' .. evictions)
            end
            if lacks then
              for i = 5, #KEYS do redis.call('SET', KEYS[i], '') end
            end
            return not isLost and 0 or (lacks and canaries > 0) and 2 or 1
            """;

    /** The last key never exists, so a slot that is half moved to another server refuses the script. */
    private static final String COUNT = """
            local others = redis.call('EXISTS', unpack(KEYS)) + ARGV[1]
            local all = ARGV[2] and redis.call('CLUSTER', 'COUNTKEYSINSLOT', ARGV[2]) or redis.call('DBSIZE')
            local profiles = redis.call('GET', KEYS[1])
            if not profiles or all - others >= tonumber(profiles) then return 0 end
            redis.call('DEL', unpack(KEYS, 1, 4))
            return 1
            """;

    private static final String EVICTED = "evicted";

    private LossCheck() {}

    /** Whether the bucket had fewer keys than it was given. Its count then goes too. This is cheap enough for every seal. */
    static CompletableFuture<Boolean> isShort(Valkey valkey, int bucket) {
        byte[][] keys = Stream.of(
                        Valkey.COUNT,
                        Valkey.TOKEN,
                        Valkey.PROGRESS,
                        Valkey.SEAL,
                        EVICTED,
                        Valkey.FEEDER,
                        Valkey.OWNER,
                        Valkey.CATALOG,
                        "absent")
                .map(name -> valkey.key(bucket, name))
                .toArray(byte[][]::new);
        IntStream numbers = valkey.buckets() == 1
                ? IntStream.of(CANARIES_OF_SERVER)
                : IntStream.of(CANARIES_OF_CLUSTER_BUCKET, SlotHash.getSlot(keys[0]));
        byte[][] values = numbers.mapToObj(each -> Integer.toString(each).getBytes(US_ASCII))
                .toArray(byte[][]::new);
        return valkey.commands
                .<Boolean>eval(COUNT, ScriptOutputType.BOOLEAN, keys, values)
                .toCompletableFuture()
                .exceptionallyCompose(e -> isOfMovingSlot(e)
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(e));
    }

    /** Its count can wait, since such a slot also refuses a bidder's look-up of a profile that it lacks. */
    private static boolean isOfMovingSlot(Throwable failure) {
        return failure instanceof RedisCommandExecutionException
                && String.valueOf(failure.getMessage()).startsWith("TRYAGAIN");
    }

    static CompletableFuture<Finding> run(Valkey valkey, int bucket, boolean isOpening) {
        byte[][] keys = Stream.concat(
                        Stream.of(Valkey.TOKEN, Valkey.PROGRESS, Valkey.SEAL, EVICTED),
                        IntStream.range(0, valkey.buckets() == 1 ? CANARIES_OF_SERVER : CANARIES_OF_CLUSTER_BUCKET)
                                .mapToObj(number -> "canaries:" + number))
                .map(name -> valkey.key(bucket, name))
                .toArray(byte[][]::new);
        return valkey.commands
                .<Long>eval(SCRIPT, ScriptOutputType.INTEGER, keys, (isOpening ? "opening" : "").getBytes(US_ASCII))
                .toCompletableFuture()
                .thenApply(answer -> Finding.values()[answer.intValue()]);
    }
}
