package org.tamberlane.books;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.escrow.message.Notice.Kind.UNPRICED_WIN;
import static org.tamberlane.escrow.message.Notice.Kind.WIN;
import static org.tamberlane.escrow.message.Notice.Kind.WIN_WITHOUT_MULTIPLIER;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/**
 * Each bid gets some of the notices that an exchange can send, all taken within the horizon. They reach the books in any
 * order and at any time, among changes of the settings, restarts, midnights, an upgrade and the loss of the win log.
 */
class AnyOrderTest {
    private static final int BIDS = 20;
    private static final LocalDate FIRST_DAY = LocalDate.parse("2027-01-04");

    private final List<Notice> waiting = new ArrayList<>();
    private final Map<Bid, Long> billed = new HashMap<>();
    private final Map<LocalDate, DaySpend> finalDays = new HashMap<>();
    private LocalDate today = FIRST_DAY;
    private long horizonSeconds = 3_600;

    static IntStream seeds() {
        return IntStream.range(0, 150);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatIsBilledIsChargedOrWrittenOffOnce(int seed) {
        var random = new Random(seed * 7_919L);
        boolean midnights = random.nextBoolean();
        var story = new Story(1_000, random.nextBoolean() ? Format.KEPT_FOR_CORRECTIONS : Format.LASTING_WINS);
        var spool = new Spool(story);
        bid(story, random);
        for (int early = random.nextInt(waiting.size()); early > 0; early--) {
            spool.forward(waiting.removeLast());
        }
        story.upgrade();
        story.pass(1_000);

        for (int rounds = 2; !waiting.isEmpty(); ) {
            switch (random.nextInt(20)) {
                case 0, 1 -> story.pass(random.nextLong(400_000));
                case 2 -> story.pass(random.nextLong(4_000_000));
                case 3 -> spool.expireWinLog();
                case 4 -> story.restart();
                case 5 -> configure(story, random);
                case 6 -> {
                    today = today.plusDays(midnights ? 1 : 0);
                    story.wall(today + "T12:00:00Z");
                }
                case 7 -> {
                    if (rounds-- > 0) {
                        bid(story, random);
                    }
                }
                default -> assertThat(spool.forward(waiting.removeLast())).containsExactly(Receipt.SAVED);
            }
            for (DaySpend day : story.history().spend(FIRST_DAY, today)) {
                if (day.isFinal() || finalDays.containsKey(day.day())) {
                    assertThat(finalDays.computeIfAbsent(day.day(), _ -> day)).isEqualTo(day);
                }
            }
        }

        billed.forEach((bid, cost) -> checkWin(story, bid, cost));
        for (DaySpend day : story.history().spend(FIRST_DAY, today)) {
            assertThat(day.totals())
                    .isEqualTo(sum(story.wins.stream()
                            .filter(row -> row.day().equals(day.day()))
                            .toList()));
        }
        assertThat(story.book().budget().lifetimeChargedNanoUsd())
                .isEqualTo(sum(story.wins).chargedNanoUsd());
    }

    private static void checkWin(Story story, Bid bid, long cost) {
        List<WinRow> rows =
                story.wins.stream().filter(row -> row.bid().equals(bid)).toList();
        Totals totals = sum(rows);
        assertThat(totals.wins()).isOne();
        assertThat(totals.chargedNanoUsd() + totals.writtenOffNanoUsd().longValueExact())
                .isEqualTo(cost);
        assertThat(totals.aboveBidNanoUsd()).isEqualTo(Math.max(0, cost - DOLLAR));
        boolean onItsDay = rows.stream().allMatch(row -> row.recorded().day() == bid.day());
        long price = Math.min(cost, DOLLAR);
        assertThat(totals.chargedNanoUsd()).isBetween(onItsDay ? price : 0, price);
    }

    private static Totals sum(List<WinRow> rows) {
        return rows.stream().map(WinRow::totals).reduce(Totals.NONE, Totals::plus);
    }

    private void configure(Story story, Random random) {
        long windowSeconds = 10L + random.nextInt(300);
        horizonSeconds = windowSeconds + 1 + random.nextInt(random.nextBoolean() ? 60 : 4_000);
        story.apply(new TimeCommand.Configure(
                new BooksSettings(ofSeconds(windowSeconds), ofSeconds(horizonSeconds), 0, ofDays(1))));
        story.pass(10_000);
    }

    private void bid(Story story, Random random) {
        Story.Holder holder = story.holder().want(BIDS);
        for (int i = 0; i < BIDS; i++) {
            Bid bid = holder.bid();
            long withoutMultiplier = DOLLAR / 4 * (1 + random.nextInt(5));
            // From the one that says the least to the one that says the most, which is what the exchange bills.
            List<Notice> possible = List.of(
                    new Notice(UNPRICED_WIN, bid, DOLLAR, 0),
                    new Notice(WIN_WITHOUT_MULTIPLIER, bid, 0, 0),
                    new Notice(WIN_WITHOUT_MULTIPLIER, bid, withoutMultiplier, 0),
                    new Notice(
                            WIN,
                            bid,
                            random.nextBoolean() ? withoutMultiplier : DOLLAR / 4 * (1 + random.nextInt(5)),
                            0));
            for (Notice notice : possible) {
                for (int copies = random.nextInt(4) - 1; copies > 0; copies--) {
                    waiting.add(notice.in(
                            new TakenBy(7, bid.stampMillis() + random.nextLong(horizonSeconds * 1_000), true)));
                    billed.put(bid, notice.costNanoUsd());
                }
            }
        }
        holder.renew();
        Collections.shuffle(waiting, random);
    }
}
