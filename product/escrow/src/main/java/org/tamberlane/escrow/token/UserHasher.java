package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.token.UserId.Kind;
import org.tamberlane.escrow.token.UserId.Spelling;

/**
 * Turns a user's id into keyed hashes, without garbage. For one thread.
 *
 * <p>A list need not say what kind its ids are, and a stored hash can't be made again. So an id is <em>filed</em> under one hash,
 * and <em>sought</em> under those of all its spellings.
 */
public final class UserHasher {
    /** No id's hash. */
    public static final long NO_USER = 0;

    public static final int MOST_ID_BYTES = 256;

    public static final int MOST_SPELLINGS = 5;

    /** No text has this byte. */
    private static final byte DEVICE_TAG = (byte) 0xFF;

    private final Hmac hmac;
    private final UserId id = new UserId();
    private final byte[] spelt = new byte[MOST_ID_BYTES + 1];
    private final byte[] released = new byte[MOST_ID_BYTES];
    private final byte[] digest = new byte[Hmac.BYTES];
    private final ByteBuffer view = ByteBuffer.wrap(digest);
    private final long fingerprint;
    private int placeOfWins;
    private int placeOfDevice;

    public UserHasher(String key) {
        hmac = new Hmac(key.getBytes(UTF_8));
        fingerprint = hash(spelt, 0);
    }

    /** Tells keys apart, and gives none away. */
    public long fingerprint() {
        return fingerprint;
    }

    /** What a list files it under, unless it is said to be a device's, or {@link #NO_USER} if it names nobody. */
    public long hash(String text) {
        Kind kind = read(text);
        return kind == Kind.NOBODY ? NO_USER : hash(filedAs(kind, kind == Kind.HEX));
    }

    /** What a list of devices files it under, which every letter case seeks and erases. */
    public long hashOfDevice(String text) {
        return read(text) == Kind.TEXT ? hashOfDevice() : hash(text);
    }

    /** Whether the id last hashed has capitals that count if it is a user's, and don't if it is a device's. */
    public boolean wasCaseInDoubt() {
        return id.kind() == Kind.TEXT && id.hasCapitals();
    }

    /**
     * Writes the hashes under which a request's id is sought, and returns their number, which is zero if it names nobody. They
     * may repeat.
     */
    public int spellings(byte[] bytes, int from, int length, boolean ofDevice, long[] into) {
        placeOfWins = 0;
        placeOfDevice = -1;
        Kind kind = id.read(bytes, from, length);
        if (kind == Kind.NOBODY) {
            return 0;
        }
        int count = 0;
        int filedLength = id.write(filedAs(kind, ofDevice), spelt);
        into[count++] = hash(spelt, filedLength);
        UserId.writeAsReleased(bytes, from, length, ofDevice, released);
        if (!Arrays.equals(spelt, 0, filedLength, released, 0, length)) {
            into[count++] = hash(released, length);
        }
        if (kind == Kind.UUID || kind == Kind.BARE_UUID) {
            into[count++] = hash(kind == Kind.UUID ? Spelling.BARE : Spelling.HYPHENATED);
        } else if (kind == Kind.HEX || ofDevice) {
            placeOfWins = ofDevice ? 0 : count;
            into[count++] = hash(ofDevice ? Spelling.AS_SENT : Spelling.LOWER);
            into[count++] = hash(Spelling.UPPER);
            if (kind == Kind.TEXT) {
                placeOfWins = id.hasCapitals() ? count : 0;
                placeOfDevice = count;
                into[count++] = hashOfDevice();
            }
        }
        return count;
    }

    /** Which of the last {@link #spellings} its wins are filed under. The erasure of that id names this one. */
    public int placeOfWins() {
        return placeOfWins;
    }

    /** Which of them they are filed under as well, so that an erasure in another letter case reaches them, or -1. */
    public int placeOfDevice() {
        return placeOfDevice == placeOfWins ? -1 : placeOfDevice;
    }

    public LongStream spellings(String text, boolean ofDevice) {
        byte[] bytes = text.getBytes(UTF_8);
        var hashes = new long[MOST_SPELLINGS];
        return Arrays.stream(hashes, 0, spellings(bytes, 0, bytes.length, ofDevice, hashes));
    }

    /** The hashes of an erased id that can be no other user's. None if it names nobody. */
    public LongStream erasedWith(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        // A URL may end in a slash by mistake, and base64 on purpose.
        if (text.endsWith("/")) {
            Kind before = id.read(bytes, 0, bytes.length - 1);
            if (before != Kind.NOBODY && before != Kind.TEXT) {
                return LongStream.concat(LongStream.of(hash(text)), erasedWith(text.substring(0, text.length() - 1)));
            }
        }
        LongStream ofDevice = read(text) == Kind.TEXT ? LongStream.of(hashOfDevice()) : spellings(text, true);
        return LongStream.concat(spellings(text, false), ofDevice).distinct();
    }

    /** The key that keeps the ids which are one exchange's own apart from other exchanges'. */
    public static long scopeOf(String exchange) {
        return Profile.keyOf(exchange) | 1;
    }

    /** What the wins of an exchange's own id are filed under, given what they would be under if it were a {@code buyeruid}. */
    public static long within(long scope, long hash) {
        long scoped = HashCommon.murmurHash3(hash ^ scope);
        return scoped == NO_USER ? 1 : scoped;
    }

    /** Undoes {@link #within}. Given any other hash, it returns that of no user. */
    public static long outside(long scope, long scoped) {
        // The steps of murmurHash3 backwards, with the inverses of its multipliers.
        long hash = (scoped ^ (scoped >>> 33)) * 0x9CB4B2F8129337DBL;
        hash = (hash ^ (hash >>> 33)) * 0x4F74430C22A54005L;
        return hash ^ (hash >>> 33) ^ scope;
    }

    private Kind read(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return id.read(bytes, 0, bytes.length);
    }

    /** Stands for a device in every letter case, and for no {@code buyeruid}. */
    private long hashOfDevice() {
        int length = id.write(Spelling.LOWER, spelt);
        spelt[length] = DEVICE_TAG;
        return hash(spelt, length + 1);
    }

    /** A usual spelling keeps the hash that 0.3.0-beta.2 gave it, whose nodes seek no other. */
    private static Spelling filedAs(Kind kind, boolean folds) {
        return switch (kind) {
            case BARE_UUID -> Spelling.BARE;
            case UUID -> Spelling.HYPHENATED;
            default -> folds ? Spelling.LOWER : Spelling.AS_SENT;
        };
    }

    private long hash(Spelling spelling) {
        return hash(spelt, id.write(spelling, spelt));
    }

    private long hash(byte[] bytes, int length) {
        hmac.sign(bytes, length, digest, 0);
        return view.getLong(0) == NO_USER ? 1 : view.getLong(0);
    }
}
