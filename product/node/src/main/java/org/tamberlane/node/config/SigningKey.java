package org.tamberlane.node.config;

/**
 * A key for the tokens in notice URLs.
 *
 * @param id from 0 to 255; each token names the key that signed it
 */
public record SigningKey(int id, Secret secret) {
    /** 32 bytes, whatever the form of the text in the key's file. */
    public byte[] material() {
        return secret.digest();
    }

    public String fingerprint() {
        return secret.fingerprint();
    }
}
