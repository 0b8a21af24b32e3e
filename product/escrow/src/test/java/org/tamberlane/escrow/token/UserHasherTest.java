package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.ForeignBid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;

class UserHasherTest {
    private static final String UUID_ID = "6D92078A-8246-4BA4-AE5B-76104861E7DC";

    private final UserHasher hasher = new UserHasher("one key");

    @Test
    void isTheStartOfAnHmac() throws Exception {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec("one key".getBytes(UTF_8), "HmacSHA256"));

        assertThat(hasher.hash("Cookie-1"))
                .isEqualTo(
                        ByteBuffer.wrap(mac.doFinal("Cookie-1".getBytes(UTF_8))).getLong());
        assertThat(hasher.fingerprint()).isNotEqualTo(new UserHasher("another key").fingerprint());
    }

    @Test
    void caseMattersOnlyOutsideDevicesIdsAndUuids() {
        assertThat(hasher.hash(UUID_ID)).isEqualTo(hasher.hash(UUID_ID.toLowerCase(Locale.ROOT)));
        assertThat(hasher.hash("Roku-X".getBytes(UTF_8), 0, 6, true)).isEqualTo(hasher.hash("roku-x"));
        assertThat(hasher.hash("Roku-X")).isNotEqualTo(hasher.hash("roku-x"));
    }

    @Test
    void someIdsNameNobody() {
        for (String id : List.of("", "0", " ", "00000000-0000-0000-0000-000000000000", "x".repeat(257))) {
            assertThat(hasher.hash(id)).isEqualTo(UserHasher.NO_USER);
        }
    }

    @Test
    void aNoticeWithAUserCrossesEveryWireWholeAndNoOlderNodeTakesIt() {
        List<Notice> wins = LongStream.of(-5, 0, Long.MAX_VALUE)
                .mapToObj(user ->
                        new Bid(0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, "x", "c", "r", "i", 1, 1, user, ForeignBid.NONE))
                .map(bid -> new Notice(Notice.Kind.WIN, bid, 1, 1))
                .toList();
        byte[] bytes = Wire.encode(new NoticeMessage.Notices(0, 0, wins), Format.RECORDS);

        assertThat((int) bytes[0]).isEqualTo(Format.ADDED_NUMBERS);
        assertThat(((NoticeMessage.Notices) Wire.decode(bytes)).notices()).isEqualTo(wins);
    }
}
