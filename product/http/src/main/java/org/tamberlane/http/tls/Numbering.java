package org.tamberlane.http.tls;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Follows the sequence numbers of the records that a session sends. TLS can't skip a number, and BoringSSL can't use one twice.
 * So when its records are taken back, a {@link Sealer} makes as many of the next bytes, and BoringSSL then goes on.
 */
final class Numbering {
    /** How many records BoringSSL has made with its present keys, since the handshake. */
    private long made;

    private int keyUpdates;

    // The records that held the last bytes.
    private int dataAt;
    private int dataRecords;

    /** Present while those are owed. */
    private @Nullable Sealer sealer;

    /** The first of their numbers, once a sealer is known to be right about it. */
    private long firstSequence;

    private boolean proven;

    /** Hears of BoringSSL's records, from {@code at} on. Any ahead of the data is a key update, or the first answer's ticket. */
    void count(ByteBuffer out, int at, int dataRecords) {
        int ahead = -dataRecords;
        for (int next = at; next < out.position(); next = endOf(out, next)) {
            ahead++;
        }
        boolean updated = ahead > 0 && made > 0;
        keyUpdates += updated ? ahead : 0;
        made = (updated ? 0 : made + ahead) + dataRecords;
        for (dataAt = at; ahead > 0; ahead--) {
            dataAt = endOf(out, dataAt);
        }
        this.dataRecords = dataRecords;
        proven = false;
    }

    private static int endOf(ByteBuffer records, int at) {
        return at + Records.HEADER_BYTES + records.getChar(at + Records.HEADER_BYTES - Character.BYTES);
    }

    int dataAt() {
        return dataAt;
    }

    boolean takeBack(TlsServer server, long ssl, byte[] plain, int from, int to, ByteBuffer out) {
        try {
            Sealer own = server.sealerOf(ssl, keyUpdates);
            firstSequence = own.firstSequence() + made - dataRecords;
            // Only the right keys and number give the record that BoringSSL made.
            proven = proven
                    || ByteBuffer.wrap(own.seal(
                                    firstSequence,
                                    Arrays.copyOfRange(plain, from, Math.min(to, from + Records.MOST_PLAIN_BYTES))))
                            .equals(out.slice(dataAt, endOf(out, dataAt) - dataAt));
            sealer = proven ? own : null;
            return proven;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    boolean owesRecords() {
        return sealer != null;
    }

    /** Spreads these bytes over the records that are owed. Returns false if they are too many, or too few: clients refuse empty records. */
    boolean makeOwedRecords(byte[] plain, int from, int to, ByteBuffer out) {
        if (sealer == null || to - from < dataRecords || to - from > dataRecords * Records.MOST_PLAIN_BYTES) {
            return false;
        }
        dataAt = out.position();
        try {
            for (int i = 0; i < dataRecords; i++) {
                int end = from + Math.ceilDiv(to - from, dataRecords - i);
                out.put(sealer.seal(firstSequence + i, Arrays.copyOfRange(plain, from, end)));
                from = end;
            }
        } catch (GeneralSecurityException e) {
            return false;
        }
        sealer = null;
        return true;
    }
}
