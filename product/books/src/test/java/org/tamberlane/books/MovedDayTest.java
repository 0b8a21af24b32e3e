package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.history.MemoryHistoryLog;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;

/** A real day keeps one budget when its campaign gets another zone, beside a wrong clock or a restore. */
class MovedDayTest {
    /** At noon in UTC, it is tomorrow there. */
    private static final String EAST = "Etc/GMT-14";

    /** At 03:00 in UTC, it is yesterday there. Its days start at 08:00. */
    private static final String WEST = "America/Los_Angeles";

    private final Story story = new Story();
    private Instant now = Instant.parse("2027-01-04T12:00:00Z");

    @Test
    void aTimeThatIsTakenBackLeavesACampaignThatMovedWestItsMoney() {
        begin(WEST);
        spend(4);
        moveTo(WEST);
        story.confirm("2027-01-05T03:02:00Z");
        story.confirm(now.toString());

        assertThat(story.grant()).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(strings = {EAST, WEST})
    void aMoveUnderAFalseDateLeavesTheRealDayItsOneBudget(String zone) {
        begin(zone);
        spend(4);
        story.confirm("2028-01-04T12:00:00Z");
        moveTo(zone);
        story.confirm(now.toString());
        story.pass(10_000);

        assertThat(story.grant()).isEqualTo(6);
    }

    @Test
    void aMoveWestJustBeforeMidnightLeavesTheStretchedDayItsMoney() {
        story.put(Story.campaign(10));
        spend(4);
        passTo("2027-01-04T23:59:55Z");
        assertThat(story.book().recentDays()).hasSize(2);
        moveTo(WEST);

        passTo("2027-01-05T00:20:00Z");
        assertThat(story.grant()).isEqualTo(6);
    }

    @Test
    void aMoveEastLeavesTheShortDayItsBudget() {
        begin(EAST);
        spend(10);
        moveTo(EAST);

        passTo("2027-01-06T00:01:00Z");
        assertThat(story.grant()).isEqualTo(10);
        passTo("2027-01-06T10:01:00Z");
        assertThat(story.grant()).isEqualTo(10);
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
        assertThat(story.grant()).isZero();

        passTo("2027-01-06T00:01:00Z");
        assertThat(story.grant()).isEqualTo(3);
    }

    /** The open bids' wins come only after the restore has waited for them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRealDayIsChargedOneBudgetThoughNoWinTellsTheRestoredBooksOfItsMove(boolean isLost) throws IOException {
        story.put(Story.campaign(10));
        moveTo(isLost ? "UTC" : EAST);
        byte[] backup = Story.bytes(story.books.capture());
        moveTo(EAST);
        passTo("2027-01-05T12:00:00Z");
        Story.Holder holder = story.holder().want(7);
        List<Bid> open = Stream.generate(holder::bid).limit(7).toList();

        story.books = Books.read(new ByteArrayInputStream(backup), new MemoryHistoryLog());
        story.apply(new EpochCommand.Restore(now.toEpochMilli(), 0, 7));
        story.wall(now.toString());
        passTo("2027-01-05T12:10:00Z");
        Story.Holder next = story.holder().want(10);
        Stream.generate(next::bid).limit(next.granted).forEach(bid -> story.win(bid, 1));
        open.forEach(bid -> story.win(bid, 1));

        long charged = story.wins.stream().mapToLong(WinRow::chargedNanoUsd).sum();
        assertThat(charged).isPositive();
        assertThat(charged).isLessThanOrEqualTo(10 * Story.DOLLAR);
    }

    @Test
    void aLostMoveThatNobodyMakesAgainOpensNoEarlierBudgetEither() throws IOException {
        loseMoveEast().forEach(bid -> story.win(bid, 1));
        passTo("2027-01-05T12:10:00Z");
        assertThat(story.grant()).isZero();

        passTo("2027-01-06T00:01:00Z");
        assertThat(story.grant()).isEqualTo(3);
    }

    @Test
    void lateWinsOfTheLaterDateAreChargedWhatTheRealDayHasLeft() throws IOException {
        List<Bid> open = loseMoveEast();
        passTo("2027-01-05T12:10:00Z");
        spend(6);
        story.restart();
        open.forEach(bid -> story.win(bid, 1));

        assertThat(story.wins.stream().mapToLong(WinRow::chargedNanoUsd).sum()).isEqualTo(10 * Story.DOLLAR);
    }

    /** Returns seven bids of January 6 that are open at the restore. */
    private List<Bid> loseMoveEast() throws IOException {
        story.put(Story.campaign(10));
        byte[] backup = Story.bytes(story.books.capture());
        moveTo(EAST);
        passTo("2027-01-05T12:00:00Z");
        List<Bid> open = Stream.generate(story.holder().want(7)::bid).limit(7).toList();

        story.books = Books.read(new ByteArrayInputStream(backup), new MemoryHistoryLog());
        story.apply(new EpochCommand.Restore(now.toEpochMilli(), 0, 7));
        story.wall(now.toString());
        return open;
    }

    /** Creates the campaign in UTC on January 5, at a time when this zone has another date. */
    private void begin(String zone) {
        passTo(zone.equals(EAST) ? "2027-01-05T12:00:00Z" : "2027-01-05T03:00:00Z");
        story.put(Story.campaign(10));
    }

    private void moveTo(String zone) {
        story.put(Story.campaign(Story.ID, 10, null, zone, null, null));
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

        Story.Holder holder = story.holder().want(dollars);
        Stream.generate(holder::bid).limit(dollars).forEach(bid -> story.win(bid, 1));
        holder.renew();
    }
}
