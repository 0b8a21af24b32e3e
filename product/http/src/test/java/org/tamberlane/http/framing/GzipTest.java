package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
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

    @Test
    void zlibReadsAStreamAsOneMemberAndAllOfItAfterEachWrite() throws Exception {
        var random = new Random(3);
        for (int file = 0; file < 30; file++) {
            var compressed = new ByteArrayOutputStream();
            var all = new ByteArrayOutputStream();
            var inflater = new Inflater(true);
            try (var stream = new GzipStream(compressed)) {
                for (int writes = random.nextInt(20), from = 10; writes > 0; writes--, from = compressed.size()) {
                    byte[] text = GunzipTest.content(random, 1 + random.nextInt(1 << random.nextInt(20)));
                    switch (random.nextInt(6)) {
                        case 0 -> random.nextBytes(text);
                        case 1 -> Arrays.fill(text, (byte) file);
                        // So uneven that the best codes would be too long.
                        case 2 ->
                            IntStream.range(0, text.length)
                                    .forEach(at -> text[at] = (byte) Integer.numberOfLeadingZeros(random.nextInt()));
                        default -> {}
                    }
                    stream.write(text);
                    all.write(text);
                    inflater.setInput(compressed.toByteArray(), from, compressed.size() - from);
                    byte[] read = new byte[text.length + 1];
                    assertThat(Arrays.equals(read, 0, inflater.inflate(read), text, 0, text.length))
                            .isTrue();
                    assertThat(inflater.needsInput() && !inflater.finished()).isTrue();
                }
            }
            byte[] read = new GZIPInputStream(new ByteArrayInputStream(compressed.toByteArray())).readAllBytes();
            assertThat(Arrays.equals(read, all.toByteArray()))
                    .as("file %d", file)
                    .isTrue();
        }
    }

    @Test
    void aStreamFitsItsCodesToItsText() throws IOException {
        var random = new Random(4);
        var compressed = new ByteArrayOutputStream();
        byte[] noise = new byte[25_000];
        try (var stream = new GzipStream(compressed)) {
            for (int write = 0; write < 20; write++) {
                random.nextBytes(noise);
                stream.write(HexFormat.of().formatHex(noise).getBytes(US_ASCII));
            }
        }
        assertThat(compressed.size()).isLessThan(600_000);
    }

    private byte[] thereAndBack(byte[] text) throws IOException {
        int length = gzip.compress(text, text.length);
        return new GZIPInputStream(new ByteArrayInputStream(gzip.bytes(), 0, length)).readAllBytes();
    }
}
