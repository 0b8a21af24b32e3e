package org.tamberlane.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.MalformedException;

/** Any frame from a peer is either refused as malformed or read as a message that survives being passed on. */
public final class WireFuzzTest {
    /** The entry point for Jazzer, with {@code --target_class} set to this class. */
    public static void fuzzerTestOneInput(byte[] frame) {
        isAccepted(frame);
    }

    @Test
    void randomFramesAreRefusedOrReadFaithfully() {
        Random random = new Random(1);
        int accepted = 0;
        for (int round = 0; round < 100_000; round++) {
            byte[] frame = new byte[3 + random.nextInt(14)];
            for (int index = 0; index < frame.length; index++) {
                frame[index] = (byte) random.nextInt(random.nextInt(4) == 0 ? 256 : 2);
            }
            frame[0] = 1;
            frame[2] = (byte) random.nextInt(11);
            accepted += isAccepted(frame) ? 1 : 0;
        }
        assertThat(accepted).isBetween(1_000, 99_000);
    }

    private static boolean isAccepted(byte[] frame) {
        Message message;
        try {
            message = Wire.decode(frame);
        } catch (MalformedException e) {
            return false;
        }
        byte[] passedOn = Wire.encode(message);
        if (message.shard() < 0 || !Arrays.equals(passedOn, Wire.encode(Wire.decode(passedOn)))) {
            throw new AssertionError("misread as " + message);
        }
        return true;
    }
}
