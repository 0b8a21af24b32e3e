package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tamberlane.books.Story.bytes;
import static org.tamberlane.books.Story.campaign;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.snapshot.Snapshot;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage.Ended;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;

class SnapshotTest {
    private final Story story = new Story(10_000);
    private final Story.Holder broker = story.holder().want(5_000);

    private static Books read(byte[] bytes) throws IOException {
        return Books.read(new ByteArrayInputStream(bytes));
    }

    @Test
    void booksFromASnapshotRememberTheirWinsLossesAndLeases() throws IOException {
        Bid won = broker.bid();
        Bid lost = broker.bid();
        broker.bid();
        broker.renew();
        story.win(won, 1);
        story.lose(lost);

        story.books = read(bytes(story.books.capture()));
        story.win(won, 1);
        story.lose(lost);
        story.pass(Story.UNTIL_CLOSED, broker);

        assertThat(story.charged()).isEqualTo(1);
        assertThat(story.held()).isEqualTo(4_997);
    }

    @Test
    void aSnapshotIsUntouchedByWhatIsAppliedWhileAnotherThreadWritesIt() {
        for (int round = 0; round < 200; round++) {
            byte[] expected = bytes(story.books.capture());
            Snapshot early = story.books.capture();
            Snapshot late = story.books.capture();

            CompletableFuture<byte[]> written = CompletableFuture.supplyAsync(() -> bytes(early));
            broker.used++;
            broker.renew();
            story.win(broker.bid(), 1);
            story.lose(broker.bid());
            story.put(campaign(10_000 + round));
            story.pass(4_000, broker);

            assertThat(written.join()).isEqualTo(expected);
            assertThat(bytes(late)).isEqualTo(expected);
        }
    }

    @Test
    void anyDamagedByteOrMissingEndIsNoticed() {
        story.win(broker.bid(), 1);
        byte[] good = bytes(story.books.capture());

        for (int i = 0; i < good.length; i++) {
            byte[] flipped = good.clone();
            flipped[i] ^= 0x40;
            byte[] cut = Arrays.copyOf(good, i);
            assertThatThrownBy(() -> read(flipped)).isInstanceOf(IOException.class);
            assertThatThrownBy(() -> read(cut)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void anEntryOfAnotherFormatIsRefused() {
        byte[] entry = CommandCodec.encode(List.of(new TimeCommand.Step(0, 1)));
        entry[0] = Format.NEWEST + 1;

        assertThatThrownBy(() -> story.books.apply(entry, _ -> {}))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("format " + (Format.NEWEST + 1));
    }

    @Test
    void aRestoreReusesNoIdAndStartsStopped() throws IOException {
        Bid beforeBackup = broker.bid();
        story.win(beforeBackup, 1);
        byte[] backup = bytes(story.books.capture());
        story.pass(5_000, broker);
        Story.Holder lostBroker = story.holder().want(1);
        Bid lostBid = lostBroker.bid();
        story.put(campaign("lost", 1, null, "UTC", null, null));
        long lostSequence = story.books.state().campaign(1).listing().sequence();
        long backupWall = story.books.reports().wallMillis();

        story.books = read(backup);
        assertThat(story.apply(new EpochCommand.Restore(backupWall + 6_000, 0)))
                .isEqualTo(new Result.Restored(1, backupWall, backupWall + 6_000));
        story.books = read(bytes(story.books.capture()));

        assertThat(broker.renew()).isInstanceOf(Ended.class);
        assertThat(lostBroker.renew()).isInstanceOf(Ended.class);
        assertThat(story.holder().lease).isGreaterThan(lostBroker.lease);
        assertThat(story.book().listing().revision()).isGreaterThan(lostSequence);
        assertThat(story.books.reports().stops().everything()).isTrue();
        story.win(beforeBackup, 1);
        story.win(lostBid, 1);
        assertThat(story.charged()).isEqualTo(2);
    }

    @Test
    void aWinOfACampaignThatARestoreLostIsNotChargedToItsSuccessor() throws IOException {
        var empty = new Story();
        byte[] backup = bytes(empty.books.capture());
        Bid bid = broker.bid();

        story.books = read(backup);
        story.apply(new EpochCommand.Restore(story.books.reports().wallMillis() + 1_000, 0));
        story.put(campaign("another", 10, null, "UTC", null, null));

        assertThat(story.win(bid, 1)).isEqualTo(Receipt.REFUSED);
    }
}
