package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Offer;

/** Rows stay whole while their pages fill, empty and are used again. */
class RowsTest {
    private static final int CAMPAIGNS = 200;

    @Test
    void everyIndexKeepsTheAdsThatItWasPublishedWith() {
        var random = new Random(1);
        var market = new Market();
        String[] markups = new String[CAMPAIGNS];
        for (int round = 0; round < 12; round++) {
            CampaignIndex older = market.index;
            String[] olderMarkups = markups.clone();
            List<Offer> edits = new ArrayList<>();
            for (int c = 0; c < CAMPAIGNS; c++) {
                if (round == 0 || random.nextInt(3) > 0) {
                    markups[c] = round + "-" + c + letters(random, random.nextInt(30_000));
                    edits.add(Market.offer(
                            "c" + c,
                            "1",
                            "'targeting':{'properties':['s" + c + ".example']}",
                            "'type':'banner','sizes':['300x250'],'markup':'" + markups[c] + "'"));
                }
            }
            market.put(edits);
            CampaignIndex newer = round % 2 == 0 ? market.writer.tidy() : market.index;
            if (round > 0) {
                check(market, older, olderMarkups);
            }
            check(market, newer, markups);
        }
    }

    @Test
    void creativesThatShareRunsOfTextEachKeepTheirOwn() {
        var random = new Random(2);
        for (int campaign = 0; campaign < 200; campaign++) {
            var markup = new StringBuilder(letters(random, 1 + random.nextInt(600)));
            List<String> markups = new ArrayList<>();
            List<String> creatives = new ArrayList<>();
            for (int size = 1; size <= 5; size++) {
                int at = random.nextInt(markup.length());
                markup.insert(
                        at, random.nextBoolean() ? letters(random, random.nextInt(9)) : markup.substring(at / 2, at));
                markups.add(new StringBuilder(markup)
                        .insert(random.nextInt(markup.length()), Creative.BILLING_MACRO + "&")
                        .toString());
                creatives.add("'type':'banner','sizes':['%dx1'],'markup':'%s'},{'id':'%d','domain':'a.example',"
                        .formatted(size, markups.getLast(), size));
            }
            Market market = Market.withCreative(String.join("", creatives) + Market.BANNER);

            for (int size = 1; size <= 5; size++) {
                market.answer("'banner':{'h':1,'w':" + size + "}", "");
                assertThat(market.firstBid().get("adm").asText())
                        .isEqualTo(markups.get(size - 1)
                                .replace(
                                        Creative.BILLING_MACRO,
                                        market.firstBid().get("burl").asText()));
            }
        }
    }

    private static String letters(Random random, int count) {
        return new String(random.ints(count, 'a', 'e').toArray(), 0, count);
    }

    private static void check(Market market, CampaignIndex index, String[] markups) {
        market.index = index;
        for (int c = 0; c < CAMPAIGNS; c++) {
            assertThat(market.answer(Market.BANNER_IMP, "'site':{'domain':'s" + c + ".example'}"))
                    .isEqualTo("c" + c);
            assertThat(market.firstBid().get("adm").asText()).isEqualTo(markups[c]);
        }
    }
}
