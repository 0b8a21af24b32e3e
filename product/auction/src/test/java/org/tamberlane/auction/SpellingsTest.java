package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.text.Normalizer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.InvalidFieldException;

/** Two spellings of one app or name match, whichever side has which. */
class SpellingsTest {
    private static final String PLAY = "https://play.google.com/store/apps/details?id=";

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", textBlock = """
        https://play.google.com/store/apps/details?id=com.foo.bar&hl=en        => com.foo.bar
        play.google.com/store/apps/details/Foo?hl=en&amp;id=com.foo.bar        => com.foo.bar
        https://market.android.com/details?id=com.foo.bar                      => com.foo.bar
        market://details?id=com.foo.bar                                        => COM.FOO.BAR
        android-app://com.foo.bar                                              => com.foo.bar
        https%3A%2F%2Fplay.google.com%2Fstore%2Fapps%2Fdetails%3Fid%3Dcom.foo  => com.foo
        com.foo.bar&hl=en                                                      => com.foo.bar
        id123456789                                                            => 123456789
        ID123456789/                                                           => 123456789
        id123456789?mt=8                                                       => 123456789
        https://apps.apple.com/us/app/foo/id123456789                          => id123456789
        https://apps.apple.com/us/app/id3-editor/id123456789?l=de              => 123456789
        https://apps.apple.com/us/app/2048/id123456789                         => 123456789
        https://apps.apple.com/app/123456789                                   => 123456789
        https://itunes.apple.com/id123456789                                   => 123456789
        itms-apps://itunes.apple.com/app/id123456789                           => 123456789
        https://itunes.apple.com/WebObjects/MZStore.woa/wa/viewSoftware?id=123456789 => 123456789
        https://channelstore.roku.com/en-gb/details/151908/foo                 => 151908
        https://www.amazon.co.uk/Foo-TV/dp/B00KDSGIPK/ref=sr_1                 => B00KDSGIPK
        https://www.amazon.com/gp/mas/dl/android?p=com.foo.bar                 => com.foo.bar
        amzn://apps/android?asin=B00KDSGIPK                                    => B00KDSGIPK
        https://www.samsung.com/us/appstore/app/G15147002586/                  => G15147002586
        https://galaxystore.samsung.com/detail/com.foo.bar                     => com.foo.bar
        https://us.lgappstv.com/main/tvapp/detail?appId=458741                 => 458741
        https://www.microsoft.com/en-us/p/foo/9wzdncrfj3tj                     => 9WZDNCRFJ3TJ
        https://apps.microsoft.com/detail/9WZDNCRFJ3TJ?hl=en                   => 9WZDNCRFJ3TJ
        https://appgallery.huawei.com/#/app/C100170981                         => C100170981
        https://apkpure.com/foo-bar/com.foo.bar                                => com.foo.bar
        https://apkpure.com/foo.bar/com.foo.bar/amp                            => com.foo.bar
        https://f-droid.org/en/packages/com.foo.bar/                           => com.foo.bar
        https://www.vizio.com/smart-tv-apps?appName=foo&appId=vizio.foo        => vizio.foo
        """)
    void anAppIsBlockedUnderEitherName(String one, String other) {
        for (String entry : List.of(one, other)) {
            Market blocking = Market.withTargeting("'blocked_properties':['" + entry + "']");
            assertThat(blocking.bids(BANNER_IMP, app("com.good"))).isTrue();
            assertThat(blocking.bids(BANNER_IMP, app(PLAY + "com.good"))).isTrue();
            for (String name : List.of(one, other)) {
                assertThat(blocking.bids(BANNER_IMP, app(name))).isFalse();
                assertThat(blocking.bids(BANNER_IMP, "'app':{'bundle':'x.y','storeurl':'" + name + "'}"))
                        .isFalse();
                Market advertising = Market.withCreative(BANNER + ",'app_bundle':'" + name + "'");
                for (String list : List.of("'bapp':['", "'badv':['")) {
                    assertThat(advertising.bids(BANNER_IMP, list + entry + "']"))
                            .isFalse();
                    assertThat(advertising.bids(BANNER_IMP, list + PLAY + "com.good']"))
                            .isTrue();
                }
            }
        }
        assertThat(Market.withTargeting("'properties':['" + other + "']").bids(BANNER_IMP, app(one)))
                .isTrue();
    }

    @Test
    void aShopsPageBlocksItsSiteButNotItsOtherApps() {
        Market market = Market.withTargeting("'blocked_properties':['https://www.amazon.com/dp/B00KDSGIPK']");
        assertThat(market.bids(BANNER_IMP, "'site':{'domain':'amazon.com'}")).isFalse();
        assertThat(market.bids(BANNER_IMP, storeUrl("'https://www.amazon.com/dp/B000000001'")))
                .isTrue();
        assertThat(market.bids(BANNER_IMP, app("B000000001"))).isTrue();
        assertThat(market.bids(BANNER_IMP, app("https://www.amazon.com/dp/B000000001")))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"amazon.com, https://www.amazon.com/dp/B00KDSGIPK", "play.google.com, " + PLAY + "com.foo"})
    void aBlockedSiteHoldsAgainstABundleThatIsItsPage(String site, String page) {
        assertThat(Market.withTargeting("'blocked_properties':['" + site + "']").bids(BANNER_IMP, app(page)))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
        bad.example => 'https://m.bad.example/app'                          => false
        bad.example => 'https://m.bad.example/'                             => false
        bad.example => ['https://bad.example/app']                          => false
        840919914   => 'https://apps.apple.com/jp/app/あ、い/id840919914'    => false
        840919914   => 'https://apps.apple.com/us/app/a b,c/id840919914'    => false
        B00KDSGIPK  => 'https://www.amazon.com/a;v1.2/dp/B00KDSGIPK'        => false
        bad.example => []                                                   => true
        bad.example => {}                                                   => true
        bad.example => [{'a':1},null,[]]                                    => true
        google.com  => 'https://play.google.com/store/apps/details?id=a.b'  => true
        apple.com   => 'https://apps.apple.com/us/app/foo'                  => true
        https://apkpure.com/foo/com.foo => 'https://apkpure.com/bar/com.bar' => true
        https://channelstore.roku.com/details/151908/a => 'https://channelstore.roku.com/details/d113f/b' => true
        """)
    void aStoreUrlNamesItsAppOrElseItsSite(String entry, String json, boolean bids) {
        Market market = Market.withTargeting("'blocked_properties':['" + entry + "']");
        assertThat(market.bids(BANNER_IMP, storeUrl(json))).isEqualTo(bids);
        assertThat(market.bids(BANNER_IMP, storeUrl(json))).as("remembered").isEqualTo(bids);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bapp", "badv"})
    void aListedPageMayHaveASeparatorInItsTitle(String list) {
        assertThat(Market.withCreative(BANNER + ",'app_bundle':'840919914'")
                        .bids(BANNER_IMP, "'" + list + "':['https://apps.apple.com/jp/app/あ、い/id840919914']"))
                .isFalse();
    }

    @Test
    void aShopsPageBlocksTheShopsAdsInBadvButNotInBapp() {
        String shop = "{'id':'c','advertiser':'a','daily_budget':'9','bid_cpm':'2','creatives':[{'id':'cr',"
                + "'domain':'amazon.com'," + BANNER + "}]}";
        Market market = new Market()
                .put(List.of(CampaignJson.parse(shop.replace('\'', '"')).offer()));
        String page = "':['https://www.amazon.com/dp/B00KDSGIPK']";
        assertThat(market.bids(BANNER_IMP, "'bapp" + page)).isTrue();
        assertThat(market.bids(BANNER_IMP, "'badv" + page)).isFalse();

        Market app = Market.withCreative(BANNER + ",'app_bundle':'https://www.amazon.com/dp/B000000001'");
        assertThat(app.bids(BANNER_IMP, "'bapp" + page)).isTrue();
        assertThat(app.bids(BANNER_IMP, "'bapp':['amazon.com']")).isFalse();
    }

    @Test
    void addressesTooLongToRememberCostMore() {
        String entry = "'amazon.a/1" + "/".repeat(1_500) + "',";
        assertThat(Market.withCreative(BANNER).answer(BANNER_IMP, "'bapp':[" + entry.repeat(15) + "'1']"))
                .isEqualTo("UNREADABLE_RESTRICTION");
    }

    @ParameterizedTest
    @ValueSource(strings = {"খেলাধুলা", "விளையாட்டு", "ක්රීඩා", "সম\u09df-খেলা", "Йошкар-Оли\u0306"})
    void hundredsOfSegmentsInAnyScriptAreRead(String name) {
        String segments = ("{'id':'" + name + "-100'},").repeat(300);
        assertThat(Market.withCreative(BANNER).bids(BANNER_IMP, "'user':{'data':[{'segment':[" + segments + "{}]}]}"))
                .isTrue();
    }

    @Test
    void idCountsForNothingOnlyBeforeANumber() {
        Market market = Market.withTargeting("'blocked_properties':['5.example','ea']");
        assertThat(market.bids(BANNER_IMP, "'site':{'domain':'id5.example'}")).isTrue();
        assertThat(market.bids(BANNER_IMP, app("idea"))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "https://channelstore.roku.com/details/d11368f0934f695ff350af56600d8ccb/foo",
                "https://play.google.com/store/apps/dev?id=5700313618786177705",
                "https://apps.apple.com/us/app/foo",
                "https://apple.co/3abcDEF"
            })
    void aStoresPageThatHidesTheBundleIsRefusedAndPassesNoBlock(String page) {
        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(() -> Market.withTargeting("'blocked_properties':['" + page + "']"))
                .withMessageContaining("bundle");
        Market market = Market.withTargeting("'blocked_properties':['151908']");
        assertThat(market.bids(BANNER_IMP, app(page))).isFalse();
        assertThat(market.bids(BANNER_IMP, "'app':{'bundle':'7','storeurl':'" + page + "'}"))
                .isTrue();
        assertThat(Market.withTargeting("").bids(BANNER_IMP, app(page))).isTrue();

        String bapp = "'bapp':['" + page + "']";
        assertThat(Market.withCreative(BANNER + ",'app_bundle':'7'").bids(BANNER_IMP, bapp))
                .isFalse();
        assertThat(Market.withCreative(BANNER).bids(BANNER_IMP, bapp)).isTrue();
    }

    @Test
    void aDomainThatIsAStoresPageIsItsApp() {
        Market market = Market.withTargeting("'blocked_properties':['com.bad']");
        assertThat(market.bids(BANNER_IMP, "'app':{'domain':'" + PLAY + "com.bad'}"))
                .isFalse();
        assertThat(market.bids(BANNER_IMP, "'app':{'domain':'" + PLAY + "com.good'}"))
                .isTrue();
    }

    @Test
    void aSiteInBappBlocksItsAdvertiser() {
        assertThat(Market.withCreative(BANNER).bids(BANNER_IMP, "'bapp':['acme.example']"))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "München",
                "São Paulo",
                "Hà Nội",
                "서울",
                "İzmir",
                "ভোলা",
                "கோவை",
                "Abcdefgé",
                "Ọ̀yọ́",
                "Йошкар-Ола"
            })
    void aNameMatchesWhetherItsLettersAreComposedOrNot(String composed) {
        List<String> forms = List.of(composed, Normalizer.normalize(composed, Normalizer.Form.NFD));
        for (String listed : forms) {
            for (String sent : forms) {
                String geo = "'device':{'geo':{'city':'%1$s','region':'%1$s'}}".formatted(sent);
                assertThat(Market.withTargeting("'cities':['%1$s'],'regions':['%1$s']".formatted(listed))
                                .bids(BANNER_IMP, geo))
                        .isTrue();
                String user = "'user':{'data':[{'name':'%1$s','segment':[{'id':'%1$s'}]}]}".formatted(sent);
                for (String entry : List.of("'" + listed + "'", "{'provider':'%1$s','id':'%1$s'}".formatted(listed))) {
                    Market blocking = Market.withTargeting("'blocked_segments':[" + entry + "]");
                    assertThat(blocking.bids(BANNER_IMP, user)).isFalse();
                    assertThat(blocking.bids(BANNER_IMP, "")).isTrue();
                }
            }
        }
    }

    @Test
    void anyRunOfLettersAndMarksHasTheKeyOfItsComposedForm() {
        String letters = "aeoẹêôơ가কোেයෙஒெاा\u0301\u0302\u0323\u031b\u0316\u0334\u093c\u0928\u09be\u09d7\u0bbe"
                + "\u0bd7\u0dca\u0dcf\u064e\u0651\u0654\u1100\u1161\u11a8";
        var random = new Random(1);
        for (int i = 0; i < 50_000; i++) {
            var name = new StringBuilder("x".repeat(random.nextInt(9)));
            random.ints(1 + random.nextInt(4), 0, letters.length()).forEach(at -> name.append(letters.charAt(at)));
            assertThat(Kind.SEGMENT.key(name.toString()))
                    .as("%s", name)
                    .isEqualTo(Kind.SEGMENT.key(Normalizer.normalize(name, Normalizer.Form.NFC)));
        }
    }

    @Test
    void anIdKeepsItsCaseWhenItIsComposed() {
        assertThat(Market.withTargeting("'segments':['Ü']")
                        .bids(BANNER_IMP, "'user':{'data':[{'segment':[{'id':'u\u0308'}]}]}"))
                .isFalse();
    }

    @Test
    void tooMuchToComposeGetsNoBid() {
        String segment = "{'id':'a" + "\u0301\u0323".repeat(400) + "'},";
        assertThat(Market.withCreative(BANNER)
                        .answer(BANNER_IMP, "'user':{'data':[{'segment':[" + segment.repeat(10) + "{}]}]}"))
                .isEqualTo("UNREADABLE_RESTRICTION");
    }

    @ParameterizedTest
    @ValueSource(strings = {"яя", "q\u0301q"})
    void tooMuchToCheckForComposingGetsNoBid(String fourBytes) {
        String segment = "{'id':'" + fourBytes.repeat(250) + "'},";
        assertThat(Market.withCreative(BANNER)
                        .answer(BANNER_IMP, "'user':{'data':[{'segment':[" + segment.repeat(100) + "{}]}]}"))
                .isEqualTo("UNREADABLE_RESTRICTION");
    }

    private static String storeUrl(String json) {
        return "'app':{'bundle':'x.y','storeurl':" + json + "}";
    }

    private static String app(String bundle) {
        return "'app':{'bundle':'" + bundle + "'}";
    }
}
