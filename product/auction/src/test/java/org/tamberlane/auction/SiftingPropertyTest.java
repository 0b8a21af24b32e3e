package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.Offer;

/**
 * Among many campaigns, which are sifted together and listed once for all imps, each matches exactly the imps that it
 * matches alone, one imp at a time.
 */
class SiftingPropertyTest {
    private static final Instant NOON = Instant.parse("2027-01-04T12:00:00Z");

    private Random random = new Random(0);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aCrowdOfCampaignsMatchesAsEachDoesAlone(long seed) {
        random = new Random(seed);
        Market crowd = new Market();
        Market[] alone = new Market[400];
        int matches = 0;
        for (int edited : new int[] {alone.length, 60, 12, 1}) {
            List<Offer> offers = new ArrayList<>();
            for (int i = 0; i < edited; i++) {
                int number = edited == alone.length ? i : random.nextInt(alone.length);
                offers.add(offer("c" + number));
                alone[number] = new Market().put(List.of(offers.getLast()));
                crowd.refusing.add("c" + number);
            }
            crowd.put(offers);
            if (edited == alone.length || edited == 12) { // which finds the exclusions anew
                crowd.index = crowd.writer.tidy();
            }
            for (int i = 0; i < 25; i++) {
                matches += compare(crowd, alone);
            }
        }
        assertThat(matches).isGreaterThan(2_000);
    }

    @Test
    void onlyACostlyRequestLooksAtTheClockAndItKeepsTheBidsThatItHasMade() {
        Market market = Market.withCreative(Market.BANNER)
                .put(IntStream.range(0, 3_000)
                        .mapToObj(i -> Market.offer("m" + i, "9", "", Market.BANNER + ",'apis':[3]"))
                        .toList());
        String imps = IntStream.range(0, 128)
                .mapToObj(i -> "{'id':'" + i + "'," + Market.BANNER_IMP + "}")
                .collect(Collectors.joining(","));
        String request = "{'id':'r','imp':[" + imps + "]}";
        assertThat(market.answer(request).split(" ")).hasSize(128);

        market.looksLeft = 40;
        assertThat(market.answer(request).split(" ")).containsOnly("c").hasSizeBetween(1, 10);
        market.looksLeft = 0;
        assertThat(market.answer(request)).isEqualTo("TOO_COSTLY");
        assertThat(market.answer("'banner':{'w':300,'h':250,'api':[3]}", "")).startsWith("m");
    }

    private int compare(Market crowd, Market[] alone) {
        List<String> imps =
                IntStream.range(0, 1 + random.nextInt(3)).mapToObj(_ -> imp()).toList();
        String fields = requestFields();
        crowd.now = NOON.plusSeconds(random.nextInt(240) - 120);
        List<String> expected = new ArrayList<>();
        for (String imp : imps) {
            for (int i = 0; i < alone.length; i++) {
                alone[i].now = crowd.now;
                if (alone[i].answer(imp, fields).equals("c" + i)) {
                    expected.add("c" + i);
                }
            }
        }
        String request = IntStream.range(0, imps.size())
                .mapToObj(i -> "{'id':'" + i + "'," + imps.get(i) + "}")
                .collect(Collectors.joining(",", "{'id':'r','imp':[", "]," + fields + "}"));
        crowd.asked.clear();
        crowd.answer(request);
        assertThat(crowd.asked.stream().sorted().toList())
                .as(request)
                .isEqualTo(expected.stream().sorted().toList());
        return expected.size();
    }

    private Offer offer(String id) {
        String targeting = some(
                "'blocked_properties':['" + one("a.example", "m.a.example", "b.example", "acme.example") + "']",
                "'blocked_categories':['" + one("IAB1", "IAB1-2", "IAB2", "1002") + "']",
                "'blocked_countries':['" + one("USA", "CAN") + "']",
                "'blocked_segments':[" + one("'s1'", "'s2'", "{'provider':'p','id':'s1'}") + "]",
                "'hours_of_week':[" + one("11", "12", "17", "11,12") + "]",
                "'exchanges':['" + one("default", "other") + "']",
                "'deals':['" + one("d1", "d2") + "']");
        String campaign = some(
                "'start_time':'" + NOON.minusSeconds(random.nextInt(90)) + "'",
                "'end_time':'" + NOON.plusSeconds(1 + random.nextInt(90)) + "'",
                "'time_zone':'Asia/Kathmandu'");
        String creatives = random.nextBoolean()
                ? creative()
                : creative() + "},{'id':'2','domain':'" + one("acme.example", "b.example") + "'," + creative();
        return Market.offer(
                id,
                "1." + random.nextInt(50),
                campaign + (campaign.isEmpty() ? "" : ",") + "'targeting':{" + targeting + "}",
                creatives);
    }

    private String creative() {
        String more = some("'secure':false", "'language':'en'", "'app_bundle':'" + one("a.example", "123") + "'");
        return Market.BANNER + ",'categories':[" + one("", "'IAB1'", "'IAB1-2'", "'IAB2'", "'IAB2','IAB1-3'") + "]"
                + (more.isEmpty() ? "" : "," + more);
    }

    private String imp() {
        return Market.BANNER_IMP
                + one("", ",'secure':1")
                + one("", "", ",'exp':30")
                + one("", ",'bidfloor':1.2")
                + one("", "", ",'pmp':{'deals':[{'id':'d1'}]}", ",'pmp':{'private_auction':1,'deals':[{'id':'d2'}]}");
    }

    private String requestFields() {
        String more = some(
                "'bcat':['" + one("IAB1", "IAB1-2", "IAB2") + "']",
                "'badv':['" + one("acme.example", "ads.acme.example", "a.example", "b.example") + "']",
                "'bapp':['" + one("a.example", "123") + "']",
                "'wlang':['en']",
                "'regs':{'gdpr':1}");
        return "'site':{'domain':'%s','cat':[%s]},'device':{'geo':{'country':'%s'}},'user':{'data':[{'id':'%s','segment':[{'id':'%s'}]}]}"
                        .formatted(
                                one("a.example", "m.a.example", "acme.example", "x.ampproject.net"),
                                one("", "'IAB1'", "'IAB1-2'", "'IAB2'", "'7'"),
                                one("", "USA", "CAN", "Canada"),
                                one("p", "q"),
                                one("s1", "s2", "s3"))
                + (more.isEmpty() ? "" : "," + more);
    }

    private String some(String... fields) {
        return List.of(fields).stream().filter(_ -> random.nextInt(4) == 0).collect(Collectors.joining(","));
    }

    private String one(String... values) {
        return values[random.nextInt(values.length)];
    }
}
