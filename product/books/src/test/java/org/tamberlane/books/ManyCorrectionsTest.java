package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.report.Totals;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/** However many wins await a further notice, each gets it, and the bill stays within the budget. */
class ManyCorrectionsTest {
    private static final int WINS = 150_000;

    private Story story = new Story(WINS);
    private final Story.Holder holder = story.holder().want(WINS);

    @Test
    void zerosThatAreBilledAMinuteLaterRunUpNoBill() {
        story = new Story(5);
        Story.Holder bidder = story.holder();
        Queue<List<Bid>> bySecond = new ArrayDeque<>();
        for (int second = 0; second < 200; second++) {
            bidder.want(bidder.used + 5);
            List<Bid> bids = bids(bidder, bidder.granted - bidder.used);
            settle(bids, Notice.Kind.WIN_WITHOUT_MULTIPLIER, 0, TakenBy.NONE);
            bySecond.add(bids);
            if (bySecond.size() > 60) {
                settle(bySecond.remove(), Notice.Kind.WIN, DOLLAR, TakenBy.NONE);
            }
            story.pass(1_000, bidder);
        }
        assertThat(story.spend().totals()).isEqualTo(new Totals(5 * DOLLAR, 0, 0, 0, 5, 0));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, DOLLAR / 4})
    void everyWinIsRaisedToItsPrice(long firstNanoUsd) throws IOException {
        List<Bid> bids = bids(holder, WINS);
        settle(bids, Notice.Kind.WIN_WITHOUT_MULTIPLIER, firstNanoUsd, TakenBy.NONE);
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        settle(bids, Notice.Kind.WIN, DOLLAR, TakenBy.NONE);
        assertThat(story.spend().totals()).isEqualTo(new Totals(WINS * DOLLAR, 0, 0, 0, WINS, 0));
        assertThat(story.held()).isZero();
    }

    /** With many shards, each has little room, so that these few wins fill it several times. */
    @ParameterizedTest
    @CsvSource({
        "WIN_WITHOUT_MULTIPLIER, 250000000, false",
        "WIN_WITHOUT_MULTIPLIER, 0, false",
        "UNPRICED_WIN, 1000000000, false",
        "WIN, 250000000, true"
    })
    void theBooksDoNotGrowWithWinsThatMayBeCorrected(Notice.Kind kind, long firstNanoUsd, boolean writtenOff) {
        int wins = 4 * WINS;
        story = new Story(wins);
        story.apply(new TimeCommand.Configure(new BooksSettings(300_000, 3_600_000, 92, 64, 0)));
        List<Bid> bids = bids(story.holder().want(wins), wins);
        if (writtenOff) {
            story.put(Story.campaign(0));
            story.pass(2 * Story.UNTIL_CLOSED);
        }

        settle(bids, kind, firstNanoUsd, TakenBy.NONE);
        story.wins.clear();

        assertThat(Story.bytes(story.books.capture())).hasSizeLessThan(1_300_000);
        story.restart();
        List<Bid> some = new Random(1)
                .ints(20_000, 0, wins)
                .distinct()
                .mapToObj(bids::get)
                .toList();
        settle(some, Notice.Kind.WIN_WITHOUT_MULTIPLIER, DOLLAR / 4, TakenBy.NONE);
        settle(some, Notice.Kind.WIN, DOLLAR / 2, TakenBy.NONE);
        settle(some, Notice.Kind.WIN, DOLLAR, TakenBy.NONE);
        long addedNanoUsd = writtenOff ? 0 : some.size() * (DOLLAR / 2 - firstNanoUsd);
        assertThat(story.spend().totals())
                .isEqualTo(
                        writtenOff
                                ? new Totals(0, 0, 0, wins * firstNanoUsd, wins, wins)
                                : new Totals(wins * firstNanoUsd + addedNanoUsd, 0, 0, 0, wins, 0));
    }

    @Test
    void everyTimelyWinIsChargedThoughItsLateRepeatCameFirst() {
        List<Bid> bids = bids(holder, WINS);
        var inTime = new TakenBy(7, holder.stampMillis, true);
        claimUntilClosed(bids.getFirst(), 1, WINS * DOLLAR);
        settle(bids, Notice.Kind.WIN, DOLLAR, TakenBy.NONE);
        assertThat(story.charged()).isZero();
        settle(bids, Notice.Kind.WIN, DOLLAR, inTime);
        assertThat(story.spend().totals()).isEqualTo(new Totals(WINS * DOLLAR, 0, 0, 0, WINS, WINS));
    }

    @Test
    void theClaimsOfEveryBidderStand() {
        List<Bid> bids = bids(holder, WINS);
        claimUntilClosed(bids.getFirst(), 2_500, DOLLAR);
        assertThat(story.held()).isEqualTo(2_500);
    }

    @Test
    void aWinFromBeforeTheUpgradeIsStillCorrected() {
        story = new Story(1, Format.PRICE_AFTER_ZERO);
        List<Bid> bids = bids(story.holder().want(1), 1);
        settle(bids, Notice.Kind.WIN_WITHOUT_MULTIPLIER, 0, TakenBy.NONE);
        assertThat(story.held()).isZero();
        story.upgrade();
        settle(bids, Notice.Kind.WIN, DOLLAR, TakenBy.NONE);
        assertThat(story.charged()).isEqualTo(1);
    }

    private void claimUntilClosed(Bid bid, int takers, long eachNanoUsd) {
        List<Claim> claims = List.of(new Claim(AccountId.of(bid), eachNanoUsd));
        story.pass(Story.UNTIL_CLOSED - 20_000, holder);
        for (int taker = 7; taker < 7 + takers; taker++) {
            story.apply(new NoticeCommand.Keep(new Claims(0, taker, holder.stampMillis, claims, new BitSet(), 0)));
        }
        story.pass(20_000, holder);
    }

    private static List<Bid> bids(Story.Holder holder, long count) {
        List<Bid> bids = Stream.generate(holder::bid).limit(count).toList();
        holder.renew();
        return bids;
    }

    private void settle(List<Bid> bids, Notice.Kind kind, long costNanoUsd, TakenBy takenBy) {
        for (int from = 0; from < bids.size(); from += 2_000) {
            List<Notice> notices = new ArrayList<>();
            for (Bid bid : bids.subList(from, Math.min(bids.size(), from + 2_000))) {
                notices.add(new Notice(kind, bid, costNanoUsd, 0, takenBy));
            }
            story.apply(new NoticeCommand.Settle("broker", new Notices(0, 1, notices)));
        }
    }
}
