package org.tamberlane.auction;

import static org.tamberlane.auction.Market.BANNER;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.Set;
import org.tamberlane.auction.json.JacksonComparison;

/**
 * A Jazzer target for request bodies. Any bytes must give a 400, a no-bid, or a well-formed response that repeats the
 * request's ids and stays within what was reserved. Nothing of one request may leak into the next.
 */
public final class RequestFuzzer {
    private static final String SHARED = ",'categories':['IAB3-1'],'language':'en'";
    private static final Market MARKET = new Market()
            .asVendor(42)
            .add("banner", "2", "", BANNER + SHARED)
            .add("deal", "3", "'targeting':{'deals':['d1']}", BANNER + SHARED)
            .add("audience", "4", """
                    'targeting':{'segments':['s1'],'countries':['USA'],'regions':['US-CA'],'cities':['SAN JOSÉ'],
                     'blocked_properties':['bad.example'],'categories':['IAB12'],'device_types':['mobile']}""", BANNER + SHARED)
            .add("video", "5", "", Market.VIDEO + SHARED)
            .add("video-deal", "4.5", "'targeting':{'deals':['d1']}", Market.VIDEO + SHARED)
            .add("audio", "6", "", Market.AUDIO + SHARED)
            .add("native", "7", "", Market.NATIVE + SHARED);

    private RequestFuzzer() {}

    public static void fuzzerTestOneInput(byte[] body) {
        check(body);
    }

    static Market newMarket() {
        return MARKET.withFreshAuctioneer();
    }

    /** Returns the answer. */
    static String check(byte[] body) {
        boolean isJson = JacksonComparison.check(body);
        MARKET.asked.clear();
        MARKET.askedCpmNanoUsd.clear();
        MARKET.reservedNanoUsd.clear();
        String answer = MARKET.answer(body);
        require(isJson || answer.startsWith("400"), "a body that is not JSON was accepted");
        if (!MARKET.reservedNanoUsd.isEmpty()) {
            checkResponse(body, MARKET.response());
        }
        Market fresh = MARKET.withFreshAuctioneer();
        require(fresh.answer(body).equals(answer), "the answer depends on earlier requests");
        return answer;
    }

    /** The response of a new auctioneer with the target's campaigns. */
    static String response(byte[] body) {
        Market fresh = MARKET.withFreshAuctioneer();
        return fresh.answer(body) + fresh.response;
    }

    private static void checkResponse(byte[] body, JsonNode response) {
        JsonNode bids = response.at("/seatbid/0/bid");
        require(bids.size() == MARKET.reservedNanoUsd.size(), "bids and reservations differ in number");
        Set<String> texts = new HashSet<>(JacksonComparison.scalars(body));
        require(texts.contains(response.get("id").asText()), "the response's id is not from the request");
        Set<String> impIds = new HashSet<>();
        for (int i = 0; i < bids.size(); i++) {
            JsonNode bid = bids.get(i);
            String impId = bid.get("impid").asText();
            require(texts.contains(impId) && impIds.add(impId), "an impid is repeated or not from the request");
            require(!bid.has("dealid") || texts.contains(bid.get("dealid").asText()), "a deal is not from the request");
            require(bid.get("price").decimalValue().signum() > 0 && MARKET.reservedNanoUsd.get(i) > 0, "a bid is free");
            if (bid.get("mtype").asInt() == 4) {
                require(
                        Market.parse(bid.get("adm").asText())
                                        .findValue("assets")
                                        .size()
                                > 0,
                        "a native ad is empty");
            }
        }
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new AssertionError(problem);
        }
    }
}
