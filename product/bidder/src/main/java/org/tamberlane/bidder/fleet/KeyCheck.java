package org.tamberlane.bidder.fleet;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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
 * settles the keys that it has run with. For the rest it asks every broker, as a new one knows none of the running bidders.
 */
public final class KeyCheck implements Uplink.Onlooker {
    private static final Logger LOG = LoggerFactory.getLogger(KeyCheck.class);

    /** A broker that is silent for longer holds up no start, but can still stop this bidder with its first answer. */
    static final Duration PATIENCE = Duration.ofSeconds(5);

    private final KeyRecord record;
    private final int brokers;
    private final LongSupplier clockNanos;
    private final Set<String> answered = new HashSet<>();
    private final Consumer<UserError> onRefused;
    private final Set<Link> links = new HashSet<>();
    private final Set<Link> told = new HashSet<>();
    private List<SigningKey> keys = List.of();
    /** Those that it started with, until every broker has been asked about them, in this run or an earlier one. */
    private List<SigningKey> unproven = List.of();

    private long askedNanos;
    private boolean brokersListen;
    private boolean refused;
    private volatile boolean passed;

    /** @throws UserError if a key has changed since this bidder last ran */
    public KeyCheck(
            KeyRecord record,
            List<SigningKey> keys,
            int brokers,
            LongSupplier clockNanos,
            Consumer<UserError> onRefused) {
        this.brokers = brokers;
        this.clockNanos = clockNanos;
        this.record = record;
        this.onRefused = onRefused;
        update(keys);
    }

    public boolean hasPassed() {
        return passed;
    }

    /** @throws UserError if a key has changed */
    public synchronized void update(List<SigningKey> next) {
        List<SigningKey> unrecorded = record.unrecorded(next);
        if (!passed) {
            unproven = next.stream()
                    .filter(key -> unrecorded.contains(key) || record.isUnproven(key))
                    .toList();
            answered.clear();
        }
        if (passed || (unrecorded.isEmpty() && !refused)) {
            record.update(next, this::isUnproven);
            passed = true;
        }
        keys = next;
        tellAgain();
    }

    @Override
    public synchronized void opened(Link link) {
        links.add(link);
        tell(link);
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
            askedNanos = clockNanos.getAsLong();
            tellAgain();
        }
        if (brokersListen) {
            links.forEach(this::tell);
            passIfWaitedEnough();
        } else if (!passed) {
            unproven = List.of();
            pass();
        }
    }

    @Override
    public synchronized void heard(String broker, KeyFrame others) {
        boolean isFirst = answered.add(broker);
        for (SigningKey key : keys) {
            if (!refused && others.contradicts(nameOf(key))) {
                String problem = key.secret().setting() + ": the other bidders have another value of key " + key.id()
                        + ", so each would refuse the other's wins. Put their value back, and add the new one under a"
                        + " new id";
                if ((!passed || isFirst) && isUnproven(key)) {
                    withdraw();
                    onRefused.accept(new UserError(problem));
                } else {
                    LOG.error("{}", problem);
                }
            }
        }
        if (!refused && answered.size() == brokers && !unproven.isEmpty()) {
            unproven = List.of();
            pass();
        }
        passIfWaitedEnough();
    }

    private boolean isUnproven(SigningKey key) {
        return unproven.stream().anyMatch(each -> nameOf(each).equals(nameOf(key)));
    }

    private void passIfWaitedEnough() {
        if (!passed && !refused && !answered.isEmpty() && clockNanos.getAsLong() - askedNanos >= PATIENCE.toNanos()) {
            pass();
        }
    }

    /** Takes the unproven values off its disk and its brokers, where they would keep the right ones out. */
    private void withdraw() {
        if (passed) {
            keys = keys.stream().filter(key -> !isUnproven(key)).toList();
            record.update(keys, this::isUnproven);
            tellAgain();
        }
        passed = false;
        refused = true;
    }

    private void pass() {
        record.update(keys, this::isUnproven);
        passed = true;
        tellAgain();
    }

    private void tellAgain() {
        told.clear();
        links.forEach(this::tell);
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
