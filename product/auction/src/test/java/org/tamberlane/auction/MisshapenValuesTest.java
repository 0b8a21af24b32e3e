package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;
import static org.tamberlane.auction.Market.VIDEO;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a request states in an odd form passes no block, and costs no campaign that does not ask about it a bid. */
class MisshapenValuesTest {
    private static final String VIDEO_IMP = "'video':{'mimes':['video/mp4','video/webm']";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'blocked_countries':['DEU']          | 'device':{'geo':{'country':['DEU']}}
            'blocked_countries':['DEU']          | 'device':{'geo':[{'country':'DEU'}]}
            'blocked_countries':['DEU']          | 'device':{'geo':'DEU'}
            'blocked_countries':['DEU']          | 'device':[{'geo':{'country':'DEU'}}]
            'blocked_countries':['DEU']          | 'user':{'geo':{'country':{'code':'DEU'}}}
            'blocked_countries':['DEU']          | 'user':[{'geo':{'country':'DEU'}}]
            'blocked_properties':['bad.example'] | 'site':{'domain':['bad.example']}
            'blocked_properties':['bad.example'] | 'site':{'domain':'good.example','page':['https://bad.example/a']}
            'blocked_properties':['com.bad']     | 'app':{'bundle':['com.bad']}
            'blocked_properties':['bad.example'] | 'site':[{'domain':'bad.example'}]
            'blocked_properties':['bad.example'] | 'dooh':'bad.example'
            'blocked_properties':['bad.example'] | 'site':{'page':'https://web.archive.org/web/https://bad.example/a'}
            'blocked_properties':['bad.example'] | 'site':{'page':'https://web.archive.org/web/2026*/bad.example'}
            'blocked_properties':['bad.example'] | 'site':{'page':'https://translate.googleusercontent.com/translate_c?sl=de&u=https://bad.example/a'}
            'blocked_properties':['bad.example'] | 'site':{'domain':'web.archive.org'}
            'blocked_properties':['bad.example'] | 'site':{'page':'https://archive.ph/Ab3de'}
            'blocked_properties':['bad.example'] | 'site':{'domain':'webcache.googleusercontent.com'}
            'blocked_properties':['bad.example'] | 'site':{'domain':'ampproject.org'}
            'blocked_properties':['bad.example'] | 'site':{'page':'https://translate.google.de/'}
            'blocked_properties':['bad.example'] | 'site':{'domain':'good.example','page':'https://https://bad.example/a'}
            'blocked_properties':['bad.example'] | 'site':{'domain':'good.example','page':'blob:https://bad.example/1'}
            'blocked_properties':['bad.example'] | 'site':{'page':'view-source:https://web.archive.org/web/1/bad.example'}
            'blocked_properties':['bad.example'] | 'site':{'page':'https://-a.bad.example:8443/a'}
            'blocked_properties':['bad.example'] | 'site':{'page':'about:srcdoc'}
            'blocked_properties':['1234567']     | 'app':{'bundle':1234567.0}
            'blocked_properties':['123456789']   | 'app':{'bundle':1.23456789E8}
            'blocked_categories':['IAB11-4']     | 'site':{'content':[{'cat':['IAB11-4']}]}
            'blocked_categories':['IAB11-4']     | 'site':[{'cat':['IAB11-4']}]
            'blocked_categories':['IAB11-4']     | 'site':{'content':{'data':[{'ext':{'segtax':6},'segment':['386']}]}}
            'blocked_categories':['IAB11-4']     | 'site':{'content':{'data':[{'ext':{'segtax':6},'segment':[{'id':386.0}]}]}}
            'blocked_categories':['IAB11-4']     | 'site':{'content':{'genres':[386.0]}}
            'blocked_categories':['IAB11-4']     | 'site':{'cattax':600,'cat':['12']}
            'blocked_categories':['IAB11-4']     | 'site':{'content':{'cattax':501,'cat':['205']}}
            'blocked_segments':['7']             | 'user':{'data':[{'segment':[{'id':7.0}]}]}
            'segments':['s']                     | 'user':{'data':[{'segment':[{'id':'s'}]}],'ext':'{consent:no}'}
            'segments':['s']                     | 'user':{'data':[{'segment':[{'id':'s'}]}]},'device':{'ext':[{'atts':2}]}
            'segments':['s']                     | 'user':{'data':[{'segment':[{'id':'s'}]}]},'device':[{'lmt':1}]
            'segments':['s']                     | 'user':{'data':[{'segment':[{'id':'s'}]}]},'device':{'geo':{'country':['DEU']}}
            """)
    void itPassesNoBlock(String targeting, String request) {
        assertThat(Market.withTargeting(targeting).bids(BANNER_IMP, request)).isFalse();
        assertThat(Market.withTargeting("").bids(BANNER_IMP, request)).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'blocked_countries':['DEU']          | 'device':{'geo':{'country':'USA','city':{}},'os':[]}
            'blocked_countries':['DEU']          | 'device':{'geo':[],'ext':[]},'user':''
            'blocked_properties':['bad.example'] | 'site':{'domain':'good.example','page':'about:srcdoc'}
            'blocked_properties':['bad.example'] | 'site':{'page':'https://web.archive.org/web/https://good.example/a'}
            'blocked_properties':['bad.example'] | 'site':{'domain':'archive.org','page':''}
            'blocked_properties':['bad.example'] | 'site':{'page':'blob:https://good.example/1'}
            'blocked_categories':['IAB11-4']     | 'site':{'cattax':600,'cat':['12','IAB2']}
            'segments':['7']                     | 'user':{'data':[{'segment':[{'id':7.0}]}]}
            'segments':['7.5']                   | 'user':{'data':[{'segment':[{'id':7.5}]}]}
            """)
    void whatCanBeJudgedGetsItsBid(String targeting, String request) {
        assertThat(Market.withTargeting(targeting).bids(BANNER_IMP, request)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"''", "{}", "[]"})
    void anEmptyImageDoesNotTurnATitleIntoOne(String empty) {
        Market market = Market.withCreative(Market.NATIVE);

        assertThat(market.bids(
                        "'native':{'request':{'assets':[{'id':1,'required':1,'title':{'len':25},'img':" + empty
                                + "}]}}",
                        ""))
                .isTrue();
        assertThat(market.firstBid().get("adm").asText()).contains("title").doesNotContain("img");
    }

    @Test
    void soDoDealsSeatsAndAnEmptySkip() {
        assertThat(Market.withTargeting("'deals':['55']").bids(BANNER_IMP + ",'pmp':{'deals':[{'id':55.0}]}", ""))
                .isTrue();
        assertThat(Market.withCreative(VIDEO + ",'skippable':true").bids(VIDEO_IMP + ",'skip':''}", ""))
                .isTrue();
    }

    @Test
    void anExtThatHoldsAnObjectInAnotherShapeMayHideAFloor() {
        Market market = Market.withTargeting("");

        assertThat(market.bids(BANNER_IMP + ",'ext':[{'bidfloor':5}]", "")).isFalse();
        assertThat(market.bids(BANNER_IMP + ",'ext':'{\\'bidfloor\\':5}'", "")).isFalse();
        assertThat(market.bids(BANNER_IMP + ",'ext':'slot-7'", "")).isTrue();
    }

    @Test
    void aFloorInTheImpsExtHoldsBesideOneByDuration() {
        Market market = Market.withCreative(VIDEO);

        assertThat(market.bids(VIDEO_IMP + ",'mincpmpersec':0.05},'bidfloor':5", ""))
                .isTrue();
        assertThat(market.bids(VIDEO_IMP + ",'mincpmpersec':0.05},'ext':{'bidfloor':5}", ""))
                .isFalse();
    }

    @Test
    void aCreativeBidsInTheSizeWhoseFloorItMeets() {
        Market market = Market.withCreative(BANNER.replace("'300x250'", "'300x250','728x90'"));

        assertThat(market.bids(
                        "'banner':{'format':[{'w':300,'h':250,'bidfloor':5},{'w':728,'h':90,'bidfloor':1}]}", ""))
                .isTrue();
        assertThat(market.firstBid().get("w").asInt()).isEqualTo(728);
    }

    @Test
    void aParentThatABidStatesMustBeAllowedToo() {
        Market market = Market.withCreative(BANNER + ",'categories':['IAB7','IAB7-39']");

        assertThat(market.bids(BANNER_IMP, "'acat':['IAB7-39']")).isFalse();
        assertThat(market.bids(BANNER_IMP, "'acat':['IAB7']")).isTrue();
        assertThat(market.bids(BANNER_IMP, "'bcat':['IAB7-1']")).isTrue();
    }
}
