package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;

/** Midnights among cuts, zone edits, wrong clocks, outages and changes of window. {@code -Dhistories=N} runs more. */
class RandomHistoryTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("histories", 150));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyTimelyWinIsChargedAndAllOtherMoneyReturns(long seed) throws IOException {
        CampaignBook book = new RandomHistory(seed).play();

        assertThat(book.recentDays()).map(Day::heldNanoUsd).containsOnly(0L);
        assertThat(book.budget().lifetimeCommittedNanoUsd())
                .isEqualTo(book.budget().lifetimeChargedNanoUsd());
    }
}
