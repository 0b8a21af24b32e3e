package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.LeaseMessage.Open;
import org.tamberlane.escrow.message.MessageLimits;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.Receipt;

/** Nothing in the books grows without a limit. */
class BoundsTest {
    private final Story story = new Story(10);

    @Test
    void refusalsAreKeptFor93DatesAndNoJumpOfTheClockDropsThem() {
        Story.Holder holder = story.holder().want(10);
        List<Bid> bids = Stream.generate(holder::bid).limit(101).toList();
        story.pass(3_700_000);
        LocalDate first = LocalDate.parse("2027-01-05");
        for (int day = 0; day < 100; day++) {
            story.wall(first.plusDays(day) + "T00:00:00Z");
            assertThat(story.win(bids.get(day), 1)).isEqualTo(Receipt.GONE);
        }
        story.wall("2030-01-01T00:00:00Z");
        story.win(bids.getLast(), 1);

        assertThat(story.books.reports().refusals())
                .map(Refusals::day)
                .hasSize(93)
                .startsWith(first.plusDays(8));
    }

    @Test
    void onlyTheLastThousandRestoresAreKept() {
        Bid beforeAll = story.holder().want(1).bid();
        restore(0, 1_000);
        int bytes = Story.bytes(story.books.capture()).length;
        Bid recent = story.holder().want(1).bid();
        story.pass(400_000);
        restore(1_000, 1_500);

        assertThat(Story.bytes(story.books.capture()).length).isLessThan(bytes + 600);
        assertThat(story.win(recent, 1)).isEqualTo(Receipt.SAVED);
        assertThat(story.win(beforeAll, 1)).isEqualTo(Receipt.REFUSED);
    }

    @Test
    void aLeaderOpensNoLeasePastItsLimitUntilSomeHaveGone() {
        var leader = new Leader(story.books, (_, _, _) -> List.of(), (_, _) -> {}, 0);
        for (int lease = 0; lease < 4_096; lease++) {
            story.holder();
        }
        leader.receive("broker", new Open(0, 1, "broker", "east"));
        assertThat(leader.poll(1_000_000_000)).noneMatch(LeaseCommand.OpenLease.class::isInstance);

        story.pass(11_000);
        leader.receive("broker", new Open(0, 2, "broker", "east"));
        assertThat(leader.poll(2_000_000_000)).anyMatch(LeaseCommand.OpenLease.class::isInstance);
    }

    @Test
    void claimsAreLoggedOnlyForCampaignsThatExist() {
        Story.Holder holder = story.holder().want(1);
        var leader = new Leader(story.books, (_, _, _) -> List.of(), (_, _) -> {}, 0);
        var campaigns = new BitSet();
        campaigns.set(0, 1 << 22);
        var listed = List.of(new Claim(new AccountId(1, 0, 1), 1));
        for (int taker = 1; taker <= 100; taker++) {
            leader.receive("broker", new Claims(0, taker, holder.stampMillis, listed, campaigns, 1));
        }
        List<Command> entry = leader.poll(1_000_000_000);

        assertThat(entry).filteredOn(NoticeCommand.Keep.class::isInstance).hasSize(100);
        assertThat(CommandCodec.encode(entry)).hasSizeLessThan(5_000);
    }

    @Test
    void aWinUnderANameThatNoFleetFileCouldGiveAnExchangeIsNotAdmitted() {
        var win = new Notice(Notice.Kind.WIN, story.holder().want(1).bid("x".repeat(101)), 1, 0);
        assertThat(MessageLimits.admitFromBidder(new Notices(0, 1, List.of(win))))
                .isFalse();
    }

    @Test
    void pastAHundredExchangesInADayTheRestAreCountedTogether() {
        Story.Holder holder = story.holder().want(10);
        List<Bid> bids = IntStream.range(0, 1_000)
                .mapToObj(number -> holder.bid("made-up-" + number))
                .toList();
        story.notify(new Notice(Notice.Kind.WIN, holder.bid("first"), 1_000, 0));
        bids.forEach(bid -> story.notify(new Notice(Notice.Kind.UNPRICED_WIN, bid, 1_000, 0)));
        story.notify(new Notice(Notice.Kind.WIN, holder.bid("first"), 1_000, 0));

        assertThat(story.spend().totalsByExchange()).hasSize(101);
        assertThat(story.spend().totalsByExchange().get("first").wins()).isEqualTo(2);
        assertThat(story.spend().totalsByExchange().get("(other)").wins()).isEqualTo(901);
        assertThat(story.wins.getLast().bid().exchange()).isEqualTo("first");

        story.notify(new Notice(Notice.Kind.WIN, bids.getLast(), 400, 0));
        assertThat(story.wins.getLast().chargedNanoUsd()).isEqualTo(-600);

        List<Bid> unbilled = IntStream.range(0, 1_000)
                .mapToObj(number -> holder.bid("made-up-" + number))
                .toList();
        story.pass(3_700_000);
        unbilled.forEach(bid -> story.win(bid, 1));
        assertThat(story.books.reports().refusals()).hasSize(101);
        assertThat(story.books.reports().refusals().stream()
                        .mapToLong(Refusals::notices)
                        .sum())
                .isEqualTo(1_000);
    }

    private void restore(int from, int to) {
        for (int count = from; count < to; count++) {
            story.apply(new EpochCommand.Restore(story.books.reports().wallMillis() - 1 - count, 0));
        }
    }
}
