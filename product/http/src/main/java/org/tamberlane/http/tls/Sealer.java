package org.tamberlane.http.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Makes a server's record of data under any sequence number, with the JDK's ciphers, by RFC 8446, or RFCs 5246, 5288 and 7905 for
 * TLS 1.2. It is slow, and serves only to use the numbers of records that BoringSSL made and that never left.
 */
final class Sealer {
    private static final byte APPLICATION_DATA = 23;
    private static final short RECORD_VERSION = 0x0303;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;
    private static final int GCM_SALT_BYTES = 4;

    private record Suite(boolean gcm, int keyBytes, String hash) {
        static Suite of(String name) throws GeneralSecurityException {
            boolean gcm = name.contains("GCM");
            boolean sha384 = name.endsWith("SHA384");
            if (!gcm && !name.contains("CHACHA20")) {
                throw new GeneralSecurityException("not an AEAD suite: " + name);
            }
            return new Suite(gcm, gcm && !sha384 ? 16 : 32, sha384 ? "SHA384" : "SHA256");
        }
    }

    private final Suite suite;
    private final boolean tls13;
    private final byte[] key;
    private final byte[] iv;

    private Sealer(Suite suite, boolean tls13, byte[] key, byte[] iv) {
        this.suite = suite;
        this.tls13 = tls13;
        this.key = key;
        this.iv = Arrays.copyOf(iv, NONCE_BYTES);
    }

    /** Loads the JDK's ciphers, which would otherwise stop a request thread when they are first needed. */
    static void load() throws GeneralSecurityException {
        for (String suite : new String[] {"GCM", "CHACHA20"}) {
            forTls13(suite, new byte[32], 0).seal(0, new byte[1]);
        }
    }

    /** @param secret the server's first for application traffic */
    static Sealer forTls13(String suiteName, byte[] secret, int keyUpdates) throws GeneralSecurityException {
        Suite suite = Suite.of(suiteName);
        for (int i = 0; i < keyUpdates; i++) {
            secret = expand(suite, secret, "traffic upd", secret.length);
        }
        return new Sealer(
                suite, true, expand(suite, secret, "key", suite.keyBytes), expand(suite, secret, "iv", NONCE_BYTES));
    }

    static Sealer forTls12(String suiteName, byte[] masterSecret, byte[] serverRandom, byte[] clientRandom)
            throws GeneralSecurityException {
        Suite suite = Suite.of(suiteName);
        Mac mac = Mac.getInstance("Hmac" + suite.hash);
        mac.init(new SecretKeySpec(masterSecret, mac.getAlgorithm()));
        byte[] seed = join("key expansion".getBytes(US_ASCII), join(serverRandom, clientRandom));
        int ivBytes = suite.gcm ? GCM_SALT_BYTES : NONCE_BYTES;
        // The client's key and ours, and then the client's IV and ours.
        byte[] block = {};
        int keysEnd = 2 * suite.keyBytes;
        for (byte[] link = mac.doFinal(seed); block.length < keysEnd + 2 * ivBytes; link = mac.doFinal(link)) {
            block = join(block, mac.doFinal(join(link, seed)));
        }
        return new Sealer(
                suite,
                false,
                Arrays.copyOfRange(block, suite.keyBytes, keysEnd),
                Arrays.copyOfRange(block, keysEnd + ivBytes, keysEnd + 2 * ivBytes));
    }

    private static byte[] expand(Suite suite, byte[] secret, String label, int length) throws GeneralSecurityException {
        byte[] name = ("tls13 " + label).getBytes(US_ASCII);
        byte[] info = ByteBuffer.allocate(name.length + 4)
                .putShort((short) length)
                .put((byte) name.length)
                .put(name)
                .array();
        return KDF.getInstance("HKDF-" + suite.hash)
                .deriveData(HKDFParameterSpec.expandOnly(new SecretKeySpec(secret, "Generic"), info, length));
    }

    private static byte[] join(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    /** The number of the first record after the handshake. In TLS 1.2, its last message has used one. */
    int firstSequence() {
        return tls13 ? 0 : 1;
    }

    /** Returns the whole record. No two records with one number may ever be sent. */
    byte[] seal(long sequence, byte[] plain) throws GeneralSecurityException {
        byte[] content = tls13 ? join(plain, new byte[] {APPLICATION_DATA}) : plain;
        byte[] number = ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
        byte[] shownNumber = !tls13 && suite.gcm ? number : new byte[0];
        byte[] header = header(shownNumber.length + content.length + TAG_BYTES);
        byte[] nonce = iv.clone();
        for (int i = 0; i < Long.BYTES; i++) {
            nonce[NONCE_BYTES - Long.BYTES + i] ^= number[i];
        }
        Cipher cipher = Cipher.getInstance(suite.gcm ? "AES/GCM/NoPadding" : "ChaCha20-Poly1305");
        cipher.init(
                Cipher.ENCRYPT_MODE,
                new SecretKeySpec(key, suite.gcm ? "AES" : "ChaCha20"),
                suite.gcm ? new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce) : new IvParameterSpec(nonce));
        cipher.updateAAD(tls13 ? header : join(number, header(plain.length)));
        return join(join(header, shownNumber), cipher.doFinal(content));
    }

    private static byte[] header(int length) {
        return ByteBuffer.allocate(Records.HEADER_BYTES)
                .put(APPLICATION_DATA)
                .putShort(RECORD_VERSION)
                .putShort((short) length)
                .array();
    }
}
