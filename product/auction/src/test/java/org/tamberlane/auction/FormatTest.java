package org.tamberlane.auction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.AUDIO;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.NATIVE;
import static org.tamberlane.auction.Market.VIDEO;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.NodeList;

class FormatTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'w':300,'h':250                                        |                          | c
            'w':300,'h':251                                        |                          | NO_FUNDED_MATCH
            'pos':1                                                |                          | FORMAT
            'format':[{'w':728,'h':90},{'h':250,'w':300}]          |                          | c
            'w':300,'h':250,'format':[{'w':728,'h':90}]            |                          | NO_FUNDED_MATCH
            'w':300,'h':250,'format':[]                            |                          | c
            'format':[{'wratio':6,'hratio':5,'wmin':300}]          |                          | c
            'format':[{'wratio':6,'hratio':5,'wmin':301}]          |                          | NO_FUNDED_MATCH
            'format':[{'wratio':4,'hratio':3}]                     |                          | NO_FUNDED_MATCH
            'w':300,'h':250,'battr':[3,9]                          | 'attributes':[9]         | NO_FUNDED_MATCH
            'w':300,'h':250,'battr':[3,10009]                      | 'attributes':[9]         | c
            'w':300,'h':250,'battr':'3,9'                          |                          | FORMAT
            'w':300,'h':250                                        | 'apis':[5]               | NO_FUNDED_MATCH
            'w':300,'h':250,'api':[3,5]                            | 'apis':[5]               | c
            'w':300,'h':250,'btype':[3,4]                          |                          | c
            'w':300,'h':250,'btype':[2]                            |                          | NO_FUNDED_MATCH
            'w':300,'h':250,'btype':[3]                            | 'banner_type':3          | NO_FUNDED_MATCH
            'w':300,'h':250,'mimes':['image/png']                  |                          | c
            'w':300,'h':250,'mimes':['text/plain']                 |                          | NO_FUNDED_MATCH
            'w':300,'h':250,'mimes':['image/jpg']                  | 'mimes':['image/jpeg']   | c
            'w':300,'h':250,'mimes':['IMAGE/PNG']                  | 'mimes':['image/png']    | c
            'w':300,'h':250,'mimes':['image/png']  | 'mimes':['image/png','text/javascript']  | NO_FUNDED_MATCH
            """)
    void banner(String slot, String creative, String answer) {
        assertThat(market(BANNER, creative).answer("'banner':{" + slot + "}", ""))
                .isEqualTo(answer);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'minduration':15,'maxduration':15   |                       | true
            'minduration':16                    |                       | false
            'maxduration':14.9                  |                       | false
            'maxduration':0                     |                       | true
            'poddur':10,'maxduration':30        |                       | false
            'rqddurs':[6,15]                    |                       | true
            'rqddurs':[6,30]                    |                       | false
            'protocols':[2,3]                   |                       | true
            'protocols':[7]                     |                       | false
            'protocol':2                        |                       | false
            'minbitrate':300,'maxbitrate':900   |                       | true
            'minbitrate':300,'maxbitrate':900   | 'bitrate':901         | false
            'minbitrate':300,'maxbitrate':900   | 'bitrate':300         | true
            'linearity':1                       |                       | true
            'linearity':2                       |                       | false
            'linearity':2                       | 'linear':false        | true
            'skip':0                            | 'skippable':true      | false
            'skip':1                            | 'skippable':true      | true
            'battr':[16]                        | 'skippable':true      | false
            'api':[1]                           | 'apis':[7]            | false
            'w':640,'h':480                     |                       | true
            'w':640,'h':480                     | 'sizes':['640x360']   | false
            'w':640,'h':360                     | 'sizes':['640x360']   | true
            'mincpmpersec':0.1666               |                       | true
            'mincpmpersec':0.1667               |                       | false
            'durfloors':[{'maxdur':15,'bidfloor':2.5},{'mindur':16,'bidfloor':9}] | | true
            'durfloors':[{'maxdur':14,'bidfloor':1},{'mindur':15,'bidfloor':9}]   | | false
            """)
    void video(String slot, String creative, boolean bids) {
        assertThat(market(VIDEO, creative).bids("'video':{'mimes':['video/mp4']," + slot + "}", ""))
                .isEqualTo(bids);
    }

    @Test
    void videoNeedsASharedContentType() {
        Market market = Market.withCreative(VIDEO);
        assertThat(market.answer("'video':{'mimes':['video/x-flv']}", "")).isEqualTo("NO_FUNDED_MATCH");
        assertThat(market.answer("'video':{'w':640,'h':480}", "")).isEqualTo("FORMAT");
        assertThat(market.answer("'audio':{'mimes':['video/mp4']}", "")).isEqualTo("NO_FUNDED_MATCH");
    }

    @Test
    void aFloorForTheDurationReplacesTheImps() {
        Market market = Market.withCreative(VIDEO);
        String imp = "'bidfloor':9,'video':{'mimes':['video/mp4'],'durfloors':[{'maxdur':%d,'bidfloor':1}]}";
        assertThat(market.bids(imp.formatted(15), "")).isTrue();
        assertThat(market.bids(imp.formatted(14), "")).isFalse();
    }

    @Test
    void anImpInSeveralFormatsGoesToTheDearestOfAny() {
        Market market = new Market()
                .add("banner", "1", "", BANNER)
                .add("audio", "2", "", AUDIO)
                .add("video", "3", "", VIDEO);
        assertThat(market.answer(Market.BANNER_IMP + ",'audio':{'mimes':['audio/mp4']}", ""))
                .isEqualTo("audio");
        assertThat(List.of("mtype", "dur", "protocol"))
                .map(name -> market.firstBid().get(name).asInt())
                .containsExactly(3, 30, 9);
        assertThat(market.firstBid().has("w")).isFalse();
    }

    @Test
    void vastCarriesTheBillingUrlInsideAndOutsideCdata() throws Exception {
        Market market = Market.withCreative(
                VIDEO.replace(
                        "<VAST/>",
                        "<VAST><Impression><![CDATA[${TAMBERLANE_BILLING_URL}]]></Impression><Impression>${TAMBERLANE_BILLING_URL}</Impression></VAST>"));
        market.answer("'video':{'mimes':['video/mp4']}", "");
        NodeList impressions = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(new ByteArrayInputStream(
                        market.firstBid().get("adm").asText().getBytes(UTF_8)))
                .getElementsByTagName("Impression");
        assertThat(List.of(
                        impressions.item(0).getTextContent(),
                        impressions.item(1).getTextContent()))
                .containsOnly(market.firstBid().get("burl").asText());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'title':{'len':8}                                   | true
            'title':{'len':7}                                   | false
            'data':{'type':1}                                   | true
            'data':{'type':2}                                   | false
            'data':{'type':1,'len':3}                           | false
            'img':{'type':3,'w':1200,'h':627}                   | true
            'img':{'type':3,'w':600,'h':314}                    | false
            'img':{'w':600,'h':314,'wmin':600,'hmin':314}       | true
            'img':{'type':3,'wmin':1201}                        | false
            'img':{'type':1}                                    | false
            'img':{'mimes':['image/png']}                       | true
            'img':{'mimes':['image/jpeg']}                      | false
            'video':{'mimes':['video/mp4']}                     | false
            """)
    void aRequiredNativeAssetMustBeSupplied(String asset, boolean bids) {
        String request = "{'assets':[{'id':1,'data':{'type':1}},{'id':2,'required':1," + asset + "}]}";
        assertThat(Market.withCreative(NATIVE).bids("'native':{'request':" + request + "}", ""))
                .isEqualTo(bids);
    }

    @Test
    void nativeMarkupAnswersUnderTheRequestsIdsWhetherThatIsAStringOrAnObject() {
        String request = "{'assets':[{'id':7,'required':1,'title':{'len':25}},{'id':0,'img':{'type':3}},"
                + "{'id':9,'data':{'type':12}}],'eventtrackers':[{'event':1,'methods':[1]}]}";
        for (String spelling : List.of(request, "'" + request.replace("'", "\\'") + "'")) {
            Market market = Market.withCreative(NATIVE);
            market.answer("'native':{'request':" + spelling + "}", "");
            assertThat(market.firstBid().get("mtype").asInt()).isEqualTo(4);
            assertThat(Market.parse(market.firstBid().get("adm").asText())).isEqualTo(Market.json("""
                    {'ver':'1.2','link':{'url':'https://acme.example/?a&b'},
                     'assets':[{'id':7,'title':{'text':'Say \\'hé\\''}},
                               {'id':0,'img':{'type':3,'url':'https://acme.example/a.png?v=1','w':1200,'h':627}}],
                     'eventtrackers':[{'event':1,'method':1,'url':'https://acme.example/seen'}]}"""));
        }
    }

    @Test
    void aVersionOneNativeRequestGetsAWrappedAnswer() {
        Market market = Market.withCreative(NATIVE);
        market.answer("'native':{'request':{'native':{'assets':[{'id':1,'data':{'type':1}}]}}}", "");
        JsonNode markup = Market.parse(market.firstBid().get("adm").asText());
        assertThat(markup.at("/native/assets/0/data/value").asText()).isEqualTo("Acme");
        assertThat(markup.at("/native/imptrackers/0").asText()).isEqualTo("https://acme.example/seen");
    }

    @Test
    void aBrokenNativeRequestSpoilsOnlyItsOwnFormat() {
        Market market = Market.withCreative(NATIVE).add("banner", "1", "", BANNER);
        String broken = "'native':{'request':'{\\'assets\\':[{\\'id\\':1,\\'title\\':{}},'}";
        assertThat(market.answer(broken, "")).isEqualTo("FORMAT");
        assertThat(market.answer(broken + "," + Market.BANNER_IMP, "")).isEqualTo("banner");
    }

    private static Market market(String format, String moreFields) {
        return Market.withCreative(moreFields == null ? format : format + "," + moreFields);
    }
}
