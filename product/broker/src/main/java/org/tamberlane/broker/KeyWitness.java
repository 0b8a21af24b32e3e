package org.tamberlane.broker;

import java.time.Duration;
import java.util.HashMap;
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
    private final Map<Link, KeyFrame> toldByLink = new HashMap<>();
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
        KeyFrame before = toldByLink.remove(link);
        if (before != null && before.vouches()) {
            // A key that has been retired frees its id.
            before.keys().stream().filter(key -> !told.keys().contains(key)).forEach(leftNanosByKey::remove);
        }
        leftNanosByKey.values().removeIf(nanos -> clockNanos.getAsLong() - nanos >= MEMORY.toNanos());
        var others = new KeyFrame(
                Stream.concat(
                                toldByLink.values().stream().flatMap(each -> each.keys().stream()),
                                leftNanosByKey.keySet().stream())
                        .distinct()
                        .toList(),
                true);
        if (told.vouches() || told.keys().stream().noneMatch(others::contradicts)) {
            toldByLink.put(link, told);
        }
        var _ = link.send(others.encode());
    }

    @Override
    public void closed(Link link) {
        KeyFrame told = toldByLink.remove(link);
        // One that only asked may have been refused by another broker.
        if (told != null && told.vouches()) {
            told.keys().forEach(key -> leftNanosByKey.put(key, clockNanos.getAsLong()));
        }
        rest.closed(link);
    }
}
