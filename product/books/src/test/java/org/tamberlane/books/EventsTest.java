package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.history.MonthlyTotals;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Events;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.state.CountedEvents;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

class EventsTest {
    private static final long NOON = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
    private static final long HOUR = 3_600_000;

    private Story story = new Story(10);

    @Test
    void aBidCountsOneClickAndEachRefOnceWithItsFirstValue() {
        ShownBid bid = shown(1, NOON);
        for (int dollars = 1; dollars <= 3; dollars++) {
            for (Notice event : List.of(
                    bid.click(), bid.conversion(7, dollars * DOLLAR), bid.conversion(8, 10L * dollars * DOLLAR))) {
                assertThat(story.notify(event)).isEqualTo(Receipt.SAVED);
            }
            story.restart();
        }
        story.notify(shown(2, NOON).conversion(7, 0));
        assertThat(story.spend().totals()).isEqualTo(Totals.NONE.with(events(1, 3, 11)));

        var out = new WireWriter();
        WinRows.write(out, story.wins, Format.NEWEST);
        assertThat(WinRows.read(new WireReader(out.toBytes()))).isEqualTo(story.wins);
        assertThat(story.wins.stream().map(WinRow::totals).reduce(Totals::plus))
                .hasValue(story.spend().totals());
    }

    @Test
    void anEleventhIsRefusedAndCountsNothingAndNoValueOverflows() {
        for (int ref = 0; ref < 12; ref++) {
            assertThat(story.notify(shown(1, NOON).conversion(ref, 1_000_000_000 * DOLLAR)))
                    .isEqualTo(ref < 10 ? Receipt.SAVED : Receipt.TOO_MANY);
        }
        assertThat(story.notify(shown(1, NOON).conversion(9, 0))).isEqualTo(Receipt.SAVED);
        story.restart();
        assertThat(story.spend().totals().events()).isEqualTo(events(0, 10, 10_000_000_000L));
    }

    @Test
    void anEventCountsOnTheDayOfItsArrivalAndOnlyWithinItsWindow() {
        story.notify(shown(1, NOON).click());
        story.confirm("2027-01-05T11:59:00Z");
        assertThat(story.notify(shown(2, NOON).click())).isEqualTo(Receipt.SAVED);
        story.confirm("2027-01-05T12:01:00Z");
        assertThat(story.notify(shown(3, NOON).click())).isEqualTo(Receipt.GONE);
        story.confirm("2027-02-03T11:59:00Z");
        assertThat(story.notify(shown(1, NOON).conversion(0, DOLLAR))).isEqualTo(Receipt.SAVED);
        story.confirm("2027-02-03T12:01:00Z");
        assertThat(story.notify(shown(2, NOON).conversion(0, DOLLAR))).isEqualTo(Receipt.GONE);
        story.confirm("2027-02-04T12:00:00Z");
        story.pass(2 * HOUR);
        story.confirm("2027-02-05T12:00:00Z");
        story.restart();

        assertThat(Stream.of("2027-01-04", "2027-01-05", "2027-02-03").map(story::spend))
                .allMatch(DaySpend::isFinal)
                .map(day -> day.totals().events())
                .containsExactly(events(1, 0, 0), events(1, 0, 0), events(0, 1, 1));
        assertThat(story.books.state().months().matching(_ -> true).stream()
                        .flatMap(MonthlyTotals.Packed::rows)
                        .filter(row -> !row.key().isExchange())
                        .map(row -> row.uncharged().events()))
                .containsExactly(events(2, 0, 0), events(0, 1, 1));
    }

    @Test
    void aFalseDateMakesItForgetNoRepeat() {
        story.notify(shown(1, NOON).click());
        story.confirm("2028-01-04T12:00:00Z");
        story.pass(10_000);
        story.confirm("2027-01-04T12:01:00Z");
        assertThat(story.notify(shown(1, NOON).click())).isEqualTo(Receipt.SAVED);
        assertThat(story.notify(shown(2, NOON).click())).isEqualTo(Receipt.SAVED);
        assertThat(story.spend().totals().events()).isEqualTo(events(2, 0, 0));
    }

    @Test
    void fullBooksRefuseOnlyWhatIsNewAndHaveRoomAgainOnceItsBidsAreOld() {
        story.apply(new TimeCommand.Configure(new BooksSettings(300_000, 3_600_000, 92, 64, 0)));
        long old = NOON - 24 * HOUR + 60_000;
        int room = (int) (CountedEvents.MOST_CLICKS / 64);
        story.apply(new NoticeCommand.Settle(
                "broker",
                new Notices(
                        0,
                        1,
                        IntStream.range(0, room)
                                .mapToObj(number -> shown(number, old).click())
                                .toList())));

        assertThat(story.notify(shown(room, NOON).click())).isEqualTo(Receipt.FULL);
        assertThat(story.notify(shown(0, old).click())).isEqualTo(Receipt.SAVED);
        assertThat(story.notify(shown(room, NOON).conversion(0, 0))).isEqualTo(Receipt.SAVED);
        story.confirm("2027-01-04T13:00:00Z");
        story.pass(HOUR);
        assertThat(story.notify(shown(room, NOON).click())).isEqualTo(Receipt.SAVED);

        story.confirm("2027-01-04T12:00:00Z");
        assertThat(story.notify(shown(0, old).click()))
                .as("it can no longer be told from a repeat")
                .isEqualTo(Receipt.GONE);
        assertThat(story.spend().totals().events()).isEqualTo(events(room + 1L, 1, 0));
    }

    @Test
    void whileTheTimeIsAwaitedANewEventIsLeftWithItsSender() {
        story.notify(shown(1, NOON).click());
        long nextDay = NOON + 15 * HOUR;
        for (String replica : Story.REPLICAS) {
            story.apply(new TimeCommand.WallTime(replica, new ClockReading(nextDay, 2, 0), 0, Story.REPLICAS, null));
        }
        List<Notice> sent = List.of(shown(2, NOON).click(), shown(2, NOON).conversion(0, DOLLAR));

        assertThat(sent).map(story::notify).containsOnly(Receipt.FULL);
        assertThat(story.notify(shown(1, NOON).click())).isEqualTo(Receipt.SAVED);

        story.apply(new TimeCommand.ConfirmTime(nextDay));
        assertThat(sent).map(story::notify).containsOnly(Receipt.SAVED);
        assertThat(story.spend("2027-01-04").totals().events()).isEqualTo(events(1, 0, 0));
        assertThat(story.spend("2027-01-05").totals().events()).isEqualTo(events(1, 1, 1));
    }

    @Test
    void afterARestoreAllMayBeSentAgain() throws IOException {
        List<Notice> sent =
                List.of(shown(1, NOON).conversion(0, DOLLAR), shown(2, NOON).conversion(0, DOLLAR));
        story.notify(sent.getFirst());
        byte[] backup = Story.bytes(story.books.capture());
        story.notify(sent.getLast());
        story.put(Story.campaign("lost", 1, null, "UTC", null, null));
        Notice ofLost = new ShownBid(0, 1, epoch(), 1, 0, 3, NOON, "x", 0, false).conversion(0, DOLLAR);

        story.books = Books.read(new ByteArrayInputStream(backup));
        story.apply(new EpochCommand.Restore(NOON + 1_000, 0, 7));
        story.put(Story.campaign("another", 1, null, "UTC", null, null));
        assertThat(story.spend().totals().events()).isEqualTo(events(0, 1, 1));
        assertThat(sent).map(story::notify).containsOnly(Receipt.SAVED);
        assertThat(story.notify(ofLost)).isEqualTo(Receipt.REFUSED);
        assertThat(story.spend().totals().events()).isEqualTo(events(0, 2, 2));
    }

    @Test
    void conversionsKeepNoCampaignFromBeingDeletedAndStillCountAfterwards() {
        story.put(Story.campaign(10).withStatus(Campaign.Status.ARCHIVED));
        story.notify(shown(1, NOON).conversion(0, DOLLAR));
        story.apply(new EditCommand.Delete("dana", Story.ID, CampaignWrite.ANY_VERSION, 1, 2));
        assertThat(story.book().isDeleted()).isTrue();

        story.confirm("2027-01-05T12:00:00Z");
        story.notify(shown(2, NOON).conversion(0, DOLLAR));
        story.confirm("2027-01-06T12:00:00Z");
        story.pass(2 * HOUR);
        story.confirm("2027-01-07T12:00:00Z");
        assertThat(story.spend("2027-01-05").totals().events()).isEqualTo(events(0, 1, 1));
    }

    @Test
    void nothingIsCountedBeforeTheUpgrade() {
        story = new Story(10, 8);
        assertThat(story.notify(shown(1, NOON).click())).isEqualTo(Receipt.REFUSED);
        assertThat(story.wins).isEmpty();
        story.upgrade();
        assertThat(story.notify(shown(1, NOON).click())).isEqualTo(Receipt.SAVED);
    }

    private ShownBid shown(long number, long bidMillis) {
        return new ShownBid(0, 0, epoch(), 1, 0, number, bidMillis, "x", 0, false);
    }

    private long epoch() {
        return story.books.state().epochs().getLast().tag();
    }

    private static Events events(long clicks, long conversions, long dollars) {
        return new Events(clicks, conversions, BigInteger.valueOf(dollars).multiply(BigInteger.valueOf(DOLLAR)));
    }
}
