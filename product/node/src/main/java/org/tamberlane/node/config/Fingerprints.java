package org.tamberlane.node.config;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;

/**
 * The file in which {@code config keygen} remembers the fleet's keys. It is no secret, and goes wherever the fleet file does.
 *
 * @param byId the fingerprint that each signing key's id is pinned to
 * @param signer the id that signed when the file was written. Files of 0.3.0-beta.3 and before have none.
 * @param neededUntilById for keys that have stopped signing, when they may go
 * @param userKey the fingerprint that the user key is pinned to
 */
public record Fingerprints(
        Path file,
        SortedMap<Integer, String> byId,
        @Nullable Integer signer,
        SortedMap<Integer, Instant> neededUntilById,
        @Nullable String userKey,
        List<String> revokedUserKeys) {
    /** Stands among the revoked user keys for one whose pin had been lost. */
    public static final String UNKNOWN_KEY = "unknown";

    private static final String SIGNER = "signer";
    private static final String NEEDED_UNTIL = ".needed_until";
    private static final String USER_KEY = "user_key";
    private static final String REVOKED_USER_KEYS = "revoked_user_keys";

    /** A file that can't be read pins nothing. Only bidders can't do without it, so that is an error on use. */
    static Fingerprints read(Path file) {
        var lines = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            lines.load(reader);
            return parse(file, lines);
        } catch (IOException | IllegalArgumentException | DateTimeParseException _) {
            return parse(file, new Properties());
        }
    }

    private static Fingerprints parse(Path file, Properties lines) {
        lines.replaceAll((_, value) -> value.toString().strip());
        SortedMap<Integer, String> byId = new TreeMap<>();
        SortedMap<Integer, Instant> neededUntilById = new TreeMap<>();
        for (String name : lines.stringPropertyNames()) {
            if (name.matches("\\d+")) {
                byId.put(Integer.valueOf(name), lines.getProperty(name));
                if (lines.containsKey(name + NEEDED_UNTIL)) {
                    neededUntilById.put(Integer.valueOf(name), Instant.parse(lines.getProperty(name + NEEDED_UNTIL)));
                }
            }
        }
        return new Fingerprints(
                file,
                byId,
                lines.containsKey(SIGNER) ? Integer.valueOf(lines.getProperty(SIGNER)) : null,
                neededUntilById,
                lines.getProperty(USER_KEY),
                lines.containsKey(REVOKED_USER_KEYS)
                        ? List.of(lines.getProperty(REVOKED_USER_KEYS).split(" "))
                        : List.of());
    }

    /** Whether the file could not be read. */
    public boolean isMissing() {
        return byId.isEmpty();
    }

    public boolean revokesUserKey(String fingerprint) {
        return revokedUserKeys.contains(fingerprint) || revokedUserKeys.contains(UNKNOWN_KEY);
    }

    /** What the file holds. */
    public String text() {
        var text = new StringBuilder("# Written by tamberlane config keygen. Keep and copy it with the fleet file.\n");
        for (Map.Entry<Integer, String> pin : byId.entrySet()) {
            addLine(text, String.valueOf(pin.getKey()), pin.getValue());
            addLine(text, pin.getKey() + NEEDED_UNTIL, neededUntilById.get(pin.getKey()));
        }
        addLine(text, SIGNER, signer);
        addLine(text, USER_KEY, userKey);
        addLine(text, REVOKED_USER_KEYS, revokedUserKeys.isEmpty() ? null : String.join(" ", revokedUserKeys));
        return text.toString();
    }

    /** Throws a {@link UserError} if the fleet's counts, lists and erasures are filed under another key. */
    public void requireUserKey(Secret key) {
        if (revokedUserKeys.contains(key.fingerprint())) {
            throw new UserError(key.setting() + ": " + key.file() + " holds a revoked key, which would bring back the"
                    + " users who were erased since. Put the present key there. If there is none yet, delete the file"
                    + " and run `config keygen --revoke user-key`");
        }
        if (userKey != null && !userKey.equals(key.fingerprint())) {
            throw new UserError(key.setting() + ": " + key.file() + " holds another value than " + file + " gives, so"
                    + " every frequency cap would start from zero. Put the old value back, or if it is lost or has"
                    + " leaked, run `config keygen --revoke user-key`");
        }
    }

    private static void addLine(StringBuilder text, String name, @Nullable Object value) {
        if (value != null) {
            text.append(name).append('=').append(value).append('\n');
        }
    }
}
