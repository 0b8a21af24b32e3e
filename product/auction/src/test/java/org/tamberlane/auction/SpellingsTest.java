package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.text.Normalizer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
        assertThat(market.bids(BANNER_IMP, app("https://www.amazon.com/dp/B000000001")))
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
    @ValueSource(strings = {"München", "São Paulo", "Hà Nội", "서울", "İzmir", "Йошкар-Ола"})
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

    private static String app(String bundle) {
        return "'app':{'bundle':'" + bundle + "'}";
    }
}
