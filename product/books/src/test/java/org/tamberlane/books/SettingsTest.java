package org.tamberlane.books;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The settings that nodes must agree on, when the replicas' fleet files differ or change. */
class SettingsTest {
    private Story story = new Story(10);
    private Story.Holder holder = story.holder().want(1);

    @Test
    void itTakesAMajorityOfTheReplicasToChangeTheWindow() throws IOException {
        vote(1_800, 1, "a", "b");
        vote(900, 1, "c");
        assertThat(terms().winWindowMillis()).isEqualTo(300_000);

        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        vote(1_800, 1, "d");
        assertThat(terms().winWindowMillis()).isEqualTo(1_800_000);

        vote(900, 1, "c", "e", "c");
        assertThat(terms().winWindowMillis()).isEqualTo(1_800_000);
    }

    @Test
    void aBidIsHeldForTheWindowOfItsPermitThoughTheWindowIsShortened() {
        vote(1_800, 1, "a", "b", "c");
        assertThat(terms().winWindowMillis()).isEqualTo(1_800_000);
        Bid bid = holder.bid();
        vote(10, 1, "a", "b", "c");
        assertThat(terms().winWindowMillis()).isEqualTo(10_000);
        story.put(Story.campaign(0));

        story.pass(1_800_000, holder);
        story.win(bid, 1);

        assertThat(story.charged()).isEqualTo(1);
    }

    @Test
    void theTermsWarnOfPeriodsThatCloseTogetherBehindALongerWindowInFormat3() {
        story = new Story(10, Format.RECORDS);
        holder = story.holder().want(1);
        holder.bid();
        vote(10, 1, "a", "b", "c");
        story.pass(100_000, holder);
        long shortUntilMillis = story.books.state().timeline().ledgerMillis();
        vote(1_800, 1, "a", "b", "c");
        story.pass(150_000, holder);
        assertThat(terms().closingBeforeMillis()).isLessThan(shortUntilMillis - 90_000);

        story.pass(50_000, holder);

        assertThat(terms().openFromMillis()).isLessThan(shortUntilMillis - 90_000);
        assertThat(terms().closingBeforeMillis()).isGreaterThan(shortUntilMillis - 10_000);
    }

    @Test
    void anOpenBidIsFreedAtTheEndOfItsOwnWindowHoweverThatChanges() {
        holder.bid();
        story.pass(290_000, holder);
        vote(10, 1, "a", "b", "c");
        story.pass(10_000, holder);
        vote(1_800, 1, "a", "b", "c");
        assertThat(story.held()).isEqualTo(1);

        story.pass(Story.UNTIL_CLOSED - 290_000, holder);

        assertThat(story.held()).isZero();
    }

    @Test
    void theNumberOfShardsIsFixedOnceAgreed() {
        vote(60, 2, "a", "b", "c");
        vote(30, 1, "a", "b", "c");

        assertThat(terms().winWindowMillis()).isEqualTo(60_000);
        terms().requireFit(2);
        assertThatThrownBy(() -> terms().requireFit(1)).hasMessageContaining("the ledger has 2");
    }

    @Test
    void aNodeUnderALedgerOfFormat7StopsAndSaysWhatToDo() {
        assertThatThrownBy(() -> new LedgerTerms(7, 1, 300_000, 0, 1, 0, 0, List.of()).requireFit(1))
                .hasMessageContainingAll("at format 7", "needs 8", "`ledger upgrade`", "stop the whole fleet");
    }

    @Test
    void termsAtALaterRevisionStartWithANumberThatAnEarlierBuildRefuses() {
        story.apply(new TimeCommand.Step(story.books.state().timeline().ledgerMillis(), 1, false, true, 1));
        assertThat(bytesOf(terms())[0]).isEqualTo((byte) 10);

        story.apply(new TimeCommand.Step(story.books.state().timeline().ledgerMillis(), 1, false, true, 2));
        byte[] bytes = bytesOf(terms());
        assertThat(bytes[0]).isEqualTo((byte) 102);
        LedgerTerms read = LedgerTerms.read(new WireReader(bytes));
        assertThat(List.of(read.format(), read.revision())).containsExactly(10, 2);

        bytes[0] = (byte) Format.header(Format.NEWEST, Format.REVISION + 1);
        assertThatThrownBy(() -> LedgerTerms.read(new WireReader(bytes)).requireFit(1))
                .hasMessageContaining("revision " + (Format.REVISION + 1));
    }

    private static byte[] bytesOf(LedgerTerms terms) {
        var out = new WireWriter();
        LedgerTerms.write(out, terms);
        return out.toBytes();
    }

    private LedgerTerms terms() {
        return ((Reply) holder.renew()).terms();
    }

    private void vote(long windowSeconds, int shards, String... replicas) {
        var settings = new BooksSettings(ofSeconds(windowSeconds), ofHours(1), shards, ofDays(35));
        for (String replica : replicas) {
            story.apply(
                    new TimeCommand.WallTime(replica, story.books.reports().wallMillis(), Story.REPLICAS, settings));
        }
    }
}
