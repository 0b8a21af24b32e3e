package org.tamberlane.http.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** TLS 1.3 records on the JDK's AES-GCM, after BoringSSL's handshake. */
final class GcmRecords {
    private static final int HEADER = 5;
    private static final int TAG = 16;
    private static final int MOST_PLAIN = 16 * 1024;
    private static final byte ALERT = 21;
    private static final byte HANDSHAKE = 22;
    private static final byte DATA = 23;
    private static final byte[] KEY_UPDATE = {24, 0, 0, 1, 0};
    private static final byte[] NONE = {};

    private Direction reading;
    private Direction writing;
    private byte[] unread = NONE;
    private boolean owesKeyUpdate;
    boolean ended;

    GcmRecords(byte[] clientSecret, byte[] serverSecret) throws GeneralSecurityException {
        reading = new Direction(clientSecret);
        writing = new Direction(serverSecret);
    }

    int decrypt(ByteBuffer ciphertext, int left, byte[] plain, int at, byte[] records) {
        int end = unread.length + left;
        System.arraycopy(unread, 0, records, 0, unread.length);
        ciphertext.get(ciphertext.limit() - left, records, unread.length, left);
        int from = 0;
        try {
            while (!ended && end - from >= HEADER) {
                int length = (records[from + 3] & 0xff) << 8 | (records[from + 4] & 0xff);
                ended = length > MOST_PLAIN + 256 || length <= TAG;
                if (ended || end - from < HEADER + length) {
                    break;
                }
                int type = at + reading.crypt(Cipher.DECRYPT_MODE, records, from, length, plain, at) - 1;
                while (type > at && plain[type] == 0) {
                    type--;
                }
                if (plain[type] == DATA) {
                    at = type;
                } else if (plain[type] == HANDSHAKE && type - at == KEY_UPDATE.length && plain[at] == KEY_UPDATE[0]) {
                    owesKeyUpdate |= plain[at + 4] == 1;
                    reading = reading.next();
                } else {
                    ended = true;
                }
                from += HEADER + length;
            }
        } catch (GeneralSecurityException e) {
            ended = true;
        }
        unread = from == end || ended ? NONE : Arrays.copyOfRange(records, from, end);
        return at;
    }

    boolean encrypt(byte[] plain, int from, int to, ByteBuffer out, byte[] record) {
        try {
            if (owesKeyUpdate) {
                owesKeyUpdate = false;
                seal(HANDSHAKE, KEY_UPDATE, 0, KEY_UPDATE.length, out, record);
                writing = writing.next();
            }
            for (; from < to; from += MOST_PLAIN) {
                seal(DATA, plain, from, Math.min(MOST_PLAIN, to - from), out, record);
            }
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    void closeNotify(ByteBuffer out) {
        try {
            seal(ALERT, new byte[] {1, 0}, 0, 2, out, new byte[2 * MOST_PLAIN]);
        } catch (GeneralSecurityException e) {
            ended = true;
        }
    }

    private void seal(byte type, byte[] plain, int from, int length, ByteBuffer out, byte[] record)
            throws GeneralSecurityException {
        int sealed = length + 1 + TAG;
        record[0] = DATA;
        record[1] = record[2] = 3;
        record[3] = (byte) (sealed >> 8);
        record[4] = (byte) sealed;
        System.arraycopy(plain, from, record, HEADER, length);
        record[HEADER + length] = type;
        writing.crypt(Cipher.ENCRYPT_MODE, record, 0, length + 1, record, HEADER);
        out.put(record, 0, HEADER + sealed);
    }

    private static final class Direction {
        private final byte[] secret;
        private final SecretKeySpec key;
        private final byte[] iv;
        private final Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        private long sequence;

        Direction(byte[] secret) throws GeneralSecurityException {
            this.secret = secret;
            key = new SecretKeySpec(expand("key", secret.length == 32 ? 16 : 32), "AES");
            iv = expand("iv", 12);
        }

        Direction next() throws GeneralSecurityException {
            return new Direction(expand("traffic upd", secret.length));
        }

        private byte[] expand(String label, int length) throws GeneralSecurityException {
            Mac mac = Mac.getInstance(secret.length == 32 ? "HmacSHA256" : "HmacSHA384");
            mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
            byte[] name = ("tls13 " + label).getBytes(US_ASCII);
            mac.update(new byte[] {0, (byte) length, (byte) name.length});
            mac.update(name);
            return Arrays.copyOf(mac.doFinal(new byte[] {0, 1}), length);
        }

        int crypt(int mode, byte[] record, int from, int length, byte[] out, int at) throws GeneralSecurityException {
            ByteBuffer nonce = ByteBuffer.wrap(iv.clone());
            nonce.putLong(4, nonce.getLong(4) ^ sequence++);
            cipher.init(mode, key, new GCMParameterSpec(8 * TAG, nonce.array()));
            cipher.updateAAD(record, from, HEADER);
            return cipher.doFinal(record, from + HEADER, length, out, at);
        }
    }
}
