package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GunzipTest {
    private static final int MAX_BYTES = 1 << 20;
    private static final byte[] TEXT = "a request".getBytes(US_ASCII);
    private static final byte[] HEADER = hex("1f8b0800000000000003");
    /** With an extra field, a name and a comment. */
    private static final byte[] FULL_HEADER = hex("1f8b081c000000000003" + "0300000100" + "6100" + "626300");

    private final Gunzip gunzip = new Gunzip();

    @Test
    void takesWhatZlibMakesAtEverySizeAndSetting() throws Exception {
        var random = new Random(1);
        for (int i = 0; i < 300; i++) {
            byte[] plain = content(random, i < 6 ? MAX_BYTES : random.nextInt(1 << random.nextInt(18)));
            byte[] rest = i < 6 || random.nextBoolean() ? new byte[0] : content(random, random.nextInt(40_000));
            byte[] body = concat(member(random, plain), rest.length == 0 ? rest : member(random, rest));
            assertThat(Arrays.equals(decompress(body), concat(plain, rest)))
                    .as("case %d", i)
                    .isTrue();
        }
    }

    @Test
    void aDamagedBodyIsRefusedUnlessItsContentIsWhole() {
        var random = new Random(2);
        int refused = 0;
        for (int i = 0; i < 40; i++) {
            byte[] plain = content(random, 1 + random.nextInt(i % 2 == 0 ? 2_000 : 80_000));
            byte[] sound = member(random, plain);
            for (int j = 0; j < 50; j++) {
                byte[] body = Arrays.copyOf(sound, j % 5 == 0 ? 1 + random.nextInt(sound.length) : sound.length);
                body[random.nextInt(j % 2 == 0 ? body.length : Math.min(body.length, 80))] ^= (byte) random.nextInt();
                try {
                    assertThat(Arrays.equals(decompress(body), plain)).isTrue();
                } catch (RefusedException e) {
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThan(1_500);
    }

    /** Runs of empty blocks: with codes of their own, with the fixed codes, and stored. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "04c081000000000090ff6b100007020000000040feaf41001c080000000000f9bf060170200000000000e4ff1a",
                "0208208000",
                "000000ffff"
            })
    void aBodyOfTooManyBlocksIsRefusedThoughItIsValid(String blocks) throws Exception {
        byte[] end = concat(deflate(new Deflater(6, true), TEXT, TEXT.length), trailer(TEXT));
        assertThat(decompress(concat(HEADER, hex(blocks.repeat(200)), end))).isEqualTo(TEXT);
        assertRefused(concat(HEADER, hex(blocks.repeat(10_000)), end), Refusal.TOO_MANY_BLOCKS);
    }

    @Test
    void blocksAreCountedOverAllMembers() {
        String empty = HexFormat.of().formatHex(concat(HEADER, hex("0300"), trailer(new byte[0])));
        assertRefused(hex(empty.repeat(10_000)), Refusal.TOO_MANY_BLOCKS);
    }

    @ParameterizedTest
    @ValueSource(ints = {MAX_BYTES + 1, 40 * MAX_BYTES})
    void aBodyThatGrowsPastTheLimitIsRefused(int length) {
        byte[] plain = new byte[length];
        assertRefused(
                concat(HEADER, deflate(new Deflater(1, true), plain, length), trailer(plain)), Refusal.BODY_TOO_LARGE);
    }

    private void assertRefused(byte[] body, Refusal expected) {
        assertThatExceptionOfType(RefusedException.class)
                .isThrownBy(() -> decompress(body))
                .extracting(RefusedException::refusal)
                .isEqualTo(expected);
    }

    private byte[] decompress(byte[] body) throws RefusedException {
        ByteBuffer plain = gunzip.decompress(concat(new byte[3], body), 3, 3 + body.length, MAX_BYTES);
        assertThat(plain.capacity() - plain.limit()).isGreaterThanOrEqualTo(64);
        byte[] bytes = new byte[plain.remaining()];
        plain.get(bytes);
        return bytes;
    }

    /** Bytes of uneven frequency, with repeats near and far. */
    static byte[] content(Random random, int length) {
        byte[] bytes = new byte[length];
        int spread = 1 + random.nextInt(60);
        int repeatOdds = 2 + random.nextInt(100);
        for (int at = 0; at < length; ) {
            if (at > 0 && random.nextInt(repeatOdds) == 0) {
                int distance = 1 + random.nextInt(Math.min(at, 1 << random.nextInt(16)));
                for (int end = Math.min(length, at + random.nextInt(1 << random.nextInt(10))); at < end; at++) {
                    bytes[at] = bytes[at - distance];
                }
            } else {
                bytes[at++] = (byte) (random.nextExponential() * spread);
            }
        }
        return bytes;
    }

    private static byte[] member(Random random, byte[] plain) {
        var deflater = new Deflater(random.nextInt(7), true);
        deflater.setStrategy(random.nextInt(3));
        int flushBytes = 1 + plain.length / (1 + random.nextInt(1 << random.nextInt(8)));
        return concat(
                random.nextBoolean() ? HEADER : FULL_HEADER, deflate(deflater, plain, flushBytes), trailer(plain));
    }

    private static byte[] deflate(Deflater deflater, byte[] plain, int flushBytes) {
        ByteBuffer out = ByteBuffer.allocate(2 * MAX_BYTES);
        try (deflater) {
            for (int at = 0; at < plain.length; at += flushBytes) {
                deflater.setInput(plain, at, Math.min(flushBytes, plain.length - at));
                while (!deflater.needsInput()) {
                    deflater.deflate(out, Deflater.SYNC_FLUSH);
                }
            }
            deflater.finish();
            while (!deflater.finished()) {
                deflater.deflate(out);
            }
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    private static byte[] trailer(byte[] plain) {
        var checksum = new CRC32();
        checksum.update(plain);
        return ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt((int) checksum.getValue())
                .putInt(plain.length)
                .array();
    }

    private static byte[] concat(byte[]... parts) {
        var all = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(all::writeBytes);
        return all.toByteArray();
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits);
    }
}
