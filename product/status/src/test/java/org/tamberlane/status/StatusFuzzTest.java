package org.tamberlane.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.node.config.Role;

/** Any status frame from a peer is either refused as malformed, or can be counted and passed on. */
public final class StatusFuzzTest {
    /** The entry point for Jazzer, with {@code --target_class} set to this class. */
    public static void fuzzerTestOneInput(byte[] frame) {
        isAccepted(frame);
    }

    @Test
    void damagedFramesAreRefusedOrReadFaithfully() {
        var traffic = new Traffic(9, 3, 1, Map.of("seat", 6L), new TreeMap<>(Map.of(500L, 9L)));
        var bidder = new NodeReport("bidder", Role.BIDDER, "east", List.of("warming up"), traffic);
        byte[] sound = new StatusFrame(List.of(bidder), List.of(new Matches(0, 70_000, 1, 2, 3))).encode();
        Random random = new Random(1);
        int accepted = 0;
        for (int round = 0; round < 10_000; round++) {
            byte[] frame = sound.clone();
            for (int damage = random.nextInt(3); damage >= 0; damage--) {
                frame[random.nextInt(frame.length)] = (byte) random.nextInt(256);
            }
            accepted += isAccepted(frame) ? 1 : 0;
        }
        assertThat(accepted).isBetween(100, 9_900);
    }

    /** Summing the two could overflow, and the next node would refuse the negative count. */
    @Test
    void aCountThatIsListedTwiceIsRefused() {
        var out = new WireWriter().number(0).number(0).number(0);
        out.list(List.of("seat", "seat"), (item, reason) -> item.text(reason).number(Long.MAX_VALUE));
        var in = new WireReader(out.number(0).toBytes());
        assertThatThrownBy(() -> Traffic.read(in))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("twice");
    }

    private static boolean isAccepted(byte[] frame) {
        StatusFrame status;
        try {
            status = StatusFrame.decode(frame);
        } catch (MalformedException e) {
            return false;
        }
        status.matches().forEach(new MatchCounts(1)::add);
        byte[] passedOn = status.encode();
        if (!Arrays.equals(passedOn, StatusFrame.decode(passedOn).encode())) {
            throw new AssertionError("misread as " + status);
        }
        return true;
    }
}
