package org.tamberlane.auction;

import static com.iabtcf.v2.RestrictionType.NOT_ALLOWED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Consents.VENDOR;
import static org.tamberlane.auction.Consents.consent;
import static org.tamberlane.auction.Consents.refusal;
import static org.tamberlane.auction.Consents.restriction;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.time.Instant;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.auction.privacy.PrivacyTerms;

class PrivacyTest {
    private static final Instant BEFORE_TCF_2_3 = Instant.parse("2026-02-28T00:00:00Z");
    private static final Map<String, String> STRINGS = Map.ofEntries(
            Map.entry("<yes>", consent().encode()),
            Map.entry("<no>", refusal().encode()),
            Map.entry("<undisclosed>", Consents.undisclosed().encode()),
            Map.entry(
                    "<old undisclosed>",
                    Consents.undisclosed()
                            .created(BEFORE_TCF_2_3)
                            .lastUpdated(BEFORE_TCF_2_3)
                            .encode()),
            Map.entry(
                    "<updated undisclosed>",
                    Consents.undisclosed().created(BEFORE_TCF_2_3).encode()),
            Map.entry("<no vendor>", consent().clearVendorConsent().encode()),
            Map.entry(
                    "<other vendor>",
                    consent().clearVendorConsent().addVendorConsent(43).encode()),
            Map.entry(
                    "<no purpose 1>",
                    consent().clearPurposesConsent().addPurposesConsent(4).encode()),
            Map.entry(
                    "<no purpose 4>",
                    consent().clearPurposesConsent().addPurposesConsent(1).encode()),
            Map.entry(
                    "<restricted>",
                    consent()
                            .addPublisherRestrictionEntry(restriction(4, NOT_ALLOWED, VENDOR))
                            .encode()),
            Map.entry("<global>", consent().isServiceSpecific(false).encode()),
            Map.entry("<old policy>", consent().tcfPolicyVersion(2).encode()),
            Map.entry("<no cmp>", consent().cmpId(0).encode()),
            Map.entry("<in Germany>", "'device':{'geo':{'country':'DEU'}}"),
            Map.entry("<us yes>", "BVQqAAAAAgA.QA"),
            Map.entry("<us no>", "BVQVAAAAAgA.QA"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'regs':{'coppa':0,'gdpr':0,'us_privacy':'1YNN'}  |                             | true
            'regs':{'coppa':1}                               |                             | false
            'regs':{'coppa':'yes'}                           |                             | false
            'regs':'strict'                                  |                             | false
            'device':{'dnt':true}                            |                             | false
            'device':{'lmt':'1'}                             |                             | false
            'device':{'ext':{'atts':2}}                      |                             | false
            'device':{'ext':{'atts':3}}                      |                             | true
            'regs':{'us_privacy':'1YYN'}                     |                             | false
            'regs':{'us_privacy':'1NNN'}                     |                             | false
            'regs':{'us_privacy':'2YNN'}                     |                             | false
            'regs':{'ext':{'us_privacy':'1---'}}             |                             | true
            'regs':{'ext':{'us_privacy':'garbled'}}          |                             | false
            'regs':{'ext':{'gpc':'1'}}                       |                             | false
            'regs':{'gdpr':1}                                |                             | false
            'regs':{'gdpr':2}                                |                             | false
            'regs':{'gdpr':0,'ext':{'gdpr':1}}               |                             | false
            'regs':{'ext':{'gdpr':1}}                        | 'consent':''                | false
            'regs':{'gdpr':1}                                | 'consent':'<yes>'           | true
            'regs':{'ext':{'gdpr':1}}                        | 'ext':{'consent':'<yes>'}   | true
            'regs':{'gdpr':1}                                | 'consent':'<yes>','ext':{'consent':'<yes>'} | true
            'regs':{'gdpr':1}                                | 'consent':'<yes>','ext':{'consent':'<no>'}  | false
            'regs':{'gdpr':1}                                | 'consent':'<no vendor>'     | false
            'regs':{'gdpr':1}                                | 'consent':'<other vendor>'  | false
            'regs':{'gdpr':1}                                | 'consent':'<no purpose 1>'  | false
            'regs':{'gdpr':1}                                | 'consent':'<no purpose 4>'  | false
            'regs':{'gdpr':1}                                | 'consent':'<restricted>'    | false
            'regs':{'gdpr':1}                                | 'consent':'<global>'        | false
            'regs':{'gdpr':1}                                | 'consent':'<undisclosed>'   | false
            'regs':{'gdpr':1}                                | 'consent':'<undisclosed>.IAAA' | false
            'regs':{'gdpr':1}                                | 'consent':'<updated undisclosed>' | false
            'regs':{'gdpr':1}                                | 'consent':'<old undisclosed>' | true
            'regs':{'gpp':'DBABMA~<undisclosed>'}            |                             | false
            'regs':{'gdpr':1}                                | 'consent':'<old policy>'    | false
            'regs':{'gdpr':1}                                | 'consent':'<no cmp>'        | false
            'regs':{'gdpr':1}                                | 'consent':'<yes>!'          | false
            'regs':{'gdpr':1}                                | 'consent':'<yes>.'          | false
            'regs':{'gdpr':1}                                | 'consent':'XYZ'             | false
            <in Germany>                                     |                             | false
            <in Germany>,'regs':{'gdpr':''}                  |                             | false
            <in Germany>                                     | 'consent':'<no>'            | false
            <in Germany>                                     | 'consent':'<yes>'           | true
            <in Germany>,'regs':{'gdpr':0}                   |                             | true
            <in Germany>,'regs':{'gdpr':0}                   | 'consent':'<no>'            | false
            'device':{'geo':{'country':'uk'}}                |                             | false
            'device':{'geo':{'country':'USA'}}               | 'geo':{'country':'NO'}      | false
            'device':{'geo':{'country':'USA'}}               |                             | true
            'at':2                                           | 'consent':'<no>'            | false
            'at':2                                           | 'consent':{}                | false
            'regs':{'gdpr':0}                                | 'consent':'<no>'            | true
            'regs':{'gpp':'DBABLA~<us yes>','gpp_sid':[7]}   |                             | true
            'regs':{'ext':{'gpp':'DBABLA~<us yes>'}}         |                             | true
            'regs':{'gpp':'DBABLA~<us no>','gpp_sid':[7]}    |                             | false
            'regs':{'gpp':'DBABLA~<us no>','gpp_sid':[0]}    |                             | false
            'regs':{'gpp':'DBABLA~<us no>','gpp_sid':[]}     |                             | false
            'regs':{'gpp':'DBABLA~<us no>','gpp_sid':[-1]}   |                             | true
            'regs':{'gpp':'DBABLA~<us yes>','gpp_sid':[8]}   |                             | false
            'regs':{'gpp':'DBABLA~<us yes>','gpp_sid':[7,99]}|                             | false
            'regs':{'gpp':'DBABLA~<us yes>','gpp_sid':'7,8'} |                             | false
            'regs':{'gpp':'DBABLA~<us yes>~1YNN'}            |                             | false
            'regs':{'gpp':'DBABLA~<us yes>','us_privacy':'1YYN'} |                         | false
            'regs':{'gpp':'DBABLA'}                          |                             | false
            'regs':{'gpp':'DBABL~BVV','gpp_sid':[7]}         |                             | false
            'regs':{'gpp':'DBABL~BVV'}                       |                             | false
            'regs':{'gpp':'DBAA','gpp_sid':[-1]}             |                             | true
            'regs':{'gpp_sid':[7]}                           |                             | false
            'regs':{'gpp_sid':[6]}                           |                             | false
            'regs':{'gpp_sid':[6],'us_privacy':'1YNN'}       |                             | true
            'regs':{'gpp_sid':[2],'gdpr':0}                  |                             | false
            'regs':{'gpp_sid':[2]}                           | 'consent':'<yes>'           | true
            'regs':{'gpp':'DBABMA~<yes>','gdpr':1}           |                             | true
            'regs':{'gpp':'DBABMA~<no>'}                     | 'consent':'<yes>'           | false
            'regs':{'gpp':'DBACNYA~<no>~1YNN','gpp_sid':[6]} |                             | true
            'regs':{'gpp':'DBACNYA~<yes>~1YYN'}              |                             | false
            """)
    void privacyDecidesWhetherSegmentsAreUsed(String signals, String userFields, boolean used) {
        String otherFields = userFields == null ? "" : "," + userFields;
        String user = "'user':{'data':[{'segment':[{'id':'a'}]}]" + otherFields + "}";
        Market market = Consents.market(VENDOR);
        assertThat(answer(market, signals + "," + user)).isEqualTo(used ? "c" : "contextual");
        assertThat(answer(market, user + "," + signals)).isEqualTo(used ? "c" : "contextual");

        // A suppression list can't be applied to a user whose segments are hidden, from us or by the exchange.
        market.add("suppressing", "9", "'targeting':{'blocked_segments':['under-18']}", BANNER);
        String expected = used ? "suppressing" : "contextual";
        assertThat(answer(market, signals + "," + user)).isEqualTo(expected);
        assertThat(answer(market, signals + ",'user':{'id':'u'" + otherFields + "}"))
                .isEqualTo(expected);
        assertThat(answer(market, signals + "," + user.replace("'a'", "'under-18'")))
                .isEqualTo("contextual");
    }

    @Test
    void anExchangeThatStatesGdprIsTrustedOnlyWhileItSendsNoString() {
        Market market = Consents.market(VENDOR);
        market.exchange = market.exchange.withPrivacy(new PrivacyTerms(VENDOR, true));
        String user = "<in Germany>,'user':{'data':[{'segment':[{'id':'a'}]}]";
        assertThat(answer(market, user + "}")).isEqualTo("c");
        assertThat(answer(market, user + "},'regs':{'gdpr':1}")).isEqualTo("contextual");
        assertThat(answer(market, user + ",'consent':'<no>'}")).isEqualTo("contextual");
    }

    @Test
    void aFleetWithNoVendorIdHasNoConsent() {
        assertThat(Consents.segmentsAreUsed(
                        Consents.market(0), "'gdpr':1", consent().encode()))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'segments':[{'provider':'p','id':'7'}]         | {'id':'p','segment':[{'id':'7'}]}                  | true
            'segments':[{'provider':'p','id':'7'}]         | {'segment':[{'id':7}],'id':'1','name':'P'}         | true
            'segments':[{'provider':'p','id':'7'}]         | {'id':'q','segment':[{'id':'7'}]}                  | false
            'segments':[{'provider':'p','id':'7'}]         | {'segment':[{'id':'7'}]}                           | false
            'segments':[{'provider':'p','id':'7'}]         | {'id':'p','segment':[{'id':'8'}]},{'id':'q','segment':[{'id':'7'}]} | false
            'segments':[{'provider':'p','id':'7'},'8']     | {'id':'q','segment':[{'id':'8'}]}                  | true
            'segments':['p:7']                             | {'id':'p','segment':[{'id':'7'}]}                  | false
            'segments':['p:7']                             | {'id':'q','segment':[{'id':'p:7'}]}                | true
            'blocked_segments':[{'provider':'p','id':'7'}] | {'name':'p','segment':[{'id':'7'}]}                | false
            'blocked_segments':[{'provider':'p','id':'7'}] | {'name':'q','segment':[{'id':'7'}]}                | true
            'blocked_segments':[{'provider':'p','id':'7'}] | {'segment':[{'id':'7'}]}                           | false
            'blocked_segments':[{'provider':'p','id':'7'},'8'] | {'id':'q','segment':[{'id':'8'}]}              | false
            'blocked_segments':['7']                       | {'segment':['7']}                                  | false
            'blocked_segments':['7']                       | {'segment':[{'id':['7']}]}                         | false
            'blocked_segments':['7']                       | {'segment':[]}                                     | true
            """)
    void providersAndUnreadableSegments(String targeting, String data, boolean bids) {
        assertThat(Market.withTargeting(targeting).bids(BANNER_IMP, "'user':{'data':[" + data + "]}"))
                .isEqualTo(bids);
    }

    @Test
    void aSegmentKeepsEachOfItsProvidersInALongList() {
        String segments =
                IntStream.range(0, 100).mapToObj(i -> "{'id':'" + i + "'}").collect(Collectors.joining(","));
        String data = "{'id':'q','segment':[%s]},{'id':'p','segment':[{'id':'7'}]}".formatted(segments);

        assertThat(Market.withTargeting("'blocked_segments':[{'provider':'p','id':'7'}]")
                        .bids(BANNER_IMP, "'user':{'data':[" + data + "]}"))
                .isFalse();
    }

    @Test
    void aDisclosureRuleThatCannotBeReadGetsNoBid() {
        assertThat(Market.withCreative(BANNER).answer(BANNER_IMP, "'regs':{'ext':{'dsa':[{'dsarequired':3}]}}"))
                .isEqualTo("DISCLOSURE");
    }

    private static String answer(Market market, String fields) {
        String spelled = fields;
        for (var string : STRINGS.entrySet()) {
            spelled = spelled.replace(string.getKey(), string.getValue());
        }
        return market.answer(BANNER_IMP, spelled);
    }
}
