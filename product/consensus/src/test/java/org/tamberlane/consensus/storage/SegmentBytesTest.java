package org.tamberlane.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class SegmentBytesTest {
    private static final int HEADER = 8;
    private static final int BODY = 300;
    private static final int ENTRY = 2 + BODY + 4;
    private static final int ENTRIES = 6;
    private static final int END = HEADER + ENTRIES * ENTRY;

    private final byte[] sound = segment();

    @Test
    void aBadBitIsDamageUnlessItIsInTheLastEntrysLength() {
        for (int at = HEADER; at < END; at++) {
            for (int bit = 0; bit < 8 && (at - (END - ENTRY)) >> 1 != 0; bit++) {
                byte[] bytes = sound.clone();
                bytes[at] = (byte) (bytes[at] ^ (1 << bit));
                assertThat(damage(bytes)).as("byte %d, bit %d", at, bit).hasValue((at - HEADER) / ENTRY);
            }
        }
    }

    @Test
    void aWriteThatBrokeOffAnywhereIsNone() {
        for (int at = 0; at <= END; at++) {
            byte[] cut = Arrays.copyOf(sound, at);
            assertThat(damage(cut)).isEmpty();
            assertThat(damage(Arrays.copyOf(cut, sound.length))).isEmpty();
        }
    }

    @Test
    void norIsOneThatLacksASector() {
        for (int synced = HEADER; synced < END; synced += ENTRY) {
            for (int sector = synced / 512 * 512; sector < END; sector += 512) {
                byte[] bytes = sound.clone();
                Arrays.fill(bytes, Math.max(synced, sector), sector + 512, (byte) 0);
                assertThat(damage(bytes)).isEmpty();
            }
        }
    }

    private static OptionalInt damage(byte[] bytes) {
        var segment = new SegmentBytes(bytes);
        return segment.isDamaged() ? OptionalInt.of(segment.soundEntries()) : OptionalInt.empty();
    }

    private static byte[] segment() {
        var random = new Random(1);
        ByteBuffer out = ByteBuffer.allocate(4096).put("RaftLog1".getBytes(UTF_8));
        for (int i = 0; i < ENTRIES; i++) {
            byte[] body = new byte[BODY];
            random.nextBytes(body);
            int start = out.position();
            out.put((byte) (BODY % 128 + 128)).put((byte) (BODY / 128)).put(body);
            var crc = new CRC32C();
            crc.update(out.array(), start, out.position() - start);
            out.putInt((int) crc.getValue());
        }
        return out.array();
    }
}
