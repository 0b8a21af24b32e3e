package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
        assertThat(hasher.spellings("Roku-X", true))
                .contains(hasher.hash("roku-x"), hasher.hash("Roku-X"), hasher.hash("ROKU-X"));
        assertThat(hasher.spellings("Roku-X", false)).containsExactly(hasher.hash("Roku-X"));
        assertThat(hasher.hash("Roku-X")).isNotEqualTo(hasher.hash("roku-x"));
    }

    @Test
    void everySpellingFindsAndErasesEveryOther() {
        for (List<String> spellings : List.of(
                List.of(
                        UUID_ID,
                        UUID_ID.replace("-", ""),
                        UUID_ID.replaceFirst("-", ""),
                        "{" + UUID_ID + "}",
                        " '" + UUID_ID + "'\t"),
                List.of("9774D56D682E549C", "9774d56d682e549c", "9774d56d682e549c "))) {
            List<Long> filed = spellings.stream().map(hasher::hash).toList();
            for (String id : spellings) {
                for (boolean ofDevice : List.of(true, false)) {
                    assertThat(hasher.spellings(id, ofDevice))
                            .containsAll(filed)
                            .element(hasher.placeOfWins())
                            .isIn(filed);
                }
                assertThat(hasher.erasedWith(id)).containsAll(filed);
                assertThat(hasher.erasedWith(id + "/")).containsAll(filed);
            }
        }
    }

    @Test
    void whatTheLastReleaseFiledIsStillSoughtAndErased() throws Exception {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec("one key".getBytes(UTF_8), "HmacSHA256"));
        for (String id : List.of("{" + UUID_ID + "}", UUID_ID + " ", "'Cookie'", " Cookie")) {
            long ofBuyer = ByteBuffer.wrap(mac.doFinal(id.getBytes(UTF_8))).getLong();
            long ofDevice = ByteBuffer.wrap(
                            mac.doFinal(id.toLowerCase(Locale.ROOT).getBytes(UTF_8)))
                    .getLong();
            assertThat(hasher.spellings(id, false)).contains(ofBuyer);
            assertThat(hasher.spellings(id, true)).contains(ofDevice);
            assertThat(hasher.erasedWith(id)).contains(ofBuyer);
        }
    }

    @Test
    void anErasureReachesADeviceInAnyCaseAndNoOtherBuyerId() {
        List<Long> erased = hasher.erasedWith("Kx7Qa").boxed().toList();
        assertThat(hasher.spellings("kx7qA", true)).containsAnyElementsOf(erased);
        assertThat(hasher.spellings("kx7qa", false)).doesNotContainAnyElementsOf(erased);
    }

    @Test
    void aDeviceThatIsListedInMixedCaseIsFoundInAnother() {
        long listed = hasher.hashOfDevice("Tv-X1");
        for (String id : List.of("tv-x1", "TV-X1", "tV-x1")) {
            assertThat(hasher.spellings(id, true)).contains(listed);
            assertThat(hasher.erasedWith(id)).contains(listed);
            assertThat(hasher.spellings(id, false)).doesNotContain(listed);
        }
        assertThat(hasher.hashOfDevice(UUID_ID)).isEqualTo(hasher.hash(UUID_ID));
    }

    @Test
    void placeholdersNameNobodyAndOddIdsDo() {
        for (String id :
                "[IFA] ${DEVICE_ID} {{ifa}} %%IDFA%% __IDFA__ %5BIFA%5D %24%7Bidfa%7D $IFA {ID_MD5} NULL (null) unknown -1 false {0000-0000}"
                        .split(" ", -1)) {
            assertThat(hasher.spellings(id, true)).as(id).isEmpty();
            assertThat(hasher.erasedWith(id)).as(id).isEmpty();
            assertThat(hasher.hash(id)).as(id).isEqualTo(UserHasher.NO_USER);
        }
        for (String id : List.of("-12", "nullable", "{\"id\":\"x\"}", "{a1b2c3}", "__x9Kq2__", "ID5*abc", "%3D%3D")) {
            assertThat(hasher.hash(id)).as(id).isNotEqualTo(UserHasher.NO_USER);
        }
    }

    @Test
    void someIdsNameNobody() {
        for (String id : List.of("", "0", " ", "00000000-0000-0000-0000-000000000000", "x".repeat(257))) {
            assertThat(hasher.hash(id)).isEqualTo(UserHasher.NO_USER);
        }
    }

    @Test
    void aNoticeWithSeveralIdsCrossesTheWireWhole() {
        List<Notice> wins = Stream.of(List.of(-1L, 2L, Long.MIN_VALUE), List.<Long>of(), List.of(9L))
                .map(others ->
                        new Bid(0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, "x", "c", "r", "i", 1, 1, 5, ForeignBid.NONE, others))
                .map(bid -> new Notice(Notice.Kind.WIN, bid, 1, 1))
                .toList();
        byte[] bytes = Wire.encode(new NoticeMessage.Notices(0, 0, wins), Format.RECORDS);

        assertThat((int) bytes[0]).isEqualTo(Format.OTHER_USERS);
        assertThat(((NoticeMessage.Notices) Wire.decode(bytes)).notices()).isEqualTo(wins);
    }

    @Test
    void aNoticeWithAUserCrossesEveryWireWholeAndNoOlderNodeTakesIt() {
        List<Notice> wins = LongStream.of(-5, 0, Long.MAX_VALUE)
                .mapToObj(user -> new Bid(
                        0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, "x", "c", "r", "i", 1, 1, user, ForeignBid.NONE, List.of()))
                .map(bid -> new Notice(Notice.Kind.WIN, bid, 1, 1))
                .toList();
        byte[] bytes = Wire.encode(new NoticeMessage.Notices(0, 0, wins), Format.RECORDS);

        assertThat((int) bytes[0]).isEqualTo(Format.ADDED_NUMBERS);
        assertThat(((NoticeMessage.Notices) Wire.decode(bytes)).notices()).isEqualTo(wins);
    }
}
