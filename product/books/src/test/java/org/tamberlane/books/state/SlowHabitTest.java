package org.tamberlane.books.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowHabitTest {
    private final SlowHabit habit = new SlowHabit();

    @Test
    void aBurstIsNotExcusedWithoutEarlierPromptWins() {
        habit.notePromptWin(100_000);
        assertThat(isExcused(80, 100)).isFalse();
    }

    @Test
    void severalSpoolsOfOneFaultAreAllExcused() {
        winPromptly(100, 0);
        assertThat(isExcused(50, 100)).isTrue();
        assertThat(isExcused(55, 110)).isTrue();
        assertThat(habit.wins()).isZero();
    }

    @Test
    void aSecondBurstWithNewerBidsShowsAHabitForTenMinutes() {
        winPromptly(10_000, 0);
        assertThat(isExcused(80, 100)).isTrue();
        assertThat(isExcused(110, 130)).isFalse();
        assertThat(habit.wins()).isEqualTo(40);
        assertThat(habit.isPrompt(700_000)).isFalse();
        assertThat(isExcused(780, 800)).isTrue();
    }

    @Test
    void aBusyCampaignsStraysShowNoHabit() {
        winPromptly(10_000, 0);
        for (int second = 20; second < 30; second++) {
            habit.noteSlowWin(1_000L * (second - 15), 1_000L * second);
            winPromptly(100, second);
        }
        habit.takeExcusedBurst(50_000);
        assertThat(isExcused(80, 100)).isTrue();
    }

    private void winPromptly(int wins, int second) {
        for (int i = 0; i < wins; i++) {
            habit.notePromptWin(1_000L * second);
        }
    }

    /** Twenty wins come at once. */
    private boolean isExcused(int bidSecond, int second) {
        for (int i = 0; i < 20; i++) {
            habit.noteSlowWin(1_000L * bidSecond, 1_000L * second);
        }
        return habit.takeExcusedBurst(1_000L * (second + 3));
    }
}
