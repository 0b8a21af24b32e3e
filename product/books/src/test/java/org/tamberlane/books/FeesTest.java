package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.state.CommandCheck;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Money;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Each bid reserves a dollar: 60 cents of media, a quarter of that, and 25 cents for its impression. */
class FeesTest {
    private static final Fees FEES = new Fees(2_500, 2_500_000);
    private static final long CENT = DOLLAR / 100;

    private Story story = new Story();

    @Test
    void aWinPaysBothFeesAndNoneOnWhatIsAboveItsBid() {
        Story.Holder holder = start(10);
        assertThat(List.of(holder.listing.bidNanoUsd(), holder.listing.grossNanoUsd()))
                .containsExactly(60 * CENT, DOLLAR);
        story.win(bid(holder), 0.40);
        assertCents(75, 35, 0);
        story.win(bid(holder), 0.90);
        assertCents(175, 75, 30);
    }

    @Test
    void aZeroPaysForItsImpressionAndACorrectionForTheRest() {
        Bid bid = bid(start(10));
        story.notify(new Notice(Notice.Kind.UNPRICED_WIN, bid, 0, 0));
        assertCents(25, 25, 0);
        story.win(bid, 0.40);
        assertCents(75, 35, 0);
        assertThat(story.wins.getLast().feesNanoUsd()).isEqualTo(10 * CENT);
    }

    @Test
    void halfAnImpressionPaysHalfOfBothAndTwoPayForOne() {
        Story.Holder holder = start(10);
        story.notify(new Notice(Notice.Kind.WIN, bid(holder), 20 * CENT, 0, TakenBy.NONE, 0, 500_000));
        assertThat(story.spend().totals().feesNanoUsd()).isEqualTo(5 * CENT + 25 * CENT / 2);
        story.notify(new Notice(Notice.Kind.WIN, bid(holder), 20 * CENT, 0, TakenBy.NONE, 0, 2_000_000));
        assertThat(story.wins.getLast().feesNanoUsd()).isEqualTo(30 * CENT);
    }

    /** A bidder reads a multiplier of zero so too, since OpenRTB allows none. */
    @Test
    void aWinWithoutItsMultiplierPaysForAllThatWasReservedUntilOneComes() {
        Bid bid = bid(start(10));
        story.notify(new Notice(Notice.Kind.WIN_WITHOUT_MULTIPLIER, bid, 40 * CENT, 0));
        assertCents(75, 35, 0);
        story.notify(new Notice(Notice.Kind.WIN, bid, 8 * CENT, 0, TakenBy.NONE, 0, 200_000));
        assertCents(15, 7, 0);
    }

    @Test
    void aLateWinWhoseFeesDoNotFitIsWrittenOffWithoutThem() {
        Story.Holder holder = start(2);
        Bid first = bid(holder);
        Bid second = bid(holder);
        holder.want(0);
        story.pass(Story.UNTIL_CLOSED, holder);
        story.put(withFees(2).withDailyBudget(new Money(170 * CENT)));
        story.win(first, 0.60);
        story.win(second, 0.60);
        assertCents(100, 40, 60);
    }

    @Test
    void aBidKeepsItsTermsThroughTheUpgradeAndThroughEdits() {
        story = new Story(10, Format.OLDEST_LIVE);
        step(Format.REVISION);
        Story.Holder holder = story.holder().want(2);
        Bid before = holder.bid();
        assertThat(refusesFees()).isTrue();

        story.upgrade();
        story.put(withFees(10));
        Bid after = bid(holder);
        story.win(before, 0.40);
        assertCents(40, 0, 0);
        story.put(Story.campaign(10));
        story.win(after, 0.40);
        assertCents(115, 35, 0);
    }

    @Test
    void feesWaitForTheirRevision() {
        step(1);
        assertThat(refusesFees()).isTrue();
        step(2);
        assertThat(refusesFees()).isFalse();
    }

    @Test
    void onlyAMessageWithFeesStartsWithANumberThatEarlierBuildsRefuse() {
        Story.Holder holder = start(10);
        var plain = new Notice(Notice.Kind.WIN, holder.bid(), CENT, 0);
        var both = new Notices(0, 1, List.of(new Notice(Notice.Kind.WIN, bid(holder), CENT, 0), plain));
        assertThat(Wire.encode(new Notices(0, 1, List.of(plain)), Format.REVISED)[0])
                .isEqualTo((byte) 9);
        assertThat(Wire.encode(both)[0]).isEqualTo((byte) 92);
        assertThat(Wire.decode(Wire.encode(both))).isEqualTo(both);
    }

    private Story.Holder start(long dollars) {
        step(Format.REVISION);
        story.put(withFees(dollars));
        return story.holder().want(dollars);
    }

    private void step(int revision) {
        story.apply(new TimeCommand.Step(story.books.state().timeline().ledgerMillis(), 1, false, true, revision));
    }

    private boolean refusesFees() {
        var edit = new EditCommand.Edit("dana", List.of(new CampaignWrite(withFees(10), CampaignWrite.ANY_VERSION)));
        return CommandCheck.whyRefused(edit, story.books.state()).isPresent();
    }

    private static Campaign withFees(long dollars) {
        Campaign campaign = Story.campaign(dollars);
        return campaign.withOffer(
                campaign.offer().withBidCpm(new Money(600 * DOLLAR)).withFees(FEES));
    }

    private static Bid bid(Story.Holder holder) {
        return new NoticeFields()
                .set(new Notice(Notice.Kind.WIN, holder.bid(), 0, 0))
                .setFees(FEES.packed())
                .notice()
                .bid();
    }

    /** By a snapshot of the books, and by the bytes of the win log. */
    private void assertCents(long charged, long fees, long writtenOff) {
        story.restart();
        var out = new WireWriter();
        WinRows.write(out, story.wins, Format.NEWEST);
        Totals logged = WinRows.read(new WireReader(out.toBytes())).stream()
                .map(WinRow::totals)
                .reduce(Totals.NONE, Totals::plus);
        assertThat(story.spend().totals()).isEqualTo(logged);
        assertThat(List.of(
                        logged.chargedNanoUsd(),
                        logged.feesNanoUsd().longValue(),
                        logged.writtenOffNanoUsd().longValue()))
                .containsExactly(charged * CENT, fees * CENT, writtenOff * CENT);
    }
}
