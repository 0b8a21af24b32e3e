package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.escrow.message.Bid;

/** What the pacer is told of wins that take a minute. Each bid reserves a dollar. */
class SlowShareTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "10, 1", "1, 2", "10, 2"})
    void itIsTheShareThatWinsHoweverManyAnImpressionCountsAs(int multiplier, int bidsPerWin) {
        var story = new Story(10_000);
        Campaign usual = Story.campaign(10_000);
        var cpm = new Money(1_000 * DOLLAR / multiplier);
        story.put(new Campaign(
                new Offer(Story.ID, cpm, ZoneId.of("UTC"), null, null, Targeting.EVERYTHING, List.of()),
                usual.advertiser(),
                usual.status(),
                usual.dailyBudget(),
                null,
                usual.pacing(),
                usual.version()));
        Story.Holder holder = story.holder().want(10_000);
        Queue<Bid> waiting = new ArrayDeque<>();
        for (int second = 0; second < 150; second++) {
            for (int each = 0; each < 10; each++) {
                Bid bid = holder.bid();
                if (each % bidsPerWin == 0) {
                    waiting.add(bid);
                }
            }
            holder.renew();
            story.pass(1_000, holder);
            while (holder.stampMillis - waiting.element().stampMillis() > 60_000) {
                story.win(waiting.remove(), 1);
            }
        }

        assertThat(story.book().winTimes().slow().share(story.books.state().timeline()))
                .isCloseTo(1.0 / bidsPerWin, within(0.1));
    }

    @Test
    void aBurstOfLateWinsIsJudgedWithoutAnotherWin() {
        assertThat(shareAfterLateWins(10, true)).isLessThan(0.5);
    }

    @Test
    void twoLateWinsAmongTheFirstStillMakeEveryBidCountAsWon() {
        double share = shareAfterLateWins(2, true);
        expectToFail(() -> assertThat(share).isLessThan(0.5));
    }

    @Test
    void aBurstWithNoPromptWinBeforeItMayBeTheFirstOfManyBatches() {
        assertThat(shareAfterLateWins(10, false)).isEqualTo(1);
    }

    /** Ten seconds after the only late wins of 100 s of bids have come at once. They were of the first bids. */
    private static double shareAfterLateWins(int wins, boolean afterPromptWin) {
        var story = new Story(10_000);
        Story.Holder holder = story.holder().want(10_000);
        if (afterPromptWin) {
            Bid prompt = holder.bid();
            holder.renew();
            story.win(prompt, 1);
        }
        Queue<Bid> late = new ArrayDeque<>();
        for (int second = 0; second < 100; second++) {
            for (int each = 0; each < 10; each++) {
                Bid bid = holder.bid();
                if (each == 0 && second < wins) {
                    late.add(bid);
                }
            }
            holder.renew();
            story.pass(1_000, holder);
        }
        late.forEach(bid -> story.win(bid, 1));
        story.pass(10_000, holder);
        var timeline = story.books.state().timeline();
        story.book().winTimes().judge(story.book(), timeline);
        return story.book().winTimes().slow().share(timeline);
    }

    @Test
    void twoSlowWinsAmongPromptOnesAreSoonTakenForStrays() {
        var story = new Story(10_000);
        Story.Holder holder = story.holder().want(10_000);
        List<Bid> strays = List.of(holder.bid(), holder.bid());
        for (int second = 0; second < 90; second++) {
            for (int lost = 0; lost < 9; lost++) {
                holder.bid();
            }
            Bid bid = holder.bid();
            holder.renew();
            story.pass(1_000, holder);
            if (second == 20) {
                strays.forEach(stray -> story.win(stray, 1));
            } else if (second > 20) {
                story.win(bid, 1);
            }
        }

        assertThat(story.book().winTimes().slow().share(story.books.state().timeline()))
                .isBetween(0.001, 0.05);
    }
}
