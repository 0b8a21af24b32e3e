package org.tamberlane.bidder.settings;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.node.config.Signing;
import org.tamberlane.node.config.SigningKey;

/**
 * The signing keys that this bidder last ran with, as empty files named by id and fingerprint. They speak where the
 * fleet's file of fingerprints can't: before the fleet has one, and after it was lost and made again from a wrong key.
 * A key that is not among them must agree with the ledger's pins, and is noted only then. Only the start reads the disk, which may later stall.
 */
public final class KeyNotes {
    private static final Logger LOG = LoggerFactory.getLogger(KeyNotes.class);

    private final Path folder;
    private final Executor writer;
    private Set<String> noted;
    private List<SigningKey> keys = List.of();
    private volatile boolean areSure;
    private @Nullable KeyPins ledgersPins;

    /** @param writer runs one task at a time, in order */
    public KeyNotes(Path dataDir, Executor writer) throws IOException {
        this.folder = dataDir.resolve("signing-keys-v1");
        this.writer = writer;
        noted = onDisk();
    }

    /** Takes these keys in place of the last. It throws a {@link UserError} if the bidder must not use one of them. */
    public synchronized void admit(Signing signing) {
        for (SigningKey key : signing.keys()) {
            boolean isNoted = noted.contains(nameOf(key));
            if (!isNoted || !signing.fingerprintsById().isEmpty()) {
                signing.requirePinned(key);
            }
            if (!isNoted && noted.stream().anyMatch(name -> name.startsWith(key.id() + "-"))) {
                throw new UserError(key.secret().setting() + ": key " + key.id() + " had another value when this bidder"
                        + " last ran, and this one would refuse the wins of earlier bids. Put the old value and its"
                        + " fingerprint back, and add the new one under a new id. If the old one is out of use, delete "
                        + folder);
            }
        }
        if (ledgersPins != null) {
            note(signing.keys(), ledgersPins);
        }
        keys = signing.keys();
        areSure = keys.stream().map(KeyNotes::nameOf).allMatch(noted::contains);
    }

    /** Call it before a permit is used. The first time, it throws as {@link #admit} does. */
    public synchronized void hear(KeyPins pins) {
        if (areSure && pins.equals(ledgersPins)) {
            return;
        }
        if (ledgersPins == null) {
            note(keys, pins);
        }
        ledgersPins = pins;
        areSure = keys.stream().allMatch(key -> pins.allows(String.valueOf(key.id()), key.fingerprint()));
    }

    /** Whether a token that these keys don't verify is surely not the fleet's. */
    public boolean areSure() {
        return areSure;
    }

    private void note(List<SigningKey> next, KeyPins pins) {
        for (SigningKey key : next) {
            if (!noted.contains(nameOf(key)) && !pins.allows(String.valueOf(key.id()), key.fingerprint())) {
                throw new UserError(key.secret().setting() + ": the ledger knows another value for key " + key.id()
                        + ", so this one would refuse the fleet's wins. Copy the key and its fingerprint from a bidder"
                        + " that runs, or add this value under a new id");
            }
        }
        Set<String> names = next.stream().map(KeyNotes::nameOf).collect(toSet());
        noted = names;
        writer.execute(() -> write(names));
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
