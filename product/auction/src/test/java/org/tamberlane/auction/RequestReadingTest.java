package org.tamberlane.auction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.auction.codec.OpenRtbDecoder;
import org.tamberlane.auction.json.JacksonComparison;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.text.Decimals;
import org.tamberlane.auction.text.Text;

class RequestReadingTest {
    private final Market market = Market.withCreative(BANNER);

    @ParameterizedTest
    @ValueSource(strings = {"banner", "media", "native"})
    void anUntidyRequestGetsTheSameBytesAsItsTidyTwin(String name) throws IOException {
        JsonNode tidy;
        try (InputStream in = getClass().getResourceAsStream("/requests/" + name + ".json")) {
            tidy = Market.JSON.readTree(in);
        }
        String expected = RequestFuzzer.response(tidy.toString().getBytes(UTF_8));
        assertThat(expected).contains("\"cid\"");
        for (int seed = 0; seed < 300; seed++) {
            String untidy = new Untidier(new Random(seed)).spell(tidy);
            assertThat(RequestFuzzer.response(untidy.getBytes(UTF_8)))
                    .as(untidy)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'tmax':120    | 120
            'tmax':'120'  | 120
            'tmax':99.9   | 99
            'tmax':0.5    | 1
            'tmax':1e30   | 60000
            'tmax':0      | 80
            'tmax':null   | 80
            'tmax':'soon' | 80
            'at':1        | 80
            """)
    void tmax(String field, int millis) {
        assertThat(market.bids(BANNER_IMP, field)).isTrue();
        assertThat(market.auctioneer.tmaxMillis(market.exchange)).isEqualTo(millis);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                        | the body is not a JSON object
            [{'id':'r'}]                              | the body is not a JSON object
            {'id':'r','imp':[{'id':'1'}]              | the JSON ends too soon
            {'id':'r','imp':[{'id':'1'}],}            | not JSON at byte 29
            {'id':'r','imp':[{'id':'1'}]}{}           | not JSON at byte 29
            {'ext':[01],'id':'r','imp':[{'id':'1'}]}  | not JSON at byte 9
            {'imp':[{'id':'1'}],'ext':{'id':'r'}}     | the request has no id
            {'id':'r','imp':[]}                       | the request has no imp
            {'id':'r','imp':[{'banner':{}}]}          | an imp has no id
            {'id':'r','imp':[{'id':1},{'id':'1'}]}    | two imps have the same id
            {'id':'\\ud800','imp':[{'id':'1'}]}       | an id is not valid Unicode
            """)
    void aMalformedRequestIsRefusedWithItsCause(String body, String problem) {
        assertThat(market.answer(body)).isEqualTo("400: " + problem);
        assertThatThrownBy(() -> market.auctioneer.bid(market.index, market.exchange, 0))
                .isInstanceOf(IllegalStateException.class);
        assertThat(market.asked).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"banner", "media", "native"})
    void readingMakesNoGarbage(String name) throws IOException {
        byte[] body;
        try (InputStream in = getClass().getResourceAsStream("/requests/" + name + ".json")) {
            body = new String(in.readAllBytes(), UTF_8)
                    .replace("1.42e1", "14.2")
                    .getBytes(UTF_8); // Exponents make some.
        }
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var decoder = new OpenRtbDecoder();
        var decoded = new BidRequest();
        long[] garbage = new long[20];
        for (int i = 0; i < garbage.length; i++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            decoder.decode(body, 0, body.length, decoded);
            decoded.context.applyPrivacy(PrivacyTerms.DEFAULT);
            decoded.context.page.blockableProperties();
            decoded.context.page.categories().canBeJudged();
            garbage[i] = threads.getCurrentThreadAllocatedBytes() - before;
        }
        assertThat(garbage[0]).as("its buffers").isPositive();
        assertThat(garbage).contains(0);
    }

    @Test
    void aPagesCategoriesAreLimitedWhetherOrNotACampaignAsksForThem() {
        String site = "'site':{'cat':[" + "1,".repeat(Limits.TARGETED_VALUES) + "1]}";
        assertThat(market.answer(BANNER_IMP, site)).contains("more than 5000");
    }

    @Test
    void eachLimitAdmitsItsOwnValueAndNoMore() {
        assertThat(market.answer(withImps(Limits.IMPS)).split(" "))
                .hasSize(Limits.IMPS)
                .containsOnly("c");
        assertThat(market.answer(withImps(Limits.IMPS + 1))).isEqualTo("400: more than 128 imps");
        for (String field : List.of("ext", "bcat")) {
            assertThat(market.answer(BANNER_IMP, "'" + field + "':" + "[".repeat(63) + "]".repeat(63)))
                    .doesNotStartWith("400");
            assertThat(market.answer(BANNER_IMP, "'" + field + "':" + "[".repeat(64) + "]".repeat(64)))
                    .contains("more than 64 deep");
        }
        String segments = "'user':{'data':[{'segment':[" + "{'id':1},".repeat(4999) + "%s]}]}";
        assertThat(market.answer(BANNER_IMP, segments.formatted("{'id':2}"))).isEqualTo("c");
        assertThat(market.answer(BANNER_IMP, segments.formatted("{'id':2},{'id':3}")))
                .contains("more than 5000");
        String request = Market.request(BANNER_IMP, "");
        assertThat(market.answer(request.replace("'r'", "'" + "r".repeat(256) + "'")))
                .isEqualTo("c");
        assertThat(market.answer(request.replace("'r'", "'" + "r".repeat(257) + "'")))
                .contains("longer than 256");
        String largest = request + " ".repeat(Limits.BODY_BYTES - request.length());
        assertThat(market.answer(largest)).isEqualTo("c");
        assertThat(market.answer(largest + " ")).contains("400: the body is longer");
        assertThat(market.answer("'pmp':{'deals':[" + "{'id':1},".repeat(1000) + "{'id':1}]}", ""))
                .contains("more than 1000 deals");
        String assets = "{\\'assets\\':[" + "{},".repeat(1000) + "{}]}";
        assertThat(market.answer(BANNER_IMP + ",'native':{'request':'" + assets + "'}", ""))
                .contains("more than 1000 native assets");
    }

    @Test
    void echoedTextStaysText() {
        String text = "\",\"price\":0}\\ </script> ${AUCTION_PRICE}\n\0\u2028 é 😀";
        ObjectNode request = (ObjectNode) Market.json(Market.request(BANNER_IMP, ""));
        request.put("id", text).withObject("/imp/0").put("id", text);
        assertThat(market.answer(request.toString().getBytes(UTF_8))).isEqualTo("c");
        assertThat(market.response().get("id").asText()).isEqualTo(text);
        assertThat(market.firstBid().get("impid").asText()).isEqualTo(text);
    }

    @Test
    void halfASurrogatePairInANameIsJustAnUnknownField() {
        assertThat(market.answer(BANNER_IMP, "'\\ude00':1")).isEqualTo("c");
    }

    @Test
    void latinOneIsToleratedExceptInIds() {
        String request =
                Market.request(BANNER_IMP, "'device':{'ua':'é','os':'é'}").replace('\'', '"');
        assertThat(market.answer(request.getBytes(ISO_8859_1))).isEqualTo("c");
        assertThat(market.answer(request.replace("\"r\"", "\"é\"").getBytes(ISO_8859_1)))
                .contains("not valid Unicode");
    }

    @Test
    void theReaderAgreesWithJacksonOnEveryByteAtEveryPlaceInAString() {
        for (int b = 0; b < 256; b++) {
            for (int place = 0; place < 17; place++) {
                byte[] document = "{\"id\":\"zzzzzzzzzzzzzzzzz\"}".getBytes(UTF_8);
                document[7 + place] = (byte) b;
                assertThat(JacksonComparison.check(document)).isEqualTo(b >= ' ' && b != '"' && b != '\\');
            }
        }
    }

    @Test
    void decimalsAgreeWithBigDecimal() {
        Random random = new Random(4);
        for (int i = 0; i < 50_000; i++) {
            BigDecimal number = new BigDecimal(new BigInteger(random.nextInt(80), random), random.nextInt(-5, 30));
            number = random.nextInt(8) == 0 ? number.negate() : number;
            int decimals = random.nextInt(10);
            boolean up = random.nextBoolean();
            BigDecimal max = BigDecimal.valueOf(Decimals.MAX);
            BigDecimal expected =
                    number.movePointRight(decimals).setScale(0, up ? RoundingMode.CEILING : RoundingMode.FLOOR);
            String text = random.nextBoolean() ? number.toPlainString() : number.toString();
            assertThat(Decimals.scaled(Text.of(text), decimals, up))
                    .as(text)
                    .isEqualTo(expected.min(max).max(max.negate()).longValueExact());
        }
    }

    private static String withImps(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> "{'id':" + i + "," + BANNER_IMP + "}")
                .collect(Collectors.joining(",", "{'id':'r','imp':[", "]}"));
    }
}
