package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.net.URL;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.parser.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.auction.key.OwnCodes;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.campaign.ExchangeRules;
import org.tamberlane.campaign.ExchangeRules.BillingNotice;

class ExchangeRulesTest {
    private static final String URL = "https://n.example/win/1?p=${AUCTION_PRICE}";
    private static final String VIDEO_IMP = "'video':{'mimes':['video/mp4']}";
    private static final String VIDEO = "'type':'video','mimes':['video/mp4'],'duration':15,'protocol':3,";

    private static Market under(Market market, List<Long> billingIds, boolean requiresApproval, BillingNotice notice) {
        market.exchange = new ExchangeSettings(
                "default",
                "house",
                "{\"a\":1,\"billing_id\":9}",
                80,
                false,
                PriceFormat.STANDARD,
                PrivacyTerms.DEFAULT,
                OwnCodes.NONE,
                new ExchangeRules(
                        Currencies.USD,
                        Conversion.USUAL_STEP,
                        billingIds,
                        requiresApproval,
                        notice,
                        "",
                        false,
                        false,
                        true));
        return market;
    }

    private static Market usual(Market market) {
        return under(market, List.of(), false, BillingNotice.BURL);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'tmax':80                  | agency          | 77
            'wseat':['77']             | agency          | 77
            'wseat':['house']          | elsewhere       | house
            'bseat':['77']             | elsewhere       | house
            'bseat':['house']          | agency          | 77
            'bseat':['house','77']     | NO_FUNDED_MATCH |
            'wseat':['88']             | SEAT            |
            """)
    void aCampaignBidsFromItsOwnSeat(String request, String answer, String seat) {
        Market market = usual(new Market()
                .add("agency", "3", "'seats':{'other':'88','default':77}", BANNER)
                .add("elsewhere", "2", "'seats':{'other':'77'}", BANNER));
        assertThat(market.answer(BANNER_IMP, request)).isEqualTo(answer);
        if (seat != null) {
            assertThat(market.response().at("/seatbid/0/seat").textValue()).isEqualTo(seat);
        }
    }

    @Test
    void bidsAreGroupedBySeatAndADealIsJudgedByTheCampaignsOwn() {
        Market market = usual(new Market()
                .add("agency", "3", "'seats':{'default':'77'},'targeting':{'deals':['d']}", BANNER)
                .add("unseated", "9", "'targeting':{'deals':['d']}", BANNER)
                .add("open", "2", "", BANNER));
        String deal = BANNER_IMP + ",'pmp':{'private_auction':1,'deals':[{'id':'d','wseat':['77']}]}";
        market.answer("{'id':'r','imp':[{'id':'1',%s},{'id':'2',%s},{'id':'3',%s}]}".formatted(deal, BANNER_IMP, deal));
        assertThat(market.response().get("seatbid"))
                .map(seat -> seat.get("seat").asText() + seat.findValuesAsText("impid") + seat.findValuesAsText("cid"))
                .containsExactly("77[1, 3][agency, agency]", "house[2][open]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'ext':{}                                                                            | c          | 9
            'ext':{'billing_id':[1,'98765432101']}                                              | c          | 98765432101
            'ext':{'billing_id':[98765432101,456]}                                              | c          | 456
            'ext':{'billing_id':'456'}                                                          | c          | 456
            'ext':{'billing_id':[1]}                                                            | BILLING_ID |
            'ext':{'billing_id':''}                                                             | c          | 9
            'ext':{'billing_id':[455.5]}                                                        | BILLING_ID |
            'ext':{'billing_id':['x',0,{}]}                                                     | BILLING_ID |
            'ext':{'billing_id':[1]},'pmp':{'deals':[{'id':'d','ext':{'billing_id':[456]}}]}    | deal       | 456
            'ext':{'billing_id':[456]},'pmp':{'deals':[{'id':'d','ext':{'billing_id':[1]}}]}    | c          | 456
            'ext':{'billing_id':[456]},'pmp':{'deals':[{'id':'d'}]}                             | deal       | 456
            'ext':{'billing_id':[1]},'pmp':{'deals':[{'id':'d'}]}                               | BILLING_ID |
            """)
    void aBidNamesASharedBillingId(String imp, String answer, Long id) {
        Market market = Market.withCreative(BANNER).add("deal", "3", "'targeting':{'deals':['d']}", BANNER);
        assertThat(usual(market).answer(BANNER_IMP + "," + imp, "")).isIn("c", "deal");
        under(market, List.of(456L, 98765432101L), false, BillingNotice.BURL);
        assertThat(market.answer(BANNER_IMP + "," + imp, "")).isEqualTo(answer);
        if (id != null) {
            assertThat(market.firstBid().at("/ext/billing_id").longValue()).isEqualTo(id);
            assertThat(market.response.toString()).containsOnlyOnce("billing_id");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "default,approved,true,true",
        "default,pending,true,false",
        "default,rejected,false,false",
        "other,approved,true,false",
        "other,rejected,true,false"
    })
    void approvalsHoldAtTheirOwnExchange(String exchange, String status, boolean usually, boolean whereRequired) {
        Market market = Market.withCreative(
                BANNER + ",'exchanges':{'a':{'status':'approved'},'%s':{'status':'%s'}}".formatted(exchange, status));
        assertThat(market.bids(BANNER_IMP, "")).isEqualTo(usually);
        assertThat(under(market, List.of(), true, BillingNotice.BURL).bids(BANNER_IMP, ""))
                .isEqualTo(whereRequired);
    }

    @Test
    void aRegistrationGoesIntoTheBid() {
        Market market = usual(Market.withCreative(BANNER + """
                ,'preview_url':'https://acme.example/p.png',
                'exchanges':{'a':{'adid':'no','ext':{'z':0}},'default':{'adid':'é\\'1','ext':{'a':[2],'b':{'c':'${AUCTION_PRICE}'}}}}"""));
        market.answer(BANNER_IMP, "");
        assertThat(market.firstBid().get("adid").asText()).isEqualTo("é\"1");
        assertThat(market.firstBid().get("iurl").asText()).isEqualTo("https://acme.example/p.png");
        assertThat(market.firstBid().get("ext"))
                .isEqualTo(Market.json("{'a':[2],'b':{'c':'${AUCTION_PRICE}'},'billing_id':9}"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"['x','%s']", "[{'buyer_creative_id':'%s'}]", "'%s'"})
    void anExcludedCreativeDoesNotBid(String list) {
        Market market = Market.withCreative(BANNER);
        String imp = BANNER_IMP + ",'ext':{'excluded_creatives':" + list + "}";
        assertThat(market.bids(imp.formatted("another"), "")).isTrue();
        assertThat(market.bids(imp.formatted(market.firstBid().get("crid").asText()), ""))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'dsarequired':1               | silent     |
            'dsarequired':2               | states     | 0
            'required':3,'pubrender':1    | states     | 0
            'dsarequired':2,'pubrender':0 | renders    | 1
            'dsarequired':'maybe'         | DISCLOSURE |
            """)
    void aRequiredDisclosureRulesOutOtherCreatives(String terms, String answer, Integer adrender) {
        Market market = new Market()
                .add("silent", "3", "", BANNER)
                .add("states", "2", "", BANNER + ",'dsa':{'behalf':'Acmé','paid':'Agency'}")
                .add("renders", "1", "", BANNER + ",'dsa':{'behalf':'Acmé','paid':'Agency','renders':true}");
        assertThat(market.answer(BANNER_IMP, "'regs':{'ext':{'dsa':{" + terms + "}}}"))
                .isEqualTo(answer);
        if (adrender != null) {
            assertThat(market.firstBid().at("/ext/dsa"))
                    .isEqualTo(Market.json("{'behalf':'Acmé','paid':'Agency','adrender':" + adrender + "}"));
        }
    }

    @Test
    void anAdLeavesTheDisclosureToAPublisherThatRendersIt() {
        Market market = Market.withCreative(BANNER + ",'dsa':{'paid':'Acme','renders':true}");
        market.answer(BANNER_IMP, "'regs':{'ext':{'dsa':{'dsarequired':1,'pubrender':2}}}");
        assertThat(market.firstBid().at("/ext/dsa"))
                .isEqualTo(Market.json("{'behalf':'Acme','paid':'Acme','adrender':0}"));
        market.answer(BANNER_IMP, "");
        assertThat(market.firstBid().has("ext")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'':7}", "{' ':1,'a':2}", "{' a':1,'a':2,'a ':3}", "{'é':1,'e\u0301':2}"})
    void anyNameInAnExtIsSentAsItIs(String ext) {
        Market market = Market.withCreative(BANNER + ",'exchanges':{'default':{'ext':" + ext + "}}");
        market.answer(BANNER_IMP, "");
        assertThat(market.firstBid().get("ext")).isEqualTo(Market.json(ext));
    }

    @ParameterizedTest
    @ValueSource(strings = {"'a,b'", "'a b'", "['a;b']", "'[\\'a\\']'", "'{\\'id\\':1}'", "[{'buyerCreativeId':'a'}]"})
    void excludedCreativesThatCannotBeToldApartStopTheImp(String list) {
        assertThat(Market.withCreative(BANNER).answer(BANNER_IMP + ",'ext':{'excluded_creatives':" + list + "}", ""))
                .isEqualTo("UNREADABLE_RESTRICTION");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'regs':{'ext':'{\\'dsa\\':{\\'dsarequired\\':2}}'}    | DISCLOSURE
            'regs':{'ext':' [{\\'dsa\\':{\\'dsarequired\\':2}}]'} | DISCLOSURE
            'regs':{'ext':[null,{'dsa':{'dsarequired':2}}]}       | DISCLOSURE
            'regs':[{'ext':{'dsa':{'dsarequired':2}}}]            | DISCLOSURE
            'regs':{'ext':{'dsa':{'dsarequired':-1}}}             | DISCLOSURE
            'regs':{'ext':{'dsa':{'dsarequired':1.5}}}            | DISCLOSURE
            'regs':{'ext':[],'gdpr':'maybe'}                      | c
            'bseat':'[\\'house\\']'                               | UNREADABLE_RESTRICTION
            """)
    void aMisshapenRestrictionIsNotPassedOver(String request, String answer) {
        assertThat(usual(Market.withCreative(BANNER)).answer(BANNER_IMP, request))
                .isEqualTo(answer);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOptionalDisclosureIsSentOnlyIfSomeoneCanShowIt(boolean renders) {
        Market market = Market.withCreative(BANNER + ",'dsa':{'paid':'Acme','renders':" + renders + "}");
        assertThat(market.bids(BANNER_IMP, "'regs':{'ext':{'dsa':{'dsarequired':1,'pubrender':0}}}"))
                .isTrue();
        assertThat(market.firstBid().has("ext")).isEqualTo(renders);
    }

    @ParameterizedTest
    @CsvSource({"50, true, true", "51, true, false", "100, false, true"})
    void noNameIsSentThatTheExchangeWouldFindTooLong(int letters, boolean countsBytes, boolean sent) {
        Market market = Market.withCreative(BANNER + ",'dsa':{'paid':'Acme','behalf':'" + "λ".repeat(letters) + "'}");
        market.exchange = market.exchange.withRules(new ExchangeRules(
                Currencies.USD,
                Conversion.USUAL_STEP,
                List.of(),
                false,
                BillingNotice.BURL,
                "",
                false,
                countsBytes,
                true));
        assertThat(market.bids(BANNER_IMP, "'regs':{'ext':{'dsa':{'dsarequired':2}}}"))
                .isEqualTo(sent);
        assertThat(market.bids(BANNER_IMP, "'regs':{'ext':{'dsa':{'dsarequired':1}}}"))
                .isTrue();
        assertThat(market.firstBid().has("ext")).isEqualTo(sent);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'banner':{'w':1,'h':1},          | true  | true
            'banner':{'w':1,'h':1},          | false | false
            'banner':{},                     | false | false
            'banner':null,                   | false | true
            'audio':{'mimes':['audio/mp4']}, | false | true
            'native':{'request':'{}'},       | false | true
            """)
    void anExchangeThatIgnoresMtypeGetsOnlyTheFormatThatItAssumes(String other, boolean readsMtype, boolean bids) {
        Market market = Market.withCreative(VIDEO + "'vast_url':'https://ads.example/vast'");
        market.exchange = market.exchange.withRules(new ExchangeRules(
                Currencies.USD,
                Conversion.USUAL_STEP,
                List.of(),
                false,
                BillingNotice.BURL,
                "",
                false,
                false,
                readsMtype));
        assertThat(market.bids(other + "'video':{'mimes':['video/mp4']}", "")).isEqualTo(bids);
    }

    @Test
    void creativesShareByWeight() {
        String another = "},{'id':'%s','domain':'acme.example'," + BANNER;
        Market market = Market.withCreative(
                BANNER + ",'weight':3" + another.formatted("one") + another.formatted("six") + ",'weight':6");
        Map<String, Integer> bids = new HashMap<>();
        for (int i = 0; i < 10_000; i++) {
            market.answer(BANNER_IMP, "");
            bids.merge(market.firstBid().get("crid").asText().split("-")[0], 1, Integer::sum);
        }
        assertThat(bids.get("one")).isBetween(850, 1_150);
        assertThat(bids.get("cr")).isBetween(2_800, 3_200);
        assertThat(bids.get("six")).isBetween(5_800, 6_200);
    }

    @Test
    void aVastAddressIsWrappedForPlayersThatTakeWrappers() {
        Market market = Market.withCreative(VIDEO + "'vast_url':'https://ads.example/v?a=1&b=]]>'");
        assertThat(market.bids("'video':{'mimes':['video/mp4'],'protocols':[2,3]}", ""))
                .isFalse();
        assertThat(market.bids("'video':{'mimes':['video/mp4'],'protocols':[3,6]}", ""))
                .isTrue();
        assertThat(market.firstBid().get("protocol").asInt()).isEqualTo(6);
        assertThat(vast(market)
                        .select("VAST[version=3.0] > Ad > Wrapper > VASTAdTagURI")
                        .text())
                .isEqualTo("https://ads.example/v?a=1&b=]]%3E");
    }

    @Test
    void anExchangeMayBillByNurl() {
        Market market = Market.withCreative(BANNER);
        usual(market).answer(BANNER_IMP, "");
        assertThat(market.firstBid().has("nurl")).isFalse();
        under(market, List.of(), false, BillingNotice.NURL).answer(BANNER_IMP, "");
        assertThat(market.firstBid().get("nurl").asText()).isEqualTo(URL);
        assertThat(market.firstBid().get("adm").asText()).isEqualTo("<img src=x>");
    }

    @Test
    void aBannerGetsAPixel() {
        Market market = tracked(BANNER);
        market.answer(BANNER_IMP, "");
        assertThat(Jsoup.parse(market.firstBid().get("adm").asText())
                        .select("img")
                        .eachAttr("src"))
                .containsExactly(URL, "x");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<iframe src=x />",
                "<script src=x />",
                "<p>ad<!-- end of tag ->",
                "<p>ad<textarea>",
                "<p>ad<a href=\\'x",
                "<!-- a --> <!-- b --><!DOCTYPE html><html><body><p>ad<style>",
                "<?xml version=1?>\\n<!doctype html><p>ad<plaintext>"
            })
    void untidyMarkupSwallowsNoPixelAndKeepsItsDoctype(String markup) {
        Market market = tracked("'type':'banner','sizes':['300x250'],'markup':'" + markup + "'");
        market.answer(BANNER_IMP, "");
        Document page = Jsoup.parse(market.firstBid().get("adm").asText());
        assertThat(page.select("body > img").eachAttr("src")).containsExactly(URL);
        assertThat(page.documentType() != null).isEqualTo(markup.contains("html>"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<Extensions><Extension><Impression>v</Impression></Extension></Extensions><Creatives/>",
                "<Extensions><InLine><Creatives/></InLine></Extensions><Error/><Creatives/>",
                "<Extensions a=\\'/>\\'><Wrapper></Wrapper></Extensions>",
                "<Description>one<br>two</Description><Creatives/>"
            })
    void onlyTheAdItselfGetsTheImpression(String content) {
        Market market = tracked(VIDEO + "'markup':'<VAST><Ad><InLine>" + content + "</InLine></Ad></VAST>'");
        assertThat(market.bids(VIDEO_IMP, "")).isTrue();
        assertThat(vast(market).select("Ad > InLine > Impression").eachText()).containsExactly(URL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"<!---->", " a=\\'\\'", "<a \\'", "<a>"})
    void longRunsInAnAdAreIndexed(String piece) {
        String run = piece.repeat(60_000 / piece.length());
        assertThat(tracked("'type':'banner','sizes':['300x250'],'markup':'" + run + "ad'")
                        .bids(BANNER_IMP, ""))
                .isTrue();
        assertThat(tracked(VIDEO + "'markup':'<Wrapper></Wrapper><x" + run + ">'")
                        .bids(VIDEO_IMP, ""))
                .isTrue();
    }

    @Test
    void aFramesetCanTakeNoPixelAndSoDoesNotBid() {
        Market market = tracked("'type':'banner','sizes':['300x250'],'markup':'<FRAMESET><frame src=x></FRAMESET>'");
        assertThat(market.bids(BANNER_IMP, "")).isFalse();
        assertThat(usual(market).bids(BANNER_IMP, "")).isTrue();
    }

    @Test
    void eachAdOfAVastGetsAnImpression() {
        Market market = tracked(VIDEO
                + "'markup':'<VAST><!-- <InLine><Impression> --><Ad><InLine><AdTitle><![CDATA[<Creatives>]]></AdTitle>"
                + "<Impression>own</Impression><Creatives/></InLine></Ad><Ad><Wrapper></Wrapper></Ad></VAST>'");
        assertThat(market.bids(VIDEO_IMP, "")).isTrue();
        assertThat(vast(market).select("Ad > * > Impression").eachText()).containsExactly(URL, "own", URL);
    }

    @Test
    void aVideoThatCanTakeNoTrackerDoesNotBidWhereOnlyTrackersBill() {
        assertThat(tracked(Market.VIDEO).bids(VIDEO_IMP, "")).isFalse();
        assertThat(tracked(VIDEO + "'markup':'<x><!-- ${TAMBERLANE_BILLING_URL} --></x>'")
                        .bids(VIDEO_IMP, ""))
                .isFalse();
        assertThat(tracked(VIDEO + "'markup':'<x>${TAMBERLANE_BILLING_URL}</x>'")
                        .bids(VIDEO_IMP, ""))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            []                    | []                          | /imptrackers/0
            ['https://a.example'] | []                          | /imptrackers/1
            []                    | [{'event':1,'methods':[1]}] | /eventtrackers/0/url
            ['https://a.example'] | [{'event':1,'methods':[1]}] | /eventtrackers/1/url
            """)
    void aNativeAdGetsATracker(String own, String events, String place) {
        Market market = tracked("'type':'native','assets':[{'type':'title','text':'T'}],'impression_trackers':" + own);
        market.answer(
                "'native':{'request':{'ver':'1.2','assets':[{'id':1,'title':{'len':9}}],'eventtrackers':" + events
                        + "}}",
                "");
        assertThat(Market.parse(market.firstBid().get("adm").asText()).at(place).asText())
                .isEqualTo(URL);
    }

    private static Market tracked(String creative) {
        return under(Market.withCreative(creative), List.of(), false, BillingNotice.MARKUP);
    }

    private static Document vast(Market market) {
        return Jsoup.parse(market.firstBid().get("adm").asText(), Parser.xmlParser());
    }
}
