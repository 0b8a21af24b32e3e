package org.tamberlane.auction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.auction.protobuf.Shape;
import org.tamberlane.auction.protobuf.Transcoder;

class FeedbackTest {
    private static final String LOSS = "{'creative_status_code':79,'buyer_creative_id':'c','minimum_bid_to_win':2.5,"
            + "'event_notification_token':{'payload':'" + "t".repeat(64) + "'}}";

    @ParameterizedTest
    @CsvSource({
        "r, 1, 3, c",
        "r, 1, 4096, UNREADABLE_RESTRICTION",
        "r, 70000, 3, UNREADABLE_RESTRICTION",
        "'', 1, 3, 400: the request has no id"
    })
    void lossesCountWhateverBecomesOfTheirRequest(String id, int blocked, int losses, String answer) {
        Market market = Market.withCreative(Market.BANNER);
        byte[] json = "{'id':'%s','imp':[{'id':'1',%s}],'badv':[%s],'ext':{'bid_feedback':[%s]}}"
                .formatted(id, Market.BANNER_IMP, repeated(blocked, "'a.example'"), repeated(losses, LOSS))
                .replace('\'', '"')
                .getBytes(UTF_8);
        assertThat(market.answer(json)).isEqualTo(answer);
        assertThat(market.auctioneer.feedback().losses()).isEqualTo(losses);

        assertThat(market.answer("{")).startsWith("400");
        assertThat(market.auctioneer.feedback().losses()).isZero();

        market.answerProtobuf(new Transcoder()
                .transcode(Shape.BID_REQUEST, json, 0, json.length)
                .toByteArray());
        assertThat(market.auctioneer.feedback().losses()).isEqualTo(losses);
    }

    private static String repeated(int count, String item) {
        return String.join(",", Collections.nCopies(count, item));
    }
}
