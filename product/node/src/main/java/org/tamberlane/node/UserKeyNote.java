package org.tamberlane.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Fingerprints;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.Secret;

/**
 * The fingerprint of the pinned user key that this node last ran with, in its data folder. It speaks where the fleet's file of
 * fingerprints can't: after that was lost, and perhaps made again from a wrong key.
 */
final class UserKeyNote {
    private static final Logger LOG = LoggerFactory.getLogger(UserKeyNote.class);

    private final Path file;
    private final Role role;
    private String noted;

    UserKeyNote(Path dataDir, Role role) {
        file = dataDir.resolve("user-key.fingerprint");
        this.role = role;
        try {
            noted = Files.readString(file).strip();
        } catch (NoSuchFileException _) {
            noted = "";
        } catch (IOException e) {
            throw new UserError("data_dir: cannot read " + file + ": " + e, e);
        }
    }

    /** Throws a {@link UserError} if the fleet has another user key now, and has not revoked the noted one. */
    void follow(FleetConfig fleet) {
        Secret key = fleet.userKey();
        if (key == null
                || !fleet.secretsOf(role).contains(key)
                || key.fingerprint().equals(noted)) {
            return;
        }
        Fingerprints pins = fleet.signing().fingerprints();
        boolean isPinned = pins.userKey() != null;
        if (!noted.isEmpty() && (isPinned || pins.isMissing()) && !pins.revokesUserKey(noted)) {
            throw new UserError(key.setting() + ": " + key.file() + " holds another value than this node last ran with,"
                    + " so every frequency cap would start from zero. Delete " + pins.file() + ", put the old value"
                    + " back and run `config keygen`, or if it is lost, run `config keygen --revoke user-key` instead."
                    + " If only this node had a wrong value, delete " + file + " and restart it");
        }
        if (isPinned) {
            noted = key.fingerprint();
            write();
        }
    }

    private void write() {
        try {
            Path draft = Files.writeString(file.resolveSibling(file.getFileName() + ".new"), noted + "\n");
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.warn("Cannot note the user key in the data folder: {}", e.toString());
        }
    }
}
