package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A block is not passed by naming the same thing in another way. Where it can't be judged, there is no bid. */
class UnjudgedRulesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ['1004'],'category_taxonomy':8 | 'bcat':['1002'],'cattax':8    | false
            ['1002'],'category_taxonomy':8 | 'bcat':['1004'],'cattax':8    | false
            ['1004'],'category_taxonomy':8 | 'bcat':['IAB8-5'],'cattax':8  | false
            ['1004'],'category_taxonomy':8 | 'bcat':['IAB8-5']             | false
            ['1004','IAB1']                | 'bcat':['IAB8-5']             | false
            ['IAB8-5']                     | 'bcat':['1002']               | false
            ['IAB8-5']                     | 'bcat':['IAB25','BSW1']       | false
            ['IAB8-5']                     | 'bcat':['Alcohol and beer']   | false
            ['IAB8-5']                     | 'bcat':['IAB25','']           | true
            ['IAB8-5','Beer']              | 'bcat':['iab 25']             | true
            ['1004'],'category_taxonomy':8 | 'acat':['1004'],'cattax':8    | true
            ['1004'],'category_taxonomy':8 | 'bcat':[],'cattax':8          | true
            """)
    void bcat(String categories, String request, boolean bids) {
        assertThat(Market.withCreative(BANNER + ",'categories':" + categories).bids(BANNER_IMP, request))
                .isEqualTo(bids);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'IAB25'        | 'site':{'cattax':7,'cat':['Rm3SiT']}                          | false
            'IAB25'        | 'site':{'cat':['IAB1'],'content':{'cattax':6,'cat':['384']}}  | false
            'IAB25'        | 'app':{'cat':['Adult']}                                       | false
            '1002'         | 'site':{'cattax':8,'cat':['1004']}                            | false
            '1002'         | 'site':{'cat':['IAB8-5']}                                     | false
            'IAB25','1002' | 'site':{'cat':['IAB8-5']}                                     | false
            'IAB25'        | 'site':{'cat':['IAB1','iab 2_3','']}                          | true
            'IAB25'        | 'site':{'cattax':7}                                           | true
            '1002'         | 'site':{}                                                     | true
            """)
    void blockedCategories(String blocked, String request, boolean bids) {
        assertThat(Market.withTargeting("'blocked_categories':[" + blocked + "]")
                        .bids(BANNER_IMP, request))
                .isEqualTo(bids);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            https://bad--news-example.cdn.ampproject.org/c/s/bad-news.example/a        | false | true
            https://m-bad--news-example.cdn.ampproject.org/v/s/m.bad-news.example/a    | false | true
            www-bad--news-example.cdn.ampproject.org                                   | false | true
            https://0-ab--c-bad--news-example-0.cdn.ampproject.org/                    | false | true
            https://cdn.ampproject.org/c/bad-news.example/a                            | false | true
            https://cdn.ampproject.org/ii/w800/s/bad-news.example/a                    | false | true
            https%3A%2F%2Fcdn.ampproject.org%2Fc%2Fs%2Fbad-news.example%2Fa            | false | true
            https://bad--news-example.bing-amp.com/c/s/bad-news.example/a              | false | true
            https://www.google.co.uk/amp/s/bad-news.example/a                          | false | true
            https://www.bing.com/amp/s/bad-news.example/a                              | false | true
            https://www.google.com/amp/s/bad--news-example.cdn.ampproject.org/         | false | true
            https://bad--news-example.translate.goog/a?_x_tr_sl=de                     | false | true
            https://translate.google.de/translate?sl=en&u=https://bad-news.example/a   | false | true
            https://web.archive.org/web/20260101000000/https://bad-news.example/a      | false | true
            https://webcache.googleusercontent.com/search?q=cache:bad-news.example/a   | false | true
            https://xn--bcher-example-wob.cdn.ampproject.org/                          | false | true
            https://v2c4ucasgcskftbjt4c7phpkbqedcdcqo23tkamleapoa5o6fygq.cdn.ampproject.org/ | false | false
            https://d-1234567890.ampproject.net/2401/frame.html                        | false | false
            https://good-example.cdn.ampproject.org/c/s/good.example/bad-news.example  | true  | true
            https://good.example/amp/s/bad-news.example                                | true  | true
            https://www.google.com/search?q=bad-news.example                           | true  | true
            """)
    void aCopyOfAPageIsBlockedWithItsSite(String page, boolean bidsIfBlocked, boolean bidsIfAnotherIs) {
        for (String field : new String[] {"page", "domain"}) {
            String site = "'site':{'%s':'%s'}".formatted(field, page);

            assertThat(Market.withTargeting("'blocked_properties':['bad-news.example','bücher.example']")
                            .bids(BANNER_IMP, site))
                    .isEqualTo(bidsIfBlocked);
            assertThat(Market.withTargeting("'blocked_properties':['other.example']")
                            .bids(BANNER_IMP, site))
                    .isEqualTo(bidsIfAnotherIs);
            assertThat(Market.withCreative(BANNER).bids(BANNER_IMP, site)).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"https://bad-example.cdn.ampproject.org/c/s/bad.example/a", "https://www.google.com/amp/s/bad.example/a"
    })
    void blockingACopyBlocksItsSite(String entry) {
        assertThat(Market.withTargeting("'blocked_properties':['" + entry + "']")
                        .bids(BANNER_IMP, "'site':{'domain':'bad.example'}"))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "EL,false",
        "gr,false",
        "Greece,false",
        "300,false",
        "GRE,false",
        "EU,false",
        "ZZ,false",
        "UK,true",
        "XK,true",
        "usa,true",
        "'',true"
    })
    void aCountryThatCouldBeABlockedOne(String country, boolean bids) {
        String device = "'device':{'geo':{'country':'" + country + "'}}";

        assertThat(Market.withTargeting("'blocked_countries':['GRC']").bids(BANNER_IMP, device))
                .isEqualTo(bids);
        assertThat(Market.withTargeting("'countries':['GRC']").bids(BANNER_IMP, device))
                .isEqualTo(country.equals("EL") || country.equals("gr"));
    }

    @ParameterizedTest
    @CsvSource({"Germany,false", "GER,false", "EL,false", "US,true"})
    void aCountryThatCouldBeInEurope(String country, boolean segmentsUsed) {
        assertThat(Consents.market(Consents.VENDOR)
                        .bids(
                                BANNER_IMP,
                                "'user':{'data':[{'segment':[{'id':'a'}]}],'geo':{'country':'" + country + "'}}"))
                .isEqualTo(segmentsUsed);
    }
}
