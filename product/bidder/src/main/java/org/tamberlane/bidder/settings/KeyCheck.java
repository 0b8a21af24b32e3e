package org.tamberlane.bidder.settings;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.node.config.Signing;
import org.tamberlane.node.config.SigningKey;

/**
 * Puts the fleet file's settings in force, but lets a key sign only while the fleet has pinned its id to this bidder's
 * value. Files alone prove nothing, since a wrong key can come with a fingerprint to match.
 */
public final class KeyCheck {
    private static final Logger LOG = LoggerFactory.getLogger(KeyCheck.class);
    private static final int NO_SHARD = Integer.MAX_VALUE;

    /** Longer than a permit lasts. After it, every other bidder has heard of a new pin or knows that its pins are old. */
    private static final Duration SPREAD = Duration.ofSeconds(3);

    private final KeyNotes notes;
    private final CurrentSettings inForce;
    private Settings written;
    private Signing signing;
    private KeyPins pins = KeyPins.NONE;
    private volatile int pinningShard = NO_SHARD;
    private volatile IntPredicate hasPermit = _ -> false;
    private @Nullable Long spreadingSinceNanos;
    private @Nullable SigningKey signer;

    /** @throws UserError if the bidder must not use one of the keys */
    public KeyCheck(KeyNotes notes, Signing signing, Settings written) {
        notes.requireUnchanged(signing);
        this.notes = notes;
        this.signing = signing;
        this.written = written;
        inForce = new CurrentSettings(written);
        choose();
    }

    public CurrentSettings inForce() {
        return inForce;
    }

    /** @throws UserError if the bidder must not use one of the keys, and then changes nothing */
    public synchronized void reload(Signing nextSigning, Settings next) {
        notes.requireUnchanged(nextSigning);
        requireUndisputed(nextSigning, pins);
        signing = nextSigning;
        written = next;
        notes.keep(signing.keys(), this::isAgreed);
        choose();
    }

    /** Pins come with each permit, so those of a shard that gives none may lack a key that others sign with. */
    public void followPermits(IntPredicate shardHasPermit) {
        hasPermit = shardHasPermit;
    }

    /** Call it before a permit is used. */
    public void hearLedger(LedgerTerms terms, int shard) {
        hearLedger(shard, terms.keyPins(), System.nanoTime());
    }

    /** Shards follow the files at their own pace, so only the lowest that has pins counts. */
    synchronized void hearLedger(int shard, KeyPins heard, long nowNanos) {
        if (shard <= pinningShard && !heard.equals(KeyPins.NONE) && (shard < pinningShard || !heard.equals(pins))) {
            hear(heard, nowNanos);
            pinningShard = shard;
        }
        if (spreadingSinceNanos != null && nowNanos - spreadingSinceNanos >= SPREAD.toNanos()) {
            spreadingSinceNanos = null;
            if (signer != null && signer.id() != signing.signWith()) {
                choose();
            }
        }
    }

    public Optional<String> whyNoBids() {
        Settings now = inForce.get();
        return now.maySign()
                ? Optional.empty()
                : Optional.of("the ledger has not pinned signing key " + now.signingKeyId() + " to this bidder's value."
                        + " Its nodes need the same fleet file and file of fingerprints");
    }

    /** Only the first news stops the process. Later, one wrong file at the ledger would stop every bidder. */
    private void hear(KeyPins heard, long nowNanos) {
        if (pins.equals(KeyPins.NONE) && signer == null) {
            requireUndisputed(signing, heard);
        }
        boolean isNews = !heard.equals(pins);
        pins = heard;
        notes.keep(signing.keys(), this::isAgreed);
        if (isNews) {
            spreadingSinceNanos = nowNanos;
            choose();
        }
    }

    /** While the key that should sign is not agreed, or has only just been, the last one goes on. */
    private void choose() {
        List<SigningKey> agreed = signing.keys().stream().filter(this::isAgreed).toList();
        int lastId = signer == null ? signing.signWith() : signer.id();
        Optional<SigningKey> wanted = find(agreed, signing.signWith());
        Optional<SigningKey> last = find(agreed, lastId);
        signer = (spreadingSinceNanos == null ? wanted.or(() -> last) : last.or(() -> wanted)).orElse(null);
        boolean hasEveryKey = agreed.size() == signing.keys().size()
                && agreed.size() >= pins.fingerprintsById().size();
        inForce.set(written.withKeys(
                signer == null ? written.signingKeyId() : idOf(signer),
                agreed.stream().map(KeyCheck::idOf).toList(),
                hasEveryKey,
                this::pinsAreCurrent));
        if (!pins.equals(KeyPins.NONE) && wanted.isEmpty()) {
            LOG.warn("Key {} does not sign until the ledger has pinned it to this bidder's value", signing.signWith());
        }
    }

    /** For any thread. */
    private boolean pinsAreCurrent() {
        int shard = pinningShard;
        return shard != NO_SHARD && hasPermit.test(shard);
    }

    private boolean isAgreed(SigningKey key) {
        return pins.equals(KeyPins.NONE)
                ? notes.has(key)
                : key.fingerprint().equals(pins.fingerprintsById().get(idOf(key)));
    }

    private void requireUndisputed(Signing listed, KeyPins by) {
        for (SigningKey key : listed.keys()) {
            if (!notes.has(key) && !by.allows(idOf(key), key.fingerprint())) {
                throw new UserError(key.secret().setting() + ": the ledger knows another value for key " + key.id()
                        + ", so this one would refuse its wins. Copy the key and its fingerprint from a bidder"
                        + " that runs, or give this value a new id");
            }
        }
    }

    private static Optional<SigningKey> find(List<SigningKey> keys, int id) {
        return keys.stream().filter(key -> key.id() == id).findAny();
    }

    private static String idOf(SigningKey key) {
        return String.valueOf(key.id());
    }
}
