package org.tamberlane.books.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;
import org.tamberlane.escrow.wire.WireWriter;

class BidNumbersTest {
    /** Snapshots must have the same bytes whether a replica's set is compressed or not. */
    @ParameterizedTest
    @CsvSource({
        "0, 3, 500",
        "65000, 15, 2000",
        "65000, 17, 10",
        "-40000, 4, 300",
        "2147480000, 2, 99",
        "900000, -20, 50",
        "7, 9000, 1"
    })
    void itAnswersAndIsStoredAsACompressedBitmap(int first, int step, int jitter) {
        var random = new SplittableRandom(first);
        var expected = new RoaringBitmap();
        var numbers = new BidNumbers() {
            @Override
            protected void write(WireWriter out) {}
        };
        for (int i = 0; i < 30_000; i++) {
            int number = first + i * step + random.nextInt(jitter);
            int other = number + random.nextInt(-5_000, 5_000);
            assertThat(numbers.add(number)).isEqualTo(expected.checkedAdd(number));
            assertThat(numbers.contains(other)).isEqualTo(expected.contains(other));
            if (i > 25_000) {
                assertThat(numbers.remove(other)).isEqualTo(expected.checkedRemove(other));
            }
            if (i % 997 == 0) {
                assertThat(bytes(numbers.toBitmap())).isEqualTo(bytes(expected));
            }
        }
    }

    private static byte[] bytes(RoaringBitmap bitmap) {
        ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
        bitmap.serialize(bytes);
        return bytes.array();
    }
}
