package org.tamberlane.escrow.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class Sha256Test {
    private final Random random = new Random(1);
    private final byte[] prefix = randomBytes(Sha256.BLOCK_BYTES);

    @Test
    void resumesWhereTheJdkIsOpen() {
        assertThat(Sha256.after(prefix)).isInstanceOf(Sha256.Resumed.class);
    }

    @Test
    void bothWaysGiveTheStandardDigestAtEveryLength() throws NoSuchAlgorithmException {
        MessageDigest standard = MessageDigest.getInstance("SHA-256");
        for (Sha256 way : List.of(new Sha256.Resumed(prefix), new Sha256.Restarted(prefix))) {
            // Lengths rise and then fall, so that what a longer message left behind would show.
            for (int step = -300; step <= 300; step++) {
                int length = 300 - Math.abs(step);
                byte[] message = randomBytes(length + Sha256.BYTES);
                standard.update(prefix);
                byte[] expected = standard.digest(Arrays.copyOf(message, length));

                way.digest(message, length, message, length);

                assertThat(Arrays.copyOfRange(message, length, message.length))
                        .as("%d bytes", length)
                        .isEqualTo(expected);
            }
        }
    }

    private byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
