package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.auction.key.OwnCodes;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.campaign.ExchangeRules;

class AuctionTest {
    private final Market market = new Market()
            .add("low", "1", "", BANNER)
            .add("high", "3", "", BANNER)
            .add("middle", "2", "", BANNER);

    @Test
    void aBidCarriesEverythingThatAnExchangeNeeds() {
        Market one = Market.withCreative(BANNER + ",'categories':['IAB7-39'],'attributes':[4],'language':'en'");
        one.exchange = new ExchangeSettings(
                "x",
                "seat\"7",
                "{\"billing_id\":5}",
                80,
                true,
                PriceFormat.STANDARD,
                PrivacyTerms.DEFAULT,
                OwnCodes.NONE,
                ExchangeRules.STANDARD);
        one.answer(BANNER_IMP, "");
        assertThat(one.response()).isEqualTo(Market.json("""
                {'id':'r','cur':'USD','seatbid':[{'seat':'seat\\'7','bid':[{'id':'b0','impid':'1','price':2.5,'exp':240,
                 'w':300,'h':250,'burl':'https://n.example/win/1?p=${AUCTION_PRICE}','lurl':'https://n.example/loss',
                 'cid':'c','crid':'cr-b2f6e2b1d240f41d','adomain':['ads.acme.example'],'cattax':1,'cat':['IAB7-39'],'attr':[4],
                 'language':'en','mtype':1,'adm':'<img src=x>','ext':{'billing_id':5}}]}]}"""));
        assertThat(one.reservedNanoUsd).containsExactly(2_500_000L);
    }

    @Test
    void onlyFinalLossesGetALossUrl() {
        market.answer(BANNER_IMP, "");
        assertThat(market.firstBid().has("lurl")).isFalse();
    }

    @Test
    void theDearestCampaignIsAskedFirstAndNoOtherIfItHasMoney() {
        assertThat(market.answer(BANNER_IMP, "")).isEqualTo("high");
        assertThat(market.asked).containsExactly("high");
    }

    @Test
    void unfundedCampaignsAreNotAskedAndRefusalsPassTheImpOn() {
        market.fund("high", false);
        market.refusing.add("middle");
        assertThat(market.answer(BANNER_IMP, "")).isEqualTo("low");
        assertThat(market.asked).containsExactly("middle", "low");

        market.refusing.add("low");
        assertThat(market.answer(BANNER_IMP, "")).isEqualTo("NO_MONEY");
    }

    @Test
    void eachImpIsReservedSeparately() {
        String request = "{'id':'r','imp':[{'id':'a',%s},{'id':'b','bidfloor':9,%s},{'id':'c',%s}]}"
                .formatted(BANNER_IMP, BANNER_IMP, BANNER_IMP);
        assertThat(market.answer(request)).isEqualTo("high high");
        assertThat(market.response().findValuesAsText("impid")).containsExactly("a", "c");
        assertThat(market.response().at("/seatbid/0/bid/1/id").asText()).isEqualTo("b1");
        assertThat(market.reservedNanoUsd).containsExactly(3_000_000L, 3_000_000L);
    }

    @Test
    void tiesShareTrafficEvenlyHoweverTheyAreFiled() {
        Market tied = new Market()
                .add("anywhere", "2", "", BANNER)
                .add("elsewhere", "2", "'targeting':{'blocked_segments':['a']}", BANNER)
                .add("one-segment", "2", "'targeting':{'segments':['a']}", BANNER)
                .add("two-segments", "2", "'targeting':{'segments':['a','b']}", BANNER);
        Map<String, Integer> bids = new HashMap<>();
        for (int i = 0; i < 3000; i++) {
            bids.merge(
                    tied.answer(BANNER_IMP, "'user':{'data':[{'segment':[{'id':'a'},{'id':'b'}]}]}"), 1, Integer::sum);
        }
        assertThat(bids).containsOnlyKeys("anywhere", "one-segment", "two-segments");
        assertThat(bids.values()).allSatisfy(count -> assertThat(count).isBetween(900, 1100));
    }

    @Test
    void creativesThatFitTakeTurns() {
        String other = "},{'domain':'acme.example','type':'banner','markup':'m',";
        Market one = Market.withCreative(
                BANNER + other + "'id':'wide','sizes':['728x90']" + other + "'id':'second','sizes':['1x1','300x250']");
        Map<String, Integer> shown = new HashMap<>();
        for (int i = 0; i < 1000; i++) {
            one.answer(BANNER_IMP, "");
            assertThat(one.firstBid().get("w").asInt()).isEqualTo(300);
            shown.merge(one.firstBid().get("crid").asText().split("-")[0], 1, Integer::sum);
        }
        assertThat(shown).containsOnlyKeys("cr", "second");
        assertThat(shown.get("cr")).isBetween(440, 560);
    }

    @Test
    void anEditLeavesTheOlderIndexAsItWas() {
        CampaignIndex before = market.index;
        market.add("low", "4", "", BANNER);
        market.remove("middle");
        assertThat(market.answer(BANNER_IMP, "")).isEqualTo("low");
        assertThat(market.index.size()).isEqualTo(2);

        market.index = before;
        market.fund("high", false);
        assertThat(market.answer(BANNER_IMP, "")).isEqualTo("middle");
    }

    @Test
    void theFunnelIsExactInLightTraffic() {
        market.add("unmatched", "5", "'targeting':{'countries':['FRA']}", BANNER)
                .fund("high", false);
        market.answer(BANNER_IMP, "");
        market.refusing.add("middle");
        market.answer(BANNER_IMP, "");
        assertThat(market.funnel)
                .isEqualTo(Map.of(
                        "high NO_MONEY", 2, "middle BID", 1, "middle NO_MONEY", 1, "low OUTBID", 1, "low BID", 1));
    }

    @Test
    void theFunnelIsCloseInHeavyTraffic() {
        for (int i = 0; i < 100_000; i++) {
            market.now = market.now.plusMillis(1);
            market.answer(BANNER_IMP + ",'bidfloor':" + (i % 4 == 0 ? 0 : 9), "");
        }
        assertThat(market.funnel.get("high BID")).isEqualTo(25_000);
        assertThat(market.funnel.get("low OUTBID")).isBetween(20_000, 30_000);
    }
}
