package org.tamberlane.node.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.node.config.Fingerprints;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.config.Signing;
import org.tamberlane.node.config.SigningKey;

/**
 * Brings the {@link Fingerprints} up to date with a fleet file. A key that the fleet may use is never made anew, given
 * another value or dropped, unless the operator revokes it.
 */
final class Pinning {
    private static final String USER_KEY = "user-key";

    /** A bid's conversions may come for this long, which outlasts its wins and clicks. The day is for files that are copied late. */
    private static final Duration KEY_WAIT =
            Duration.ofMillis(ShownBid.CONVERSION_WINDOW_MILLIS).plusDays(1);

    private final FleetConfig fleet;
    private final Signing signing;
    private final Fingerprints before;
    private final Set<String> revoked;
    private final Consumer<String> say;

    /** The fleet has been set up before, and nothing says which keys it has used. */
    private final boolean hasLostPins;

    /** @param revoked ids of signing keys, and {@value #USER_KEY} */
    Pinning(FleetConfig fleet, Set<String> revoked, Consumer<String> say) {
        this.fleet = fleet;
        this.signing = fleet.signing();
        this.before = signing.fingerprints();
        this.revoked = revoked;
        this.say = say;
        hasLostPins = before.isMissing() && Files.exists(fleet.tls().caFile());
    }

    /** Throws a {@link UserError} if the files would lose wins or lift caps. Otherwise returns the keys that may be made. */
    List<Secret> check() {
        revoked.forEach(this::requireRevocable);
        before.byId().keySet().stream()
                .filter(id -> !revoked.contains(String.valueOf(id)))
                .forEach(signing::requireListedIfNeeded);
        List<Secret> unpinned = new ArrayList<>();
        for (SigningKey key : signing.keys()) {
            check(key);
            if (!signing.isPinned(key)) {
                unpinned.add(key.secret());
            }
        }
        Secret userKey = fleet.userKey();
        if (userKey != null) {
            checkUserKey(userKey);
            if (pinnedUserKey() == null) {
                unpinned.add(userKey);
            }
        }
        return unpinned;
    }

    /** Call it once the keys have been made. A key that has left the fleet file frees its id. */
    void write() throws IOException {
        SortedMap<Integer, String> byId = new TreeMap<>();
        SortedMap<Integer, Instant> neededUntilById = new TreeMap<>(before.neededUntilById());
        for (SigningKey key : signing.keys()) {
            byId.put(
                    key.id(),
                    signing.isPinned(key)
                            ? before.byId().get(key.id())
                            : key.secret().reread().fingerprint());
            if (key.id() != signing.signWith()
                    && (signing.isPinned(key) || hasLostPins)
                    && signing.wasSigner(key.id())) {
                Instant due = Instant.now().plus(KEY_WAIT).truncatedTo(ChronoUnit.SECONDS);
                neededUntilById.merge(key.id(), due, (earlier, _) -> earlier.isAfter(due) ? earlier : due);
                say.accept("Key %d stops signing. If the nodes get these files now, it may be removed after %s."
                        .formatted(key.id(), neededUntilById.get(key.id())));
            }
        }
        neededUntilById.keySet().retainAll(byId.keySet());
        Secret userKey = fleet.userKey();
        String userPin =
                pinnedUserKey() == null && userKey != null ? userKey.reread().fingerprint() : pinnedUserKey();
        if (userKey != null && before.userKey() == null && mayHaveAnUnpinnedUserKey() && !revoked.contains(USER_KEY)) {
            say.accept("Nothing says that " + userKey.file()
                    + " is the fleet's user key. Nodes that have run with another will refuse it.");
        }
        var next =
                new Fingerprints(before.file(), byId, signing.signWith(), neededUntilById, userPin, revokedUserKeys());
        if (!next.equals(before)) {
            Path draft =
                    Files.writeString(before.file().resolveSibling(before.file().getFileName() + ".new"), next.text());
            Files.move(draft, before.file(), StandardCopyOption.ATOMIC_MOVE);
            say.accept("Wrote " + before.file() + ". Copy it to the nodes with the fleet file.");
        }
    }

    private void requireRevocable(String name) {
        if (name.equals(USER_KEY)) {
            requireKnown(name, fleet.userKey() != null || before.userKey() != null);
            return;
        }
        if (!name.matches("0|[1-9]\\d{0,2}")) {
            throw new UserError("--revoke takes a signing key's id or " + USER_KEY + ", not '" + name + "'");
        }
        if (signing.lists(Integer.parseInt(name))) {
            throw new UserError("--revoke: take key " + name + " out of signing.keys first");
        }
        requireKnown(name, before.byId().containsKey(Integer.parseInt(name)));
    }

    private void requireKnown(String name, boolean isKnown) {
        if (!isKnown) {
            throw new UserError(
                    "--revoke " + name + ": " + before.file() + " knows no such key, so nothing was changed");
        }
    }

    private void check(SigningKey key) {
        boolean exists = Files.exists(key.secret().file());
        String missing = key.secret().setting() + ": " + key.secret().file() + " is missing, and a new value would"
                + " refuse the fleet's wins. Copy it from a bidder, or if it is lost, give the key a new id and file.";
        if (signing.isPinned(key) && exists) {
            signing.requirePinned(key);
        } else if (signing.isPinned(key)) {
            say.accept(missing);
        } else if (!exists && hasLostPins && key.id() == signing.signWith()) {
            throw new UserError(missing + " Nothing was made.");
        }
    }

    private void checkUserKey(Secret key) {
        String missing = key.setting() + ": " + key.file() + " is missing, and under a new value every frequency cap"
                + " would start from zero. Copy it from a bidder, or if it is lost or was never made, run"
                + " `config keygen --revoke " + USER_KEY + "`.";
        if (Files.exists(key.file())) {
            new Fingerprints(
                            before.file(),
                            before.byId(),
                            null,
                            before.neededUntilById(),
                            pinnedUserKey(),
                            revokedUserKeys())
                    .requireUserKey(key);
        } else if (pinnedUserKey() != null) {
            say.accept(missing);
        } else if (!revoked.contains(USER_KEY) && mayHaveAnUnpinnedUserKey()) {
            throw new UserError(missing + " Nothing was made.");
        }
    }

    /** Where the fingerprints are old or lost, the certificate that was made along with the key tells of it. */
    private boolean mayHaveAnUnpinnedUserKey() {
        return before.signer() == null && Files.exists(fleet.tls().certFile(Role.PROFILES));
    }

    private @Nullable String pinnedUserKey() {
        return revoked.contains(USER_KEY) ? null : before.userKey();
    }

    private List<String> revokedUserKeys() {
        List<String> keys = new ArrayList<>(before.revokedUserKeys());
        if (revoked.contains(USER_KEY)) {
            keys.add(Objects.requireNonNullElse(before.userKey(), Fingerprints.UNKNOWN_KEY));
        }
        return keys;
    }
}
