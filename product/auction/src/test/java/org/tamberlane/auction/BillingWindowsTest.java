package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.auction.Market.BANNER;
import static org.tamberlane.auction.Market.BANNER_IMP;
import static org.tamberlane.auction.Market.VIDEO;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imps whose ads may be shown or billed long after their bids. */
class BillingWindowsTest {
    private static final int HOUR = 3_600;
    private static final String EITHER_IMP = BANNER_IMP + ",'video':{'mimes':['video/mp4']}";
    private static final String BOTH = BANNER + "},{'id':'v','domain':'acme.example','weight':9," + VIDEO;

    private final Market market = new Market();

    @BeforeEach
    void billVideosLate() {
        market.billingWindowSeconds[1] = 3 * HOUR;
        market.longestWindowSeconds = 6 * HOUR;
    }

    /** It is noon on a Monday, and 1799078400 is 16:00. */
    @ParameterizedTest
    @CsvSource({
        "exp, 7199, true",
        "exp, 7200, false",
        "exp, 14400, false",
        "dt, 1799078400, true",
        "dt, 1799078399, false"
    })
    void noAdMayBeShownInAnExcludedHour(String field, long value, boolean bids) {
        market.add("c", "2", "'targeting':{'hours_of_week':[12,13,16,17]}", BANNER);
        assertThat(market.bids(BANNER_IMP + ",'" + field + "':" + value, "")).isEqualTo(bids);
    }

    @Test
    void aCampaignIsAskedOnlyInAWindowWhereItMayHaveMoney() {
        market.add("archived", "5", "", VIDEO).add("c", "2", "", VIDEO).refusing.add("archived");
        market.fundedByWindowSeconds.put(0, new long[] {0b01});
        market.fundedByWindowSeconds.put(3 * HOUR, new long[] {0b10});
        assertThat(market.answer(EITHER_IMP, "")).isEqualTo("c");
        assertThat(market.asked).containsExactly("c");
    }

    @Test
    void eachImpHasTheCampaignsOfItsOwnWindow() {
        market.add("prompt", "5", "", BANNER).add("slow", "2", "", BANNER);
        market.fundedByWindowSeconds.put(0, new long[] {0b01});
        market.fundedByWindowSeconds.put(HOUR, new long[] {0b10, 0});
        assertThat(market.answer("{'id':'r','imp':[{'id':1,'exp':3600,%s},{'id':2,%<s}]}".formatted(BANNER_IMP)))
                .isEqualTo("slow prompt");
    }

    @Test
    void aVideoWithNoMoneyLeavesItsTurnToTheBanner() {
        market.refusedWindowSeconds.add(3 * HOUR);
        assertBannerHasHalf();
    }

    @Test
    void soDoesOneWhoseWindowIsTooLong() {
        market.longestWindowSeconds = HOUR;
        assertThat(market.add("video", "9", "", VIDEO).answer(EITHER_IMP, "")).isEqualTo("EXPIRY");
        assertBannerHasHalf();
    }

    @Test
    void aCampaignIsRefusedOnceInEachWindow() {
        market.add("c", "2", "", BOTH).refusing.add("c");
        assertThat(market.answer(EITHER_IMP, "")).isEqualTo("NO_MONEY");
        assertThat(market.asked).hasSize(2);
        market.billingWindowSeconds[1] = 60;
        assertThat(market.answer(EITHER_IMP, "")).isEqualTo("NO_MONEY");
        assertThat(market.asked).hasSize(3);
    }

    private void assertBannerHasHalf() {
        market.add("c", "2", "", BOTH).add("equal", "2", "", BANNER);
        assertThat(IntStream.range(0, 1_000)
                        .filter(_ -> market.bids(EITHER_IMP, ""))
                        .count())
                .isBetween(440L, 560L);
    }
}
