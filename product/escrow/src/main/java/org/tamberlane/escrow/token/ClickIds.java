package org.tamberlane.escrow.token;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.wire.TextRange;

/**
 * Signs and verifies the short ids that name a {@link ShownBid}. Signing makes no garbage. Each thread needs its own.
 *
 * <p>Landing pages and analytics tools keep 100 characters of a parameter, which is 75 bytes in URL-safe base64:
 *
 * <pre>
 * purpose (1) | key's mark (1) | shard (1) | campaign (3) | epoch (8) | lease (8) | thread (2) | number (5) | seconds and test flag (5)
 * | creative's digest (6) | exchange (up to 23) | the start of an HMAC-SHA256 over those (12)
 * </pre>
 *
 * <p>A longer name of an exchange is a zero and its digest. Another layout needs other numbers for its purposes.
 */
public final class ClickIds {
    public enum Purpose {
        CONVERSION,
        /** It is in every wrapper, so it must not let a publisher report conversions. */
        PLAYED
    }

    public static final int LONGEST = 100;

    /** For an exchange with a long name that has left the fleet file. No exchange can have this name. */
    private static final String UNKNOWN_EXCHANGE = "(other)";

    /** Far above any format, with which a {@link Tokens URL's token} starts. */
    private static final int FIRST_PURPOSE = 64;

    private static final int MOST_BYTES = LONGEST * 3 / 4;
    private static final int FIELD_BYTES = 40;
    private static final int SIGNATURE_BYTES = 12;
    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, BIG_ENDIAN);

    private record Key(byte mark, Hmac hmac) {}

    private final List<Key> keys;
    private final Key signingKey;
    private final Collection<String> exchanges;
    private final byte[] plain = new byte[MOST_BYTES + Hmac.BYTES];
    private int position;
    private boolean namedOtherKey;

    // By length, since the JDK's base64 takes only whole arrays.
    private final byte[][] plainArrays = new byte[MOST_BYTES + 1][];
    private final byte[][] textArrays = new byte[MOST_BYTES + 1][];

    /** All the keys verify, and the one named signs. */
    public ClickIds(Map<String, byte[]> secretByKeyId, String signingKeyId, Collection<String> exchanges) {
        keys = secretByKeyId.entrySet().stream()
                .map(key -> key(key.getKey(), key.getValue()))
                .toList();
        signingKey = key(signingKeyId, Objects.requireNonNull(secretByKeyId.get(signingKeyId)));
        this.exchanges = exchanges;
    }

    /** For a bid as in {@link ShownBid#of}. Valid until the next call. */
    public byte[] sign(Purpose purpose, NoticeFields bid) {
        position = 0;
        put(FIRST_PURPOSE + (long) purpose.ordinal(), 1);
        put(signingKey.mark, 1);
        put(bid.shard(), 1);
        put(bid.campaign(), 3);
        put(bid.epoch(), 8);
        put(bid.lease(), 8);
        put(bid.thread(), 2);
        put(bid.number(), 5);
        put(((bid.bidTimeMillis() / 1_000) << 1) | (bid.reservedNanoUsd() == 0 ? 1 : 0), 5);
        put(ShownBid.digest(bid.creativeText()), ShownBid.DIGEST_BYTES);
        TextRange exchange = bid.exchangeText();
        if (exchange.length() <= MOST_BYTES - FIELD_BYTES - SIGNATURE_BYTES) {
            System.arraycopy(exchange.bytes, exchange.from, plain, position, exchange.length());
            position += exchange.length();
        } else {
            put(ShownBid.digest(exchange), 1 + ShownBid.DIGEST_BYTES);
        }
        return seal(signingKey, position);
    }

    /** What the text says, if it is exactly an id that one of our keys signed for this purpose. */
    public @Nullable ShownBid verify(Purpose purpose, byte[] text, int from, int to) {
        namedOtherKey = false;
        byte[] given = Arrays.copyOfRange(text, from, Math.min(to, from + LONGEST + 1));
        int end;
        try {
            end = given.length > LONGEST ? 0 : Base64.getUrlDecoder().decode(given, plain) - SIGNATURE_BYTES;
        } catch (IllegalArgumentException notBase64) {
            return null;
        }
        if (end < FIELD_BYTES || plain[0] != FIRST_PURPOSE + purpose.ordinal()) {
            return null;
        }
        namedOtherKey = keys.stream().noneMatch(key -> key.mark == plain[1]);
        // The texts are compared, since base64 ignores the spare bits of its last character.
        return keys.stream().anyMatch(key -> key.mark == plain[1] && MessageDigest.isEqual(seal(key, end), given))
                ? read(end)
                : null;
    }

    /** Whether the last text that {@link #verify} refused has the mark of none of these keys. */
    public boolean lastNamedOtherKey() {
        return namedOtherKey;
    }

    private ShownBid read(int end) {
        position = 2;
        int shard = (int) get(1);
        int campaign = (int) get(3);
        long epoch = get(8);
        long lease = get(8);
        int thread = (int) get(2);
        long number = get(5);
        long time = get(5);
        long creative = get(ShownBid.DIGEST_BYTES);
        return new ShownBid(
                shard,
                campaign,
                epoch,
                lease,
                thread,
                number,
                (time >>> 1) * 1_000,
                readExchange(end),
                creative,
                (time & 1) == 1);
    }

    private String readExchange(int end) {
        if (position == end || plain[position] != 0) {
            return new String(plain, position, end - position, UTF_8);
        }
        long digest = get(1 + ShownBid.DIGEST_BYTES);
        return exchanges.stream()
                .filter(name -> ShownBid.digest(new TextRange().set(name)) == digest)
                .findAny()
                .orElse(UNKNOWN_EXCHANGE);
    }

    /** The text of the first bytes and their signature. */
    private byte[] seal(Key key, int end) {
        key.hmac.sign(plain, end, plain, end);
        int length = end + SIGNATURE_BYTES;
        if (plainArrays[length] == null) {
            plainArrays[length] = new byte[length];
            textArrays[length] = new byte[Math.ceilDiv(4 * length, 3)];
        }
        System.arraycopy(plain, 0, plainArrays[length], 0, length);
        BASE64.encode(plainArrays[length], textArrays[length]);
        return textArrays[length];
    }

    /** Its lowest bytes. It overwrites a whole word. */
    private void put(long value, int bytes) {
        LONGS.set(plain, position, value << (Byte.SIZE * (Long.BYTES - bytes)));
        position += bytes;
    }

    private long get(int bytes) {
        long value = 0;
        for (int i = 0; i < bytes; i++) {
            value = value << Byte.SIZE | (plain[position++] & 0xFF);
        }
        return value;
    }

    private static Key key(String id, byte[] secret) {
        return new Key((byte) id.hashCode(), new Hmac(secret));
    }
}
