package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.wire.Format;

/** Entries commit, but only the leader's own clock reports reach it. */
class UnheardClocksTest {
    private static final List<String> LEADER = List.of("a");

    private Story story = new Story(10);
    private Instant now = Instant.parse("2027-01-04T23:59:30Z");

    @Test
    void theDateMovesOnAndIsNeverAhead() {
        run(1, Story.REPLICAS);
        for (int second = 0; second < 60; second++) {
            run(1, LEADER);
            story.restart();
            assertThat(lagMillis()).isBetween(0L, 4_000L);
            assertThat(isStopped()).isFalse();
        }
        assertThat(story.spend().day()).isEqualTo("2027-01-05");

        run(1, Story.REPLICAS);
        assertThat(lagMillis()).isZero();
    }

    @Test
    void lateStepsDoNotCountTheTimeTwice() {
        run(1, Story.REPLICAS);
        Instant reported = now;

        run(5, List.of());

        assertThat(story.books.reports().wallMillis()).isEqualTo(reported.toEpochMilli());
    }

    @Test
    void afterAnOutageTooBiddingWaitsForAMajority() {
        run(1, Story.REPLICAS);
        run(5, LEADER);
        now = now.plusSeconds(600);

        run(1, LEADER);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        assertThat(isStopped()).isTrue();

        run(1, Story.REPLICAS);
        assertThat(lagMillis()).isZero();
        assertThat(isStopped()).isFalse();
    }

    @Test
    void aDateThatBeginsInTheDoubtMayHaveEndedTooAndKeepsTheOldBudget() {
        run(1, Story.REPLICAS);
        run(5, LEADER);
        now = now.plusSeconds(86_400 + 600);
        run(1, LEADER);
        story.put(Story.campaign(20));
        run(40, LEADER);
        assertThat(story.spend().day()).isEqualTo("2027-01-05");
        run(1, Story.REPLICAS);

        assertThat(story.spend("2027-01-05").budgetNanoUsd()).isEqualTo(10 * Story.DOLLAR);
        assertThat(story.spend("2027-01-06").budgetNanoUsd()).isEqualTo(20 * Story.DOLLAR);
    }

    @Test
    void beforeTheUpgradeTheTimeStandsStillAndBiddingWaits() {
        story = new Story(10, Format.REVISIONS - 1);
        run(1, Story.REPLICAS);

        run(9, LEADER);

        assertThat(lagMillis()).isEqualTo(9_000);
        assertThat(isStopped()).isTrue();
    }

    private void run(int seconds, List<String> heard) {
        for (int second = 0; second < seconds; second++) {
            now = now.plusSeconds(1);
            story.apply(new TimeCommand.Step(
                    story.books.state().timeline().ledgerMillis(), 1_000, false, true, Format.REVISION));
            heard.forEach(replica -> story.wall(replica, now.toString()));
        }
    }

    private long lagMillis() {
        return now.toEpochMilli() - story.books.reports().wallMillis();
    }

    private boolean isStopped() {
        return ((Reply) story.holder().renew()).stops().everything();
    }
}
