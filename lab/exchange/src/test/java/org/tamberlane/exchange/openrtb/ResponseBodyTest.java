package org.tamberlane.exchange.openrtb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseBodyTest {
    private static final String GOOD = """
            {"id":"r1","cur":"USD","seatbid":[{"bid":[{"id":"b1","impid":"1","price":2.500001,"cid":"c","crid":"k",\
            "adm":"<a>","adomain":["a.example"],"mtype":1,"exp":300,"burl":"http://h:1/win/t?p=${AUCTION_PRICE}"}]}]}""";

    @Test
    void readsThePriceExactlyAndPutsTheClearingPriceInTheNotice() {
        SeatBid bid = read(GOOD).bids().getFirst();
        assertThat(bid.flaw(1, false) + read(GOOD).flaw("r1", ExchangeRates.NONE))
                .isEmpty();
        assertThat(bid.priceNanoUsd()).isEqualTo(2_500_001);
        assertThat(NoticeUrl.win(bid.burl(), 1_250_000)).isEqualTo("/win/t?p=1.250000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "impid":"1"      | "impid":"2"  | impid
            2.500001         | 2.5000001    | price
            2.500001         | -1           | price
            "cid"            | "x"          | cid
            "adm"            | "x"          | adm
            "mtype":1        | "mtype":2    | mtype
            ${AUCTION_PRICE} | 1            | burl
            "exp"            | "lurl":"u","exp" | lurl
            "r1"             | "r2"         | id
            USD              | EUR          | cur
            """)
    void namesAFlaw(String good, String bad, String named) {
        ResponseBody response = read(GOOD.replace(good, bad));
        assertThat(response.flaw("r1", ExchangeRates.NONE)
                        + response.bids().getFirst().flaw(1, false))
                .contains(named);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "[]",
                "{\"seatbid\":[{\"bid\":[null]}]}",
                "{\"seatbid\":[{\"bid\":[{}]}]",
                "{\"seatbid\":[{\"bid\":[{}]}]}x"
            })
    void findsNoBidInWhatIsNotAResponse(String body) {
        assertThat(read(body).bids()).isEmpty();
    }

    private static ResponseBody read(String body) {
        byte[] bytes = body.getBytes(UTF_8);
        return ResponseBody.read(bytes, 0, bytes.length);
    }
}
