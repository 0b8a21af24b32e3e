package org.tamberlane.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.token.KeyFrame;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.link.Link;

class KeyWitnessTest {
    private static final KeyFrame.Key OLD = new KeyFrame.Key(1, "old");
    private static final KeyFrame.Key NEW = new KeyFrame.Key(1, "new");

    private long nowNanos;
    private final KeyWitness witness = new KeyWitness((_, _) -> {}, () -> nowNanos);

    @Test
    void aValueStandsWhileItsBidderIsThereAndForAWhileAfter() {
        var first = new Line();
        assertThat(isContradicted(first, OLD)).isFalse();
        assertThat(isContradicted(new Line(), NEW)).isTrue();
        assertThat(isContradicted(new Line(), NEW)).isTrue();

        witness.closed(first);
        assertThat(isContradicted(new Line(), NEW)).isTrue();
        nowNanos += KeyWitness.MEMORY.toNanos();
        assertThat(isContradicted(new Line(), NEW)).isFalse();
    }

    @Test
    void aValueThatWasOnlyAskedAboutGoesWithItsBidder() {
        var refusedElsewhere = new Line();
        witness.received(refusedElsewhere, new KeyFrame(List.of(NEW), false).encode());
        witness.closed(refusedElsewhere);

        assertThat(isContradicted(new Line(), OLD)).isFalse();
    }

    @Test
    void aRetiredKeyFreesItsId() {
        var first = new Line();
        assertThat(isContradicted(first, OLD)).isFalse();
        assertThat(isContradicted(first, new KeyFrame.Key(2, "next"))).isFalse();

        assertThat(isContradicted(new Line(), NEW)).isFalse();
    }

    /** It asks, and settles on the value unless it is contradicted. */
    private boolean isContradicted(Line bidder, KeyFrame.Key key) {
        witness.received(bidder, new KeyFrame(List.of(key), false).encode());
        boolean contradicted = bidder.sent.getLast().contradicts(key);
        if (!contradicted) {
            witness.received(bidder, new KeyFrame(List.of(key), true).encode());
        }
        return contradicted;
    }

    private static final class Line implements Link {
        final List<KeyFrame> sent = new ArrayList<>();

        @Override
        public boolean send(byte[] frame) {
            return sent.add(KeyFrame.decode(frame));
        }

        @Override
        public void close() {}

        @Override
        public Role role() {
            return Role.BIDDER;
        }

        @Override
        public String peer() {
            return "peer";
        }
    }
}
