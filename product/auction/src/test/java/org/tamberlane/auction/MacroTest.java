package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.StringReader;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xml.sax.InputSource;

class MacroTest {
    private static final String HOSTILE = "\\\"><script>]]>&a=\\u0027 é\\\\";
    private static final String ENCODED = "%22%3E%3Cscript%3E%5D%5D%3E%26a%3D%27%20%C3%A9%5C";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        ${GDPR}                | 'regs':{'gdpr':1}                              | [1]
        ${GDPR}                | 'regs':{'ext':{'gdpr':0}}                      | [0]
        ${GDPR}                | 'regs':{}                                      | []
        ${GDPR_CONSENT_755}    | 'user':{'ext':{'consent':'CP-a_b.c'}}          | [CP-a_b.c]
        ${GDPR_CONSENT_1}      | 'regs':{}                                      | []
        ${US_PRIVACY}          | 'regs':{'us_privacy':'1YN-'}                   | [1YN-]
        ${US_PRIVACY}          | 'regs':{'us_privacy':'1YNN','ext':{'us_privacy':'1YYN'}} | [1YYN]
        ${GPP_STRING_9}        | 'regs':{'gpp':'DBAB~x'}                        | [DBAB~x]
        ${GPP_SID}             | 'regs':{'gpp_sid':[7,2]}                       | [7%2C2]
        ${GPP_SID}             | 'regs':{'gpp_sid':[-1]}                        | [-1]
        ${TAMBERLANE_PROPERTY} | 'site':{'domain':'http://www.News.example/u?1'} | [news.example]
        ${TAMBERLANE_PROPERTY} | 'app':{'bundle':'com.game'}                    | [com.game]
        ${TAMBERLANE_PROPERTY} | 'regs':{}                                      | []
        ${GDPR_CONSENT_X}      | 'regs':{'gdpr':1}                              | [${GDPR_CONSENT_X}]
        """)
    void aMacroBecomesWhatTheRequestSays(String macro, String request, String served) {
        Market market = banner("[" + macro + "]");
        // Nothing may be left of an earlier request.
        market.answer(
                Market.BANNER_IMP,
                "'site':{'domain':'old.example'},'user':{'consent':'old'},'regs':{'gdpr':1,'us_privacy':'1NNN','gpp':'old','gpp_sid':[8]}");
        assertThat(adm(market, Market.BANNER_IMP, request)).isEqualTo(served);
    }

    @Test
    void aRequestsTextStaysTextInHtmlVastAndJson() {
        String request = "'user':{'consent':'" + HOSTILE + "'},'regs':{'gpp':'" + HOSTILE + "'}";
        assertThat(adm(banner("${GDPR_CONSENT_1} ${GPP_STRING_1}"), Market.BANNER_IMP, request))
                .isEqualTo(ENCODED + " " + ENCODED);
        assertThat(adm(wrapper(""), "'video':{'mimes':['video/mp4']}", request))
                .contains("https://a.example/?c=" + ENCODED + "]]>");

        Market market = Market.withCreative("""
            'type':'native','link':'https://a.example/${GPP_STRING_1}','impression_trackers':['https://a.example/${GPP_STRING_1}'],
            'assets':[{'type':'title','text':'${GPP_STRING_1}'}]""");
        JsonNode ad =
                Market.parse(adm(market, "'native':{'request':{'assets':[{'id':1,'title':{'len':90}}]}}", request));
        assertThat(ad.at("/link/url").asText()).isEqualTo("https://a.example/" + ENCODED);
        assertThat(ad.at("/assets/0/title/text").asText()).isEqualTo(ENCODED);
        assertThat(ad.toString()).doesNotContain("${");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        Hi ${TAMBERLANE_PROPERTY}   | 'site':{'domain':'www.a.example'}                        | 12
        Hi ${TAMBERLANE_PROPERTY}   | 'site':{'domain':'a-long-name.with-many-parts.example'}  | 38
        ${GPP_SID}é${GPP_SID}       | 'regs':{'gpp_sid':[7,2]}                                 | 11
        ${GDPR}${GDPR_CONSENT_1}    | 'regs':{'gdpr':0},'user':{'consent':'a b'}               | 6
        ${US_PRIVACY}${GPP_STRING_1} | 'regs':{'us_privacy':'1YN-','gpp':'DBAB'}               | 8
        ${TAMBERLANE_CACHEBUSTER}   | 'regs':{}                                                | 10
        ${GDPR_CONSENT_X}           | 'regs':{}                                                | 17
        """)
    void aNativeTextIsHeldToItsLengthAsFilled(String text, String request, int length) {
        Market market = nativeWith(text);
        for (var asset : Map.of("'title':{", "/title/text", "'data':{'type':2,", "/data/value")
                .entrySet()) {
            JsonNode ad = Market.parse(adm(market, wanting(asset.getKey(), length), request));
            assertThat(ad.at("/assets/0" + asset.getValue()).asText()).hasSize(length);
            assertThat(market.answer(wanting(asset.getKey(), length - 1), request))
                    .isNotEqualTo("c");
        }
    }

    @ParameterizedTest
    @CsvSource({"${TAMBERLANE_BID_ID}, 1, 64", "${TAMBERLANE_CLICK_ID}, 1, 100", "${GDPR}, 280, 280"})
    void idsCountAtTheirLongestAndEveryRepeatCounts(String macro, int times, int length) {
        Market market = nativeWith(macro.repeat(times));
        assertThat(market.answer(wanting("'title':{", length - 1), "'regs':{'gdpr':1}"))
                .isNotEqualTo("c");
        assertThat(market.answer(wanting("'title':{", length), "'regs':{'gdpr':1}"))
                .isEqualTo("c");
    }

    @Test
    void eachBidOfAnAnswerHasItsOwnIdAndOneCachebuster() {
        Market market = banner(
                "#${TAMBERLANE_BID_ID} ${TAMBERLANE_CLICK_ID} ${TAMBERLANE_CACHEBUSTER} ${TAMBERLANE_CACHEBUSTER}");
        market.answer("{'id':'r','imp':[{'id':'1',%1$s},{'id':'2',%1$s}]}".formatted(Market.BANNER_IMP));
        Set<String> cachebusters = new HashSet<>();
        for (JsonNode bid : market.response().at("/seatbid/0/bid")) {
            String id = bid.get("id").asText();
            assertThat(bid.get("adm").asText()).matches("#" + id + " " + id + " (\\d{10}) \\1");
            cachebusters.add(bid.get("adm").asText().split(" ", -1)[2]);
        }
        assertThat(cachebusters).hasSize(2);
    }

    @Test
    void aLongConsentStringCannotSwellAnAnswerPastItsLimit() {
        Market market = banner("${GDPR_CONSENT_1}".repeat(3_000));
        assertThat(market.answer(Market.BANNER_IMP, "'user':{'consent':'" + "!".repeat(4_000) + "'}"))
                .isEqualTo("TOO_COSTLY");
        assertThat(market.answer(Market.BANNER_IMP, "")).isEqualTo("c");
    }

    @ParameterizedTest
    @CsvSource({"true, Linear/VideoClicks/ClickTracking", "false, NonLinearAds/NonLinear/NonLinearClickTracking"})
    void ourWrapperTracksItsStartItsEndAndClicks(boolean linear, String clicks) throws Exception {
        String vast = adm(wrapper(",'linear':" + linear), "'video':{'mimes':['video/mp4']}", "");
        for (var tracker : Map.of(
                        "click",
                        clicks,
                        "start",
                        "*/TrackingEvents/Tracking[@event='start']",
                        "complete",
                        "*/TrackingEvents/Tracking[@event='complete']")
                .entrySet()) {
            assertThat(XPathFactory.newInstance()
                            .newXPath()
                            .evaluate(
                                    "/VAST/Ad/Wrapper/Creatives/Creative/" + tracker.getValue(),
                                    new InputSource(new StringReader(vast))))
                    .startsWith("/played/")
                    .endsWith("?event=" + tracker.getKey());
        }
    }

    private static Market nativeWith(String text) {
        return Market.withCreative("'type':'native','link':'https://a.example','assets':[{'type':'title','text':'"
                + text + "'},{'type':'data','data_type':2,'text':'" + text + "'}]");
    }

    private static String wanting(String assetStart, int length) {
        return "'native':{'request':{'assets':[{'id':1," + assetStart + "'len':" + length + "}}]}}";
    }

    private static Market banner(String markup) {
        return Market.withCreative("'type':'banner','sizes':['300x250'],'markup':'" + markup + "'");
    }

    private static Market wrapper(String more) {
        return Market.withCreative(
                "'type':'video','mimes':['video/mp4'],'duration':15,'protocol':3,'vast_url':'https://a.example/?c=${GDPR_CONSENT_1}'"
                        + more);
    }

    private static String adm(Market market, String imp, String request) {
        assertThat(market.answer(imp, request)).isEqualTo("c");
        return market.firstBid().get("adm").asText();
    }
}
