package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.auction.ReferenceMatcher.Facts;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;

/** Through random edits and requests, the index offers the reference's matches: all, each once, and dearest first. */
class IndexPropertyTest {
    private static final List<String> COUNTRIES = List.of("USA", "CAN", "FRA", "JPN");
    private static final List<String> REGIONS = List.of("CA", "ca", "ON", "13");
    private static final List<String> CITIES = List.of("Paris", "PARIS", "Zürich", "ZÜRICH", "Osaka");
    private static final List<String> SYSTEMS = List.of("iOS", "ios", "Android");
    private static final List<String> CATEGORIES = List.of("IAB1", "IAB1-2", "IAB12", "IAB12-1", "IAB2");
    private static final List<String> DEALS = List.of("d1", "d2", "D2");
    private static final List<String> SIZES = List.of("300x250", "728x90", "320x50", "250x300");
    private static final List<String> SEGMENTS =
            IntStream.range(0, 16).mapToObj(i -> "s" + i).toList();
    private static final List<String> SITES = IntStream.range(0, 9)
            .mapToObj(i -> i + ".example")
            .flatMap(site -> Stream.of(site, "WWW." + site.toUpperCase(Locale.ROOT), "m." + site))
            .toList();

    private Random random = new Random(0);
    private int mostCampaigns = 700;
    private final ReferencePricer pricer = new ReferencePricer();

    /** Targetings that many campaigns' modifiers share. While there are none, all prices are fixed. */
    private List<String> usualConditions = List.of();

    private boolean mixesPlain;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void theIndexAgreesWithTheReference(long seed) {
        random = new Random(seed);
        Market market = new Market();
        Map<String, Offer> offers = new HashMap<>();
        Set<String> unfunded = new HashSet<>();
        int matchesSeen = 0;
        for (int round = 0; round < 12; round++) {
            edit(market, offers, unfunded, round == 0 ? 600 : 1 + random.nextInt(60));
            reprice(market, offers, round % 4 == 0 ? 400 : random.nextInt(20));
            matchesSeen += compare(market, offers, unfunded, 60);
        }
        assertThat(matchesSeen).isGreaterThan(3000);
    }

    /** A wrong bound on a price would show as a wrong order, or as a campaign that is missed. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void theAuctionAgreesWithTheReferenceWhenEachCampaignIsPricedInItsOwnWay(long seed) {
        random = new Random(seed);
        mostCampaigns = 2_000;
        mixesPlain = seed % 2 == 0;
        usualConditions = Stream.generate(() -> targeting(3)).limit(12).toList();
        Market market = new Market();
        Map<String, Offer> offers = new HashMap<>();
        Set<String> unfunded = new HashSet<>();
        int matchesSeen = 0;
        for (int count : new int[] {1_500, 200, 30, 5, 400, 20}) {
            drawModels(market);
            edit(market, offers, unfunded, count);
            reprice(market, offers, count / 8);
            pace(market, offers, count / 4);
            matchesSeen += compare(market, offers, unfunded, 100);
        }
        assertThat(matchesSeen).isGreaterThan(5_000);
    }

    /** Each edit is small enough to leave the last in a layer of its own. */
    @Test
    void theIndexAgreesWithTheReferenceInManyLayersAndOnceTidied() {
        mostCampaigns = 12_000;
        Market market = new Market();
        Map<String, Offer> offers = new HashMap<>();
        Set<String> unfunded = new HashSet<>();
        for (int count : new int[] {10_000, 1_300, 280, 20, 0, 100, 0, 5_000}) {
            if (count == 0) {
                market.index = market.writer.tidy();
            } else {
                edit(market, offers, unfunded, count);
                reprice(market, offers, count / 8);
            }
            assertThat(market.index.size()).isEqualTo(offers.size());
            assertThat(compare(market, offers, unfunded, 10)).isPositive();
        }
    }

    @Test
    void theFunnelCountsOnlyTheLatestRevisionOfACampaignAndThatOnce() {
        Market market = new Market()
                .put(IntStream.range(0, 300)
                        .mapToObj(i -> Market.offer("c" + i, "1", segments("a" + i, "b" + i), Market.BANNER))
                        .toList())
                .add("c1", "2", segments("a1", "b1"), Market.BANNER)
                .add("c2", "1", segments("other"), Market.BANNER);
        market.fund("c1", false);
        market.answer(
                Market.BANNER_IMP,
                "'user':{'data':[{'segment':[{'id':'a1'},{'id':'b1'},{'id':'a1'},{'id':'a2'},{'id':'b3'}]}]}");
        assertThat(market.funnel).isEqualTo(Map.of("c1 NO_MONEY", 1, "c3 BID", 1));
    }

    @Test
    void theSampledFunnelIsUnbiasedOnLongLists() {
        Market market = new Market()
                .put(IntStream.range(0, 1000)
                        .mapToObj(i -> Market.offer("c" + i, "1", "'targeting':{'segments':['a','b']}", Market.BANNER))
                        .toList());
        for (int i = 0; i < 200; i++) {
            market.now = market.now.plusSeconds(1);
            market.answer(Market.BANNER_IMP, "'user':{'data':[{'segment':[{'id':'a'},{'id':'b'}]}]}");
        }
        assertThat(market.funnel.values().stream().mapToInt(count -> count).sum())
                .isBetween(196_000, 204_000);
    }

    @Test
    void theSampledFunnelIsUnbiasedForARequestInVeryManyLists() {
        String[] ids = IntStream.range(0, 20).mapToObj(i -> "s" + i).toArray(String[]::new);
        Market market = new Market()
                .put(IntStream.range(0, 1000)
                        .mapToObj(i -> Market.offer("c" + i, "1." + i, segments(ids), Market.BANNER))
                        .toList());
        String user = Stream.of(ids)
                .map(id -> "{'id':'" + id + "'}")
                .collect(Collectors.joining(",", "'user':{'data':[{'segment':[", "]}]}"));
        for (int i = 0; i < 4000; i++) {
            market.now = market.now.plusSeconds(1);
            market.answer(Market.BANNER_IMP, user);
        }

        assertThat(market.funnel.values().stream().mapToInt(count -> count).sum())
                .isBetween(3_600_000, 4_400_000);
    }

    /** Returns the number of matches. */
    private int compare(Market market, Map<String, Offer> offers, Set<String> unfunded, int requests) {
        int matches = 0;
        for (int i = 0; i < requests; i++) {
            Facts facts = facts();
            Map<String, Long> prices = offers.values().stream()
                    .filter(offer -> !unfunded.contains(offer.id()) && ReferenceMatcher.matches(offer, facts))
                    .collect(Collectors.toMap(Offer::id, offer -> pricer.cpmNanoUsd(offer, facts)));
            List<String> expected = prices.keySet().stream()
                    .filter(id -> prices.get(id) > 0)
                    .sorted()
                    .toList();
            market.now = facts.time();
            market.askedCpmNanoUsd.clear();
            market.asked.clear();
            market.answer(facts.json());
            assertThat(market.asked.stream().sorted().toList()).as(facts.json()).isEqualTo(expected);
            assertThat(market.askedCpmNanoUsd)
                    .isSortedAccordingTo(Comparator.reverseOrder())
                    .isEqualTo(market.asked.stream().map(prices::get).toList());
            matches += expected.size();
        }
        return matches;
    }

    private static String segments(String... ids) {
        return "'targeting':{'segments':" + quoted(List.of(ids)) + "}";
    }

    /** Every campaign refuses to reserve, so that the auction has to ask them all. */
    private void edit(Market market, Map<String, Offer> offers, Set<String> unfunded, int count) {
        List<Offer> batch = Stream.generate(this::offer).limit(count).toList();
        market.put(batch);
        for (Offer offer : batch) {
            offers.put(offer.id(), offer);
            market.refusing.add(offer.id());
            boolean funded = random.nextInt(5) > 0;
            market.fund(offer.id(), funded);
            unfunded.remove(offer.id());
            if (!funded) {
                unfunded.add(offer.id());
            }
        }
        String removed = batch.getFirst().id();
        market.remove(removed);
        offers.remove(removed);
        assertThat(market.index.size()).isEqualTo(offers.size());
    }

    private void reprice(Market market, Map<String, Offer> offers, int count) {
        List<String> ids = offers.keySet().stream().sorted().toList();
        List<Offer> batch = Stream.generate(() -> offers.get(one(ids)).withBidCpm(Money.of(price())))
                .limit(count)
                .toList();
        market.reprice(batch);
        batch.forEach(offer -> offers.put(offer.id(), offer));
    }

    private void pace(Market market, Map<String, Offer> offers, int count) {
        List<String> ids = offers.keySet().stream().sorted().toList();
        for (int i = 0; i < count; i++) {
            String id = one(ids);
            pricer.pacedByCampaign.put(id, price());
            market.pace(id, pricer.pacedByCampaign.get(id).toPlainString());
        }
    }

    private void drawModels(Market market) {
        drawModel("country", COUNTRIES);
        drawModel("deal", List.of("", "d1"));
        drawModel("format", List.of("banner", "video"));
        drawModel("size", SIZES);
        drawModel(
                "hour_of_week",
                IntStream.range(0, 168).mapToObj(Integer::toString).toList());
        market.writer.setModels(pricer.models());
    }

    private void drawModel(String column, List<String> keys) {
        pricer.factorsByModel.put(column, keys.stream().collect(Collectors.toMap(key -> key, _ -> factor())));
    }

    private Offer offer() {
        String zone = one(List.of("UTC", "Asia/Kathmandu", "America/Los_Angeles"));
        return Market.offer(
                "c" + random.nextInt(mostCampaigns),
                price().toPlainString(),
                pricing() + "'time_zone':'" + zone + "','targeting':" + targeting(1),
                random.nextInt(5) == 0
                        ? Market.VIDEO
                        : "'type':'banner','markup':'m','sizes':" + quoted(some(SIZES, 3)));
    }

    private String pricing() {
        if (usualConditions.isEmpty() || (mixesPlain && random.nextInt(8) == 0)) {
            return "";
        }
        String model = one(List.of("", "", "country", "deal", "format", "size", "hour_of_week", "missing"));
        String modifiers = Stream.generate(() -> "{'targeting':%s,'factor':%s}"
                        .formatted(
                                random.nextBoolean() ? one(usualConditions) : targeting(3), factor().toPlainString()))
                .limit(random.nextInt(random.nextInt(30) == 0 ? 50 : 4))
                .collect(Collectors.joining(","));
        if (model.equals("country") || model.isEmpty()) { // All of a group then share a term, with different factors.
            modifiers = "{'targeting':{'countries':['USA','JPN']},'factor':0.%d}%s"
                    .formatted(random.nextInt(5, 9), modifiers.isEmpty() ? "" : "," + modifiers);
        }
        return (model.isEmpty() ? "" : "'bid_model':'" + model + "',")
                + "'bid_strategy':'%s','bid_modifiers':[%s],"
                        .formatted(one(List.of("fixed", "lowest_cost")), modifiers);
    }

    /** Round ones make equal prices. */
    private BigDecimal factor() {
        return random.nextBoolean()
                ? BigDecimal.valueOf(random.nextInt(11), 1)
                : BigDecimal.valueOf(random.nextInt(400_000, 1_000_000), 6);
    }

    /** The higher the rarity, the fewer lists it has. */
    private String targeting(int rarity) {
        List<String> lists = new ArrayList<>();
        maybe(lists, 30 / rarity, "properties", some(SITES, 20));
        maybe(lists, 40 / rarity, "segments", some(SEGMENTS, random.nextBoolean() ? 3 : 12));
        maybe(lists, 25, "countries", some(COUNTRIES.subList(0, 3), 2));
        maybe(lists, 10, "blocked_countries", List.of(COUNTRIES.getLast()));
        maybe(lists, 10 / rarity, "regions", some(REGIONS, 2));
        maybe(lists, 10 / rarity, "cities", some(CITIES, 2));
        maybe(lists, 10 / rarity, "device_types", some(List.of("computer", "tv", "phone"), 2));
        maybe(lists, 10 / rarity, "operating_systems", some(SYSTEMS, 2));
        maybe(lists, 10, "blocked_properties", some(SITES, 12));
        maybe(lists, 15 / rarity, "categories", some(CATEGORIES, 2));
        maybe(lists, 10, "blocked_categories", some(CATEGORIES, 2));
        maybe(lists, 10, "blocked_segments", some(SEGMENTS, 3));
        maybe(lists, 10, "exchanges", some(List.of("default", "other"), 1));
        maybe(lists, 15, "deals", some(DEALS, 2));
        if (random.nextInt(10) == 0) {
            lists.add("'hours_of_week':"
                    + random.ints(100, 0, 168).distinct().boxed().toList());
        }
        return "{" + String.join(",", lists) + "}";
    }

    private Facts facts() {
        return new Facts(
                oneOrNone(COUNTRIES),
                oneOrNone(REGIONS),
                oneOrNone(CITIES),
                random.nextInt(10),
                oneOrNone(SYSTEMS),
                oneOrNone(SITES),
                some(CATEGORIES, 2),
                Stream.generate(() -> one(SEGMENTS))
                        .limit(random.nextInt(10) == 0 ? 50 : random.nextInt(6))
                        .toList(),
                random.nextInt(8) == 0,
                random.nextBoolean() ? some(DEALS, 2) : List.of(),
                random.nextInt(8) == 0,
                random.nextInt(5) == 0 ? List.of() : some(SIZES, 2),
                random.nextBoolean() ? BigDecimal.ZERO : price(),
                Instant.parse("2027-01-01T00:00:00Z").plusSeconds(random.nextInt(365 * 86_400)));
    }

    private BigDecimal price() {
        return BigDecimal.valueOf(1 + random.nextInt(30), 1).add(BigDecimal.valueOf(random.nextInt(2), 6));
    }

    private void maybe(List<String> lists, int percent, String name, List<String> values) {
        if (random.nextInt(100) < percent) {
            lists.add("'" + name + "':" + quoted(values));
        }
    }

    private static String quoted(List<String> values) {
        return values.stream().collect(Collectors.joining("','", "['", "']"));
    }

    private List<String> some(List<String> values, int most) {
        return Stream.generate(() -> one(values))
                .limit(1 + random.nextInt(most))
                .distinct()
                .toList();
    }

    private String oneOrNone(List<String> values) {
        return random.nextInt(8) == 0 ? "" : one(values);
    }

    private String one(List<String> values) {
        return values.get(random.nextInt(values.size()));
    }
}
