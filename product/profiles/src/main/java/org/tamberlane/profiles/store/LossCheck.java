package org.tamberlane.profiles.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lettuce.core.ScriptOutputType;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds out whether a bucket has lost profiles, and if so takes away its seal and its progress. A user with no key looks new, so
 * the loss shows only in the server's count of evictions, and in <em>canaries</em>: keys that lie among the profiles for good.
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
            if policy:find('allkeys') and info('memory', 'maxmemory') ~= '0' then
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

    private LossCheck() {}

    static CompletableFuture<Finding> run(Valkey valkey, int bucket, boolean isOpening) {
        byte[][] keys = Stream.concat(
                        Stream.of(Valkey.TOKEN, Valkey.PROGRESS, Valkey.SEAL, "evicted"),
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
