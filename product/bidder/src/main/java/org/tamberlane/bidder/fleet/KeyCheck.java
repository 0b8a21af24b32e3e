package org.tamberlane.bidder.fleet;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.bidder.settings.KeyRecord;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.token.KeyFrame;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.node.config.SigningKey;
import org.tamberlane.node.link.Link;

/**
 * Keeps a bidder out of the fleet if it starts with another value of a signing key than the fleet has. Its own record
 * settles the keys that it has run with. For the rest it asks the first broker that gives it a permit.
 */
public final class KeyCheck implements Uplink.Onlooker {
    private static final Logger LOG = LoggerFactory.getLogger(KeyCheck.class);

    private final KeyRecord record;
    private final Consumer<UserError> onRefused;
    private final Set<Link> links = new HashSet<>();
    private final Set<Link> told = new HashSet<>();
    private List<SigningKey> keys = List.of();
    private List<SigningKey> unrecorded = List.of();
    private boolean brokersListen;
    private boolean refused;
    private volatile boolean passed;

    /** @throws UserError if a key has changed since this bidder last ran */
    public KeyCheck(KeyRecord record, List<SigningKey> keys, Consumer<UserError> onRefused) {
        this.record = record;
        this.onRefused = onRefused;
        update(keys);
    }

    public boolean hasPassed() {
        return passed;
    }

    /** @throws UserError if a key has changed */
    public synchronized void update(List<SigningKey> next) {
        unrecorded = record.unrecorded(next);
        if (passed || (unrecorded.isEmpty() && !refused)) {
            record.update(next);
            passed = true;
        }
        keys = next;
        tellAgain();
    }

    @Override
    public synchronized void opened(Link link) {
        links.add(link);
        if (passed) {
            tell(link);
        }
    }

    @Override
    public synchronized void closed(Link link) {
        links.remove(link);
        told.remove(link);
    }

    @Override
    public synchronized void permitted(Link link, int format) {
        if (!brokersListen && format >= Format.SHARED_FINGERPRINTS) {
            brokersListen = true;
            tellAgain();
        }
        if (brokersListen) {
            tell(link);
        } else if (!passed) {
            pass();
        }
    }

    @Override
    public synchronized void heard(KeyFrame others) {
        for (SigningKey key : keys) {
            if (!refused && others.contradicts(nameOf(key))) {
                String problem = key.secret().setting() + ": the other bidders have another value of key " + key.id()
                        + ", so each would refuse the other's wins. Put their value back, and add the new one under a"
                        + " new id";
                if (!passed && unrecorded.contains(key)) {
                    refused = true;
                    onRefused.accept(new UserError(problem));
                } else {
                    LOG.error("{}", problem);
                }
            }
        }
        if (!passed && !refused) {
            pass();
        }
    }

    private void pass() {
        try {
            record.update(keys);
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot record the signing keys, so the next start will ask a broker again: {}", e.toString());
        }
        passed = true;
        tellAgain();
    }

    private void tellAgain() {
        told.clear();
        if (passed) {
            links.forEach(this::tell);
        }
    }

    private void tell(Link link) {
        if (brokersListen
                && !refused
                && !told.contains(link)
                && link.send(new KeyFrame(keys.stream().map(KeyCheck::nameOf).toList(), passed).encode())) {
            told.add(link);
        }
    }

    private static KeyFrame.Key nameOf(SigningKey key) {
        return new KeyFrame.Key(key.id(), key.fingerprint());
    }
}
