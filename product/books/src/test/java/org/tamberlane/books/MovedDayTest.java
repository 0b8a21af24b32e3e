package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.history.MemoryHistoryLog;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;

/** A real day keeps one budget when its campaign gets another zone, beside a wrong clock or a restore. */
class MovedDayTest {
    /** At noon in UTC, it is tomorrow there. */
    private static final String EAST = "Etc/GMT-14";

    /** At 03:00 in UTC, it is yesterday there. Its days start at 08:00. */
    private static final String WEST = "America/Los_Angeles";

    private static final String NEXT_YEAR = "2028-01-04T12:00:00Z";
    private static final long UNTIL_FINAL = 4_000_000;

    private final Story story = new Story();
    private Instant now = Instant.parse("2027-01-04T12:00:00Z");

    /** The campaign spends $4 before the leap and $3 during it. */
    @ParameterizedTest(name = "{0} {1} the leap to {2}, real day final: {3}")
    @CsvSource({
        EAST + ", before, " + NEXT_YEAR + ", false",
        EAST + ", during, " + NEXT_YEAR + ", false",
        EAST + ", during, " + NEXT_YEAR + ", true",
        EAST + ", before, 2027-01-06T00:30:00Z, false",
        EAST + ", during, 2027-01-06T00:30:00Z, true",
        WEST + ", before, " + NEXT_YEAR + ", false",
        WEST + ", before, " + NEXT_YEAR + ", true",
        WEST + ", during, " + NEXT_YEAR + ", false",
        WEST + ", during, " + NEXT_YEAR + ", true",
    })
    void aFalseDateGetsWhatTheRealDayHasLeft(String zone, String when, String falseTime, boolean isFinal) {
        begin(zone);
        spend(4);
        moveTo(when.equals("before") ? zone : "UTC");
        leapTo(falseTime);
        spend(3);
        if (isFinal) {
            endFalseDateLate(falseTime);
        }
        moveTo(zone);
        story.restart();

        assertThat(grant()).isEqualTo(3);
        assertThat(grant()).isZero();
        story.wall(now.toString());
        assertThat(grant()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {EAST, WEST})
    void aMoveAfterTheLeapForgetsNothingOfIt(String zone) {
        begin(zone);
        leapTo(NEXT_YEAR);
        spend(7);
        story.wall(now.toString());
        moveTo(zone);

        assertThat(grant()).isEqualTo(3);
        passTo("2027-01-05T23:00:00Z");
        assertThat(grant()).isEqualTo(3);
    }

    @Test
    void aStretchedDayKeepsItsBudgetPastTheOldMidnightAndTheNextHasItsOwn() {
        begin(WEST);
        leapTo("2027-01-06T12:00:00Z");
        spend(7);
        story.wall(now.toString());
        moveTo(WEST);

        passTo("2027-01-06T02:00:00Z");
        assertThat(grant()).isEqualTo(3);
        passTo("2027-01-06T08:01:00Z");
        assertThat(grant()).isEqualTo(3);
        passTo("2027-01-07T08:01:00Z");
        assertThat(grant()).isEqualTo(10);
    }

    @Test
    void aMoveAndAMoveBackForgetNothing() {
        begin(EAST);
        leapTo(NEXT_YEAR);
        spend(4);
        moveTo(EAST);
        spend(3);
        moveTo("UTC");

        assertThat(grant()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {NEXT_YEAR, "2027-01-05T06:00:00Z"})
    void clocksThatArePutRightAfterAMoveWestOpenNoEarlierBudget(String falseTime) {
        begin(WEST);
        spend(4);
        leapTo(falseTime);
        moveTo(WEST);
        story.wall(now.toString());
        assertThat(grant()).isZero();

        passTo("2027-01-05T08:01:00Z");
        assertThat(grant()).isEqualTo(6);
    }

    @Test
    void aClockThatIsPutBackWithinItsDateStillStopsACampaignThatMovedWest() {
        begin(WEST);
        spend(4);
        moveTo(WEST);
        leapTo("2027-01-05T03:02:00Z");
        story.wall(now.toString());

        long granted = grant();
        assertThat(granted).isLessThanOrEqualTo(6);
        expectToFail(() -> assertThat(granted).isEqualTo(6));
    }

    @Test
    void aMoveWestJustBeforeMidnightLeavesTheStretchedDayItsMoney() {
        story.put(Story.campaign(10));
        spend(4);
        passTo("2027-01-04T23:59:55Z");
        assertThat(story.book().recentDays()).hasSize(2);
        moveTo(WEST);

        passTo("2027-01-05T00:20:00Z");
        assertThat(grant()).isEqualTo(6);
    }

    @Test
    void aMoveEastLeavesTheShortDayItsBudget() {
        begin(EAST);
        spend(10);
        moveTo(EAST);

        passTo("2027-01-06T00:01:00Z");
        assertThat(grant()).isEqualTo(10);
        passTo("2027-01-06T10:01:00Z");
        assertThat(grant()).isEqualTo(10);
    }

    /** For the books then have neither that day's end nor its zone. */
    @Test
    void aMoveEastStillOpensTheNextBudgetEarlyOnceTheRealDayIsInTheHistory() {
        begin(EAST);
        spend(10);
        moveTo(EAST);
        leapTo(NEXT_YEAR);
        endFalseDateLate(NEXT_YEAR);

        long granted = grant();
        expectToFail(() -> assertThat(granted).isZero());
    }

    @ParameterizedTest(name = "it is made again before the wins come: {0}")
    @ValueSource(booleans = {true, false})
    void aMoveThatARestoreLostOpensNoEarlierBudgetBesideTheOpenBids(boolean isFirst) throws IOException {
        story.put(Story.campaign(10));
        byte[] backup = Story.bytes(story.books.capture());
        moveTo(EAST);
        passTo("2027-01-05T12:00:00Z");
        Story.Holder holder = story.holder().want(7);
        List<Bid> open = Stream.generate(holder::bid).limit(7).toList();

        story.books = Books.read(new ByteArrayInputStream(backup), new MemoryHistoryLog());
        story.apply(new EpochCommand.Restore(now.toEpochMilli(), 0, 7));
        story.wall(now.toString());
        moveTo(isFirst ? EAST : "UTC");
        open.forEach(bid -> story.win(bid, 1));
        moveTo(EAST);
        passTo("2027-01-05T12:10:00Z");
        assertThat(grant()).isZero();

        passTo("2027-01-06T00:01:00Z");
        assertThat(grant()).isEqualTo(3);
    }

    /** Creates the campaign in UTC on January 5, at a time when this zone has another date. */
    private void begin(String zone) {
        passTo(zone.equals(EAST) ? "2027-01-05T12:00:00Z" : "2027-01-05T03:00:00Z");
        story.put(Story.campaign(10));
    }

    private void moveTo(String zone) {
        story.put(Story.campaign(Story.ID, 10, null, zone, null, null));
    }

    private void leapTo(String time) {
        showBrokersClock();
        story.wall(time);
        story.pass(6_000);
    }

    /** That moves the real day to the history. */
    private void endFalseDateLate(String falseTime) {
        story.pass(UNTIL_FINAL);
        now = now.plusMillis(UNTIL_FINAL);
        leapTo(Instant.parse(falseTime).plusSeconds(2 * 86_400).toString());
        assertThat(story.book().recentDays())
                .noneMatch(day -> day.date().toString().equals("2027-01-05"));
    }

    /** Ledger time follows for long enough that unspent money returns. */
    private void passTo(String time) {
        Instant then = Instant.parse(time);
        story.pass(Math.min(then.toEpochMilli() - now.toEpochMilli(), 600_000));
        now = then;
        story.wall(time);
        story.pass(10_000);
    }

    private void spend(int dollars) {
        showBrokersClock();
        Story.Holder holder = story.holder().want(dollars);
        Stream.generate(holder::bid).limit(dollars).forEach(bid -> story.win(bid, 1));
        holder.renew();
    }

    private void showBrokersClock() {
        var renewal = new Renewal(0, story.holder().lease, 1, 0, 0, false, List.of());
        story.apply(new LeaseCommand.Renew("broker", renewal.seenAt(now.toEpochMilli()), List.of()));
    }

    private long grant() {
        return story.grantAt(now.toString());
    }
}
