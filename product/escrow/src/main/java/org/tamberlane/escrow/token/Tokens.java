package org.tamberlane.escrow.token;

import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.NewerFormatException;
import org.tamberlane.escrow.wire.TextRange;

/**
 * Signs and verifies the tokens in notice URLs, without garbage. Each thread needs its own.
 *
 * <p>A token is URL-safe base64 of: format, key id, purpose, the bid, its least price, price terms and rate, and 128 bits of HMAC-SHA256 over those.
 * A bid with fees starts with {@link Format#FEES_HEADER}, and a {@link FeeMask} hides those and what it reserved.
 */
public final class Tokens {
    public enum Purpose {
        WIN,
        LOSS,
        /** A loss that frees no money. */
        REPORT,
        CLICK
    }

    private record Key(TextRange id, Hmac hmac, FeeMask feeMask) {}

    private static final int SIGNATURE_BYTES = 16;
    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

    private final Key[] keys;
    private final Key signingKey;
    private final TokenBytes plain = new TokenBytes();
    private final byte[] signature = new byte[Hmac.BYTES];
    private final Token verified = new Token();
    private boolean namedOtherKey;

    // By length, since the JDK's base64 takes only whole arrays.
    private final byte[][] plainArrays = new byte[TokenBytes.MOST_BYTES][];
    private final byte[][] textArrays = new byte[TokenBytes.MOST_BYTES][];

    /** All the keys verify, and the one named signs. */
    public Tokens(Map<String, byte[]> secretByKeyId, String signingKeyId) {
        keys = secretByKeyId.entrySet().stream()
                .map(each -> key(each.getKey(), each.getValue()))
                .toArray(Key[]::new);
        signingKey = key(
                signingKeyId,
                Objects.requireNonNull(secretByKeyId.get(signingKeyId), "the signing key is not among the keys"));
    }

    /** The token, in ASCII that needs no escaping in a URL, JSON or XML. Valid until the next call. */
    public byte[] sign(Purpose purpose, Token token) {
        // An older bidder had better pass over a user's further ids than refuse the win.
        int format = token.fees() != 0 ? Format.FEES_HEADER : Math.min(token.leastFormat(), Format.ADDED_NUMBERS);
        int start = plain.put(purpose.ordinal(), plain.put(signingKey.id, plain.put(format, 0)));
        int end = plain.write(token, start, signingKey.feeMask);
        signingKey.hmac.sign(plain.bytes, end, plain.bytes, end);
        return encode(end + SIGNATURE_BYTES);
    }

    /**
     * What the text says, if it is exactly a token that one of our keys signed for this purpose. Valid until the next call.
     *
     * @throws NewerFormatException if it is, but only a later version can read the rest
     */
    public @Nullable Token verify(Purpose purpose, byte[] text, int from, int to) {
        namedOtherKey = false;
        if (to - from >= TokenBytes.MOST_BYTES) {
            return null;
        }
        byte[] alone = ofLength(textArrays, to - from);
        System.arraycopy(text, from, alone, 0, alone.length);
        int end;
        try {
            end = Base64.getUrlDecoder().decode(alone, plain.bytes) - SIGNATURE_BYTES;
        } catch (IllegalArgumentException notBase64) {
            return null;
        }
        plain.position = 0;
        long format = plain.number();
        Key key = readKey(end);
        if (key == null || plain.number() != purpose.ordinal() || !isSigned(key, end)) {
            return null;
        }
        // Base64 ignores the spare bits of its last character, so an altered token could decode the same.
        byte[] exact = encode(end + SIGNATURE_BYTES);
        if (!Arrays.equals(exact, 0, exact.length, text, from, to)) {
            return null;
        }
        Format.knownFormatIn("token", (int) format);
        plain.read(verified, (int) format, end, key.feeMask);
        return verified;
    }

    /** The one object that {@link #verify} fills. */
    public Token lastVerified() {
        return verified;
    }

    /** Whether the last text that {@link #verify} refused names a key by a number that none of these has. */
    public boolean lastNamedOtherKey() {
        return namedOtherKey;
    }

    private @Nullable Key readKey(int end) {
        long length = plain.number();
        int from = plain.position;
        for (Key key : keys) {
            int to = from + key.id.length();
            if (length == key.id.length()
                    && to < end
                    && Arrays.equals(key.id.bytes, 0, key.id.length(), plain.bytes, from, to)) {
                plain.position = to;
                return key;
            }
        }
        namedOtherKey = length > 0 && length < end - from;
        for (int at = from; namedOtherKey && at < from + length; at++) {
            namedOtherKey = Character.isDigit(plain.bytes[at]);
        }
        return null;
    }

    /** In constant time. */
    private boolean isSigned(Key key, int end) {
        key.hmac.sign(plain.bytes, end, signature, 0);
        int difference = 0;
        for (int i = 0; i < SIGNATURE_BYTES; i++) {
            difference |= signature[i] ^ plain.bytes[end + i];
        }
        return difference == 0;
    }

    private byte[] encode(int length) {
        byte[] alone = ofLength(plainArrays, length);
        System.arraycopy(plain.bytes, 0, alone, 0, length);
        byte[] text = ofLength(textArrays, Math.ceilDiv(4 * length, 3));
        BASE64.encode(alone, text);
        return text;
    }

    private static byte[] ofLength(byte[][] arrays, int length) {
        byte[] array = arrays[length];
        if (array == null) {
            array = new byte[length];
            arrays[length] = array;
        }
        return array;
    }

    private static Key key(String id, byte[] secret) {
        var hmac = new Hmac(secret);
        return new Key(new TextRange().set(id), hmac, new FeeMask(hmac));
    }
}
