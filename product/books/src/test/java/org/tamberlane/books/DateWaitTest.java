package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFailIf;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.books.state.WallClock;
import org.tamberlane.books.users.LiveList;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.wire.Format;

/** The replica "a" leads after an outage, and the others' last reports are from before it. */
class DateWaitTest {
    private static final long MIDNIGHT = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();

    private final Story story = new Story(10);
    private final List<Reply> replies = new ArrayList<>();
    private final long lease = story.holder().lease;
    private long nowMillis;
    private long wallErrorMillis;
    private long boot = 1;
    private long sequence;
    private Leader leader = elect();

    @ParameterizedTest
    @CsvSource({"-16, -13", "-300, -60", "-3, 1"})
    void anOutageThatLeavesTomorrowTimeToOpenStopsNoBid(long fromSecond, long toSecond) {
        outage(fromSecond, toSecond);

        assertThat(leader.holdsEditsAt(clocks())).isEqualTo(toSecond >= 0);
        assertThat(isStopped()).isFalse();
    }

    @Test
    void afterOneAcrossMidnightBidsAndEditsWaitUntilTheBooksHaveCrossedItToo() {
        outage(-16, 10);
        assertThat(leader.holdsEditsAt(clocks())).isTrue();
        assertThat(isStopped()).isTrue();

        story.wall(Instant.ofEpochMilli(nowMillis).toString());
        assertThat(leader.holdsEditsAt(clocks())).isFalse();
        assertThat(isStopped()).isFalse();
    }

    @Test
    void bidsWaitTooIfItEndsJustBeforeMidnight() {
        outage(-60, -1);

        assertThat(isStopped()).isTrue();
    }

    @Test
    void soTheyDoIfTheLeaderWasFrozenAndKeptItsOffice() {
        outage(-16, -16);
        assertThat(isStopped()).isFalse();
        nowMillis += 26_000;

        assertThat(leader.holdsEditsAt(clocks())).isTrue();
        assertThat(isStopped()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aWallClockThatIsSlowByTheOutageHidesNoMidnight(long leadersBoot) {
        outage(-16, 10);
        wallErrorMillis = -26_000;
        boot = leadersBoot;

        assertThat(leader.holdsEditsAt(clocks())).isTrue();
        assertThat(isStopped()).isTrue();
    }

    @Test
    void aWrongWallClockDelaysNothing() {
        outage(-16, -15);
        wallErrorMillis = 3_600_000;

        assertThat(leader.holdsEditsAt(clocks())).isFalse();
        assertThat(isStopped()).isFalse();
    }

    /** It had not been heard before the outage, so its first report shows the books no gap. */
    @Test
    void whileOnlyTheLeaderIsHeardNothingIsBidAndNoEditChangesTheEndedDate() {
        outage(-20, -20);
        story.pass(4_000);
        List.of("b", "c", "d").forEach(replica -> story.wall(replica, "2027-01-04T23:59:44Z"));
        nowMillis = MIDNIGHT + 10_000;
        leader = elect();

        for (int tenth = 0; tenth < 100; tenth++) {
            story.apply(new TimeCommand.WallTime("a", clocks(), 0, Story.REPLICAS, null));
            if (!leader.holdsEditsAt(clocks())) {
                story.put(Story.campaign(1));
            }
            assertThat(isStopped()).isTrue();
        }
        story.wall(Instant.ofEpochMilli(nowMillis).toString());

        assertThat(isStopped()).isFalse();
        assertThat(story.spend("2027-01-04").budgetNanoUsd()).isEqualTo(10 * Story.DOLLAR);
        assertThat(story.spend("2027-01-05").budgetNanoUsd()).isEqualTo(Story.DOLLAR);
    }

    /** They were read just before the leader froze, and waited in its sockets. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsThatEndADoubtAfterASecondOutageLetNoBidOrEditIntoTheEndedDate(boolean haveBooted) {
        outage(-300, -300);
        story.pass(4_000);
        boot = haveBooted ? 2 : 1;
        nowMillis = MIDNIGHT - 60_000;
        List<String> heard = haveBooted ? List.of("a", "b", "c") : List.of("a");
        heard.forEach(replica -> story.apply(report(replica)));
        leader = elect();
        assertThat(isStopped()).isTrue();
        List<TimeCommand.WallTime> delayed =
                Story.REPLICAS.stream().map(this::report).toList();
        if (haveBooted) {
            story.pass(5_000);
        }

        nowMillis = MIDNIGHT + 10_000;
        if (!leader.holdsEditsAt(clocks())) {
            story.put(Story.campaign(1));
        }
        delayed.forEach(leader::report);
        boolean wasStopped = isStopped();
        assertThat(story.books.state().timeline().doubtsDate()).isFalse();

        assertThat(story.spend("2027-01-04").budgetNanoUsd()).isEqualTo(10 * Story.DOLLAR);
        assertThat(wasStopped).isTrue();
        Story.REPLICAS.forEach(replica -> story.apply(report(replica)));
        assertThat(story.spend().day()).isEqualTo("2027-01-05");
        assertThat(leader.holdsEditsAt(clocks())).isFalse();
        assertThat(isStopped()).isFalse();
    }

    /** Expected to fail once the leader has stopped waiting for its own count, after 4 s. */
    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void norDoReportsThatAreDelayedWhileTheLedgerRuns(int delaySeconds) {
        outage(-300, -300);
        story.pass(4_000);
        nowMillis = MIDNIGHT - 1_000;
        story.apply(report("a"));
        leader = elect();
        List<TimeCommand.WallTime> delayed =
                Story.REPLICAS.stream().map(this::report).toList();
        for (int tenth = 0; tenth < 10 * delaySeconds; tenth++) {
            assertThat(isStopped()).isTrue();
        }

        delayed.forEach(leader::report);
        isStopped();
        if (!leader.holdsEditsAt(clocks())) {
            story.put(Story.campaign(1));
        }

        long endedNanoUsd = story.spend("2027-01-04").budgetNanoUsd();
        expectToFailIf(delaySeconds > 4, () -> assertThat(endedNanoUsd).isEqualTo(10 * Story.DOLLAR));
    }

    @Test
    void aLeaderThatCannotCountGoesByTheOthersOnceTheirOldReportsHaveRunOut() {
        outage(-300, -300);
        boot = 2;
        assertThat(leader.holdsEditsAt(clocks())).isTrue();

        for (int tenth = 0; tenth < 42; tenth++) {
            List.of("b", "c", "d")
                    .forEach(replica ->
                            story.wall(replica, Instant.ofEpochMilli(nowMillis).toString()));
            isStopped();
        }

        assertThat(leader.holdsEditsAt(clocks())).isFalse();
        assertThat(isStopped()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAdditionIsNotDatedBeforeAnOutageThatItFollows(boolean leaderWasFrozen) {
        story.apply(
                new TimeCommand.Step(story.books.state().timeline().ledgerMillis(), 1, false, true, Format.REVISION));
        outage(-300, leaderWasFrozen ? -300 : -240);
        leader.checkDate(clocks());
        nowMillis = MIDNIGHT - 240_000;
        story.apply(new UserCommand.SetLiveAudience("live", 1, "acme", 30_000, 1, Conditions.NONE));
        LiveList list = story.books.state().users().liveListOf("live").orElseThrow();
        Notice pixel = new Addition(list.pixel(), 7, nowMillis)
                .into(new NoticeFields())
                .notice();
        leader.receive("broker", new Notices(0, 1, List.of(pixel)));

        assertThat(isStopped()).isFalse();
        assertThat(leader.holdsEditsAt(clocks())).isFalse();
        Story.REPLICAS.forEach(replica -> story.apply(report(replica)));
        isStopped();

        assertThat(list.additions()).isEqualTo(1);
        assertThat(list.members(nowMillis + 25_000)).isEqualTo(1);
    }

    @Test
    void aCutGoesAheadAfterAnOutageAndIsNotDatedBeforeIt() {
        outage(-300, -240);
        assertThat(leader.holdsEditsAt(clocks())).isFalse();
        List<Command> entry = new ArrayList<>(leader.beforeEdits());
        entry.add(
                new EditCommand.Edit("dana", List.of(new CampaignWrite(Story.campaign(1), CampaignWrite.ANY_VERSION))));
        story.books.apply(CommandCodec.encode(new LogEntry(Format.NEWEST, entry)), _ -> {});

        assertThat(story.spend().budgetNanoUsd()).isEqualTo(Story.DOLLAR);
        assertThat(lastChangeMillis()).isBetween(nowMillis - WallClock.USUAL_LAG_MILLIS, nowMillis);

        story.put(Story.campaign(2));
        assertThat(lastChangeMillis())
                .as("no snapshot has that time, so it must end with its entry")
                .isEqualTo(MIDNIGHT - 300_000);

        Story.REPLICAS.forEach(replica -> story.apply(report(replica)));
        leader.checkDate(clocks());
        assertThat(leader.beforeEdits()).isEmpty();
    }

    private long lastChangeMillis() {
        List<Long> times = new ArrayList<>();
        story.history().changes(LocalDate.MIN, LocalDate.MAX).forEach(change -> times.add(change.wallMillis()));
        return times.getLast();
    }

    /** The seconds are from midnight. */
    private void outage(long fromSecond, long toSecond) {
        story.wall(Instant.ofEpochMilli(MIDNIGHT).plusSeconds(fromSecond).toString());
        nowMillis = MIDNIGHT + toSecond * 1_000;
        leader = elect();
    }

    private Leader elect() {
        return new Leader(
                story.books,
                (_, _, _) -> List.of(),
                (_, message) -> {
                    if (message instanceof Reply reply) {
                        replies.add(reply);
                    }
                },
                nowNanos());
    }

    private ClockReading clocks() {
        return new ClockReading(nowMillis + wallErrorMillis, boot, nowMillis);
    }

    private TimeCommand.WallTime report(String replica) {
        return new TimeCommand.WallTime(replica, clocks(), 0, Story.REPLICAS, null);
    }

    private long nowNanos() {
        return nowMillis * Terms.NANOS_PER_MILLI;
    }

    /** Renews a lease, which takes a tenth of a second. */
    private boolean isStopped() {
        nowMillis += 100;
        leader.receive(
                "broker",
                new Renewal(0, lease, ++sequence, 0, 0, false, Renewal.NO_WATERMARK, List.of(), Story.KEY, 0));
        leader.checkDate(clocks());
        leader.applied(story.books.apply(leader.poll(nowNanos()), _ -> {}), nowNanos());
        return replies.removeLast().stops().everything();
    }
}
