package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Books with different pasts give the same numbers to different campaigns. */
class RestoreTest {
    private static final long NOON = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();

    private final Story story = new Story();

    @ParameterizedTest(name = "second restore {0} ms after the first, by the clock")
    @ValueSource(longs = {20_000, 1, -5_000, -86_400_000})
    void aWinFromAnotherRestoresBooksChargesNobody(long laterMillis) throws IOException {
        byte[] older = backUp();
        story.put(Story.campaign("another-advertisers", 10, null, "UTC", null, null));
        byte[] newer = backUp();

        restore(older, NOON + 10_000);
        story.put(Story.campaign(10));
        Bid bid = story.holder().want(5).bid();
        restore(newer, NOON + 10_000 + laterMillis);

        assertThat(story.win(bid, 1)).isEqualTo(Receipt.REFUSED);
        assertThat(story.wins).isEmpty();
    }

    @Test
    void aLossFromAnotherRestoresBooksFreesNothing() throws IOException {
        story.put(Story.campaign(10));
        byte[] backup = backUp();
        // Clocks that are behind the backup can give two restores the same lease ids.
        restore(backup, NOON - 1_001);
        story.pass(Story.UNTIL_CLOSED + 5_000);
        Bid foreign = story.holder().want(5).bid();
        restore(backup, NOON - 1);
        story.pass(Story.UNTIL_CLOSED + 5_000);
        assertThat(story.holder().want(5).bid().lease()).isEqualTo(foreign.lease());

        story.lose(foreign);

        assertThat(story.held()).isEqualTo(5);
    }

    @Test
    void aWinFromBeforeTheLedgerWasFoundedAnewChargesNobody() {
        story.put(Story.campaign(10));
        Bid bid = story.holder().want(5).bid();

        story.books = new Books();
        story.wall("2027-01-04T12:01:00Z");
        story.put(Story.campaign("another-advertisers", 10, null, "UTC", null, null));

        assertThat(story.win(bid, 1)).isEqualTo(Receipt.REFUSED);
        assertThat(story.win(untagged(bid), 1)).isEqualTo(Receipt.REFUSED);
    }

    @Test
    void aWinFromAfterTheBackupIsChargedIfTheBackupHasItsCampaign() throws IOException {
        story.put(Story.campaign(10));
        byte[] first = backUp();
        Story.Holder lost = story.holder().want(5);
        Bid lostBid = lost.bid();
        // This clock is behind, and must not bring the lost lease's id round again.
        restore(first, NOON - 1_000);
        byte[] second = backUp();
        Bid lostAgain = story.holder().want(5).bid();
        restore(second, NOON - 500);
        story.books = Books.read(new ByteArrayInputStream(backUp()));

        assertThat(story.holder().lease).isGreaterThan(lostAgain.brokerLease());
        assertThat(story.win(lostBid, 1)).isEqualTo(Receipt.SAVED);
        assertThat(story.win(lostAgain, 1)).isEqualTo(Receipt.SAVED);
        assertThat(story.charged()).isEqualTo(2);
    }

    @Test
    void twoRestoresOfABackupTakenSoonAfterARestoreShareNoBidId() throws IOException {
        story.put(Story.campaign(10));
        restore(backUp(), NOON + 1_000);
        byte[] backup = backUp();
        restore(backup, NOON + 20_000);
        long first = story.holder().lease;
        restore(backup, NOON + 40_000);

        assertThat(story.holder().lease).isGreaterThan(first);
    }

    @Test
    void aBidWithoutATagIsJudgedByItsLease() throws IOException {
        story.books = new Books();
        var founding = new TimeCommand.WallTime("a", NOON, List.of("a"));
        story.books.apply(new LogEntry(Format.FIRST, List.of(founding)), _ -> {});
        story.put(Story.campaign(10));
        byte[] backup = backUp();
        Bid lost = untagged(story.holder().want(5).bid());
        restore(backup, NOON + 10_000);
        Bid foreign = untagged(story.holder().want(5).bid());
        restore(backup, NOON + 20_000);

        assertThat(story.win(lost, 1)).isEqualTo(Receipt.SAVED);
        assertThat(story.win(foreign, 1)).isEqualTo(Receipt.REFUSED);
    }

    @ParameterizedTest(name = "the books have heard the time: {0}")
    @ValueSource(booleans = {true, false})
    void aWinOfADayThatTheBackupNeverHadIsChargedToThatDay(boolean toldTime) throws IOException {
        story.put(Story.campaign(10));
        byte[] backup = backUp();
        story.wall("2027-01-05T23:50:00Z");
        story.pass(Duration.ofHours(35).plusMinutes(50).toMillis());
        Bid bid = story.holder().want(1).bid();

        restore(backup, Instant.parse("2027-01-06T00:10:00Z").toEpochMilli());
        if (toldTime) {
            story.wall("2027-01-06T00:10:01Z");
            assertThat(story.spend("2027-01-05").isFinal()).isFalse();
        }
        assertThat(story.win(bid, 1)).isEqualTo(Receipt.SAVED);
        story.wall("2027-01-06T00:10:02Z");
        story.pass(3_700_000);

        assertThat(story.spend("2027-01-05").totals().chargedNanoUsd()).isEqualTo(Story.DOLLAR);
        assertThat(story.spend("2027-01-05").isFinal()).isTrue();
        assertThat(story.charged()).isZero();
    }

    @Test
    void noWinOpensADateFarPastTheRestore() throws IOException {
        story.put(Story.campaign(10));
        byte[] backup = backUp();
        Story.Holder holder = story.holder().want(1);
        restore(backup, NOON + 1_000);

        assertThat(story.win(holder.bidOn(holder.listing.day() + 3), 1)).isEqualTo(Receipt.GONE);
    }

    /** As a token of the first format gives it back. */
    private static Bid untagged(Bid bid) {
        var in = new WireReader(
                new WireWriter().header(Format.FIRST).record(bid, Bid::write).toBytes());
        in.header("bid");
        return in.record(Bid::read);
    }

    private byte[] backUp() {
        return Story.bytes(story.books.capture());
    }

    private void restore(byte[] backup, long wallMillis) throws IOException {
        story.books = Books.read(new ByteArrayInputStream(backup));
        story.apply(new EpochCommand.Restore(wallMillis, 0));
    }
}
