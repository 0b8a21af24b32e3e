package org.tamberlane.books.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFailIf;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.TimeCommand.Step;
import org.tamberlane.escrow.Terms;

/** A log that takes entries as a leader spaces them, and commits them in order. */
class LedgerClockTest {
    private record Entry(List<Step> steps, long proposedMillis, long dueMillis) {}

    private final LedgerClock clock = new LedgerClock(0);
    private final EntryFlow flow = new EntryFlow(0);
    private final Deque<Entry> inFlight = new ArrayDeque<>();
    private long nowMillis;
    private long ledgerMillis;

    /** The most by which ledger time has been behind the proposal of an entry that it was applied to. */
    private long mostLagMillis;

    private long lagMillis;

    @ParameterizedTest
    @ValueSource(longs = {100, 1_000, 1_400, 2_500, 3_500})
    void ledgerTimeKeepsUpOnceCommitsAreKnownToBeSlow(long commitMillis) {
        run(15_000, () -> commitMillis);
        long lagBefore = lagMillis;
        run(300_000, () -> commitMillis);

        assertThat(lagMillis - lagBefore).isLessThanOrEqualTo(Step.LONGEST_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {4_000, 4_500, 4_800})
    void itLosesOnlyItsFirstSecondsToCommitsOfOverFourSeconds(long commitMillis) {
        run(300_000, () -> commitMillis);

        assertThat(lagMillis).isLessThan(15_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_200, 2_500, 4_000, 9_000})
    void aTimeInWhichNoMajorityCommitsAnythingAddsNoMoreThanItsLength(long stallMillis) {
        run(15_000, () -> 100);
        long lagBefore = lagMillis;
        long endMillis = nowMillis + stallMillis;
        run(30_000, () -> Math.max(100, endMillis - nowMillis));

        assertThat(lagMillis - lagBefore).isLessThanOrEqualTo(stallMillis);
    }

    /** Expected to fail for stalls of over 2 s. Permits outlast them, so they are no outage. */
    @ParameterizedTest
    @ValueSource(longs = {1_200, 2_500, 3_500, 4_000})
    void itLosesOnlyItsFirstSecondsToStallsThatRecur(long stallMillis) {
        run(300_000, () -> Math.max(100, stallMillis - nowMillis % (stallMillis + 500)));

        expectToFailIf(stallMillis > 2_000, () -> assertThat(lagMillis).isLessThan(15_000));
    }

    @Test
    void itNearlyKeepsUpWithCommitsThatAreSlowNowAndThen() {
        var random = new SplittableRandom(1);
        run(300_000, () -> random.nextInt(10) == 0 ? random.nextLong(1_500) : 100);

        assertThat(lagMillis).isLessThan(5_000);
    }

    @ParameterizedTest
    @CsvSource({"100, 1500", "1400, 3500"})
    void anOutageCountsForAtMostTwoStepsAfterTheLastCommit(long commitMillis, long mostMillis) {
        run(15_000, () -> commitMillis);
        long lagBefore = lagMillis;
        long endMillis = nowMillis + 60_000;
        run(70_000, () -> Math.max(commitMillis, endMillis - nowMillis));

        assertThat(lagMillis - lagBefore).isGreaterThan(60_000 - mostMillis);
    }

    @Test
    void timeThatWasDroppedIsNeverMadeUp() {
        var random = new SplittableRandom(2);
        for (int spell = 0; spell < 2_000; spell++) {
            long longest = random.nextLong(1, 8_000);
            nowMillis += random.nextInt(5) == 0 ? random.nextLong(6_000) : 0;
            run(random.nextLong(10_000), () -> random.nextLong(longest));
        }
        assertThat(ledgerMillis).isBetween(nowMillis / 4, nowMillis);
    }

    private void run(long millis, LongSupplier commitMillis) {
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis += 20) {
            long nowNanos = nowMillis * Terms.NANOS_PER_MILLI;
            flow.tick(nowNanos);
            while (!inFlight.isEmpty() && inFlight.element().dueMillis <= nowMillis) {
                apply(inFlight.remove());
                flow.completed(nowNanos);
            }
            if (flow.isDue(nowNanos)) {
                flow.proposed(0, false, nowNanos);
                List<Step> steps = clock.steps(ledgerMillis, 1, nowNanos);
                inFlight.add(new Entry(steps, nowMillis, nowMillis + commitMillis.getAsLong()));
            }
        }
    }

    private void apply(Entry entry) {
        for (Step step : entry.steps) {
            assertThat(step.byMillis()).isLessThanOrEqualTo(Step.LONGEST_MILLIS);
            ledgerMillis += step.fromMillis() == ledgerMillis ? step.byMillis() : 0;
        }
        lagMillis = entry.proposedMillis - ledgerMillis;
        mostLagMillis = Math.max(mostLagMillis, lagMillis);
        assertThat(mostLagMillis - lagMillis)
                .as("how far ledger time has gained on the permits of an earlier entry")
                .isLessThanOrEqualTo(Step.LONGEST_MILLIS);
    }
}
