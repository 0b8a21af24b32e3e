package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.books.report.Totals;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.TakenBy;

/** Two bids are sent, and 280 s later a third. The budget is then cut to nothing, and a bidder claims and dies. */
class YoungClaimsTest {
    private static final long TAKER = 7;
    private static final long UNTIL_OLD_ONES_CLOSE = Story.UNTIL_CLOSED - 280_000;

    private final Story story = new Story(3);
    private final Story.Holder holder = story.holder().want(3);
    private final Bid old = holder.bid();
    private Bid young = old;

    @BeforeEach
    void bidAndCut() {
        holder.bid();
        holder.renew();
        story.pass(280_000, holder);
        young = holder.bid();
        holder.renew();
        story.pass(2_000, holder);
        story.put(Story.campaign(0));
    }

    @Test
    void aWinKeepsNoLostBidsMoneyWhileItsPeriodIsOpenAndItsOwnAfterwards() {
        claim(List.of(), young);
        story.restart();
        story.pass(UNTIL_OLD_ONES_CLOSE, holder);
        assertThat(story.held()).isEqualTo(1);

        story.pass(280_000, holder);
        assertThat(story.held()).isEqualTo(1);
        story.notify(new Notice(Notice.Kind.WIN, young, DOLLAR, 0, new TakenBy(TAKER, young.stampMillis(), true)));
        assertThat(story.spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, 0, 1, 0));
    }

    @Test
    void aYoungWinThatIsOnRecordTakesNothingFromAnOldOnesClaim() {
        story.win(young, 1);
        claim(List.of(old.forLoss(), young.forLoss()), old, young);
        story.pass(UNTIL_OLD_ONES_CLOSE, holder);
        assertThat(story.held()).isEqualTo(1);
    }

    @Test
    void anOldWinThatIsOnRecordTakesNothingFromAYoungOnesClaim() {
        story.win(old, 1);
        claim(List.of(old.forLoss(), young.forLoss()), old, young);
        story.pass(UNTIL_OLD_ONES_CLOSE, holder);
        assertThat(story.held()).isEqualTo(1);
        story.pass(280_000, holder);
        assertThat(story.held()).isEqualTo(1);
    }

    /** After an outage, names came faster than the leader could look them up, and it committed hardly any win. */
    @Test
    void aLeaderLooksUpFewNamesWhileWinsWaitForItsLog() {
        story.win(old, 1);
        List<Bid> named = new ArrayList<>(Collections.nCopies(900, young.forLoss()));
        named.add(old.forLoss());

        assertThat(keep(0, named, old, young).claims().largest().getFirst().nanoUsd())
                .isZero();
        assertThat(keep(1_000, named, old, young).claims().largest().getFirst().nanoUsd())
                .isEqualTo(DOLLAR);
    }

    private void claim(List<Bid> named, Bid... waiting) {
        story.apply(keep(0, named, waiting));
    }

    private NoticeCommand.Keep keep(int winsAtLeader, List<Bid> named, Bid... waiting) {
        List<Claim> parts = Stream.of(waiting)
                .map(bid -> new Claim(AccountId.of(bid), DOLLAR, bid.stampMillis()))
                .toList();
        long stampMillis = story.books.state().timeline().ledgerMillis() + Terms.PERMIT_MILLIS;
        var leader = new Leader(story.books, (_, _, _) -> List.of(), (_, _) -> {}, 0);
        var win = new Notice(Notice.Kind.WIN, young, DOLLAR, 0);
        leader.receive("broker", new Notices(0, 1, Collections.nCopies(winsAtLeader, win)));
        leader.receive("broker", new Claims(0, TAKER, stampMillis, parts, new BitSet(), 0, named, List.of()));
        List<Command> kept = leader.poll(1_000_000_000).stream()
                .filter(NoticeCommand.Keep.class::isInstance)
                .toList();
        assertThat(kept).hasSize(1);
        return (NoticeCommand.Keep) kept.getFirst();
    }
}
