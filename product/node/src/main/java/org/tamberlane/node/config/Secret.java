package org.tamberlane.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;

/**
 * What a secret's file held when the configuration was read. A machine needs only its own role's secrets, so a missing
 * file is an error only on use. It never prints its value.
 */
public final class Secret {
    private final String setting;
    private final Path file;
    private final int leastLength;
    private final @Nullable String text;

    private Secret(String setting, Path file, int leastLength, @Nullable String text) {
        this.setting = setting;
        this.file = file;
        this.leastLength = leastLength;
        this.text = text;
    }

    /** A secret that comes from no file. */
    public static Secret of(String text) {
        return new Secret("secret", Path.of(""), 1, text);
    }

    static Secret read(String setting, Path file, int leastLength) {
        try {
            return new Secret(setting, file, leastLength, Files.readString(file).strip());
        } catch (IOException e) {
            return new Secret(setting, file, leastLength, null);
        }
    }

    /** With what its file holds now. */
    public Secret reread() {
        return read(setting, file, leastLength);
    }

    public String setting() {
        return setting;
    }

    public Path file() {
        return file;
    }

    /** The value, without the white space around it. */
    public String text() {
        if (text == null) {
            throw new UserError(setting + ": cannot read " + file + " as text");
        }
        if (text.length() < leastLength) {
            throw new UserError(setting + ": " + file + " must hold at least " + leastLength + " characters");
        }
        return text;
    }

    /** Tells one value from another, and reveals neither. */
    public String fingerprint() {
        return HexFormat.of().formatHex(sha256(digest()), 0, 8);
    }

    byte[] digest() {
        return sha256(text().getBytes(UTF_8));
    }

    private static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Compares in a time that does not depend on where the two differ. */
    public boolean matches(String offered) {
        return MessageDigest.isEqual(text().getBytes(UTF_8), offered.getBytes(UTF_8));
    }

    /** False unless both files were read, and are long enough. */
    boolean holdsSameAs(Secret other) {
        return text != null && text.length() >= leastLength && text.equals(other.text);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Secret secret && file.equals(secret.file) && Objects.equals(text, secret.text);
    }

    @Override
    public int hashCode() {
        return file.hashCode();
    }

    @Override
    public String toString() {
        return "secret in " + file;
    }
}
