package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.tamberlane.books.Story.DOLLAR;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.books.pacing.WinRates;

class PlanTest {
    private static final long DAY = 86_400_000;
    private static final long MONDAY = Instant.parse("2027-03-01T00:00:00Z").toEpochMilli();
    private static final long HOLD = 322_000;

    @Test
    void noBidIsPlannedWhoseAdMayBeShownInAnExcludedHour() {
        long end = MONDAY + 86_400_000;
        var schedule = new BiddingHours.Schedule(MONDAY, end, end, ZoneOffset.UTC.getRules(), List.of(0, 1, 2, 4, 5));
        assertThat(new BiddingHours(schedule.delayedBy(7_200, Long.MAX_VALUE)).millisLeftAt(MONDAY))
                .isEqualTo(3_600_000);
    }

    @Test
    void theLessItWinsTheEarlierItSpends() {
        assertThat(day(1).shareSpentBy(MONDAY + DAY)).isEqualTo(1);
        assertThat(day(0.05).shareSpentBy(MONDAY + DAY)).isGreaterThan(0.99);
        assertThat(day(0.02).shareSpentBy(MONDAY + DAY)).isGreaterThan(0.985);
        assertThat(day(0.01).shareSpentBy(MONDAY + DAY)).isGreaterThan(0.93);
        assertThat(List.of(day(1), day(0.1), day(0.05), day(0.02)))
                .map(plan -> plan.shareSpentBy(MONDAY + DAY / 2))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 0.3, 0.6, 0.9})
    void aDayThatWinsOftenGivesUpLittle(double won) {
        assertThat(day(won).shareSpentBy(MONDAY + DAY)).isGreaterThan(0.999);
        assertThat(IntStream.range(0, 96).mapToLong(quarter -> MONDAY + quarter * DAY / 96))
                .allMatch(time -> day(won).shareSpentBy(time) < day(1).shareSpentBy(time) + 0.06);
    }

    @Test
    void itsRestGivesUpAsLittleButAShortPlanDoesNotHurryForThat() {
        long end = MONDAY + DAY;
        long from = end - 7_200_000;
        var hours = new BiddingHours(new BiddingHours.Schedule(MONDAY, end, end, ZoneOffset.UTC.getRules(), List.of()));
        var rates = new WinRates(0.5, 1, 2_000);
        var rest = new Plan(hours, new Plan.Basis(from, 0, DOLLAR, Long.MAX_VALUE, rates, 300_000, MONDAY));
        var brief = new Plan(hours, new Plan.Basis(from, 0, DOLLAR, Long.MAX_VALUE, rates, 300_000));
        assertThat(rest.shareSpentBy(end)).isGreaterThan(0.999);
        assertThat(brief.shareSpentBy(end)).isBetween(0.995, 0.997);
        assertThat(day(0.05).shareSpentBy(end)).isBetween(0.995, 0.997);
    }

    /** Six minutes are just over one hold, so a tail would spend a quarter in the first 40 s, to gain 0.4%. */
    @Test
    void aFewLostBidsStartNoRush() {
        long end = MONDAY + 360_000;
        var hours = new BiddingHours(new BiddingHours.Schedule(MONDAY, end, end, ZoneOffset.UTC.getRules(), List.of()));
        var plan = new Plan(
                hours, new Plan.Basis(MONDAY, 0, DOLLAR, Long.MAX_VALUE, new WinRates(0.99, 1, 2_000), 300_000));
        assertThat(plan.shareSpentBy(MONDAY + 36_000)).isBetween(0.09, 0.11);
        assertThat(plan.shareSpentBy(end)).isGreaterThan(0.99);
    }

    @Test
    void aFlightGivesEachBiddingDayItsShareOfWhatIsLeft() {
        assertThat(today(3_000, 27, List.of())).isCloseTo(3_000 * DOLLAR / 27, withinPercentage(0.01));
        assertThat(today(3_000, 10, List.of())).isCloseTo(300 * DOLLAR, withinPercentage(0.01));
        assertThat(today(3_000, 2, List.of())).as("the daily budget").isEqualTo(500 * DOLLAR);
        List<Integer> weekdays = IntStream.range(0, 5 * 24).boxed().toList();
        assertThat(today(3_000, 28, weekdays)).isCloseTo(150 * DOLLAR, withinPercentage(0.01));
    }

    @Test
    void everyPlanRisesAndLeavesRoomForItsLostBids() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 500; i++) {
            long from = MONDAY + random.nextLong(DAY);
            long end = Math.min(MONDAY + DAY, from + (long) Math.exp(random.nextDouble(10, 19)));
            double won = Math.min(1, Math.exp(random.nextDouble(-6, 0.5)));
            var hours =
                    new BiddingHours(new BiddingHours.Schedule(MONDAY, end, end, ZoneOffset.UTC.getRules(), List.of()));
            var plan = new Plan(
                    hours, new Plan.Basis(from, 0, DOLLAR, Long.MAX_VALUE, new WinRates(won, 1, 2_000), 300_000));
            double before = 0;
            for (long time = from; time <= end; time += (end - from) / 200) {
                double spent = plan.shareSpentBy(time);
                double held = (spent - plan.shareSpentBy(time - HOLD)) * (1 - won) / won;
                assertThat(spent).as("plan %d", i).isBetween(before - 1e-9, 1 + 1e-9);
                assertThat(spent + held).as("plan %d", i).isLessThan(1.15);
                before = spent;
            }
        }
    }

    private static Plan day(double won) {
        return plan(1, List.of(), Long.MAX_VALUE, won);
    }

    private static long today(long totalDollars, int days, List<Integer> hoursOfWeek) {
        return plan(days, hoursOfWeek, totalDollars * DOLLAR, 1).plannedNanoUsd(MONDAY + DAY);
    }

    private static Plan plan(int days, List<Integer> hoursOfWeek, long totalNanoUsd, double won) {
        var schedule = new BiddingHours.Schedule(
                MONDAY, MONDAY + DAY, MONDAY + days * DAY, ZoneOffset.UTC.getRules(), hoursOfWeek);
        return new Plan(
                new BiddingHours(schedule),
                new Plan.Basis(MONDAY, 0, 500 * DOLLAR, totalNanoUsd, new WinRates(won, 1, 2_000), 300_000));
    }
}
