package org.tamberlane.node.config;

import static java.util.stream.Collectors.toMap;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.tamberlane.command.UserError;

/**
 * The keys for notice URLs. A bidder that lacks a key, or has another value of it than the rest, would refuse their wins.
 * So each id is pinned to one value, and stays listed while notices of its bids may come.
 *
 * @param signWith the id of the key that signs new bids. All the keys verify.
 */
public record Signing(int signWith, List<SigningKey> keys, Fingerprints fingerprints) {
    public boolean isPinned(SigningKey key) {
        return fingerprints.byId().containsKey(key.id());
    }

    public boolean lists(int id) {
        return keys.stream().anyMatch(key -> key.id() == id);
    }

    /** Whether the key signed when the fingerprints were written. If they don't say, whether it may have. */
    public boolean wasSigner(int id) {
        Integer signer = fingerprints.signer();
        return signer != null ? id == signer : lists(id) || !fingerprints.byId().containsKey(signWith);
    }

    /** A ledger node's vote. It keeps a key that left the fleet file too early, as the bidders refuse that file. */
    public Map<String, String> pinsInUse() {
        return fingerprints.byId().entrySet().stream()
                .filter(pin -> lists(pin.getKey()) || isNeeded(pin.getKey()))
                .collect(toMap(pin -> String.valueOf(pin.getKey()), Map.Entry::getValue));
    }

    /** Throws a {@link UserError} unless each key has the value that its id is pinned to. */
    public void requirePinned() {
        keys.forEach(this::requirePinned);
    }

    public void requirePinned(SigningKey key) {
        String fingerprint = key.fingerprint();
        if (!isPinned(key)) {
            throw new UserError(key.secret().setting() + ": key " + key.id() + " has no fingerprint in "
                    + fingerprints.file()
                    + ". That file is written where the authority's key is kept, by `config keygen`,"
                    + " and goes to every bidder with the fleet file");
        }
        if (!fingerprint.equals(fingerprints.byId().get(key.id()))) {
            throw new UserError(key.secret().setting() + ": " + key.secret().file() + " holds another value than "
                    + fingerprints.file() + " gives for key " + key.id() + ", so it would refuse the fleet's wins."
                    + " Put the old value back, and add the new one under a new id");
        }
    }

    /** Throws a {@link UserError} if a key has left the fleet file while notices of its bids may still come. */
    public void requireNeededKeys() {
        fingerprints.byId().keySet().forEach(this::requireListedIfNeeded);
    }

    public void requireListedIfNeeded(int id) {
        if (!lists(id) && isNeeded(id)) {
            String wait = wasSigner(id)
                    ? "Put it back and run `config keygen`, which says when it may go"
                    : "Put it back until " + fingerprints.neededUntilById().get(id);
            throw new UserError("signing.keys: key " + id + " is missing, so the wins and conversions of its bids would"
                    + " be refused. " + wait + ". If it is lost or has leaked, run `config keygen --revoke " + id
                    + "`");
        }
    }

    private boolean isNeeded(int id) {
        return wasSigner(id)
                || fingerprints.neededUntilById().getOrDefault(id, Instant.MIN).isAfter(Instant.now());
    }
}
