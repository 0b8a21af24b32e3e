package org.tamberlane.bidder.settings;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.SigningKey;

/**
 * Remembers across restarts which value each signing key's id stands for, as empty files named by id and fingerprint. A
 * running bidder refuses a new value under an old id, and without this a restart would let it in.
 *
 * <p>It reads the disk once, at the start. No later call waits for it, as the disk may stall while the bidder must go on.
 */
public final class KeyRecord {
    private static final Logger LOG = LoggerFactory.getLogger(KeyRecord.class);

    private static final String FOLDER = "signing-keys-v1";

    /** Starts the name of a second file, which marks a value that not every broker has been asked about. */
    private static final String UNPROVEN = "unproven-";

    private final Path folder;
    private final Executor writer;
    private Set<String> recorded;

    /** @param writer runs one task at a time, in order */
    public KeyRecord(Path dataDir, Executor writer) {
        this.folder = dataDir.resolve(FOLDER);
        this.writer = writer;
        try {
            recorded = namesOnDisk();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws what a bidder's start on this folder would, if it has a record. It writes nothing. */
    static void requireUnchanged(Path dataDir, List<SigningKey> keys) {
        if (Files.isDirectory(dataDir.resolve(FOLDER))) {
            var _ = new KeyRecord(dataDir, _ -> {}).unrecorded(keys);
        }
    }

    /** Those of the keys that it does not have yet. It throws {@link UserError} if one has changed. */
    public List<SigningKey> unrecorded(List<SigningKey> keys) {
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

    public boolean isUnproven(SigningKey key) {
        return recorded.contains(UNPROVEN + nameOf(key));
    }

    /** Records these keys and forgets all others. If one has changed, it throws {@link UserError} and does neither. */
    public void update(List<SigningKey> keys, Predicate<SigningKey> isUnproven) {
        var _ = unrecorded(keys);
        Set<String> names = Stream.concat(
                        keys.stream().map(KeyRecord::nameOf),
                        keys.stream().filter(isUnproven).map(key -> UNPROVEN + nameOf(key)))
                .collect(toSet());
        recorded = names;
        writer.execute(() -> write(names));
    }

    private void write(Set<String> names) {
        try {
            Set<String> others = namesOnDisk();
            for (String name : names) {
                if (!others.remove(name)) {
                    Files.createFile(folder.resolve(name));
                }
            }
            for (String retired : others) {
                Files.delete(folder.resolve(retired));
            }
        } catch (IOException e) {
            LOG.warn("Cannot record the signing keys, so the next start will ask a broker again: {}", e.toString());
        }
    }

    private Set<String> namesOnDisk() throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            return files.map(file -> file.getFileName().toString()).collect(toCollection(HashSet::new));
        }
    }

    private static String nameOf(SigningKey key) {
        return key.id() + "-" + key.fingerprint();
    }
}
