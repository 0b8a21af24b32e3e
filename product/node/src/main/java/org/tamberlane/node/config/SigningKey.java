package org.tamberlane.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * A key for the tokens in notice URLs.
 *
 * @param id from 0 to 255; each token names the key that signed it
 */
public record SigningKey(int id, Secret secret) {
    /** 32 bytes, whatever the form of the text in the key's file. */
    public byte[] material() {
        return sha256(secret.text().getBytes(UTF_8));
    }

    /** Tells one value from another, and reveals neither. */
    public String fingerprint() {
        return HexFormat.of().formatHex(sha256(material()), 0, 8);
    }

    /** With what its file holds now. */
    public SigningKey reread() {
        return new SigningKey(id, secret.reread());
    }

    private static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
