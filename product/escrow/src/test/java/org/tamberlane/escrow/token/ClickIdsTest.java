package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.token.ClickIds.Purpose;

class ClickIdsTest {
    private static final byte[] OLD = "the old key's secret".getBytes(UTF_8);
    private static final byte[] NEW = "the new key's secret".getBytes(UTF_8);

    @ParameterizedTest
    @ValueSource(ints = {1, 22, 23, 24, 63})
    void theLargestBidFitsAndComesBackWhole(int nameLength) {
        String exchange = "x".repeat(nameLength);
        var ids = new ClickIds(Map.of("1", OLD), "1", List.of("other", exchange));
        Token bid = bid(exchange);
        byte[] id = ids.sign(Purpose.CONVERSION, bid).clone();
        assertThat(new String(id, UTF_8)).matches("[\\w-]{70,100}");
        assertThat(ids.verify(Purpose.CONVERSION, id, 0, id.length)).isEqualTo(ShownBid.of(bid));
        assertThat(ShownBid.of(bid).id()).isEqualTo(bid.bid().id());
    }

    @Test
    void noChangeOfACharacterALengthOrThePurposeIsTaken() {
        var ids = new ClickIds(Map.of("1", OLD), "1", List.of());
        byte[] id = ids.sign(Purpose.CONVERSION, bid("x")).clone();
        assertThat(ids.verify(Purpose.PLAYED, id, 0, id.length)).isNull();
        for (int at = 0; at < id.length; at++) {
            assertThat(ids.verify(Purpose.CONVERSION, id, 0, at)).isNull();
            for (int other = 1; other < 256; other++) {
                byte[] changed = id.clone();
                changed[at] ^= (byte) other;
                assertThat(ids.verify(Purpose.CONVERSION, changed, 0, id.length))
                        .isNull();
            }
        }
        byte[] longer = (new String(id, UTF_8) + "A".repeat(200)).getBytes(UTF_8);
        for (int length = id.length + 1; length <= longer.length; length++) {
            assertThat(ids.verify(Purpose.CONVERSION, longer, 0, length)).isNull();
        }
    }

    @Test
    void anIdOutlivesARotationForAsLongAsItsKeyIsListed() {
        byte[] id = new ClickIds(Map.of("1", OLD), "1", List.of()).sign(Purpose.CONVERSION, bid("x"));
        assertThat(new ClickIds(Map.of("1", OLD, "2", NEW), "2", List.of())
                        .verify(Purpose.CONVERSION, id, 0, id.length))
                .isNotNull();
        var without = new ClickIds(Map.of("2", NEW), "2", List.of());
        assertThat(without.verify(Purpose.CONVERSION, id, 0, id.length)).isNull();
        assertThat(without.lastNamedOtherKey()).isTrue();
    }

    private static Token bid(String exchange) {
        return Token.of(
                new Bid(
                        63,
                        (1 << 22) - 1,
                        0,
                        0,
                        Long.MAX_VALUE,
                        1_023,
                        (1L << 40) - 1,
                        0,
                        1,
                        0,
                        253_000_000_000_000L,
                        exchange,
                        "c".repeat(64),
                        "",
                        "",
                        Long.MAX_VALUE,
                        0),
                0);
    }
}
