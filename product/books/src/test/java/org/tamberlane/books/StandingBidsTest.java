package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.books.pacing.DemandPacer;
import org.tamberlane.escrow.message.LeaseMessage.Open;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.Standing;

/** A bid costs a dollar here. */
class StandingBidsTest {
    private final Story story = new Story(1_000_000);
    private final Story.Holder broker = story.holder();
    private DemandPacer pacer = new DemandPacer(story.books.estimator());

    /** As the brokers have it. */
    private int counted;

    @ParameterizedTest
    @CsvSource({"50, 1", "300, 2", "1000, 6", "2000, 12", "40000, 64", "1000000, 512"})
    void aCampaignKeepsReadyWhatItCanAfford(long dollars, int bids) {
        story.put(Story.campaign(dollars));
        pace(2_000, 100);
        assertThat(standingBids()).isEqualTo(bids);
    }

    @Test
    void itFallsAtOnceAndRisesLate() {
        pace(2_000, 100);
        story.put(Story.campaign(300));
        assertThat(pace(2_000, 100)).containsExactly(2);
        story.put(Story.campaign(1_000_000));
        assertThat(pace(25_000, 100)).isEmpty();
        assertThat(pace(10_000, 100)).containsExactly(512);
    }

    @Test
    void aFleetThatStartsOneByOneChangesNoListing() {
        story.put(Story.campaign(40_000));
        assertThat(pace(2_000, 0)).hasSize(1);
        List<Integer> kept = new ArrayList<>();
        for (int bidders = 1; bidders <= 600; bidders++) {
            assertThat(pace(100, bidders)).isEmpty();
            kept.add(standingBids());
        }
        assertThat(kept.stream().distinct()).endsWith(64, 32, 16, 12);
    }

    @Test
    void biddersThatAreCountedTwiceWhileTheyMoveChangeNothing() {
        story.put(Story.campaign(40_000));
        pace(2_000, 100);
        assertThat(pace(900, 200)).isEmpty();
        assertThat(pace(2_000, 100)).isEmpty();
        assertThat(standingBids()).isEqualTo(64);
        pace(2_000, 200);
        assertThat(standingBids()).isEqualTo(32);
    }

    @Test
    void aDeadBrokersBiddersAreNotCountedBesideTheirNewLeases() {
        story.put(Story.campaign(40_000));
        var other = story.holder();
        other.renew();
        pacer.propose(story.books.state(), story.books.state().lease(other.lease), renewal(other.lease, 75));
        pace(100, 75);
        pacer.propose(story.books.state(), story.books.state().lease(other.lease), renewal(other.lease, 75));
        pace(2_000, 75);
        assertThat(pacer.bidders()).isEqualTo(150);

        for (int second = 0; second < 15; second++) {
            pace(1_000, 150);
            assertThat(pacer.bidders()).isEqualTo(150);
        }
    }

    @Test
    void aScarceCampaignKeepsOneBidReady() {
        pace(2_000, 100);
        int generation = story.book().listing().generation();
        story.apply(new PacerCommand.MarkScarce(0, generation, true));
        story.apply(new PacerCommand.SetStanding(0, generation, new Standing(64, 0, 0)));
        assertThat(standingBids()).isOne();
    }

    @Test
    void aNewLeaderChangesNothingBeforeItHasHeardEveryBroker() throws IOException {
        story.put(Story.campaign(40_000));
        pace(2_000, 100);
        story.holder().renew();
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        pacer = new DemandPacer(story.books.estimator());
        assertThat(pace(3_000, 1)).isEmpty();
        assertThat(standingBids()).isEqualTo(64);
    }

    @Test
    void aNewLeaderPassesOnTheLastCountWhileADeadBrokerHoldsUpItsOwn() {
        story.put(Story.campaign(40_000));
        pace(2_000, 100);
        story.holder().renew();
        pacer = new DemandPacer(story.books.estimator());
        pace(100, 50);
        assertThat(pacer.bidders()).isEqualTo(100);
    }

    /** A broker repeats its request for a lease until it has an answer, and then uses only one. */
    @Test
    void aLeaseThatWasOpenedTwiceDoesNotHoldUpTheCount() {
        story.apply(new LeaseCommand.OpenLease("broker", new Open(0, Story.KEY, "broker", "east")));
        pace(2_000, 100);
        assertThat(standingBids()).isEqualTo(512);
    }

    /** Returns the standing bids that were set meanwhile. */
    private List<Integer> pace(long millis, int bidders) {
        Renewal renewal = renewal(broker.lease, bidders);
        List<Integer> changes = new ArrayList<>();
        for (long left = millis; left > 0; left -= 100) {
            story.pass(100, broker);
            pacer.propose(story.books.state(), story.books.state().lease(broker.lease), renewal);
            List<Command> commands = pacer.review(story.books.state());
            counted = pacer.bidders() > 0 ? pacer.bidders() : counted;
            for (Command command : commands) {
                story.apply(command);
                changes.add(standingBids());
            }
        }
        return changes;
    }

    private Renewal renewal(long lease, int bidders) {
        return new Renewal(
                0, lease, 1, 0, 0, false, Renewal.NO_WATERMARK, List.of(), Story.KEY, bidders, false, counted);
    }

    private int standingBids() {
        return story.book().listing().standing().bidsAt(counted);
    }
}
