package org.tamberlane.broker;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.tamberlane.escrow.token.KeyFrame;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;

/** Tells each bidder which signing keys the others have, and passes all other frames on. Every bidder links to every broker. */
final class KeyWitness implements LinkListener {
    /** The wins of a bidder that has gone keep coming, and its replacement must be able to read them. */
    static final Duration MEMORY = Duration.ofHours(1);

    private final LinkListener rest;
    private final LongSupplier clockNanos;
    private final Map<Link, List<KeyFrame.Key>> keysByLink = new HashMap<>();
    private final Map<KeyFrame.Key, Long> leftNanosByKey = new HashMap<>();

    KeyWitness(LinkListener rest, LongSupplier clockNanos) {
        this.rest = rest;
        this.clockNanos = clockNanos;
    }

    @Override
    public void opened(Link link) {
        rest.opened(link);
    }

    @Override
    public void received(Link link, byte[] frame) {
        if (!KeyFrame.is(frame)) {
            rest.received(link, frame);
            return;
        }
        KeyFrame told = KeyFrame.decode(frame);
        List<KeyFrame.Key> before = keysByLink.remove(link);
        if (before != null) {
            // A key that has been retired frees its id.
            before.stream().filter(key -> !told.keys().contains(key)).forEach(leftNanosByKey::remove);
        }
        leftNanosByKey.values().removeIf(nanos -> clockNanos.getAsLong() - nanos >= MEMORY.toNanos());
        var others = new KeyFrame(
                Stream.concat(keysByLink.values().stream().flatMap(List::stream), leftNanosByKey.keySet().stream())
                        .distinct()
                        .toList(),
                true);
        if (told.vouches() || told.keys().stream().noneMatch(others::contradicts)) {
            keysByLink.put(link, told.keys());
        }
        var _ = link.send(others.encode());
    }

    @Override
    public void closed(Link link) {
        List<KeyFrame.Key> keys = keysByLink.remove(link);
        if (keys != null) {
            keys.forEach(key -> leftNanosByKey.put(key, clockNanos.getAsLong()));
        }
        rest.closed(link);
    }
}
