package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.Offer;

class PriceBoundsTest {
    private static final String HALVED_IN_GERMANY =
            "'bid_modifiers':[{'targeting':{'countries':['DEU']},'factor':0.5}]";
    private static final List<String> CREATIVES = List.of(
            Market.BANNER,
            Market.BANNER.replace("300x250", "728x90"),
            Market.VIDEO,
            Market.VIDEO + ",'sizes':['1280x720']",
            Market.AUDIO);
    private static final List<String> IMPS = List.of(
            Market.BANNER_IMP,
            "'banner':{'format':[{'w':300,'h':250},{'w':728,'h':90}]},'bidfloor':1",
            "'banner':{'format':[{'wratio':364,'hratio':45}]}",
            Market.BANNER_IMP + ",'video':{'mimes':['video/mp4'],'w':640,'h':360}",
            Market.BANNER_IMP + ",'audio':{'mimes':['audio/mp4']},'pmp':{'deals':[{'id':'d','at':3,'bidfloor':2}]}");

    private final Random random = new Random(1);

    /** A campaign that is alone in its index is asked whatever its bound. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "country,factor\nDEU,0.333333\nUSA,0",
                "size,factor\n300x250,0.1\n728x90,0.9\n1280x720,1",
                "format,factor\nbanner,0.2\naudio,1",
                "hour_of_week,factor\n12,0.1\n21,1",
                "deal,factor\nd,1\n,0.1"
            })
    void theyRankAsTheirPricesAloneDo(String model) throws IOException {
        List<Offer> offers = IntStream.range(0, 300).mapToObj(this::draw).toList();
        List<Market> alone = new ArrayList<>();
        for (Offer offer : offers) {
            alone.add(refusing(List.of(offer), model));
        }
        Market together = refusing(offers, model);
        for (String imp : IMPS) {
            for (String country : List.of("DEU", "USA", "FRA")) {
                String request =
                        "'device':{'geo':{'country':'%s'}},'user':{'data':[{'segment':[{'id':'s0'},{'id':'s1'}]}]},'regs':{'gdpr':0}"
                                .formatted(country);
                List<Long> expected = alone.stream()
                        .flatMap(market -> asked(market, imp, request).stream())
                        .sorted(Comparator.reverseOrder())
                        .toList();

                assertThat(asked(together, imp, request))
                        .as("%s in %s", imp, country)
                        .isNotEmpty()
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void eachImpHasItsOwnFactor() throws IOException {
        List<Offer> offers = IntStream.range(0, 20)
                .mapToObj(i -> Market.offer("c" + i, i == 0 ? "5" : "4", "'bid_model':'m'", CREATIVES.get(1)))
                .toList();
        Market market = PricingTest.withModel(
                new Market().put(offers).add("fixed", "3", "", CREATIVES.get(1)), "size,factor\n300x250,0.1\n728x90,1");

        assertThat(market.answer(Market.BANNER_IMP + "},{'id':'2','banner':{'w':728,'h':90}", ""))
                .isEqualTo("c0");
    }

    @Test
    void aLowFactorDoesNotHaveEveryMatchRead() throws IOException {
        List<Offer> offers = IntStream.range(10_000, 20_000)
                .mapToObj(i -> Market.offer(
                        "c" + i,
                        i / 1000 + ".%03d".formatted(i % 1000),
                        "'bid_model':'m'," + HALVED_IN_GERMANY,
                        Market.BANNER))
                .toList();
        Market market = PricingTest.withModel(new Market().put(offers), "country,factor\nDEU,0.1");
        market.looksLeft = 0;

        assertThat(market.answer(Market.BANNER_IMP, "'device':{'geo':{'country':'DEU'}}"))
                .isEqualTo("c19999");
    }

    @Test
    void equalPricesShareTheTrafficAcrossModels() throws IOException {
        List<Offer> offers = IntStream.range(0, 40)
                .mapToObj(
                        i -> Market.offer("c" + i, i < 30 ? "4" : "3", i < 30 ? "'bid_model':'m'" : "", Market.BANNER))
                .toList();
        Market market = PricingTest.withModel(new Market().put(offers), "country,factor\nDEU,0.1");
        Map<String, Integer> bids = new HashMap<>();
        for (int i = 0; i < 8_000; i++) {
            bids.merge(market.answer(Market.BANNER_IMP, ""), 1, Integer::sum);
        }

        assertThat(bids.values())
                .hasSize(40)
                .allSatisfy(count -> assertThat(count).isBetween(130, 270));
    }

    private Offer draw(int number) {
        String pricing = pick(List.of(
                "",
                "'bid_model':'m',",
                "'bid_model':'missing',",
                HALVED_IN_GERMANY + ",",
                "'bid_model':'m'," + HALVED_IN_GERMANY + ",",
                "'bid_model':'m','bid_modifiers':[{'targeting':{},'factor':0.%d}],"
                        .formatted(random.nextInt(1, 1000))));
        String targeting = pick(List.of("", "'segments':['s0']", "'segments':['s0','s1']", "'deals':['d']"));
        return Market.offer(
                "c" + number,
                random.nextInt(1, 6) + "." + (random.nextBoolean() ? 0 : random.nextInt(1_000_000)),
                pricing + "'targeting':{%s},'time_zone':'%s'".formatted(targeting, pick(List.of("UTC", "Asia/Tokyo"))),
                pick(CREATIVES));
    }

    private String pick(List<String> values) {
        return values.get(random.nextInt(values.size()));
    }

    private static Market refusing(List<Offer> offers, String model) throws IOException {
        Market market = PricingTest.withModel(new Market().put(offers), model);
        offers.forEach(offer -> market.refusing.add(offer.id()));
        return market;
    }

    private static List<Long> asked(Market market, String imp, String request) {
        market.askedCpmNanoUsd.clear();
        market.answer(imp, request);
        return market.askedCpmNanoUsd;
    }
}
