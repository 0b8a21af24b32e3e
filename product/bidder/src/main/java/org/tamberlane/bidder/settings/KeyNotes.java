package org.tamberlane.bidder.settings;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Signing;
import org.tamberlane.node.config.SigningKey;

/**
 * The signing keys that this bidder last ran with, as empty files named by id and fingerprint. They speak where the
 * fleet's file of fingerprints can't: before the fleet has one, and after it was lost and made again from a wrong key.
 * A key is noted once the fleet has agreed to it. Only the start reads the disk, which may later stall.
 */
public final class KeyNotes {
    private static final Logger LOG = LoggerFactory.getLogger(KeyNotes.class);

    private final Path folder;
    private final Executor writer;
    private Set<String> noted;

    /** @param writer runs one task at a time, in order */
    public KeyNotes(Path dataDir, Executor writer) throws IOException {
        this.folder = dataDir.resolve("signing-keys-v1");
        this.writer = writer;
        noted = onDisk();
    }

    /** Throws a {@link UserError} if a key differs from its fingerprint or its note, or has gone too early. */
    void requireUnchanged(Signing signing) {
        signing.requireNeededKeys();
        for (SigningKey key : signing.keys()) {
            boolean isNoted = has(key);
            if (!isNoted || !signing.fingerprints().byId().isEmpty()) {
                signing.requirePinned(key);
            }
            if (!isNoted && noted.stream().anyMatch(name -> name.startsWith(key.id() + "-"))) {
                throw new UserError(key.secret().setting() + ": key " + key.id() + " had another value when this bidder"
                        + " last ran, and this one would refuse the wins of earlier bids. Put the old value and its"
                        + " fingerprint back, and add the new one under a new id. If the old one is out of use, delete "
                        + folder);
            }
        }
    }

    boolean has(SigningKey key) {
        return noted.contains(nameOf(key));
    }

    /** Notes the listed keys that are agreed, and forgets those that are no longer listed. */
    void keep(List<SigningKey> listed, Predicate<SigningKey> isAgreed) {
        Set<String> names = listed.stream()
                .filter(isAgreed.or(this::has))
                .map(KeyNotes::nameOf)
                .collect(toSet());
        if (!names.equals(noted)) {
            noted = names;
            writer.execute(() -> write(names));
        }
    }

    private void write(Set<String> names) {
        try {
            Files.createDirectories(folder);
            for (String name : names) {
                Files.write(folder.resolve(name), new byte[0]);
            }
            for (String name : onDisk()) {
                if (!names.contains(name)) {
                    Files.delete(folder.resolve(name));
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot note the signing keys in the data folder: {}", e.toString());
        }
    }

    private Set<String> onDisk() throws IOException {
        if (!Files.isDirectory(folder)) {
            return Set.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).collect(toSet());
        }
    }

    private static String nameOf(SigningKey key) {
        return key.id() + "-" + key.fingerprint();
    }
}
