package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.auction.rules.Model;
import org.tamberlane.auction.rules.Models;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.model.ModelFile;

class PricingTest {
    private static final String GERMAN_PHONE = "'device':{'devicetype':4,'geo':{'country':'DEU'}}";
    private static final String LOWEST_COST = "'bid_strategy':'lowest_cost'";

    @Test
    void everyMatchingFactorMultipliesThePriceAndTheReservation() {
        var market = new Market()
                .add(
                        "c",
                        "3",
                        modifiers(
                                "'countries':['DEU']",
                                "0.5",
                                "'device_types':['phone']",
                                "0.9",
                                "'countries':['FRA']",
                                "0.1"),
                        BANNER);
        assertThat(price(market, BANNER_IMP, GERMAN_PHONE)).isEqualTo("1.35");
        assertThat(price(market, BANNER_IMP, "")).isEqualTo("3");
        assertThat(market.reservedNanoUsd).containsExactly(1_350_000L, 3_000_000L);
    }

    @Test
    void aPriceIsRoundedDownOnceAndNoneIsZero() {
        var random = new Random(1);
        for (int round = 0; round < 500; round++) {
            BigDecimal cpm = BigDecimal.valueOf(1 + random.nextLong(round % 2 == 0 ? 30 : 100_000_000_000L), 6);
            BigDecimal one = BigDecimal.valueOf(random.nextInt(1_000_001), 6);
            BigDecimal other = BigDecimal.valueOf(random.nextInt(11), 1);
            var market = new Market()
                    .add(
                            "c",
                            cpm.toPlainString(),
                            modifiers("", one.toPlainString(), "", other.toPlainString()),
                            BANNER);
            BigDecimal exact = cpm.multiply(one).multiply(other).setScale(6, RoundingMode.DOWN);
            assertThat(price(market, BANNER_IMP, ""))
                    .isEqualTo(
                            exact.signum() == 0
                                    ? "none"
                                    : exact.stripTrailingZeros().toPlainString());
        }
    }

    @Test
    void aCreativeWhoseFloorThePriceMissesLeavesTheImpToAnother() {
        Offer banner = Market.offer("c", "4", modifiers("", "0.5"), BANNER);
        Creative video = Market.offer("c", "4", "", Market.VIDEO).creatives().getFirst();
        var market = new Market()
                .put(List.of(banner.withDetails(
                        banner.targeting(), List.of(video, banner.creatives().getFirst()))));
        for (int i = 0; i < 20; i++) {
            assertThat(price(market, BANNER_IMP + ",'video':{'mimes':['video/mp4'],'mincpmpersec':0.2}", ""))
                    .isEqualTo("2");
            assertThat(market.firstBid().get("mtype").asInt()).isEqualTo(1);
        }
    }

    @Test
    void aModifiersHoursAreInItsCampaignsZone() {
        var market = new Market()
                .add(
                        "c",
                        "4",
                        "'time_zone':'Asia/Tokyo',"
                                + modifiers("'hours_of_week':[21]", "0.5", "'hours_of_week':[12]", "0.1"),
                        BANNER);
        assertThat(price(market, BANNER_IMP, "")).isEqualTo("2");
    }

    @Test
    void nothingChangesAnAgreedPriceThatBidCpmCovers() {
        var market = new Market()
                .add("c", "5", LOWEST_COST + ",'targeting':{'deals':['d']}," + modifiers("", "0"), BANNER)
                .pace("c", "0.10");
        assertThat(price(market, deals("{'id':'d','at':3,'bidfloor':5}"), "")).isEqualTo("5");
        assertThat(price(market, deals("{'id':'d','at':3,'bidfloor':5.01}"), ""))
                .isEqualTo("none");
        assertThat(price(market, deals("{'id':'d','at':1}"), "")).isEqualTo("none");
    }

    @Test
    void aModifierThatNamesDealsAppliesOnlyToBidsThroughThem() {
        var market = new Market()
                .add(
                        "c",
                        "8",
                        "'targeting':{'deals':['a','b']}," + modifiers("'deals':['a']", "0.25", "", "0.5"),
                        BANNER);
        assertThat(price(market, deals("{'id':'a'},{'id':'b','bidfloor':5}"), ""))
                .isEqualTo("1");
        assertThat(price(market, deals("{'id':'a','bidfloor':2},{'id':'b'}"), ""))
                .isEqualTo("4");
        assertThat(market.firstBid().get("dealid").asText()).isEqualTo("b");
        var open = new Market().add("c", "8", modifiers("'deals':['a']", "0.25"), BANNER);
        assertThat(price(open, deals("{'id':'a'}"), "")).isEqualTo("8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'at':1                | 'at':1                | 4
            'at':1                | 'at':3,'bidfloor':1.5 | 1.5
            'at':3,'bidfloor':1.5 | 'at':1                | 1.5
            'at':3,'bidfloor':1.5 | 'at':3,'bidfloor':8   | 8
            'at':3,'bidfloor':1.5 | 'at':3,'bidfloor':9   | 1.5
            'at':1                | 'at':3,'bidfloor':9   | 1
            """)
    void anAgreedPriceAndThenTheHighestPrevailsInAnyOrder(String a, String b, String price) {
        var market = new Market()
                .add(
                        "c",
                        "8",
                        "'targeting':{'deals':['a','b']}," + modifiers("'deals':['a']", "0.25", "", "0.5"),
                        BANNER);
        assertThat(price(market, deals("{'id':'a',%s},{'id':'b',%s}".formatted(a, b)), ""))
                .isEqualTo(price);
        assertThat(price(market, deals("{'id':'b',%s},{'id':'a',%s}".formatted(b, a)), ""))
                .isEqualTo(price);
    }

    @ParameterizedTest
    @CsvSource({"exp, 120", "dt, 1799067660"})
    void aModifiersHourIsThatOfTheBid(String field, long value) {
        var market = new Market()
                .add("c", "4", modifiers("'hours_of_week':[12]", "0.5", "'hours_of_week':[13]", "0.1"), BANNER);
        market.now = market.now.plusSeconds(3_540);
        assertThat(price(market, BANNER_IMP + ",'" + field + "':" + value, "")).isEqualTo("2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'blocked_countries':['USA']          | 'device':{'geo':{'country':'DEU'}}
            'blocked_categories':['IAB7']        | 'site':{'cat':['IAB2']}
            'blocked_properties':['top.example'] | 'site':{'page':'https://other.example/'}
            """)
    void aModifiersBlockListNeedsAStatedValue(String targeting, String request) {
        var market = new Market().add("c", "4", modifiers(targeting, "0.5"), BANNER);
        assertThat(price(market, BANNER_IMP, request)).isEqualTo("2");
        assertThat(price(market, BANNER_IMP, "")).isEqualTo("4");
    }

    @Test
    void aPacedPriceStaysWithinItsCampaignsBoundsThroughEdits() {
        var market = new Market().add("c", "4", LOWEST_COST, BANNER);
        assertThat(price(market, BANNER_IMP, "")).isEqualTo("4");
        assertThat(price(market.pace("c", "9"), BANNER_IMP, "")).isEqualTo("4");
        assertThat(price(market.pace("c", "1"), BANNER_IMP, "")).isEqualTo("1");
        assertThat(price(market, BANNER_IMP + ",'bidfloor':1.01", "")).isEqualTo("none");
        assertThat(price(market.add("c", "4", LOWEST_COST + "," + modifiers("", "0.5"), BANNER), BANNER_IMP, ""))
                .isEqualTo("0.5");
        assertThat(price(market.add("c", "4", LOWEST_COST + ",'min_bid_cpm':2", BANNER), BANNER_IMP, ""))
                .isEqualTo("2");
        assertThat(price(market.add("c", "4", modifiers("", "1"), BANNER), BANNER_IMP, ""))
                .isEqualTo("4");
    }

    static String price(Market market, String imp, String request) {
        return market.bids(imp, request)
                ? market.firstBid()
                        .get("price")
                        .decimalValue()
                        .stripTrailingZeros()
                        .toPlainString()
                : "none";
    }

    static String deals(String deals) {
        return BANNER_IMP + ",'pmp':{'deals':[" + deals + "]}";
    }

    private static String modifiers(String... targetingsAndFactors) {
        var all = new StringJoiner(",", "'bid_modifiers':[", "]");
        for (int i = 0; i < targetingsAndFactors.length; i += 2) {
            all.add("{'targeting':{%s},'factor':'%s'}".formatted(targetingsAndFactors[i], targetingsAndFactors[i + 1]));
        }
        return all.toString();
    }

    @ParameterizedTest
    @CsvSource({
        "property, news.example, other.example",
        "country, DE, FRA",
        "device_type, phone, 1",
        "format, banner, video",
        "size, 300x250, 250x300",
        "exchange, Default, other",
        "deal, '', d",
        "hour_of_week, 21, 12"
    })
    void aModelsRowIsFoundByEachColumn(String column, String matching, String other) throws IOException {
        var market =
                new Market().add("c", "8", "'time_zone':'Asia/Tokyo','bid_model':'m'," + modifiers("", "0.5"), BANNER);
        String request = GERMAN_PHONE + ",'site':{'domain':'www.News.example'}";
        assertThat(price(market, BANNER_IMP, request)).isEqualTo("none");
        String csv = "%s,factor\n%s,0.1\n".formatted(column, other);
        assertThat(price(withModel(market, csv), BANNER_IMP, request)).isEqualTo("3");
        assertThat(price(withModel(market, csv + matching + ",0.25"), BANNER_IMP, request))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 3, 728", "0.1, 1, 3, 728", "0.5, 0, 3, 728", "0.75, 0, 3, 300", "1, 0, 4, 300"})
    void aBannerBidsInTheOfferedSizeThatItsModelValuesMost(String factor, String floor, String price, int width)
            throws IOException {
        Market market = withModel(
                new Market()
                        .add("c", "4", "'bid_model':'m'", BANNER.replace("'300x250'", "'300x250','728x90','160x600'")),
                "size,factor\n160x600,1\n300x250," + factor);
        String imp = "'banner':{'format':[{'w':728,'h':90},{'w':300,'h':250}]},'bidfloor':" + floor;
        assertThat(price(market, imp, "")).isEqualTo(price);
        assertThat(market.firstBid().get("w").asInt()).isEqualTo(width);
    }

    @Test
    void aVideoBidsInAnotherSizeThatItsPlayerScalesDown() throws IOException {
        Market market = withModel(
                new Market()
                        .add("c", "4", "'bid_model':'m'", Market.VIDEO + ",'sizes':['640x360','1280x720','900x900']"),
                "size,factor\n640x360,0\n900x900,1");
        assertThat(price(market, "'video':{'mimes':['video/mp4'],'w':640,'h':360}", ""))
                .isEqualTo("3");
        assertThat(market.firstBid().get("w").asInt()).isEqualTo(1280);
    }

    @Test
    void aModelPricesEachDealThatIsAnAuction() throws IOException {
        Market market = withModel(
                new Market().add("c", "4", "'bid_model':'m','targeting':{'deals':['d']}", BANNER),
                "deal,country,factor\nd,DEU,0.5\nd,,0.25\nD,DEU,0");
        assertThat(price(market, deals("{'id':'d'}"), GERMAN_PHONE)).isEqualTo("2");
        assertThat(price(market, deals("{'id':'d'}"), "")).isEqualTo("1");
        assertThat(price(market, deals("{'id':'d','at':3,'bidfloor':3.5}"), "")).isEqualTo("3.5");
    }

    static Market withModel(Market market, String csv) throws IOException {
        byte[] model =
                ModelFile.read(new ByteArrayInputStream(csv.getBytes(StandardCharsets.UTF_8)), Factor.parse("0.75"));
        market.writer.setModels(new Models(Map.of("m", new Model(new ByteArrayInputStream(model)))));
        market.index = market.writer.publish();
        return market;
    }
}
