package org.tamberlane.escrow.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.notice.WinSums;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

class PackedNoticesTest {
    private static final List<String> PIECES = List.of("a", "b", "é", "è", "€", "😀", "😁", "x".repeat(60));

    private final SplittableRandom random = new SplittableRandom(1);

    /** As a broker does, whose bidders' spools may hold any format. */
    @ParameterizedTest
    @ValueSource(ints = {Format.RECORDS, Format.PACKED_MESSAGES, Format.JOINED_RUNS})
    void batchesThatAreJoinedReadAsTheirNoticesInOrder(int format) {
        for (int round = 0; round < 100; round++) {
            List<List<Notice>> batches =
                    Stream.generate(this::batch).limit(random.nextInt(5)).toList();
            List<Notice> all = batches.stream().flatMap(List::stream).toList();

            PackedNotices joined = PackedNotices.join(batches.stream()
                    .map(batch -> carry(batch, random.nextInt(Format.RECORDS, Format.JOINED_RUNS + 1)))
                    .toList());

            for (PackedNotices each : List.of(joined, carry(joined, format))) {
                assertThat(each.unpack()).isEqualTo(all);
                assertThat(each.textBytes()).isEqualTo(PackedNotices.of(all).textBytes());
                assertThat(each.losses())
                        .isEqualTo(
                                all.stream().filter(PackedNoticesTest::isLoss).count());
                assertThat(each.oldestStampMillis())
                        .isEqualTo(all.stream()
                                .mapToLong(notice -> notice.bid().stampMillis())
                                .min()
                                .orElse(Long.MAX_VALUE));
            }
        }
    }

    /** A spool remembers 200,000 wins of each shard, which fit its heap only while they stay packed. */
    @Test
    void summingABatchLeavesItPacked() {
        List<Notice> batch =
                Stream.generate(this::batch).limit(5).flatMap(List::stream).toList();
        Object packed = PackedNotices.of(batch);

        assertThat(WinSums.of((PackedNotices) packed).bytes())
                .isNotEmpty()
                .isEqualTo(WinSums.of(batch).bytes());
        assertThat(packed).extracting("unpacked").isNull();
    }

    @Test
    void onePackerAndOneCursorServeBatchAfterBatch() {
        var packer = new PackedNotices.Packer();
        var cursor = new NoticeCursor();
        for (int round = 0; round < 100; round++) {
            List<Notice> batch = batch();

            for (cursor.over(PackedNotices.of(batch)); cursor.next(); ) {
                packer.add(cursor);
            }

            assertThat(packer.finish().unpack()).isEqualTo(batch);
        }
    }

    private static PackedNotices carry(List<Notice> notices, int format) {
        var out = new WireWriter();
        switch (format) {
            case Format.RECORDS -> out.records(notices, Notice::write);
            case Format.PACKED_MESSAGES -> out.list(notices, new NoticeRun()::write);
            default -> PackedNotices.of(notices).write(out);
        }
        return PackedNotices.read(new WireReader(out.toBytes()), format);
    }

    private static boolean isLoss(Notice notice) {
        return notice.kind() == Notice.Kind.FINAL_LOSS;
    }

    private List<Notice> batch() {
        return Stream.generate(this::notice).limit(random.nextInt(60)).toList();
    }

    private Notice notice() {
        String requestId = random.nextBoolean() ? text() : new UUID(random.nextLong(), random.nextLong()).toString();
        var bid = new Bid(
                0,
                random.nextInt(9),
                1,
                20_000,
                random.nextInt(3),
                0,
                random.nextInt(999),
                random.nextInt(9_999),
                2_000,
                1_000_000,
                6,
                text(),
                text(),
                requestId,
                text());
        return random.nextInt(4) == 0
                ? new Notice(Notice.Kind.FINAL_LOSS, bid.forLoss(), 0, 8)
                : new Notice(Notice.Kind.WIN, bid, random.nextInt(1_999, 2_002), 8, new TakenBy(7, 5, false));
    }

    private String text() {
        return random.ints(random.nextInt(5), 0, PIECES.size())
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
    }
}
