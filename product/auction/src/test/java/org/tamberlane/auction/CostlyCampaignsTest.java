package org.tamberlane.auction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.Creative;

/** No valid campaign makes a request cost more than its bound. */
class CostlyCampaignsTest {
    private static final int MIB = 1 << 20;

    @Test
    void anAnswerStopsGrowingAndLaterImpsGoToSmallerAds() {
        Market market = Market.withCreative(BANNER.replace("<img src=x>", "x".repeat(60_000)))
                .add("small", "1", "", BANNER);

        assertThat(market.answer(imps(BANNER_IMP))).startsWith("c c").contains("small");
        assertThat(market.response.length()).isLessThan(2 * MIB);
    }

    @Test
    void anAdThatCannotArriveInTimeGivesWayToOneThatCan() {
        Market market = Market.withCreative(BANNER.replace("<img src=x>", "x".repeat(20_000)))
                .add("small", "1", "", BANNER);
        assertThat(market.answer(BANNER_IMP, "")).isEqualTo("c");

        market.deliverableBytes = 14_000;
        assertThat(market.answer(BANNER_IMP, "")).isEqualTo("small");
        assertThat(market.reservedNanoUsd).hasSize(2);

        market.compression = 2;
        assertThat(market.answer(BANNER_IMP, "")).isEqualTo("c");
    }

    @Test
    void anAdIsJudgedByItsWrittenSizeAndNotByTheMostThatItsMacrosMayTake() {
        Market market = Market.withCreative(BANNER.replace("<img src=x>", Creative.BILLING_MACRO.repeat(20)));
        market.deliverableBytes = 14_000;
        assertThat(market.answer(BANNER_IMP, "")).isEqualTo("c");
    }

    @Test
    void largeAdsFillWhatCanArriveAndSmallOnesFollow() {
        Market market = Market.withCreative(BANNER.replace("<img src=x>", "x".repeat(20_000)))
                .add("small", "1", "", BANNER);
        market.deliverableBytes = 50_000;

        assertThat(market.answer(imps(BANNER_IMP)).split(" "))
                .startsWith("c", "c", "small")
                .hasSameSizeAs(market.reservedNanoUsd);
        assertThat(market.response.length()).isLessThanOrEqualTo(50_000);
    }

    @Test
    void anAnswerLosesItsLastBidsOnlyIfItIsReallyTooLong() {
        Market market = Market.withCreative(BANNER);
        int all = market.answer(imps(BANNER_IMP)).split(" ").length;
        int wholeBytes = market.response.length();
        market.deliverableBytes = wholeBytes + 1_000;
        assertThat(market.answer(imps(BANNER_IMP)).split(" ")).hasSize(all);

        market.deliverableBytes = wholeBytes - 1;
        market.reservedNanoUsd.clear();
        assertThat(market.answer(imps(BANNER_IMP)).split(" "))
                .hasSizeBetween(all / 2, all - 1)
                .hasSameSizeAs(market.reservedNanoUsd);
        assertThat(market.response.length()).isLessThan(wholeBytes);
    }

    @Test
    void billingMacrosAndRepeatedAssetsCountTowardsIt() {
        Market macros = Market.withCreative(BANNER.replace("<img src=x>", Creative.BILLING_MACRO.repeat(2_600)));
        assertThat(macros.answer(BANNER_IMP, "")).isEqualTo("TOO_COSTLY");
        assertThat(macros.reservedNanoUsd).isEmpty();

        Market titles =
                Market.withCreative("'type':'native','link':'https://a.example','assets':[{'type':'title','text':'%s'}]"
                        .formatted("x".repeat(2_000)));
        String assets = IntStream.range(0, 30)
                .mapToObj("{'id':%d,'title':{'len':9000}}"::formatted)
                .collect(joining(","));
        assertThat(titles.answer(imps("'native':{'request':{'assets':[" + assets + "]}}")))
                .startsWith("c");
        assertThat(titles.response.length()).isLessThan(2 * MIB);
    }

    @Test
    void comparingCategoriesCountsAsWork() {
        String blocked = IntStream.rangeClosed(1, 600)
                .mapToObj(n -> "'IAB%d-%d'".formatted(3 + n / 40, 1 + n % 40))
                .collect(joining(","));
        String ofPage = IntStream.rangeClosed(1, 40).mapToObj("'%d'"::formatted).collect(joining(","));
        Market market =
                Market.withTargeting("'blocked_categories':[" + blocked + "]").add("cheaper", "1", "", BANNER);
        market.refusing.add("c");
        market.looksLeft = 0;

        assertThat(market.answer(BANNER_IMP, "'site':{'cattax':6,'cat':[" + ofPage + "]}"))
                .isEqualTo("cheaper");
        assertThat(market.looksLeft).as("it looked at the clock").isNegative();
    }

    @Test
    void anAdThatDoesNotFitLeavesItsTurnToASmallerOneOfItsCampaign() {
        Market market = Market.withCreative(BANNER.replace("<img src=x>", "x".repeat(60_000))
                + "},{'id':'small','domain':'acme.example'," + BANNER);
        assertThat(market.answer(imps(BANNER_IMP)).split(" ")).hasSize(128);
    }

    @Test
    void modifiersAreJudgedOnceForAllCreativesAndDeals() {
        Market market = withModifiersOfDeals(30);
        market.looksLeft = 100;
        assertThat(market.answer(dealsAtFloor(30), "")).isEqualTo("NO_FUNDED_MATCH");
    }

    @Test
    void theClockIsWatchedWithinOneCampaign() {
        Market market = withModifiersOfDeals(1_000);
        market.looksLeft = 20;
        assertThat(market.answer(dealsAtFloor(1_000), "")).isEqualTo("TOO_COSTLY");
    }

    @Test
    void aRequestPaysOnlyForTheModifiersOfItsOwnSite() {
        String modifiers = list(1_000, "{'targeting':{'properties':['s%1$d.example']},'factor':'0.5%1$03d'}");
        Market market = new Market()
                .put(IntStream.range(0, 100)
                        .mapToObj(i -> Market.offer("m" + i, i == 7 ? "6" : "5", bidModifiers(modifiers), BANNER))
                        .toList());
        market.looksLeft = 1;

        assertThat(market.answer(BANNER_IMP, "'site':{'domain':'s900.example'}"))
                .isEqualTo("m7");
        assertThat(market.reservedNanoUsd).containsExactly(3_540_000L);
        assertThat(market.looksLeft).isOne();
    }

    @Test
    void whenTheTimeRunsOutTheBestMatchThatHasItsPriceBids() {
        Market market = crowdAt("0.5");
        assertThat(market.answer(BANNER_IMP, "")).startsWith("m");
        assertThat(market.reservedNanoUsd).containsExactly(2_500_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1", "0"})
    void campaignsThatUseUpTheTimeKeepNoPlainOneOut(String factor) {
        assertThat(crowdAt(factor).answer(BANNER_IMP, "")).isEqualTo("plain");
    }

    /** Their ceilings are high, and their prices are known only from their last modifiers, which no key finds. */
    private static Market crowdAt(String factor) {
        String modifiers = list(200, "{'targeting':{'device_types':['tablet']},'factor':'0.9'}")
                + ",{'targeting':{},'factor':'" + factor + "'}";
        Market market = new Market()
                .add("plain", "1", "", BANNER)
                .put(IntStream.range(0, 300)
                        .mapToObj(i -> Market.offer("m" + i, "5", bidModifiers(modifiers), BANNER))
                        .toList());
        market.looksLeft = 0;
        return market;
    }

    private static String bidModifiers(String modifiers) {
        return "'bid_modifiers':[" + modifiers + "]";
    }

    /** With 100 creatives, and 999 modifiers that each name the first 30 of its deals. */
    private static Market withModifiersOfDeals(int deals) {
        String modifiers = list(999, "{'targeting':{'deals':[" + list(30, "'d%d'") + "]},'factor':'0.999'}");
        return new Market()
                .add(
                        "c",
                        "2",
                        "'targeting':{'deals':[" + list(deals, "'d%d'") + "]},'bid_modifiers':[" + modifiers
                                + ",{'targeting':{},'factor':'0.5'}]",
                        list(99, BANNER + "},{'id':'c%d','domain':'acme.example'") + "," + BANNER);
    }

    private static String dealsAtFloor(int count) {
        return PricingTest.deals(list(count, "{'id':'d%d','bidfloor':1.5}"));
    }

    private static String list(int count, String item) {
        return IntStream.range(0, count).mapToObj(item::formatted).collect(joining(","));
    }

    private static String imps(String fields) {
        return IntStream.range(0, 128)
                .mapToObj(id -> "{'id':'" + id + "'," + fields + "}")
                .collect(joining(",", "{'id':'r','imp':[", "]}"));
    }
}
