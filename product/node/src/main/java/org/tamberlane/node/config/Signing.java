package org.tamberlane.node.config;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.tamberlane.command.UserError;

/**
 * The keys for notice URLs. A bidder with another value of a key than the rest would refuse their wins, so each id is
 * pinned to one value by a fingerprint, which is no secret and goes wherever the fleet file does.
 *
 * @param signWith the id of the key that signs new bids. All the keys verify.
 * @param fingerprintsById what the file of fingerprints held, which is nothing if it could not be read
 */
public record Signing(int signWith, List<SigningKey> keys, Path fingerprintsFile, Properties fingerprintsById) {
    static Signing read(int signWith, List<SigningKey> keys, Path fingerprintsFile) {
        var fingerprints = new Properties();
        try (Reader reader = Files.newBufferedReader(fingerprintsFile)) {
            fingerprints.load(reader);
        } catch (IOException | IllegalArgumentException _) {
            // Only bidders can't do without the file, so this is an error on use.
            fingerprints.clear();
        }
        return new Signing(signWith, keys, fingerprintsFile, fingerprints);
    }

    public boolean isPinned(SigningKey key) {
        return fingerprintsById.containsKey(String.valueOf(key.id()));
    }

    public Map<String, String> pinsOfListedKeys() {
        return keys.stream()
                .filter(this::isPinned)
                .map(key -> String.valueOf(key.id()))
                .collect(toMap(id -> id, id -> fingerprintsById.getProperty(id).strip()));
    }

    /** Throws a {@link UserError} unless each key has the value that its id is pinned to. */
    public void requirePinned() {
        keys.forEach(this::requirePinned);
    }

    public void requirePinned(SigningKey key) {
        String fingerprint = key.fingerprint();
        if (!isPinned(key)) {
            throw new UserError(key.secret().setting() + ": key " + key.id() + " has no fingerprint in "
                    + fingerprintsFile + ". That file is written where the authority's key is kept, by `config keygen`,"
                    + " and goes to every bidder with the fleet file");
        }
        if (!fingerprint.equals(pinsOfListedKeys().get(String.valueOf(key.id())))) {
            throw new UserError(key.secret().setting() + ": " + key.secret().file() + " holds another value than "
                    + fingerprintsFile + " gives for key " + key.id() + ", so it would refuse the fleet's wins."
                    + " Put the old value back, and add the new one under a new id");
        }
    }
}
