package org.tamberlane.bidder.settings;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.SigningKey;

/**
 * Remembers across restarts which value each signing key's id stands for, as empty files named by id and fingerprint. A
 * running bidder refuses a new value under an old id, and without this a restart would let it in.
 */
public final class KeyRecord {
    private final Path folder;

    public KeyRecord(Path dataDir) {
        folder = dataDir.resolve("signing-keys-v1");
    }

    /** Those of the keys that it does not have yet. It throws {@link UserError} if one has changed. */
    public List<SigningKey> unrecorded(List<SigningKey> keys) {
        Set<String> recorded = names();
        for (SigningKey key : keys) {
            if (!recorded.contains(nameOf(key))
                    && recorded.stream().anyMatch(name -> name.startsWith(key.id() + "-"))) {
                throw new UserError(key.secret().setting() + ": key " + key.id()
                        + " had another value when this bidder last ran, and this one would refuse the wins of"
                        + " earlier bids. Put the old value back, and add the new one under a new id. If the old"
                        + " one has long been out of use, delete " + folder);
            }
        }
        return keys.stream().filter(key -> !recorded.contains(nameOf(key))).toList();
    }

    /** Records these keys and forgets all others. If one has changed, it throws {@link UserError} and does neither. */
    public void update(List<SigningKey> keys) {
        var _ = unrecorded(keys);
        Set<String> recorded = names();
        try {
            for (SigningKey key : keys) {
                if (!recorded.remove(nameOf(key))) {
                    Files.createFile(folder.resolve(nameOf(key)));
                }
            }
            for (String retired : recorded) {
                Files.delete(folder.resolve(retired));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Set<String> names() {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            return files.map(file -> file.getFileName().toString()).collect(toSet());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String nameOf(SigningKey key) {
        return key.id() + "-" + key.fingerprint();
    }
}
