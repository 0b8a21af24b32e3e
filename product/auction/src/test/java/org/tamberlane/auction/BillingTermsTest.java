package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;
import static org.tamberlane.auction.Market.VIDEO;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a request says about how much a win is billed, and when. */
class BillingTermsTest {
    private static final long ONE_IMPRESSION_NANO_USD = 2_500_000;

    private final Market market = Market.withCreative(BANNER);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'ext':{'qty':{'multiplier':40}}      | 'at':2                                       | 40
            'ext':{'totalaud':40}                | 'at':2                                       | 40
            'ext':{'dooh':{'impmultiply':40}}    | 'at':2                                       | 40
            'exp':1                              | 'dooh':{'impmultiply':40}                    | 40
            'exp':1                              | 'dooh':{'ext':{'impmultiply':'40'}}          | 40
            'exp':1                              | 'ext':{'dooh':{'impmultiply':40}}            | 40
            'exp':1                              | 'device':{'ext':{'dooh':{'impmultiply':40}}} | 40
            'qty':{'multiplier':3}               | 'dooh':{'impmultiply':40}                    | 40
            'qty':{'multiplier':50}              | 'dooh':{'impmultiply':40}                    | 50
            'ext':{'totalaud':0,'multiplier':9}  | 'ext':'anything'                             | 1
            'exp':1                              | 'site':{'ext':{'qty':3,'totalaud':90000}}    | 1
            'ext':[1]                            | 'dooh':{'impmultiply':''}                    | 1
            """)
    void theLargestStatedMultiplierIsReserved(String impFields, String requestFields, int impressions) {
        market.answer(BANNER_IMP + "," + impFields, requestFields);
        market.answer(BANNER_IMP, "");
        assertThat(market.reservedNanoUsd)
                .containsExactly(impressions * ONE_IMPRESSION_NANO_USD, ONE_IMPRESSION_NANO_USD);
    }

    @Test
    void aFormatsOwnMultiplierGrowsWithTheCreativesLength() {
        String imp = """
                'banner':{'w':300,'h':250,'ext':{'dooh':{'impsPerSpot':7}}},
                'video':{'mimes':['video/mp4'],'ext':{'dooh':{'impsPerSpot':2,'impsPerSecond':0.2}}}""";
        Market video = Market.withCreative(VIDEO);
        market.answer(imp, "");
        video.answer(imp, "");
        assertThat(market.reservedNanoUsd).containsExactly(7 * ONE_IMPRESSION_NANO_USD);
        assertThat(video.reservedNanoUsd).containsExactly(5 * ONE_IMPRESSION_NANO_USD);
    }

    /** The time is 1799064000000. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'exp':1                             | 'dooh':{'impmultiply':'many'} | UNREADABLE_RESTRICTION
            'exp':1                             | 'dooh':{'impmultiply':-1}     | UNREADABLE_RESTRICTION
            'ext':{'totalaud':1e7}              | 'at':2                        | UNREADABLE_RESTRICTION
            'exp':1                             | 'test':2                      | UNREADABLE_RESTRICTION
            'exp':1                             | 'test':-1                     | UNREADABLE_RESTRICTION
            'exp':1                             | 'test':0.5                    | UNREADABLE_RESTRICTION
            'exp':1                             | 'test':'yes'                  | UNREADABLE_RESTRICTION
            'exp':1                             | 'test':'1.0'                  | c
            'dt':1799071200000                  | 'at':2                        | EXPIRY
            'dt':1799064300001                  | 'at':2                        | EXPIRY
            'dt':1799064300000                  | 'at':2                        | c
            'dt':1799071200                     | 'at':2                        | EXPIRY
            'dt':1e30                           | 'at':2                        | EXPIRY
            'ext':{'dt':1.7990712e12}           | 'at':2                        | EXPIRY
            'ext':{'displaytime':1799071200000} | 'at':2                        | EXPIRY
            'dt':1799000000000                  | 'at':2                        | c
            'dt':'soon'                         | 'at':2                        | UNREADABLE_RESTRICTION
            """)
    void noBidIsMadeThatCouldBeBilledAndNotCharged(String impFields, String requestFields, String answer) {
        assertThat(market.answer(BANNER_IMP + "," + impFields, requestFields)).isEqualTo(answer);
    }

    @Test
    void aBidLastsUntilItsDisplay() {
        market.answer(BANNER_IMP + ",'dt':1799064280000", "");
        assertThat(market.firstBid().get("exp").asInt()).isEqualTo(280);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'bidfloor':1                                                   | 'at':1   | 5000000
            'bidfloor':0.001                                               | 'at':1   | 1000000
            'bidfloor':0                                                   | 'at':1   | 0
            'bidfloor':1                                                   | 'at':2   | 0
            'bidfloor':0                                                   | 'at':2   | 0
            'bidfloor':1                                                   | 'test':0 | 0
            'bidfloor':1,'pmp':{'deals':[{'id':'d','bidfloor':2}]}         | 'at':1   | 6000000
            'bidfloor':1,'pmp':{'deals':[{'id':'d','at':1}]}               | 'at':2   | 6000000
            'bidfloor':1,'pmp':{'deals':[{'id':'d','at':2}]}               | 'at':1   | 0
            'bidfloor':1,'pmp':{'deals':[{'id':'d','at':3,'bidfloor':2}]}  | 'at':2   | 0
            """)
    void onlyAFirstPriceWithAFloorHasALeastPrice(String impFields, String requestFields, long leastCpmNanoUsd) {
        market.add("deal", "3", "'targeting':{'deals':['d']}", BANNER)
                .answer(BANNER_IMP + "," + impFields, requestFields);
        assertThat(market.leastCpmNanoUsd).isEqualTo(leastCpmNanoUsd);
    }

    @ParameterizedTest
    @CsvSource({"'', 3, 1.5", "0, 3, 1.5", "3, 1, 1.5", "1, 3, 3", "'', 2, 3"})
    void aDealWithNoAuctionTypeHasTheRequests(String ofDeal, int ofRequest, double price) {
        market.remove("c");
        market.add("deal", "3", "'targeting':{'deals':['d']}", BANNER)
                .answer(
                        BANNER_IMP + ",'pmp':{'deals':[{'id':'d','bidfloor':1.5,'at':'" + ofDeal + "'}]}",
                        "'at':" + ofRequest);
        assertThat(market.firstBid().get("price").asDouble()).isEqualTo(price);
    }

    @ParameterizedTest
    @CsvSource({
        "[CACHEBUSTING], ;",
        "123, ;",
        "/a.gif, ;",
        "%%CACHEBUSTER%%, ;",
        "e5, ;",
        "?cb=1, ''",
        "&cb=1, ''",
        "]]>, ''"
    })
    void noTextRunsIntoTheBillingUrlsLastNumber(String after, String between) {
        Market own = Market.withCreative(BANNER.replace("<img src=x>", "${TAMBERLANE_BILLING_URL}" + after));
        own.answer(BANNER_IMP, "");
        assertThat(own.firstBid().get("adm").asText())
                .isEqualTo(own.firstBid().get("burl").asText() + between + after);
    }
}
