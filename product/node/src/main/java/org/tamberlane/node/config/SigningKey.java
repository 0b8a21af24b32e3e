package org.tamberlane.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * A key for the tokens in notice URLs.
 *
 * @param id from 0 to 255; each token names the key that signed it
 */
public record SigningKey(int id, Secret secret) {
    /** 32 bytes, whatever the form of the text in the key's file. */
    public byte[] material() {
        try {
            return MessageDigest.getInstance("SHA-256").digest(secret.text().getBytes(UTF_8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
