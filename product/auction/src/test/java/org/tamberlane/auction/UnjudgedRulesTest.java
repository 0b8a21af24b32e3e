package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.auction.key.OwnCodes;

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
            ['IAB22-4']                    | 'bcat':['IAB25','BSW1']       | true
            ['IAB25-3']                    | 'bcat':['IAB25','BSW1']       | false
            ['IAB22-4']                    | 'bcat':['APN-58','JT1-1','NEX7-101','house rule'] | true
            []                             | 'bcat':['BSW1']               | true
            ['BSW1','IAB1']                | 'bcat':['BSW1']               | false
            ['BSW2','IAB1']                | 'bcat':['IAB25']              | false
            ['1004'],'category_taxonomy':8 | 'bcat':['1008'],'cattax':8    | true
            ['1004'],'category_taxonomy':8 | 'cattax':8,'bcat':['1007']    | true
            ['1002','1004'],'category_taxonomy':8 | 'cattax':8,'bcat':['1007'] | true
            ['1004'],'category_taxonomy':8 | 'bcat':['IAB25','IAB7']       | true
            ['1005'],'category_taxonomy':8 | 'bcat':['IAB8-5']             | false
            ['1362'],'category_taxonomy':8 | 'bcat':['IAB9-7']             | false
            ['1004'],'category_taxonomy':8 | 'bcat':['211'],'cattax':6     | false
            ['1004'],'category_taxonomy':8 | 'bcat':['483'],'cattax':6     | true
            ['1004'],'category_taxonomy':8 | 'bcat':['9999'],'cattax':8    | false
            ['1004'],'category_taxonomy':8 | 'bcat':['483'],'cattax':77    | false
            ['1004'],'category_taxonomy':8 | 'bcat':['9999'],'cattax':600  | true
            ['9999'],'category_taxonomy':8 | 'bcat':['IAB25']              | false
            ['4'],'category_taxonomy':600  | 'bcat':['IAB25']              | false
            ['650'],'category_taxonomy':3  | 'bcat':['IAB8-9']             | false
            ['650'],'category_taxonomy':3  | 'bcat':['648'],'cattax':3     | false
            ['650'],'category_taxonomy':3  | 'bcat':['53'],'cattax':3      | true
            ['IAB8-18']                    | 'bcat':['211'],'cattax':7     | false
            ['IAB8']                       | 'bcat':['211'],'cattax':7     | false
            ['IAB8-16']                    | 'bcat':['211'],'cattax':7     | true
            ['IAB8-5']                     | 'bcat':['3'],'cattax':4       | false
            ['IAB25-3']                    | 'bcat':['Rm3SiT']             | false
            ['IAB25-3']                    | 'bcat':['25']                 | false
            ['IAB25-3']                    | 'bcat':['25-3']               | false
            ['IAB25-3']                    | 'bcat':['IAB-25/03']          | false
            ['IAB25-3']                    | 'bcat':['IAB25-3-x']          | false
            ['IAB25-3']                    | 'bcat':['xIAB25']             | false
            ['IAB25-3']                    | 'bcat':['Sex (IAB25-3)']      | false
            ['IAB25-3']                    | 'bcat':['ADULT']              | false
            ['IAB25-3']                    | 'bcat':['non-standard_content'] | false
            ['IAB8-5']                     | 'bcat':['01002']              | false
            ['IAB8-5']                     | 'bcat':['cocktails / beer']   | false
            ['IAB2']                       | 'bcat':['Alcohol','Gambling'] | true
            ['1004'],'category_taxonomy':8 | 'acat':['1002'],'cattax':8    | true
            ['1002'],'category_taxonomy':8 | 'acat':['1004'],'cattax':8    | false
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
            'IAB25'        | 'site':{'cat':['IAB1'],'content':{'cattax':6,'cat':['384']}}  | true
            'IAB25'        | 'app':{'cat':['Adult']}                                       | false
            '1002'         | 'site':{'cattax':8,'cat':['1004']}                            | false
            '1002'         | 'site':{'cat':['IAB8-5']}                                     | false
            'IAB25','1002' | 'site':{'cat':['IAB8-5']}                                     | false
            'IAB25'        | 'site':{'cat':['IAB1','iab 2_3','']}                          | true
            'IAB25'        | 'site':{'cattax':7}                                           | true
            '1002'         | 'site':{}                                                     | true
            '1002'         | 'site':{'cat':['IAB17']}                                      | true
            'IAB25'        | 'site':{'cat':['IAB17','BSW1']}                               | true
            'IAB25'        | 'site':{'cat':['IAB25-1','BSW1']}                             | false
            'IAB25'        | 'site':{'cat':['BSW1']}                                       | false
            'IAB25'        | 'site':{'cat':['some sports stuff']}                          | false
            'IAB25'        | 'site':{'cat':[['IAB25']]}                                    | false
            'IAB25'        | 'site':{'cat':['483'],'cattax':7}                             | true
            'IAB25'        | 'site':{'cat':['1068'],'cattax':6}                            | false
            'IAB12'        | 'site':{'content':{'cat':['384'],'cattax':6},'cattax':8}      | false
            'Alcohol'      | 'site':{'cat':['IAB8-5']}                                     | false
            'Alcohol;Gambling' | 'site':{'cat':['IAB9-7']}                                 | false
            'Gambling'     | 'site':{'cat':['524'],'cattax':7}                             | false
            'Alcohol'      | 'site':{'cat':['IAB2']}                                       | true
            '386'          | 'site':{'cat':['387'],'cattax':7}                             | false
            '387'          | 'site':{'cat':['388'],'cattax':7}                             | true
            'BSW1'         | 'site':{'cat':['IAB2']}                                       | false
            'IAB11-4'      | 'site':{'content':{'data':[{'ext':{'segtax':6},'segment':[{'id':'386'}]}]}}   | false
            'IAB11-4'      | 'app':{'content':{'data':[{'segment':[{'id':387}],'ext':{'segtax':'7'}}]}}    | false
            'IAB11-4'      | 'site':{'content':{'data':[{'segment':[{'id':'386','ext':{'segtax':6}}]}]}}   | false
            'IAB11-4'      | 'site':{'content':{'data':[{'segment':[{'id':'IAB11-4'}]}]}}                  | false
            'IAB11-4'      | 'site':{'content':{'data':[{'ext':{'segtax':1},'segment':[{'id':'segment1'}]}]}} | true
            'IAB11-4'      | 'site':{'content':{'data':[{'ext':{'segtax':7},'segment':[{'id':'9999'}]}]}}  | false
            'IAB11-4'      | 'site':{'content':{'genres':['386']}}                                         | false
            'IAB11-4'      | 'site':{'content':{'data':[{'ext':{'segtax':6},'segment':[{'id':'483'}]}]}}   | true
            'IAB11-4'      | 'site':{'content':{'data':[{'ext':{'segtax':600},'segment':[{'id':'386'}]}]}} | true
            'IAB11-4'      | 'site':{'content':{'data':[{'segment':[{'id':'386'},{'id':'politics'}]}]}}    | true
            """)
    void blockedCategories(String blocked, String request, boolean bids) {
        assertThat(Market.withTargeting("'blocked_categories':[" + blocked + "]")
                        .bids(BANNER_IMP, request))
                .isEqualTo(bids);
    }

    @Test
    void anExchangesOwnCodesCountWhereItsSettingsMapThem() {
        var codes = new OwnCodes(Map.of("BSW1", List.of("Alcohol"), "386", List.of("IAB2")));
        Market beer = Market.withCreative(BANNER + ",'categories':['IAB8-5']");
        Market blocking = Market.withTargeting("'blocked_categories':['IAB8-5','IAB11']");
        assertThat(beer.bids(BANNER_IMP, "'bcat':['bsw1']")).isTrue();

        beer.exchange = beer.exchange.withOwnCodes(codes);
        blocking.exchange = beer.exchange;
        assertThat(beer.bids(BANNER_IMP, "'bcat':['bsw1']")).isFalse();
        assertThat(beer.bids(BANNER_IMP, "'bcat':['BSW2']")).isTrue();
        assertThat(blocking.bids(BANNER_IMP, "'site':{'cat':['IAB17','BSW1']}")).isFalse();
        assertThat(blocking.bids(BANNER_IMP, "'site':{'cat':['386']}")).isTrue();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new OwnCodes(Map.of("BSW1", List.of("BSW2"))))
                .withMessageContaining("category_map.BSW1");
    }

    @ParameterizedTest
    @CsvSource({"XK,XKX", "xkx,XK"})
    void kosovoCanBeBlockedAndBought(String listed, String sent) {
        String device = "'device':{'geo':{'country':'" + sent + "'}}";
        Market blocking = Market.withTargeting("'blocked_countries':['" + listed + "']");

        assertThat(blocking.bids(BANNER_IMP, device)).isFalse();
        assertThat(blocking.bids(BANNER_IMP, "'device':{'geo':{'country':'SRB'}}"))
                .isTrue();
        assertThat(Market.withTargeting("'countries':['" + listed + "']").bids(BANNER_IMP, device))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            <VAST version=\\'4.2\\'><InLine/></VAST>                    | 2,3   | 0
            <VAST version=\\'4.2\\'><InLine/></VAST>                    | 3,13  | 13
            <?xml version=\\'1.0\\'?><VAST a=\\'b\\' version = \\'4\\'/> | 3,7   | 7
            <VAST version=\\'3.0\\'><Ad><Wrapper></Wrapper></Ad></VAST> | 2,3   | 0
            <VAST version=\\'3.0\\'><Ad><Wrapper></Wrapper></Ad></VAST> | 3,6   | 6
            <VAST version=\\'5.0\\'/>                                   | 3,15  | 0
            <VAST version=\\'2.0.1\\'/>                                 | 3     | 3
            """)
    void aVastGoesOnlyToAPlayerOfItsOwnVersion(String markup, String protocols, int stated) {
        Market market = Market.withCreative(Market.VIDEO.replace("<VAST/>", markup));

        assertThat(market.bids("'video':{'mimes':['video/mp4'],'protocols':[" + protocols + "]}", ""))
                .isEqualTo(stated != 0);
        if (stated != 0) {
            assertThat(market.firstBid().get("protocol").asInt()).isEqualTo(stated);
        }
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
