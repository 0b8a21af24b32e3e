package org.tamberlane.books;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.books.Story.campaign;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.history.HistoryLog;
import org.tamberlane.books.report.DaySpend;

class HistoryTest {
    private static final LocalDate FIRST_DAY = LocalDate.parse("2027-01-04");

    private final Story story = new Story(10);
    private LocalDate today = FIRST_DAY;
    private int reads;

    @Test
    void theBooksDoNotGrowWithTheirHistory() {
        int early = 0;
        for (int day = 0; day < 90; day++) {
            for (int hour = 0; hour < 24; hour++) {
                story.put(campaign(11 + hour));
            }
            story.win(story.holder().want(1).bid(), 0.5);
            nextDay(1);
            early = day == 5 ? Story.bytes(story.books.capture()).length : early;
        }

        // Beside the totals of three more months.
        assertThat(Story.bytes(story.books.capture()).length).isLessThan(early + 100 + 3 * 60);
        assertThat(changes(LocalDate.MIN, LocalDate.MAX)).hasSize(1 + 90 * 24);
    }

    @Test
    void anyRangeOfDatesIsThatPartOfTheWhole() {
        var random = new SplittableRandom(1);
        List<Long> budgets = new ArrayList<>();
        for (long budget = 10; budgets.size() < 85; ) {
            for (int left = random.nextInt(4); left > 0; left--) {
                story.put(campaign(++budget));
            }
            int days = random.nextInt(8) == 0 ? 5 : 1;
            budgets.addAll(Collections.nCopies(days, budget * DOLLAR));
            nextDay(days);
        }
        List<DaySpend> days = story.history().spend(FIRST_DAY, today.minusDays(1));
        List<CampaignChange> changes = changes(LocalDate.MIN, LocalDate.MAX);
        assertThat(days).map(DaySpend::budgetNanoUsd).isEqualTo(budgets);

        for (int trial = 0; trial < 500; trial++) {
            LocalDate from = FIRST_DAY.plusDays(random.nextInt(-3, 70));
            LocalDate to = from.plusDays(random.nextInt(14));
            assertThat(story.history().spend(from, to))
                    .isEqualTo(days.stream()
                            .filter(day -> isBetween(day.day(), from, to))
                            .toList());
            assertThat(changes(from, to))
                    .isEqualTo(changes.stream()
                            .filter(change -> isBetween(change.day(), from, to))
                            .toList());
        }
    }

    @Test
    void anOldDayIsFoundInAFewReadsAndTheBooksThemselvesReadNothing() throws IOException {
        HistoryLog counting = new HistoryLog() {
            @Override
            public void append(long address, byte[] record) {
                story.history.append(address, record);
            }

            @Override
            public byte[] read(long address) {
                reads++;
                return story.history.read(address);
            }
        };
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())), counting);
        for (int day = 0; day < 90; day++) {
            story.put(campaign(11 + day));
            nextDay(1);
        }
        CampaignHistory history = story.history();
        assertThat(reads).isZero();

        assertThat(history.spend(FIRST_DAY.plusDays(1))).isPresent();
        assertThat(reads).isBetween(1, 25);
    }

    @Test
    void onlyTheLedgersOwnStepsMakeHistoryExpire() {
        story.put(campaign(11));
        nextDay(1);
        story.put(campaign(12));
        nextDay(1_000);
        story.apply(new EpochCommand.Restore(story.books.reports().wallMillis() + 1_000 * 86_400_000L, 7));
        nextDay(1);

        assertThat(story.books.state().history().firstStored()).isZero();
        assertThat(versions()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void aChangeOfBudgetIsKeptFor92DaysAfterItWasReplaced() {
        story.put(campaign(11));
        runFor(95);
        assertThat(versions()).containsExactly(2L);

        nextDay(1);
        story.put(campaign(12));
        runFor(92);
        assertThat(versions()).containsExactly(2L, 3L);
        runFor(3);
        assertThat(versions()).containsExactly(3L);
    }

    /**
     * Each release wrote its snapshot after 110 days of random budgets, wins and outages, and ten lost budgets of $1
     * billion, after which it could not read it. The text is what both reported. Never make them again.
     */
    @ParameterizedTest
    @ValueSource(strings = {"6ab5048", "f5b803d"})
    void aReleasedHistoryMigratesWholeThoughItsTotalsHadOverflowed(String release) throws IOException {
        try (InputStream snapshot = getClass().getResourceAsStream("/books/history-of-" + release + ".snapshot");
                InputStream reported = getClass().getResourceAsStream("/books/history-as-released.txt")) {
            // This build may take a snapshot of its own before the first entry of its format.
            story.books = Books.read(
                    new ByteArrayInputStream(Story.bytes(Books.read(snapshot).capture())));
            story.books.apply(List.of(), _ -> {});

            List<String> lines = new ArrayList<>();
            story.history().spend(FIRST_DAY, LocalDate.parse("2100-01-01")).forEach(day -> lines.add(line(day)));
            changes(LocalDate.MIN, LocalDate.MAX).forEach(change -> lines.add(line(change)));
            assertThat(lines)
                    .isEqualTo(
                            new String(reported.readAllBytes(), UTF_8).lines().toList());
        }
    }

    private static String line(DaySpend day) {
        return day.day() + " " + day.budgetNanoUsd() + " " + day.isFinal()
                + day.totalsByExchange().entrySet().stream()
                        .map(each -> " %s %s %s %s"
                                .formatted(
                                        each.getKey(),
                                        each.getValue().chargedNanoUsd(),
                                        each.getValue().aboveBidNanoUsd(),
                                        each.getValue().wins()))
                        .collect(Collectors.joining());
    }

    private static String line(CampaignChange change) {
        return "%s %s %s %s %s %s"
                .formatted(
                        change.version(),
                        change.actor(),
                        change.wallMillis(),
                        change.day(),
                        change.budgets().dailyNanoUsd(),
                        change.budgets().totalNanoUsd());
    }

    /** Lets the day become final, which takes much less than a day of ledger time. */
    private void nextDay(int days) {
        story.pass(3_700_000);
        today = today.plusDays(days);
        story.wall(today + "T00:00:01Z");
    }

    private void runFor(int days) {
        for (int day = 0; day < days; day++) {
            long start = story.books.state().timeline().ledgerMillis();
            List<Command> steps = new ArrayList<>();
            for (long millis = 0; millis < 86_400_000; millis += 1_000) {
                steps.add(new TimeCommand.Step(start + millis, 1_000));
            }
            story.books.apply(steps, _ -> {});
        }
    }

    private List<CampaignChange> changes(LocalDate from, LocalDate to) {
        return StreamSupport.stream(story.history().changes(from, to).spliterator(), false)
                .toList();
    }

    private List<Long> versions() {
        return changes(LocalDate.MIN, LocalDate.MAX).stream()
                .map(CampaignChange::version)
                .toList();
    }

    private static boolean isBetween(LocalDate date, LocalDate from, LocalDate to) {
        return !date.isBefore(from) && !date.isAfter(to);
    }
}
