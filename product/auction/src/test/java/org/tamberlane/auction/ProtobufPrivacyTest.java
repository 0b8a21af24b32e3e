package org.tamberlane.auction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The numbers are those of the IAB's openrtb.proto, and of its earlier openrtb-ext.proto. */
class ProtobufPrivacyTest {
    private final Market market = Market.withTargeting("'segments':['a']").asVendor(Consents.VENDOR);

    @ParameterizedTest
    @CsvSource({"99, 99", "201, 202"})
    void anOptOutHoldsInEachOfTheIabsExtensions(int regsExt, int userExt) {
        assertThat(usesSegments(field(14, field(regsExt, field(2, "1YNN"))))).isTrue();

        assertThat(usesSegments(field(14, field(regsExt, field(1, 1))))).isFalse();
        assertThat(usesSegments(field(14, field(regsExt, field(2, "1YYN"))))).isFalse();
        assertThat(usesSegments(field(14, field(regsExt, field(3, "1"))))).isFalse();
        assertThat(usesSegments(field(
                        6, field(userExt, field(1, Consents.refusal().encode())))))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"14, 201", "6, 202", "19, 203"})
    void foreignDataInAnEarlierExtensionIsOnlyUnreadable(int message, int ext) {
        for (ByteString data : List.of(field(ext, 7), field(ext, "own text"), field(ext, "{\"own\": 1}"))) {
            assertThat(bids(Market.withTargeting(""), field(message, data))).isTrue();
            assertThat(usesSegments(field(message, data))).isEqualTo(ext == 203);
        }
    }

    @Test
    void aFaultInAnEarlierExtensionHidesNoRequiredDisclosure() {
        Market plain = Market.withTargeting("");
        ByteString required = field(4, field(1, 3));
        assertThat(List.of(
                        field(201, field(3, 1).concat(required)),
                        field(201, required.concat(field(3, 1))),
                        field(201, required.concat(field(2, "1YNN").substring(0, 3))),
                        field(201, field(4, field(1, "3"))),
                        field(201, 7).concat(field(201, required)),
                        field(201, required).concat(field(201, 7))))
                .noneMatch(regs -> bids(plain, field(14, regs)));
        assertThat(bids(plain, field(14, field(201, field(3, 1).concat(field(4, 1))))))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"00", "0f", "0c", "0b", "127f", "08ffffffffffffffffffff", "6f776e", "eb2e94077d1785", "0b13141c7d"})
    void norDoBytesBeforeItThatCannotBeParsed(String hex) {
        Market plain = Market.withTargeting("");
        ByteString garbage = ByteString.fromHex(hex);

        assertThat(bids(plain, field(14, field(201, garbage.concat(field(4, field(1, 3)))))))
                .isFalse();
        assertThat(bids(plain, field(14, field(201, garbage)))).isTrue();
    }

    private boolean usesSegments(ByteString signal) {
        return bids(market, signal);
    }

    private static boolean bids(Market market, ByteString signal) {
        ByteString imp = field(1, "1").concat(field(2, field(1, 300).concat(field(2, 250))));
        ByteString user = field(8, field(3, field(1, "a")));
        ByteString request =
                field(1, "r").concat(field(2, imp)).concat(field(6, user)).concat(signal);
        return market.answerProtobuf(request.toByteArray()).equals(Market.BID);
    }

    private static ByteString field(int number, int value) {
        return field(number, UnknownFieldSet.Field.newBuilder().addVarint(value));
    }

    private static ByteString field(int number, String value) {
        return field(number, ByteString.copyFrom(value, UTF_8));
    }

    private static ByteString field(int number, ByteString value) {
        return field(number, UnknownFieldSet.Field.newBuilder().addLengthDelimited(value));
    }

    private static ByteString field(int number, UnknownFieldSet.Field.Builder value) {
        return UnknownFieldSet.newBuilder()
                .addField(number, value.build())
                .build()
                .toByteString();
    }
}
