package org.tamberlane.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.meaning.Flaw;
import org.tamberlane.campaign.meaning.Flaws;

class FlawsTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
        blocked_properties => '#N/A'              => error value
        blocked_properties => N/A                 => missing value
        blocked_properties => 0                   => missing value
        blocked_properties => 1.23457E+09         => rounded
        blocked_properties => *casino*            => wildcard
        blocked_properties => bad.*               => wildcard
        blocked_properties => Bad News            => not a domain
        blocked_properties => bad..example        => not a domain
        blocked_properties => a.example & b.example => not a domain
        blocked_properties => https://            => not a domain
        properties         => news.example/sports => only a whole site can be bought, as news.example
        properties         => *.news.example      => each subdomain
        blocked_categories => IAB7-*              => wildcard
        blocked_categories => IAB7 Health         => only codes
        blocked_categories => '#BEZUG!'           => error value
        blocked_segments   => Err:502             => error value
        blocked_segments   => Ошибка:502          => error value
        blocked_segments   => Err :502            => error value
        blocked_segments   => kids, teens         => several ids
        cities             => \u200b              => invisible
        """)
    void anEntryThatCannotWorkIsRefusedByName(String list, String entry, String reason) {
        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(() -> CampaignJson.read(with(list, entry)))
                .withMessageStartingWith("targeting." + list + "[1] ")
                .withMessageContaining(reason);
    }

    @ParameterizedTest
    @ValueSource(strings = {"https://www.news.example/", "com.Some_App.x", "B00ABC", "123456", "a.example, b.example"})
    void aClearPropertyIsTaken(String entry) {
        assertThat(Flaws.of(CampaignJson.read(with("properties", entry)))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"München", "São Paulo", "Città", "SÃO PAULO", "Łódź", "Москва", "東京", "« Café\u00a0»", "L’Aquila"
            })
    void textReadInTheWrongEncodingIsRefused(String city) {
        assertThat(Flaws.of(CampaignJson.read(with("cities", city)))).isEmpty();
        for (String encoding :
                List.of("windows-1252", "IBM437", "IBM850", "x-MacRoman", "windows-1250", "windows-1251")) {
            String garbled = new String(city.getBytes(StandardCharsets.UTF_8), Charset.forName(encoding));
            assertThatExceptionOfType(InvalidFieldException.class)
                    .as("%s in %s", garbled, encoding)
                    .isThrownBy(() -> CampaignJson.read(with("cities", garbled)))
                    .withMessageContaining("garbled");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Loading...",
                "Wird geladen…",
                "Loading",
                "#GETTING_DATA",
                "#N/A Requesting Data",
                "#Error",
                "N/A",
                "NULL",
                "NaN",
                "FALSE",
                "TBD",
                "-",
                "?",
                "m├╝ller.example",
                "m³ller.example",
                "m眉ller.example",
                "mﾃｼller.example",
                "mГјller.example",
                "shop.m?ller.example",
                "????"
            })
    void noListTakesADamagedCell(String cell) {
        for (String list : List.of(
                "countries",
                "blocked_countries",
                "regions",
                "cities",
                "device_types",
                "operating_systems",
                "properties",
                "blocked_properties",
                "categories",
                "blocked_categories",
                "segments",
                "blocked_segments",
                "exchanges",
                "deals",
                "hours_of_week")) {
            ObjectNode json = with(list, cell);
            json.withObject("/targeting").withArrayProperty(list).remove(0);
            assertThatExceptionOfType(InvalidFieldException.class)
                    .as(list)
                    .isThrownBy(() -> CampaignJson.read(json))
                    .withMessageStartingWith("targeting." + list + "[0] ");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "cities,Nan",
        "cities,None",
        "regions,NA",
        "segments,0",
        "deals,Pending deal 7",
        "cities,Olho d’água",
        "cities,сад",
        "cities,联通",
        "cities,KŮŽE",
        "cities,St. John's",
        "blocked_properties,a.example/b?c",
        "blocked_properties,a.example?c=d",
        "blocked_properties,müller.example",
        "blocked_properties,abc商店.example"
    })
    void aRealValueThatLooksDamagedIsTaken(String list, String entry) {
        assertThat(Flaws.of(CampaignJson.read(with(list, entry)))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Only\u00a0£5",
                "Sale\u2014£5 off",
                "Now \u2013£5",
                "Acme\u00a0© 2027",
                "20\u00a0°C",
                "Livraison\u00a0à domicile",
                "Café®™"
            })
    void soundTextThatIsUtf8ByChanceInAnotherEncodingIsTaken(String text) {
        assertThat(Flaws.of(CampaignJson.read(with("cities", text)))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"à®®à®¾à®²à¯ˆ", "å®®å´Ž"})
    void aMisreadLetterThatEndsInTwoSignsIsStillRefused(String text) {
        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(() -> CampaignJson.read(with("cities", text)));
    }

    @Test
    void aBlockedCategoryIsAPublicCodeOrName() {
        assertThat(Flaws.of(CampaignJson.read(with("blocked_categories", "Alcohol|Gambling"))))
                .isEmpty();
        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(() -> CampaignJson.read(with("blocked_categories", "Alcohol|Naughty things")))
                .withMessageContaining("is no code or name of an IAB category");
    }

    @Test
    void whatCostsBidsIsTakenWithAWarning() {
        ObjectNode json = with("blocked_categories", "BSW1");
        json.set("creatives", Json.parse("""
                [{"id": "v", "type": "video", "mimes": ["video/mp4"], "duration": 15, "protocol": 3, "domain": "acme.example",
                  "markup": "<VAST version='4.2'><Duration>00:00:30</Duration></VAST>"},
                 {"id": "b", "type": "banner", "sizes": ["1x1"], "markup": "m", "domain": "acme.example",
                  "categories": ["9004"], "category_taxonomy": 8}]""", ""));

        assertThat(Flaws.of(CampaignJson.read(json)))
                .extracting(Flaw::field)
                .containsExactlyInAnyOrder(
                        "targeting.blocked_categories[1]",
                        "creatives[0].categories",
                        "creatives[0].markup",
                        "creatives[0].duration",
                        "creatives[0].protocol",
                        "creatives[1].categories");
    }

    /** AD is an inline ad's start, up to its creative, and FILE an MP4. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            AD<Linear>FILE</Linear>END                                                     | ""
            <VAST><Ad><Wrapper><VASTAdTagURI>https://a.example/?a&b</VASTAdTagURI></Wrapper></Ad></VAST> | ""
            <VAST version='3.0'/>                                                          | markup
            https://ads.example/vast.xml                                                   | markup
            <div><img src=x></div>                                                         | markup
            <VAST><Ad><Wrapper/></Ad></VAST>                                               | markup
            AD<Linear>FILE</Lin                                                            | markup
            AD<Linear><MediaFiles/></Linear>END                                            | markup
            AD<Linear skipoffset='00:00:05'>FILE</Linear>END                               | skippable
            AD<NonLinearAds><NonLinear/></NonLinearAds>END                                 | linear
            AD<Linear><MediaFile type='video/webm'>https://a.example</MediaFile></Linear>END | mimes
            AD<Linear><MediaFile apiFramework='VPAID'>https://a.example</MediaFile></Linear>END | apis
            """)
    void aVastWithNoAdOrAnotherThanIsDeclaredHasAWarning(String markup, String field) {
        ObjectNode json = with("cities", "Bonn");
        ((ObjectNode) json.at("/creatives/0"))
                .put("type", "video")
                .put("duration", 15)
                .put("protocol", markup.contains("Wrapper") ? 6 : 3)
                .put(
                        "markup",
                        markup.replace("AD<", "<VAST><Ad><InLine><")
                                .replace("END", "</InLine></Ad></VAST>")
                                .replace("FILE", "<MediaFile type='video/mp4'>https://a.example/a.mp4</MediaFile>"))
                .putArray("mimes")
                .add("video/mp4");
        assertThat(Flaws.of(CampaignJson.read(json)))
                .extracting(Flaw::field)
                .isEqualTo(field.isEmpty() ? List.of() : List.of("creatives[0]." + field));
    }

    @ParameterizedTest
    @CsvSource({
        "${TAMBERLANE_BILING_URL}, true",
        "${TAMBERLAINE_BILLING_URL}, true",
        "${tamberlane_billing_url}, true",
        "${TABMERLANE_BILLING_URL}, true",
        "${BILLING_URL}, true",
        "{{Tamberlane-Billing-Url}}, true",
        "${TAMBERLANE_BILLING}, true",
        "${TAMBERLANE_BILLING_URL}, false",
        "${TAMBERLANE_USER_ID}, true",
        "${tamberlane_bid_id}, true",
        "%24%7BTAMBERLANE_CLICK_ID%7D, true",
        "${TAMBERLANE_BID_ID}${TAMBERLANE_CLICK_ID}${TAMBERLANE_CACHEBUSTER}${TAMBERLANE_PROPERTY}, false",
        "${AUCTION_PRICE}, false",
        "[TIMESTAMP], false",
        "https://tamberlane.example/billing_url, false",
        "{terminal_url:1}, false",
        "`${terminal_url}`, false",
        "`${user.billing_url}`, false"
    })
    void aMisspeltMacroIsRefused(String markup, boolean refused) {
        ObjectNode json = with("cities", "Bonn");
        ((ObjectNode) json.at("/creatives/0")).put("markup", markup);
        Throwable refusal = catchThrowable(() -> CampaignJson.read(json));
        assertThat(refusal != null && refusal.getMessage().contains("misspelt")).isEqualTo(refused);
    }

    @ParameterizedTest
    @CsvSource({
        "click_url, ${AUCTION_ID}",
        "click_url, ${TAMBERLANE_PROPERTY}",
        "click_url, ${GDPR}",
        "preview_url, ${TAMBERLANE_BID_ID}",
        "click_url, %%CACHEBUSTER%%",
        "click_url, %7BTAMBERLANE_BILING_URL%7D",
        "preview_url, ${TAMBERLANE_CLICK_URL}"
    })
    void aMacroThatIsNeverFilledIsRefused(String field, String macro) {
        ObjectNode json = with("cities", "Bonn");
        ((ObjectNode) json.at("/creatives/0")).put(field, "https://acme.example/?id=" + macro);
        assertThat(catchThrowable(() -> CampaignJson.read(json))).hasMessageContaining("has a macro");
    }

    @ParameterizedTest
    @CsvSource({
        "cb=[CACHEBUSTING], 1",
        "id={gclid}, 1",
        "id=${TAMBERLANE_CLICK_ID}&bid=${TAMBERLANE_BID_ID}, 0",
        "utm_source=TAMBERLANE_DSP, 0",
        "filter[SIZE]=%C3%A9&price=$5, 0"
    })
    void whatMayBeOneHasAWarning(String query, int warnings) {
        ObjectNode json = with("cities", "Bonn");
        ((ObjectNode) json.at("/creatives/0"))
                .put("click_url", "https://acme.example/?" + query)
                .put("markup", Creative.CLICK_MACRO);
        assertThat(Flaws.of(CampaignJson.read(json))).hasSize(warnings);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
        {'exchanges':{'x':{'ext':{'a':['${TAMBERLANE_BILLING_URL}']}}}} => exchanges.x.ext
        {'exchanges':{'x':{'adid':'${TAMBERLANE_CLICK_URL}'}}}          => exchanges.x.adid
        {'dsa':{'paid':'${TAMBERLANE_CLICK_URL}'}}                      => dsa.paid
        """)
    void ourMacroOutsideTheAdIsRefused(String fields, String field) {
        assertThat(catchThrowable(() -> CampaignJson.read(withCreative(fields))))
                .hasMessageStartingWith("creatives[0]." + field + " ")
                .hasMessageContaining("never filled");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
        {'markup':'<img src=//a.example?c=${ADDTL_CONSENT}>'}       => markup    => consent
        {'click_domains':['b.example']}                             => click_domains => is not used
        {'markup':'<img src=//a.example?c=%24%7BUS_PRIVACY%7D>'}    => markup    => consent
        {'exchanges':{'x':{'ext':{'a':'${GPP_SID}'}}}}              => exchanges.x.ext => consent
        {VIDEO 'vast_url':'https://a.example?g=${GDPR_CONSENT_N}'}  => vast_url  => consent
        {VIDEO 'vast_url':'https://a.example','click_url':'https://b.example'} => click_url => is not used
        {'click_url':'https://b.example'}                           => click_url => is not used
        {'markup':'https://a.example/ad.png'}                       => markup    => not HTML
        {'markup':'<?xml?> <VAST version=3></VAST>'}                => markup    => not HTML
        {'markup':'<?xml?><!-- a > b --> <!DOCTYPE VAST><VAST>'}    => markup    => not HTML
        """)
    void anAdThatCannotWorkAsWrittenHasAWarning(String fields, String field, String reason) {
        String video = "'type':'video','markup':null,'mimes':['video/mp4'],'duration':5,'protocol':3,";
        assertThat(Flaws.of(CampaignJson.read(withCreative(fields.replace("VIDEO", video)))))
                .singleElement()
                .satisfies(
                        flaw -> assertThat(flaw.field()).isEqualTo("creatives[0]." + field),
                        flaw -> assertThat(flaw.reason()).contains(reason));
    }

    @ParameterizedTest
    @CsvSource({"50, 0", "51, 1"})
    void soHasADisclosedNameOfOverAHundredBytes(int letters, int warnings) {
        ObjectNode json = with("cities", "Bonn");
        ((ObjectNode) json.at("/creatives/0")).putObject("dsa").put("paid", "λ".repeat(letters));
        assertThat(Flaws.of(CampaignJson.read(json))).hasSize(warnings);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
    {'markup':'${TAMBERLANE_CLICK_PREFIX}'}   => markup '${TAMBERLANE_CLICK_PREFIX}' has ${TAMBERLANE_CLICK_PREFIX}, so the creative needs a click_url
    {'click_domains':['co.uk']}               => click_domains[0] must be a domain that has one owner
    {'click_domains':['https://a.example/']}  => click_domains[0] must be a domain
    """)
    void aClickThatCouldLeadAnywhereOrNowhereIsRefused(String fields, String message) {
        assertThat(catchThrowable(() -> CampaignJson.read(withCreative(fields))))
                .hasMessageStartingWith("creatives[0]." + message);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
    {'markup':'${TAMBERLANE_CLICK_URL}${GDPR}','click_url':'https://a.example'}               => true
    {'markup':'${TAMBERLANE_CACHEBUSTER}'}                                                    => false
    {'markup':'${TAMBERLANE_CLICK_URL}','click_url':'https://a.example/${TAMBERLANE_BID_ID}'} => false
    {'click_domains':['b.example']}                                                           => false
    """)
    void whatAnOlderBidderWouldServeUnfilledWaitsForTheUpgrade(String fields, boolean fitsFormat8) {
        Campaign campaign = CampaignJson.read(withCreative(fields));
        PackedCampaign packed = PackedCampaign.of(campaign);
        assertThat(CampaignCodec.fits(packed, 8)).isEqualTo(fitsFormat8);
        assertThat(CampaignCodec.fits(packed, 9)).isTrue();
        assertThat(packed.unpack()).isEqualTo(campaign);
    }

    private static ObjectNode withCreative(String fields) {
        ObjectNode json = with("cities", "Bonn");
        ((ObjectNode) json.at("/creatives/0")).setAll(Json.parseObject(fields.replace('\'', '"')));
        return json;
    }

    private static ObjectNode with(String list, String entry) {
        ObjectNode json = Json.parseObject("""
                {"id": "a", "advertiser": "acme", "daily_budget": 1, "bid_cpm": 1, "creatives": [
                 {"id": "c", "type": "banner", "sizes": ["1x1"], "markup": "m", "domain": "acme.example",
                     "categories": ["IAB1"]}]}""");
        json.putObject("targeting").putArray(list).add("1").add(entry);
        return json;
    }
}
