package org.tamberlane.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
                        "creatives[0].duration",
                        "creatives[0].protocol",
                        "creatives[1].categories");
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
