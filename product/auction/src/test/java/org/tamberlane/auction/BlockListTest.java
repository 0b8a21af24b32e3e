package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.UserRules;
import org.tamberlane.campaign.json.CampaignJson;

/** Lists block what was meant, however a campaign or a request spells it. */
class BlockListTest {
    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
        *.bad.example                      => bad.example
        *.bad.example                      => m.bad.example
        .bad.example                       => bad.example
        https://*.bad.example/*            => m.bad.example
        a.example, bad.example             => bad.example
        a.example bad.example              => bad.example
        a.example/;bad.example             => bad.example
        bad\u200b.example                  => bad.example
        \u200dbad.example\u200e            => bad.example
        ｂａｄ。example                      => bad.example
        “bad.example”                      => bad.example
        //bad.example                      => bad.example
        https%3A%2F%2Fbad.example          => bad.example
        bad.example.:443/sports            => bad.example
        bücher.example                     => xn--bcher-kva.example
        xn--bcher-kva.example              => BÜCHER.example
        www.straße.example                 => xn--strae-oqa.example
        """)
    void anEntryBlocksInCampaignsAndInBadv(String entry, String domain) {
        Market market = Market.withTargeting("'blocked_properties':['" + entry + "']");
        assertThat(market.bids(BANNER_IMP, "'site':{'domain':'" + domain + "'}"))
                .isFalse();
        assertThat(market.bids(BANNER_IMP, "'site':{'domain':'good.example'}")).isTrue();

        String badv = "'badv':['" + entry + "']";
        assertThat(Market.withCreative(BANNER).bids(BANNER_IMP, badv)).isTrue();
        assertThat(advertising(domain).bids(BANNER_IMP, badv)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "//bad.example/a",
                "bad.example/a?b=https://good.example",
                "https%3A%2F%2Fbad.example%2Fa",
                "https%253A%252F%252Fwww.bad.example%252Fa%20b%",
                "https://b%61d.example/",
                "https://good.example:x@bad.example/",
                "HTTPS://M.BAD.EXAMPLE.:8443/",
                "https:/bad.example",
                "https:bad.example",
                "https://good.example%2F@bad.example/",
                "https://good.example%3Fa%23@bad.example/",
                "https://good.example%252F@bad.example/",
                "https%3A%2F%2Fgood.example%252F%40bad.example",
                "https://good.example／@bad.example/",
                "https://b\\tad.example/",
                "https://bad.example\\\\a",
                "android-app://bad.example/a",
                "\\thttps://bad.example\\n"
            })
    void aPageIsBlockedByItsHost(String page) {
        String site = "'site':{'page':'" + page + "'}";
        assertThat(Market.withTargeting("'blocked_properties':['bad.example']").bids(BANNER_IMP, site))
                .isFalse();
        assertThat(Market.withTargeting("'blocked_properties':['good.example']").bids(BANNER_IMP, site))
                .isTrue();
    }

    @Test
    void aPageWhoseHostIsInDoubtIsBlocked() {
        Market market = Market.withTargeting("'blocked_properties':['bad.example']");
        for (String page : List.of(
                "good.example%2F@bad.example",
                "https%3A%2F%2Fbad.example%2F@good.example/",
                "https://" + "a".repeat(2027) + "@good.example@bad.example/")) {
            assertThat(market.bids(BANNER_IMP, "'site':{'page':'" + page + "'}"))
                    .isFalse();
        }
    }

    @Test
    void aStorePageStandsForItsApp() {
        Market market = Market.withTargeting("""
                'blocked_properties':['https://play.google.com/store/apps/details?hl=en&id=com.bad.app',
                 'https://apps.apple.com/us/app/bad/id12345']""");
        assertThat(market.bids(BANNER_IMP, "'app':{'bundle':'com.bad.app'}")).isFalse();
        assertThat(market.bids(BANNER_IMP, "'app':{'bundle':'12345'}")).isFalse();
        assertThat(market.bids(BANNER_IMP, "'app':{'bundle':'com.good.app'}")).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        'site':{'id':'1','publisher':{'domain':'bad.example'}}                          | false
        'site':{'domain':'good.example','publisher':{'domain':'https://a.bad.example'}} | false
        'app':{'bundle':'com.good','publisher':{'domain':'bad.example'}}                | false
        'site':{'domain':'good.example','publisher':{'domain':'Good News, Inc.'}}       | true
        'site':{'domain':'good.example','publisher':'7'}                                | true
        """)
    void aPublishersDomainIsBlockedToo(String property, boolean bids) {
        assertThat(Market.withTargeting("'blocked_properties':['bad.example']").bids(BANNER_IMP, property))
                .isEqualTo(bids);
    }

    @Test
    void aWildcardThatCannotBeMatchedInARequestGetsNoBid() {
        assertThat(Market.withCreative(BANNER).answer(BANNER_IMP, "'badv':['*acme*']"))
                .isEqualTo("UNREADABLE_RESTRICTION");
    }

    @Test
    void storedListsThatWouldNowBeRefusedDoWhatIsClearAndBuyNoMore() {
        Market sports = stored(List.of("news.example/sports"), List.of());
        assertThat(sports.bids(BANNER_IMP, "'site':{'domain':'news.example'}")).isFalse();
        assertThat(sports.bids(BANNER_IMP, "'site':{'domain':'other.example'}")).isFalse();

        Market mixed = stored(List.of(), List.of("#N/A", "*casino*, bad.example"));
        assertThat(mixed.bids(BANNER_IMP, "'site':{'domain':'bad.example'}")).isFalse();
        assertThat(mixed.bids(BANNER_IMP, "'site':{'domain':'good.example'}")).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '"', textBlock = """
        ""                => 'IAB7-39'       => false
        'Health'          => 'IAB7-39'       => false
        'IAB7'            => 'IAB7-39'       => false
        'IAB7'            => 'IAB8-1'        => true
        'IAB7-1'          => 'IAB7-39'       => true
        'IAB7','IAB7-1'   => 'IAB7-39'       => true
        'IAB7','IAB7-1'   => 'IAB7'          => false
        'IAB7','IAB8-1'   => 'IAB7-39'       => false
        'IAB1, IAB7-39'   => 'IAB7'          => false
        'IAB7-39'         => 'IAB1,IAB7-39'  => false
        'IAB7-39'         => 'iab07_39'      => false
        'IAB7'            => 'IAB 7–39'      => false
        ""                => ""              => true
        """)
    void bcatBlocksAnyCreativeThatCouldBeInIt(String categories, String bcat, boolean bids) {
        Market market = Market.withCreative(BANNER + ",'categories':[" + categories + "]");
        assertThat(market.bids(BANNER_IMP, "'bcat':[" + bcat + "]")).isEqualTo(bids);
    }

    @Test
    void otherListsIgnoreInvisibleCharactersAndSplitCodes() {
        assertThat(Market.withTargeting("'blocked_categories':['IAB1; IAB\u200b25']")
                        .bids(BANNER_IMP, "'site':{'cat':['IAB25-3']}"))
                .isFalse();
        assertThat(Market.withTargeting("'cities':['\ufeffBonn']").bids(BANNER_IMP, "'device':{'geo':{'city':'Bonn'}}"))
                .isTrue();
    }

    @Test
    void aStoredTitleMatchesOnlyItself() {
        Market blocking = stored(List.of(), List.of("Bad TV"));
        assertThat(blocking.bids(BANNER_IMP, "'app':{'bundle':'bad tv'}")).isFalse();
        assertThat(blocking.bids(BANNER_IMP, "'site':{'domain':'good.tv'}")).isTrue();
        assertThat(stored(List.of("Good TV"), List.of()).bids(BANNER_IMP, "'app':{'bundle':'Good TV'}"))
                .isTrue();
    }

    @Test
    void aSiteIsBlockedByAnyOfItsUntidyNames() {
        assertThat(Market.withTargeting("'blocked_properties':['bad.example']")
                        .bids(BANNER_IMP, "'site':{'domain':'a.example, m.bad.example'}"))
                .isFalse();
        assertThat(Market.withTargeting("'blocked_categories':['IAB25']")
                        .bids(BANNER_IMP, "'site':{'cat':['IAB1,IAB25_3']}"))
                .isFalse();
    }

    @Test
    void tooManyUntidyEntriesGetNoBid() {
        Market market = Market.withCreative(BANNER);
        assertThat(market.bids(BANNER_IMP, "'badv':[" + "'http://a.example/',".repeat(9_000) + "'*.b.example']"))
                .isTrue();
        assertThat(market.answer(BANNER_IMP, "'badv':[" + "'*.a.example',".repeat(9_000) + "'b.example']"))
                .isEqualTo("UNREADABLE_RESTRICTION");
    }

    @Test
    void aRequestThatIsTooMuchToReadGetsNoBidAndSpoilsNoOther() {
        Market market = Market.withCreative(BANNER);
        for (String fields : List.of(
                "'badv':[" + "'a.example',".repeat(40_000) + "'b.example']",
                "'badv':['" + "\ufdfa".repeat(2_000) + "']",
                "'pmp':{'deals':[{'id':'d','wadomain':[" + "'bücher.example',".repeat(1_000) + "'b.example']}]}",
                "'site':{" + "'page':'a.example',".repeat(100) + "'id':1}",
                "'at':1,".repeat(70_000) + "'at':1")) {
            assertThat(market.answer(BANNER_IMP, fields)).isEqualTo("UNREADABLE_RESTRICTION");
            assertThat(market.bids(BANNER_IMP, "")).isTrue();
        }
    }

    @Test
    void hundredsOfStorePagesInBappAreRead() {
        String others = "'https://play.google.com/store/apps/details?id=com.example.other',".repeat(300);
        Market market = Market.withCreative(BANNER + ",'app_bundle':'12345'");

        assertThat(market.bids(BANNER_IMP, "'bapp':[" + others + "'1']")).isTrue();
        assertThat(market.answer(BANNER_IMP, "'bapp':[" + others + "'https://apps.apple.com/us/app/id12345']"))
                .isEqualTo("NO_FUNDED_MATCH");
    }

    @Test
    void noEntryOfBadvStandsInForALaterOne() {
        Market market = advertising("x.example");
        // These two have one hash if it is taken without a secret.
        assertThat(market.bids(BANNER_IMP, "'badv':['https://y.example/054407yTxh9Yjo']"))
                .isTrue();
        assertThat(market.bids(BANNER_IMP, "'badv':['https://x.example/spring/landing']"))
                .isFalse();
    }

    @Test
    void aUrlMeansTheSameEachTimeAmongMoreThanAreRemembered() {
        Market market = advertising("bad.example");
        var random = new Random(3);
        for (int i = 0; i < 30_000; i++) {
            int page = random.nextInt(12_000);
            String entry = List.of("good.example/", "bad.example/", "a.example/ bad.example/", "bad*/")
                            .get(page % 4)
                    + page;
            assertThat(market.bids(BANNER_IMP, "'badv':['" + entry + "']"))
                    .as(entry)
                    .isEqualTo(page % 4 == 0);
        }
    }

    @Test
    void aHostThatExpandsPastAnyDomainsLengthIsNoName() {
        assertThat(Market.withCreative(BANNER).bids(BANNER_IMP, "'site':{'page':'" + "%E3%8C%96".repeat(220) + "'}"))
                .isTrue();
    }

    private static Market advertising(String domain) {
        String json = """
                {'id':'c','advertiser':'a','daily_budget':1,'bid_cpm':1,'creatives':[{'id':'cr','domain':'%s',%s}]}""".formatted(domain, BANNER);
        return new Market()
                .put(List.of(CampaignJson.parse(json.replace('\'', '"')).offer()));
    }

    private static Market stored(List<String> properties, List<String> blocked) {
        Offer offer = Market.offer("c", "1", "", BANNER);
        List<String> none = List.of();
        var targeting = new Targeting(
                none,
                none,
                none,
                none,
                List.of(),
                none,
                properties,
                blocked,
                none,
                none,
                none,
                none,
                none,
                none,
                List.of(),
                UserRules.NONE);
        return new Market().put(List.of(offer.withDetails(targeting, offer.creatives())));
    }
}
