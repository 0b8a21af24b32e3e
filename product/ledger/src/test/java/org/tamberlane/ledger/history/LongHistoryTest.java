package org.tamberlane.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Segments;

/**
 * One replica's books and real history files, in virtual time. Every budget changes every hour, every campaign wins
 * every day, and there is a snapshot each day and a restart every fiftieth. {@code tamberlane.history-campaigns} and
 * {@code tamberlane.history-days} set the size.
 */
@Tag("slow")
class LongHistoryTest {
    private static final int CAMPAIGNS = Integer.getInteger("tamberlane.history-campaigns", 20);
    private static final int DAYS = Integer.getInteger("tamberlane.history-days", 110);
    private static final int EDITS_A_DAY = Integer.getInteger("tamberlane.history-edits", 24);
    private static final LocalDate FIRST_DAY = LocalDate.parse("2027-01-04");
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long DOLLAR = 1_000_000_000;
    private static final int BATCH = 1_000;

    @TempDir
    private Path folder;

    private final List<PackedCampaign> campaigns =
            IntStream.range(0, CAMPAIGNS).mapToObj(LongHistoryTest::campaign).toList();
    private HistoryFiles files;
    private Books books;
    private long wallMillis = FIRST_DAY.toEpochDay() * 24 * HOUR_MILLIS;
    private long midnightNanos;

    @Test
    void heapAndDiskStayLevelAndTheLast92DaysCanBeRead() throws IOException {
        files = open();
        books = new Books(files);
        reportWallTime();
        long firstSnapshotBytes = 0;
        for (int day = 0; day < DAYS; day++) {
            live(day);
            Path snapshot = snapshot();
            firstSnapshotBytes = day == 2 ? Files.size(snapshot) : firstSnapshotBytes;
            assertThat(day < 2 || Files.size(snapshot) < firstSnapshotBytes * 1.1)
                    .isTrue();
            if (day % 50 == 49) {
                restart(snapshot);
                print(day + 1, snapshot);
            }
        }

        long stored = books.state().history().end() - files.blocks().segments().firstOffset();
        assertThat(stored).isLessThan(books.state().history().end() / DAYS * 96);
        LocalDate today = FIRST_DAY.plusDays(DAYS);
        for (int number = 0; number < CAMPAIGNS; number += 1 + CAMPAIGNS / 20) {
            checkLast92Days(history(number), today);
        }
        time(
                "92 days of one campaign's changes",
                () -> history(7).changes(FIRST_DAY, today).forEach(_ -> {}));
        timeForAll("one day, 90 days ago", history -> history.spend(today.minusDays(90)));
        timeForAll("92 days", history -> history.spend(FIRST_DAY, today));
        files.close();
    }

    private static void checkLast92Days(CampaignHistory history, LocalDate today) {
        List<DaySpend> days = history.spend(FIRST_DAY, today.minusDays(1));
        assertThat(days).hasSize(92).allSatisfy(day -> {
            long number = day.day().toEpochDay() - FIRST_DAY.toEpochDay();
            assertThat(day.budgetNanoUsd()).isEqualTo(budget(number, EDITS_A_DAY - 1));
            assertThat(day.totals().chargedNanoUsd()).isEqualTo(1 + number);
        });
        assertThat(history.changes(today.minusDays(92), today))
                .map(CampaignChange::version)
                .isEqualTo(Stream.iterate((DAYS - 92L) * EDITS_A_DAY + 1, version -> version + 1)
                        .limit(92L * EDITS_A_DAY)
                        .toList());
    }

    private void live(int day) {
        for (int hour = 0; hour < 24; hour++) {
            var budget = new Money(budget(day, hour));
            for (int first = 0; first < CAMPAIGNS && hour < EDITS_A_DAY; first += BATCH) {
                List<CampaignWrite> writes = campaigns.subList(first, Math.min(CAMPAIGNS, first + BATCH)).stream()
                        .map(each -> each.withOutline(each.outline().withDailyBudget(budget)))
                        .map(each -> new CampaignWrite(each, CampaignWrite.ANY_VERSION))
                        .toList();
                apply(List.of(new EditCommand.Edit("optimiser", writes)));
            }
            if (hour == 12) {
                win(day);
            }
            passAnHour();
        }
    }

    private void win(int day) {
        long stampMillis = books.state().timeline().ledgerMillis();
        long epoch = books.state().timeline().terms().epoch();
        int epochDay = (int) FIRST_DAY.plusDays(day).toEpochDay();
        List<Notice> wins = IntStream.range(0, CAMPAIGNS)
                .mapToObj(number -> new Bid(
                        0,
                        number,
                        1,
                        epochDay,
                        1,
                        0,
                        number,
                        stampMillis,
                        DOLLAR,
                        1_000_000,
                        0,
                        "default",
                        "c",
                        "r",
                        "1",
                        epoch,
                        Bid.NO_SOURCE))
                .map(bid -> new Notice(Notice.Kind.WIN, bid, 1 + day, 0))
                .toList();
        apply(List.of(new NoticeCommand.Settle("broker", new Notices(0, day, wins))));
    }

    private void passAnHour() {
        long start = books.state().timeline().ledgerMillis();
        List<Command> steps = new ArrayList<>();
        for (long millis = 0; millis < HOUR_MILLIS; millis += TimeCommand.Step.LONGEST_MILLIS) {
            steps.add(new TimeCommand.Step(start + millis, TimeCommand.Step.LONGEST_MILLIS));
        }
        apply(steps);
        wallMillis += HOUR_MILLIS;
        long startNanos = System.nanoTime();
        reportWallTime();
        midnightNanos = System.nanoTime() - startNanos;
    }

    private void reportWallTime() {
        apply(List.of(new TimeCommand.WallTime("a", wallMillis, List.of("a"))));
    }

    private void apply(List<Command> commands) {
        books.apply(commands, _ -> {});
        files.flush();
    }

    private Path snapshot() throws IOException {
        Path snapshot = folder.resolve("snapshot");
        try (OutputStream out = Files.newOutputStream(snapshot)) {
            books.capture().writeTo(out);
        }
        try (InputStream in = new BufferedInputStream(Files.newInputStream(snapshot))) {
            files.syncAndExpire(Books.check(in).firstStored());
        }
        return snapshot;
    }

    private void restart(Path snapshot) throws IOException {
        files.close();
        files = open();
        try (InputStream in = new BufferedInputStream(Files.newInputStream(snapshot))) {
            books = Books.read(in, files);
        }
        files.blocks().moveEnd(books.state().history().end(), BlockLog.Filling.SINGLY);
        files.blocks().awaitUsable();
    }

    private HistoryFiles open() throws IOException {
        return new HistoryFiles(new BlockLog(
                new Segments(folder.resolve("history"), Segments.HISTORY),
                _ -> Optional.empty(),
                Throwable::printStackTrace));
    }

    private CampaignHistory history(int number) {
        return books.reports().history("c" + number).orElseThrow();
    }

    private static PackedCampaign campaign(int number) {
        return PackedCampaign.of(CampaignJson.parse("""
                {"id": "c%d", "advertiser": "acme", "daily_budget": "1", "bid_cpm": "2.50", "creatives":
                 [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "<p>%s", "domain": "acme.example"}]}""".formatted(number, "a".repeat(1_000))));
    }

    private static long budget(long day, int hour) {
        return (100 + 24 * day + hour) * DOLLAR;
    }

    private void print(int day, Path snapshot) throws IOException {
        ManagementFactory.getMemoryMXBean().gc();
        try (Stream<Path> stored = Files.list(folder.resolve("history"))) {
            System.out.printf(
                    "day %d: heap %d MB, snapshot %d MB, history %d MB, midnight %d ms%n",
                    day,
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
                    Files.size(snapshot) >> 20,
                    stored.mapToLong(file -> file.toFile().length()).sum() >> 20,
                    midnightNanos / 1_000_000);
        }
    }

    private void timeForAll(String what, Consumer<CampaignHistory> read) {
        time(
                "every campaign, " + what,
                () -> books.reports()
                        .ids("", CAMPAIGNS)
                        .forEach(id -> read.accept(books.reports().history(id).orElseThrow())));
    }

    private static void time(String what, Runnable read) {
        long startNanos = System.nanoTime();
        read.run();
        System.out.printf("%s: %d ms%n", what, (System.nanoTime() - startNanos) / 1_000_000);
    }
}
