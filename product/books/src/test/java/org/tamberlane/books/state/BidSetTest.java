package org.tamberlane.books.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.Snapshot;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.message.NoticeFields;

class BidSetTest {
    @Test
    void aThreadsLossesOfAMinuteTakeLittleRoomAndSurviveASnapshot() throws IOException {
        for (long first : new long[] {100, 62_000, (1L << 31) - 3_000, (1L << 32) - 6_001}) {
            BidSet lost = BidSet.ofRuns();
            for (long number = first; number < first + 6_000; number++) {
                if (number % 25 != 0) {
                    lost.add(bid(number));
                }
            }
            byte[] bytes = bytes(lost);
            assertThat(bytes.length).isLessThan(1_200);

            BidSet read = BidSet.ofRuns();
            var snapshot = new SnapshotReader(new ByteArrayInputStream(bytes));
            snapshot.next();
            read.read(snapshot, 1, true);
            assertThat(bytes(read)).isEqualTo(bytes);
            for (long number = first - 100; number <= first + 6_000; number++) {
                assertThat(read.add(bid(number))).isEqualTo(lost.add(bid(number)));
            }
        }
    }

    private static NoticeFields bid(long number) {
        return new NoticeFields().setBid(1, 0, number, 0, 0);
    }

    private static byte[] bytes(BidSet set) throws IOException {
        List<Page> pages = new ArrayList<>();
        set.addPagesTo(pages);
        var out = new ByteArrayOutputStream();
        new Snapshot(new byte[1], pages).writeTo(out);
        return out.toByteArray();
    }
}
