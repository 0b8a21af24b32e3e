package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.auction.key.OwnCodes;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.campaign.ExchangeRules;

/** What a request may demand. The campaign bids $2.50 for ads.acme.example, from the seat "us". */
class RuleTest {
    private static final ExchangeSettings SEATED = new ExchangeSettings(
            "x",
            "us",
            null,
            80,
            false,
            PriceFormat.STANDARD,
            PrivacyTerms.DEFAULT,
            OwnCodes.NONE,
            ExchangeRules.STANDARD);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'cur':['EUR','usd']                 |                                       | c
            'cur':['EUR']                       |                                       | CURRENCY
            'wseat':['them','us']               |                                       | c
            'wseat':['US']                      |                                       | SEAT
            'bseat':['us']                      |                                       | SEAT
            'bcat':['IAB7']                     | 'categories':['IAB7-39']              | NO_FUNDED_MATCH
            'bcat':['iab7-39']                  | 'categories':['IAB1','IAB7-39']       | NO_FUNDED_MATCH
            'bcat':['IAB7-3','IAB17']           | 'categories':['IAB7-39']              | c
            'bcat':['IAB1']                     | 'categories':['IAB17-3']              | c
            'bcat':['IAB7']                     |                                       | NO_FUNDED_MATCH
            'bcat':['211'],'cattax':6           | 'categories':['IAB7']                 | c
            'bcat':['211'],'cattax':6           | 'categories':['3'],'category_taxonomy':6 | c
            'bcat':['5000'],'cattax':6          | 'categories':['IAB7']                 | UNREADABLE_RESTRICTION
            'cattax':6                          | 'categories':['IAB7']                 | c
            'acat':['IAB7']                     | 'categories':['IAB7-39']              | c
            'acat':['IAB7']                     | 'categories':['IAB7-39','IAB8']       | NO_FUNDED_MATCH
            'acat':['IAB7-39']                  | 'categories':['IAB7']                 | NO_FUNDED_MATCH
            'acat':['IAB7']                     |                                       | NO_FUNDED_MATCH
            'badv':['WWW.Acme.example']         |                                       | NO_FUNDED_MATCH
            'badv':['https://ads.acme.example/']|                                       | NO_FUNDED_MATCH
            'badv':['me.example','x.acme.example'] |                                    | c
            'badv':'acme.example'               |                                       | NO_FUNDED_MATCH
            'badv':'a.example,acme.example'     |                                       | UNREADABLE_RESTRICTION
            'badv':{'0':'acme.example'}         |                                       | UNREADABLE_RESTRICTION
            'bapp':[12345]                      | 'app_bundle':'12345'                  | NO_FUNDED_MATCH
            'bapp':['example.other']            | 'app_bundle':'12345'                  | c
            'wlang':['de','EN']                 | 'language':'en'                       | c
            'wlangb':['en-GB']                  | 'language':'en'                       | c
            'wlang':['de']                      | 'language':'en'                       | NO_FUNDED_MATCH
            'wlang':['de']                      |                                       | NO_FUNDED_MATCH
            'pmp':{'private_auction':1}         |                                       | PRIVATE_AUCTION
            'regs':{'ext':{'dsa':{'dsarequired':2}}} |                                  | DISCLOSURE
            'regs':{'ext':{'dsa':{'required':3}}}    |                                  | DISCLOSURE
            'regs':{'ext':{'dsa':{'required':1}}}    |                                  | c
            """)
    void onTheRequest(String rule, String creative, String answer) {
        Market market = Market.withCreative(creative == null ? BANNER : BANNER + "," + creative);
        market.exchange = SEATED;
        assertThat(market.answer(BANNER_IMP, rule)).isEqualTo(answer);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'bidfloor':2.5                          | c
            'bidfloor':25e-1                        | c
            'bidfloor':2.5000000000000000001        | NO_FUNDED_MATCH
            'bidfloor':2.4999999999999999999        | c
            'bidfloor':1e400                        | NO_FUNDED_MATCH
            'bidfloor':1e-999999999                 | c
            'bidfloor':-1                           | c
            'bidfloor':'1,50'                       | UNREADABLE_RESTRICTION
            'bidfloor':1,'bidfloorcur':'EUR'        | CURRENCY
            'exp':300                               | c
            'exp':300.1                             | EXPIRY
            'qty':{'multiplier':0}                  | UNREADABLE_RESTRICTION
            'qty':{'multiplier':1e7}                | UNREADABLE_RESTRICTION
            'pmp':'private'                         | UNREADABLE_RESTRICTION
            'pmp':{'deals':[{'id':'d'}]}            | c
            'pmp':{'private_auction':1,'deals':[{'id':'d'}]} | NO_FUNDED_MATCH
            """)
    void onTheImp(String rule, String answer) {
        assertThat(Market.withCreative(BANNER).answer(BANNER_IMP + "," + rule, ""))
                .isEqualTo(answer);
    }

    @Test
    void aSecureImpTakesOnlySecureCreatives() {
        Market market = Market.withCreative(BANNER + ",'secure':false");
        assertThat(market.bids(BANNER_IMP + ",'secure':1", "")).isFalse();
        assertThat(market.bids(BANNER_IMP + ",'secure':0", "")).isTrue();
    }

    @Test
    void withoutASeatWeAreOnNoList() {
        Market market = Market.withCreative(BANNER);
        assertThat(market.answer(BANNER_IMP, "'wseat':['a']")).isEqualTo("SEAT");
        assertThat(market.answer(BANNER_IMP, "'bseat':['a','']")).isEqualTo("c");
    }

    @Test
    void aMultiplierIsReservedInFullAndRoundedUp() {
        Market market = Market.withCreative(BANNER);
        market.answer(BANNER_IMP + ",'qty':{'multiplier':30.3}", "");
        market.answer(BANNER_IMP + ",'qty':{'multiplier':0.0000001}", "");
        assertThat(market.reservedNanoUsd).containsExactly(75_750_000L, 3L);
        assertThat(market.firstBid().get("price").decimalValue()).isEqualByComparingTo("2.5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'bidfloor':9         | {'id':'d','bidfloor':2.5}                         | 2.5
            'bidfloor':0         | {'id':'d','bidfloor':2.51}                        |
            'bidfloor':9         | {'id':'d'}                                        |
            'bidfloor':1         | {'id':'d'}                                        | 2.5
            'bidfloorcur':'EUR'  | {'id':'d','bidfloor':2}                           | 2.5
            'bidfloor':0         | {'id':'d','bidfloor':1,'bidfloorcur':'EUR'}       |
            'bidfloor':0         | {'id':'d','bidfloor':1.75,'at':3}                 | 1.75
            'bidfloor':0         | {'id':'d','bidfloor':0,'at':3}                    |
            'bidfloor':1         | {'id':'d','bidfloor':'0.00','at':3}               |
            'bidfloor':0         | {'id':'d','bidfloor':'cheap'}                     |
            'bidfloor':0         | {'id':'D'},{'id':'other'}                         |
            'bidfloor':0         | {'id':'e','bidfloor':3},{'id':'d'}                | 2.5
            'bidfloor':0         | {'id':'d','wseat':['us']}                         | 2.5
            'bidfloor':0         | {'id':'d','wseat':['them']}                       |
            'bidfloor':0         | {'id':'d','wadomain':['acme.example']}            | 2.5
            'bidfloor':0         | {'id':'d','wadomain':['rival.example']}           |
            """)
    void deals(String imp, String deals, BigDecimal price) {
        for (int privateAuction : List.of(0, 1)) {
            Market market = Market.withTargeting("'deals':['d','e']");
            market.exchange = SEATED;
            String pmp = ",'pmp':{'private_auction':%d,'deals':[%s]},".formatted(privateAuction, deals);
            assertThat(market.bids(BANNER_IMP + pmp + imp, "")).isEqualTo(price != null);
            if (price != null) {
                assertThat(market.firstBid().get("dealid").asText()).isEqualTo("d");
                assertThat(market.firstBid().get("price").decimalValue()).isEqualByComparingTo(price);
                assertThat(market.reservedNanoUsd)
                        .containsExactly(price.movePointRight(6).longValueExact());
            }
        }
    }
}
