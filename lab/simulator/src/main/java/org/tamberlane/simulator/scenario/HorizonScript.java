package org.tamberlane.simulator.scenario;

import java.util.ArrayList;
import java.util.List;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;

/**
 * One win comes just before its horizon, and is held up until after it, though not for long enough to be spooled. Another
 * comes long after. Their bidder may have heard no stamp since the bids.
 */
final class HorizonScript extends Script {
    private static final String ID = "sale";
    private static final long HORIZON_MILLIS = 60_000;
    private static final long PATIENCE_MILLIS = 25_000;

    HorizonScript(Setup setup) {
        super(
                setup,
                new Layout(
                        Geography.random(2, 1, 1, setup.dice().seed()),
                        1,
                        50,
                        50,
                        NOON_MILLIS,
                        new BooksSettings(10_000, HORIZON_MILLIS, 92)));
    }

    @Override
    void play() {
        operator.put(campaign(ID, "3", "1000"));
        awaitBids(List.of(ID), PATIENCE_MILLIS);
        BidderNode bidder = world.bidders().getFirst();
        Bid late = bid(bidder);
        Bid timely = bid(bidder);
        if (dice.chance(0.5)) {
            trace("the bidder hears only receipts");
            world.network()
                    .addFilter((_, to, message) -> to.equals(bidder) && !(message instanceof NoticeMessage.Receipts));
        }
        long heldMillis = dice.between(1_500, 2_000);
        world.network().addFilter((from, to, message) -> {
            boolean isHeld = from.equals(bidder) && message instanceof NoticeMessage.Notices;
            if (isHeld) {
                scheduler.after(heldMillis, () -> world.network().deliver(from, to, message));
            }
            return isHeld;
        });

        scheduler.runFor(HORIZON_MILLIS - dice.between(50, 300));
        NoticeOutcome answer = win(bidder, timely);
        tally.add(Figure.WINS_PAST_HORIZON, answer == NoticeOutcome.SAVED ? 1 : 0);
        if (answer == NoticeOutcome.GONE) {
            throw new Violation("the win of %s came before its horizon, but was refused", timely.id());
        }
        scheduler.runFor(dice.between(15_000, 30_000));
        if (win(bidder, late) == NoticeOutcome.SAVED) {
            throw new Violation("the win of %s came long after its horizon, but was saved", late.id());
        }
    }

    private Bid bid(BidderNode bidder) {
        for (long waited = 0; waited < PATIENCE_MILLIS; waited += 20) {
            scheduler.runFor(20);
            Bid bid = bidder.bid(ID);
            if (bid != null) {
                return bid;
            }
        }
        throw new Stall(bidder + " does not bid");
    }

    private NoticeOutcome win(BidderNode bidder, Bid bid) {
        List<NoticeOutcome> answers = new ArrayList<>();
        bidder.take(new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis()), answers::add);
        if (!scheduler.runUntil(() -> !answers.isEmpty(), PATIENCE_MILLIS)) {
            throw new Stall("the win of " + bid.id() + " got no answer");
        }
        trace("the win of " + bid.id() + " is " + answers.getFirst());
        return answers.getFirst();
    }
}
