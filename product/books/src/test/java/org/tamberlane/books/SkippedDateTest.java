package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;

/** A backup of January 4 is restored on the 6th, and ten wins of the 5th come after the horizon. */
class SkippedDateTest {
    private static final long PAST_HORIZON = 4_500_000;

    private final Story story = new Story(6);
    private List<Bid> bids = List.of();

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-06", "2027-01-07"})
    void refusedWinsTakeItsBudgetOnceBeforeTodays(String today) {
        restore(Format.REVISION);
        story.confirm(today + "T13:00:00Z");
        story.pass(PAST_HORIZON);

        refuse(0, 4);
        story.restart();
        refuse(0, 10);

        assertRefused(4, 6);
    }

    @Test
    void earlierLogsKeepTheirRule() {
        restore(0);

        refuse(0, 10);

        assertRefused(10, 0);
    }

    @Test
    void aDateThatComesAfterAllLeavesOnlyWhatItDidNotSpend() {
        restore(Format.REVISION);
        refuse(0, 1);
        story.confirm("2027-01-05T13:00:00Z");
        Story.Holder holder = story.holder().want(6);
        Stream.generate(holder::bid).limit(6).forEach(bid -> story.win(bid, 1));
        assertThat(story.spend("2027-01-05").totals().chargedNanoUsd()).isEqualTo(6 * DOLLAR);
        story.confirm("2027-01-06T13:00:00Z");
        story.pass(PAST_HORIZON);

        refuse(1, 3);

        assertRefused(2, 1);
    }

    private void restore(int revision) {
        var lost = new Story(6);
        lost.confirm("2027-01-05T12:00:00Z");
        lost.put(Story.campaign(10));
        Story.Holder holder = lost.holder().want(10);
        bids = Stream.generate(holder::bid).limit(10).toList();

        story.apply(
                new EpochCommand.Restore(Instant.parse("2027-01-06T12:00:00Z").toEpochMilli(), 0, 7));
        story.wall("2027-01-06T12:00:00Z");
        story.apply(new TimeCommand.Step(story.books.state().timeline().ledgerMillis(), 1, false, true, revision));
        story.restart();
        story.pass(PAST_HORIZON);
    }

    private void refuse(int from, int to) {
        bids.subList(from, to).forEach(bid -> assertThat(story.win(bid, 1)).isEqualTo(Receipt.GONE));
    }

    private void assertRefused(long ofToday, long earlier) {
        assertThat(story.spend().refused().nanoUsd()).isEqualTo(ofToday * DOLLAR);
        assertThat(story.spend().refused().earlierNanoUsd()).isEqualTo(earlier * DOLLAR);
    }
}
