package org.tamberlane.http.framing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class GzipTest {
    private final Gzip gzip = new Gzip();

    @Test
    void zlibReadsWhatItWrites() throws IOException {
        var random = new Random(1);
        for (int i = 0; i < 2_000; i++) {
            byte[] text = GunzipTest.content(random, random.nextInt(1 << random.nextInt(18)));
            if (i % 10 == 0) {
                Arrays.fill(text, (byte) i);
            } else if (i % 10 == 1) {
                random.nextBytes(text);
            }
            assertThat(Arrays.equals(thereAndBack(text), text)).as("case %d", i).isTrue();
        }
    }

    @Test
    void usesARepeatAtTheEdgeOfTheWindowAndNoneBeyond() throws IOException {
        byte[] phrase = new byte[200];
        new Random(2).nextBytes(phrase);
        int[] lengths = new int[2];
        for (int beyond = 0; beyond < 2; beyond++) {
            byte[] text = new byte[32 * 1024 + beyond + phrase.length];
            System.arraycopy(phrase, 0, text, 0, phrase.length);
            System.arraycopy(phrase, 0, text, text.length - phrase.length, phrase.length);
            assertThat(thereAndBack(text)).isEqualTo(text);
            lengths[beyond] = gzip.compress(text, text.length);
        }
        assertThat(lengths[1] - lengths[0]).isGreaterThan(150);
    }

    private byte[] thereAndBack(byte[] text) throws IOException {
        int length = gzip.compress(text, text.length);
        return new GZIPInputStream(new ByteArrayInputStream(gzip.bytes(), 0, length)).readAllBytes();
    }
}
