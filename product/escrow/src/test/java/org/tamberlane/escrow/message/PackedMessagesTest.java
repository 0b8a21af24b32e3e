package org.tamberlane.escrow.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireWriter;

class PackedMessagesTest {
    private static final String A_UUID = "0f8fad5b-d9cb-469f-a165-70867728950e";
    private static final List<String> TEXTS = List.of(
            "",
            "",
            "1",
            A_UUID,
            A_UUID.toUpperCase(Locale.ROOT),
            A_UUID.replace('f', 'F'),
            A_UUID.replace('5', '-'),
            A_UUID.replace('e', 'g'),
            A_UUID.replace("-", ""),
            A_UUID.replace("-", "").substring(1),
            "1234567890123456",
            "req-😀",
            "req-😁é",
            "x".repeat(100),
            "x".repeat(101),
            "x".repeat(300));

    /** Every field of every record is drawn, so one that is added and not packed fails here. */
    @Property(seed = "1", tries = 500)
    void noticesAndReportsComeBackTheSame(@ForAll long seed) {
        for (Message message : drawMessages(new Random(seed))) {
            assertThat(Wire.decode(packed(message))).isEqualTo(message);
        }
    }

    @Property(seed = "1", tries = 500)
    void damagedBytesAreRefusedOrGiveWhatTheRecordsCouldHold(@ForAll long seed) {
        var random = new Random(seed);
        for (Message message : drawMessages(random)) {
            byte[] bytes = packed(message);
            bytes[1 + random.nextInt(bytes.length - 1)] = (byte) random.nextInt();
            Message read;
            try {
                read = Wire.decode(bytes);
            } catch (MalformedException refused) {
                continue;
            }
            assertThat(Wire.decode(Wire.encode(read)))
                    .usingRecursiveComparison()
                    .isEqualTo(read);
        }
    }

    @Example
    void noticesSayThatTheyHaveFieldsWhichTheReaderWouldDrop() {
        var drawn = (NoticeMessage.Notices) drawMessages(new Random(1)).getFirst();
        List<Notice> withoutFees = drawn.notices().stream()
                .map(notice -> new NoticeFields().set(notice).setFees(0).notice())
                .toList();
        assertThat(Wire.encode(new NoticeMessage.Notices(1, 2, withoutFees), Format.OLDEST_LIVE))
                .startsWith(Format.STATED_PRICES);
    }

    @Example
    void aFewBytesCannotStandForMillionsOfNotices() {
        byte[] bytes =
                packed(new NoticeMessage.Notices(0, 1, Collections.nCopies(200_001, usual(new Random(1), false))));

        assertThatThrownBy(() -> Wire.decode(bytes)).isInstanceOf(MalformedException.class);
    }

    @Example
    void usualNoticesTakeUnderTwoFifthsOfTheirRecords() {
        var random = new Random(1);
        for (boolean wins : List.of(true, false)) {
            var batch = new NoticeMessage.Notices(
                    0, 1, Stream.generate(() -> usual(random, wins)).limit(100).toList());

            assertThat(packed(batch).length)
                    .isLessThan(new WireWriter()
                                    .records(batch.notices(), Notice::write)
                                    .size()
                            * 2
                            / 5);
        }
    }

    private static byte[] packed(Message message) {
        return Wire.encode(message, Format.NEWEST);
    }

    private static Notice usual(Random random, boolean win) {
        long age = random.nextInt(8_000);
        long price = 10_000L * random.nextInt(100, 800);
        String request = new UUID(random.nextLong(), random.nextLong()).toString();
        long now = 1_800_000_000_000L;
        var bid = new Bid(
                0,
                random.nextInt(40_000),
                1,
                20_823,
                1L << 50,
                random.nextInt(3),
                90_000_000 - 20 * age,
                900_000_000 - age,
                price,
                1_000_000,
                now - age,
                "default",
                "300x250",
                request,
                "1",
                -77L << 40,
                Bid.NO_SOURCE);
        return win
                ? new Notice(Notice.Kind.WIN, bid, price, now, new TakenBy(1L << 40, 900_000_000, false))
                : new Notice(Notice.Kind.FINAL_LOSS, bid.forLoss(), 0, now);
    }

    private static List<Message> drawMessages(Random random) {
        var reports = new ArrayList<Report>();
        for (Report report : drawMany(Report.class, random)) {
            // Totals wrap around.
            reports.add(report);
            reports.add(new Report(
                    1,
                    2,
                    random.nextLong(),
                    random.nextLong(),
                    random.nextLong(),
                    false,
                    3,
                    -4,
                    0,
                    5,
                    LargeWant.NONE,
                    6));
        }
        return List.of(
                new NoticeMessage.Notices(1, 2, drawMany(Notice.class, random)),
                new LeaseMessage.Renewal(
                        1, 2, 3, 4, 5, false, LeaseMessage.Renewal.NO_WATERMARK, reports, 7, 8, true, 0));
    }

    private static <T> List<T> drawMany(Class<T> type, Random random) {
        return Stream.generate(() -> type.cast(draw(type, random)))
                .limit(random.nextInt(12))
                .toList();
    }

    private static Object draw(Class<?> type, Random random) {
        if (type == long.class) {
            long any = random.nextLong() >>> random.nextInt(1, 64);
            return List.of(0L, 2_500_000L, Long.MAX_VALUE, any, any - any % 10_000)
                    .get(random.nextInt(5));
        } else if (type == int.class) {
            return List.of(0, 0, 7, Integer.MAX_VALUE).get(random.nextInt(4));
        } else if (type == boolean.class) {
            return random.nextBoolean();
        } else if (type == String.class) {
            return TEXTS.get(random.nextInt(random.nextBoolean() ? 2 : TEXTS.size()));
        } else if (type == List.class) {
            return random.longs(random.nextInt(BidField.OTHER_USERS.size() + 1))
                    .boxed()
                    .toList();
        } else if (type.isEnum()) {
            return type.getEnumConstants()[random.nextInt(type.getEnumConstants().length)];
        }
        Class<?>[] fields = Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        Object[] values =
                Arrays.stream(fields).map(field -> draw(field, random)).toArray();
        if (type == Bid.class) {
            // Its fees must be some that it could have reserved.
            long fees = new Fees(random.nextInt(50_001), random.nextInt(10_000_001) >> random.nextInt(25)).packed();
            boolean fit = Fees.mediaWithinNanoUsd(fees, (long) values[8], (long) values[9]) >= 0;
            values[values.length - 1] = fit && random.nextBoolean() ? fees : 0;
        }
        try {
            return type.getConstructor(fields).newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(type + " has no constructor for all its fields", e);
        }
    }
}
