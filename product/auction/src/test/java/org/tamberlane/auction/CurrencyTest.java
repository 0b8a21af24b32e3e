package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.campaign.ExchangeRules;
import org.tamberlane.campaign.Rates;

class CurrencyTest {
    /** The campaigns bid $2.50, which is 2 euros or 400 yen. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            EUR | 'secure':0                                                                |                     | 2
            EUR | 'secure':0                                                                | 'cur':['usd','eur'] | 2
            EUR | 'secure':0                                                                | 'cur':['USD']       | CURRENCY
            CHF | 'secure':0                                                                |                     | CURRENCY
            GBP | 'secure':0                                                                |                     | 1.923076
            EUR | 'bidfloor':2.5                                                            |                     | 2
            GBP | 'bidfloor':2.5                                                            |                     | NO_FUNDED_MATCH
            GBP | 'bidfloor':1.923076,'bidfloorcur':'GBP'                                   |                     | 1.923076
            GBP | 'bidfloor':1.9230761,'bidfloorcur':'GBP'                                  |                     | NO_FUNDED_MATCH
            USD | 'bidfloor':2,'bidfloorcur':'EUR'                                          |                     | 2.5
            USD | 'bidfloor':2.000000001,'bidfloorcur':'EUR'                                |                     | NO_FUNDED_MATCH
            EUR | 'bidfloor':400,'bidfloorcur':'JPY'                                        |                     | 2
            EUR | 'bidfloor':401,'bidfloorcur':'JPY'                                        |                     | NO_FUNDED_MATCH
            IDR | 'bidfloor':1e30,'bidfloorcur':'EUR'                                       |                     | NO_FUNDED_MATCH
            USD | 'bidfloor':1,'bidfloorcur':'CHF'                                          |                     | CURRENCY
            USD | 'bidfloor':0,'bidfloorcur':'CHF'                                          |                     | 2.5
            USD | 'bidfloor':2.4,'ext':{'bidfloor':400,'bidfloorcur':'JPY'}                 |                     | 2.5
            USD | 'bidfloor':2.6,'ext':{'bidfloor':1,'bidfloorcur':'JPY'}                   |                     | NO_FUNDED_MATCH
            USD | 'ext':{'bidfloor':2.1},'bidfloorcur':'EUR'                                |                     | NO_FUNDED_MATCH
            USD | 'ext':{'bidfloor':1},'bidfloorcur':'CHF'                                  |                     | CURRENCY
            GBP | 'pmp':{'private_auction':1,'deals':[{'id':'d','at':3,'bidfloor':1.111111,'bidfloorcur':'GBP'}]} | | 1.111111
            IDR | 'pmp':{'private_auction':1,'deals':[{'id':'d','at':3,'bidfloor':12345.67,'bidfloorcur':'IDR'}]} | | 12345.67
            USD | 'pmp':{'private_auction':1,'deals':[{'id':'d','at':3,'bidfloor':1,'bidfloorcur':'EUR'}]}        | | 1.25
            USD | 'pmp':{'private_auction':1,'deals':[{'id':'d','bidfloor':1,'bidfloorcur':'CHF'}]}               | | PRIVATE_AUCTION
            JPY | 'bidfloorcur':'JPY','pmp':{'private_auction':1,'deals':[{'id':'d','bidfloor':3}]}               | | NO_FUNDED_MATCH
            """)
    void floorsAndBidsAreConverted(String currency, String imp, String request, String expected) {
        Market market =
                in(currency, Market.withCreative(BANNER).add("deal", "2.50", "'targeting':{'deals':['d']}", BANNER));
        String answer = market.answer(BANNER_IMP + "," + imp, request == null ? "" : request);
        if (Character.isDigit(expected.charAt(0))) {
            assertThat(answer).isIn("c", "deal");
            assertThat(market.firstBid().get("price").decimalValue()).isEqualByComparingTo(expected);
            assertThat(market.response().get("cur").asText()).isEqualTo(currency);
        } else {
            assertThat(answer).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'bidfloor':2                     | true
            'bidfloor':2.1                   | false
            'bidfloor':2.1,'bidfloorcur':'USD' | true
            'mincpmpersec':0.13              | true
            'mincpmpersec':0.14              | false
            'durfloors':[{'bidfloor':2.1}]   | false
            """)
    void aFormatsFloorHasItsImpsCurrency(String floor, boolean bids) {
        Market market = in("USD", Market.withCreative(Market.VIDEO));
        assertThat(market.bids("'video':{'mimes':['video/mp4']," + floor + "},'bidfloorcur':'EUR'", ""))
                .isEqualTo(bids);
    }

    /** The ad lasts 15 s, and a rupiah is no whole number of nano-dollars. */
    @ParameterizedTest
    @CsvSource({"1000, 10", "1000000000, 10", "1000000000, 777"})
    void aDealThatIsPricedByTheSecondIsBidAsItWasStated(long stepNanos, int perSecond) {
        Market market =
                in("IDR", stepNanos, new Market().add("c", "2.50", "'targeting':{'deals':['d']}", Market.VIDEO));
        String deal = "{'id':'d','at':3,'mincpmpersec':" + perSecond + ",'bidfloorcur':'IDR'}";

        assertThat(market.bids(
                        "'video':{'mimes':['video/mp4']},'pmp':{'private_auction':1,'deals':[" + deal + "]}", ""))
                .isTrue();
        assertThat(market.firstBid().get("price").decimalValue()).isEqualByComparingTo(String.valueOf(15 * perSecond));
    }

    @Test
    void aPriceOfOverAMillionUnitsBidsAMillion() {
        Market market = in("IDR", new Market().add("c", "70", "", BANNER));
        assertThat(PricingTest.price(market, BANNER_IMP, "")).isEqualTo("1000000");
        assertThat(market.reservedNanoUsd).containsExactly(61_234_567L);
        assertThat(market.bids(BANNER_IMP + ",'bidfloor':62", "")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"GBP, 2", "USD, 2.005", "IDR, 70"})
    void aRoundedPriceDoesNotHaveAllEqualCampaignsMatched(String currency, String cpm) {
        Market market = new Market()
                .put(IntStream.range(0, 2_000)
                        .mapToObj(n -> Market.offer("c" + n, cpm, "", BANNER))
                        .toList());
        market.looksLeft = 0;
        assertThat(in(currency, 10_000_000, market).answer(BANNER_IMP, "")).startsWith("c");
    }

    /** The step is a cent, so the first four bid $2.00 or £1.53, and the last a cent less. */
    @ParameterizedTest
    @CsvSource({"USD, 2.00, 1.999999", "GBP, 1.989, 1.988999"})
    void campaignsWhosePricesRoundToOneStepHaveEqualChances(String currency, String least, String under) {
        Market market = new Market()
                .add("least", least, "", BANNER)
                .add("dearer", "2.001", "", BANNER)
                .add("halved", "4.001", "'bid_modifiers':[{'targeting':{},'factor':'0.5'}]", BANNER)
                .add("paced", "9", "'bid_strategy':'lowest_cost'", BANNER)
                .pace("paced", "2.0007")
                .add("under", under, "", BANNER);
        Map<String, Integer> wins = winners(in(currency, 10_000_000, market), BANNER_IMP, 2_000);
        assertThat(wins).containsOnlyKeys("least", "dearer", "halved", "paced");
        assertThat(wins.values()).allMatch(count -> count > 400 && count < 600);
    }

    @Test
    void withinAStepAnAgreedPriceStillGoesToTheHighestBidCpm() {
        Market market = new Market()
                .add("low", "2.001", "'targeting':{'deals':['d']}", BANNER)
                .add("high", "2.005", "'targeting':{'deals':['d']}", BANNER);
        String imp = PricingTest.deals("{'id':'d','at':3,'bidfloor':2}");
        assertThat(winners(in("USD", 10_000_000, market), imp, 50)).containsOnlyKeys("high");
    }

    private static Map<String, Integer> winners(Market market, String imp, int requests) {
        Map<String, Integer> wins = new HashMap<>();
        for (int i = 0; i < requests; i++) {
            wins.merge(market.answer(imp, ""), 1, Integer::sum);
        }
        return wins;
    }

    @Test
    void aBidReservesOnlyWhatItIsWorthAfterRounding() {
        Market market = in("GBP", Market.withCreative(BANNER));
        market.answer(BANNER_IMP, "");
        assertThat(market.reservedNanoUsd).as("0.001923076 pounds at 1.30").containsExactly(2_499_999L);
    }

    /** The step is a cent. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            USD | 0.2025 | 'secure':0                                                             | 0.2  | 200000
            USD | 0.2025 | 'bidfloor':0.2                                                         | 0.2  | 200000
            USD | 0.2025 | 'bidfloor':0.201                                                       |      |
            USD | 0.009  | 'secure':0                                                             |      |
            GBP | 2.5    | 'secure':0                                                             | 1.92 | 2496000
            GBP | 2.5    | 'bidfloor':1.921,'bidfloorcur':'GBP'                                   |      |
            USD | 2.5    | 'pmp':{'private_auction':1,'deals':[{'id':'d','at':3,'bidfloor':1.111}]} | 1.12 | 1120000
            USD | 1.115  | 'pmp':{'private_auction':1,'deals':[{'id':'d','at':3,'bidfloor':1.111}]} |      |
            """)
    void anExchangeIsBidOnlyWholeStepsOfItsOwn(String currency, String cpm, String imp, String price, Long reserved) {
        String targeting = imp.contains("pmp") ? "'targeting':{'deals':['d']}" : "";
        Market market = in(currency, 10_000_000, new Market().add("c", cpm, targeting, BANNER));

        assertThat(market.bids(BANNER_IMP + "," + imp, "")).isEqualTo(price != null);
        if (price != null) {
            assertThat(market.firstBid().get("price").decimalValue()).isEqualByComparingTo(price);
            assertThat(market.reservedNanoUsd).containsExactly(reserved);
        }
    }

    private static Market in(String currency, Market market) {
        return in(currency, Conversion.USUAL_STEP, market);
    }

    private static Market in(String currency, long stepNanos, Market market) {
        market.rates = new Rates(Map.of(
                Currencies.of("EUR"), 1_250_000_000_000L,
                Currencies.of("GBP"), 1_300_000_000_000L,
                Currencies.of("JPY"), 6_250_000_000L,
                Currencies.of("IDR"), 61_234_567L));
        market.exchange = market.exchange.withRules(new ExchangeRules(
                Currencies.of(currency),
                stepNanos,
                List.of(),
                false,
                ExchangeRules.BillingNotice.BURL,
                "",
                false,
                false,
                true));
        return market;
    }
}
