package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.tamberlane.books.Story.DOLLAR;

import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.pacing.AwaitedWins;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.wire.Format;

/** What the pacer is told of slow wins. There are ten bids a second, and each reserves a dollar. */
class WinEstimatorTest {
    private final Queue<Bid> waiting = new ArrayDeque<>();

    @ParameterizedTest
    @CsvSource({"1, 1", "10, 1", "1, 2", "10, 2"})
    void theShareThatWinsIsFoundHoweverManyAnImpressionCountsAs(int multiplier, int bidsPerWin) {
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

        AwaitedWins awaited = winAfterAMinute(story, story.holder().want(10_000), 150, bidsPerWin);

        assertThat(awaited.share()).isCloseTo(1.0 / bidsPerWin, within(0.1));
        assertThat(awaited.unheardNanoUsd() / DOLLAR).isBetween(0.9 * waiting.size(), 1.25 * waiting.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {6, Format.NEWEST})
    void aReplicaThatHasReadASnapshotStillAwaitsTheOpenBidsWins(int format) {
        var story = new Story(10_000, format);
        Story.Holder holder = story.holder().want(10_000);
        winAfterAMinute(story, holder, 100, 2);
        story.restart();

        for (int seconds : new int[] {1, 30, 30}) {
            assertThat(winAfterAMinute(story, holder, seconds, 2).unheardNanoUsd() / DOLLAR)
                    .isGreaterThan(0.9 * waiting.size());
        }
        assertThat(winAfterAMinute(story, holder, 90, 2).share()).isCloseTo(0.5, within(0.1));
    }

    @Test
    void winsThatUseTheirLongWindowAreAwaited() {
        var story = new Story(10_000);
        Story.Holder holder = story.holder(3_600).want(10_000);
        for (int second = 0; second < 1_500; second++) {
            waiting.add(holder.bid());
            holder.renew();
            story.pass(1_000, holder);
            if (waiting.size() > 600) {
                story.win(waiting.remove(), 1);
            }
        }

        assertThat(story.books.estimator().awaited(story.book()).unheardNanoUsd() / DOLLAR)
                .isGreaterThan(0.9 * waiting.size());
    }

    /** One bid in ten wins at once, but for the first few, whose wins come together after 100 s. Until more bids have passed that age, they could be the first of many. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 10})
    void aFewLateWinsDoNotMakeEveryBidCountAsWon(int lateWins) {
        var story = new Story(10_000);
        Story.Holder holder = story.holder().want(10_000);
        List<Bid> late = new ArrayList<>();
        for (int second = 0; second < 150; second++) {
            Bid winner = holder.bid();
            for (int lost = 0; lost < 9; lost++) {
                holder.bid();
            }
            holder.renew();
            story.pass(1_000, holder);
            if (second < lateWins) {
                late.add(winner);
            } else {
                story.win(winner, 1);
            }
            if (second == 100) {
                late.forEach(bid -> story.win(bid, 1));
            }
        }

        assertThat(story.books.estimator().awaited(story.book()).share()).isBetween(0.1, 0.2);
    }

    private AwaitedWins winAfterAMinute(Story story, Story.Holder holder, int seconds, int bidsPerWin) {
        for (int second = 0; second < seconds; second++) {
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
        return story.books.estimator().awaited(story.book());
    }
}
