package org.tamberlane.escrow.token;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Comparator;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;

/**
 * Signs and verifies the tokens that an exchange returns in later requests, without garbage. Each thread needs its own.
 *
 * <p>Google allows 64 bytes, which is six words in URL-safe base64. Five hold what a loss needs. The last is the start of
 * an HMAC-SHA256 over those, the books' epoch and the exchange's name, which the reader knows.
 * A bid with fees sets the top bit of its lease, and a {@link FeeMask} hides what it reserved.
 */
public final class FeedbackTokens {
    public static final int LENGTH = 64;

    private static final int FIELD_BYTES = 5 * Long.BYTES;
    /** Starts what is signed. A {@link Tokens URL's token} starts with its format, which is never zero. */
    private static final long LAYOUT = 1;

    /** So that a build without fees takes no masked amount for a plain one. */
    private static final long MASKED_LAYOUT = 2;
    // The bits of the lower fields in each word.
    private static final int SOURCE = 32;
    private static final int CAMPAIGN = 24;
    private static final int DAY = 17;
    private static final int SHARD = 6;
    private static final int THREAD = 10;

    private record Key(Hmac hmac, FeeMask feeMask) {}

    /** The one that signs is first. */
    private final Key[] keys;

    private final ByteBuffer plain = ByteBuffer.allocate(FIELD_BYTES + Long.BYTES);
    private final ByteBuffer signed = ByteBuffer.allocate(256);
    private final ByteBuffer signature = ByteBuffer.allocate(Hmac.BYTES);
    private final byte[] text = new byte[LENGTH];
    private final NoticeFields loss = new NoticeFields();

    public FeedbackTokens(Map<String, byte[]> secretByKeyId, String signingKeyId) {
        keys = secretByKeyId.entrySet().stream()
                .sorted(Comparator.comparing(key -> !key.getKey().equals(signingKeyId)))
                .map(key -> new Hmac(key.getValue()))
                .map(hmac -> new Key(hmac, new FeeMask(hmac)))
                .toArray(Key[]::new);
    }

    /** Valid until the next call. Null if a field does not fit, as for a bid of over $18 million. */
    public byte @Nullable [] sign(NoticeFields bid, String exchange) {
        if (!fits(bid.campaign(), CAMPAIGN)
                || !fits(bid.number(), Long.SIZE - CAMPAIGN)
                || !fits(bid.day(), DAY)
                || !fits(bid.stampMillis(), Long.SIZE - DAY - SHARD)
                || !fits(bid.thread(), THREAD)
                || !fits(bid.reservedNanoUsd(), Long.SIZE - THREAD)) {
            return null;
        }
        boolean isMasked = bid.fees() != 0;
        long mask = isMasked ? keys[0].feeMask.of(bid).forAmount() : 0;
        plain.clear()
                .putLong(isMasked ? bid.lease() | Long.MIN_VALUE : bid.lease())
                .putLong((long) bid.generation() << SOURCE | bid.source())
                .putLong(bid.number() << CAMPAIGN | bid.campaign())
                .putLong((bid.stampMillis() << DAY | bid.day()) << SHARD | bid.shard())
                .putLong((bid.reservedNanoUsd() ^ mask) << THREAD | bid.thread());
        plain.putLong(signature(keys[0].hmac, bid.epoch(), exchange));
        Base64.getUrlEncoder().encode(plain.array(), text);
        return text;
    }

    /**
     * The final loss of the bid whose token starts at this place, if one of our keys signed it for this exchange and the
     * present books. Valid until the next call.
     */
    public @Nullable NoticeFields verify(
            byte[] bytes, int from, String exchange, IntToLongFunction epochOfShard, long wallMillis) {
        System.arraycopy(bytes, from, text, 0, LENGTH);
        try {
            if (Base64.getUrlDecoder().decode(text, plain.array()) != plain.capacity()) {
                return null;
            }
        } catch (IllegalArgumentException notBase64) {
            return null;
        }
        long lease = plain.clear().getLong();
        long account = plain.getLong();
        long number = plain.getLong();
        long time = plain.getLong();
        long money = plain.getLong();
        long given = plain.getLong();
        long epoch = epochOfShard.applyAsLong(low(time, SHARD));
        for (Key key : keys) {
            if (signature(key.hmac, epoch, exchange) == given) {
                loss.setAccount(
                                low(time, SHARD),
                                low(number, CAMPAIGN),
                                (int) (account >>> SOURCE),
                                low(time >>> SHARD, DAY),
                                epoch)
                        .setBid(
                                lease & Long.MAX_VALUE,
                                low(money, THREAD),
                                number >>> CAMPAIGN,
                                time >>> (DAY + SHARD),
                                (int) account);
                long mask = lease < 0 ? key.feeMask.of(loss).forAmount() : 0;
                return loss.setAmounts((money ^ (mask << THREAD)) >>> THREAD, 0)
                        .setOutcome(Notice.Kind.FINAL_LOSS, 0, 0, wallMillis);
            }
        }
        return null;
    }

    private long signature(Hmac key, long epoch, String exchange) {
        signed.clear()
                .putLong(plain.getLong(0) < 0 ? MASKED_LAYOUT : LAYOUT)
                .put(plain.array(), 0, FIELD_BYTES)
                .putLong(epoch);
        for (int i = 0; i < exchange.length(); i++) {
            signed.putChar(exchange.charAt(i));
        }
        key.sign(signed.array(), signed.position(), signature.array(), 0);
        return signature.getLong(0);
    }

    private static boolean fits(long value, int bits) {
        return value >>> bits == 0;
    }

    private static int low(long word, int bits) {
        return (int) word & ((1 << bits) - 1);
    }
}
