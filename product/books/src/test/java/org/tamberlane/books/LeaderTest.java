package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;

class LeaderTest {
    private static final long MILLI = 1_000_000;

    private final Story story = new Story(10);
    private final List<Message> sent = new ArrayList<>();
    private long now = -5_000 * MILLI;
    private final Leader leader =
            new Leader(story.books, (_, _, _) -> List.of(), (_, message) -> sent.add(message), now);

    private List<Command> pollFor(long millis, boolean committing) {
        List<Command> proposed = new ArrayList<>();
        for (long i = 0; i < millis / 10; i++) {
            now += 10 * MILLI;
            List<Command> entry = leader.poll(now);
            proposed.addAll(entry);
            if (committing && !entry.isEmpty()) {
                leader.applied(story.books.apply(entry, _ -> {}), now);
            }
        }
        return proposed;
    }

    private static Renewal renewal(long lease, long sequence, boolean closing, long key) {
        return new Renewal(0, lease, sequence, 0, 0, closing, Renewal.NO_WATERMARK, List.of(), key, 0);
    }

    private long ledgerMillis() {
        return story.books.state().timeline().ledgerMillis();
    }

    @Test
    void ledgerTimeKeepsUpWithTheLeadersClock() {
        pollFor(60_000, true);

        assertThat(ledgerMillis()).isEqualTo(60_000);
    }

    @Test
    void ledgerTimeStandsStillWhileNothingCommits() {
        List<Command> backlog = pollFor(600_000, false);

        story.books.apply(backlog, _ -> {});

        assertThat(ledgerMillis()).as("one step").isEqualTo(100);
    }

    @Test
    void aFrozenLeaderTakesOneCappedStep() {
        now += 90_000 * MILLI;

        pollFor(10, true);

        assertThat(ledgerMillis()).isEqualTo(TimeCommand.Step.LONGEST_MILLIS);
    }

    @Test
    void ledgerTimeResumesAfterALostEntry() {
        pollFor(100, false);

        pollFor(5_000, true);

        assertThat(ledgerMillis()).isBetween(3_000L, 5_000L);
    }

    @Test
    void onlyALeasesNewestRenewalIsLoggedAndItIsAnsweredOnceCommitted() {
        long lease = story.holder().lease;
        for (long sequence : List.of(1L, 3L, 2L)) {
            leader.receive("broker", renewal(lease, sequence, false, Story.KEY));
        }

        List<Command> entry = pollFor(10, false);
        assertThat(sent).isEmpty();
        leader.applied(story.books.apply(entry, _ -> {}), now);

        assertThat(sent).singleElement().matches(message -> ((Reply) message).sequence() == 3);
    }

    @Test
    void aBrokerCanNeitherCloseNorCrowdOutAnothersLease() {
        long lease = story.holder().want(5).lease;
        leader.receive("holder", renewal(lease, 2, false, Story.KEY));
        leader.receive("other", renewal(lease, 1_000, true, Story.KEY + 1));
        leader.receive("other", renewal(lease, 1_001, true, Renewal.NO_KEY));

        pollFor(100, true);

        assertThat(sent).last().matches(message -> ((Reply) message).sequence() == 2);
        assertThat(story.held()).isEqualTo(5);
    }

    @Test
    void aBrokerCannotCloseALeaseThatIsAboutToOpen() {
        long next = story.holder().lease + 1;
        leader.receive("holder", new LeaseMessage.Open(0, 7, "holder", "east"));
        leader.receive("other", renewal(next, 1_000, true, 8));

        pollFor(100, true);

        assertThat(story.books.state().lease(next).hasEnded()).isFalse();
    }

    @Test
    void lossesAreShedBeforeWins() {
        Bid bid = story.holder().want(1).bid();
        List<Notice> losses = Collections.nCopies(10_000, new Notice(Notice.Kind.FINAL_LOSS, bid, 0, 0));
        for (int i = 0; i < 100; i++) {
            leader.receive("broker", new Notices(0, 100 + i, losses));
        }
        leader.receive("broker", new Notices(0, 2, List.of(new Notice(Notice.Kind.WIN, bid, 1, 0))));

        pollFor(1_000, true);

        assertThat(sent).hasSizeLessThan(10).first().isEqualTo(new Receipts(0, 2, List.of(Receipt.SAVED)));
    }

    @Test
    void winsPastItsBacklogAreTurnedAwayAndLedgerTimeRunsOn() {
        var win = new Notice(Notice.Kind.WIN, story.holder().want(1).bid(), 1, 0);
        for (int batch = 0; batch < 10; batch++) {
            leader.receive("broker", new Notices(0, batch, Collections.nCopies(20_000, win)));
        }
        leader.receive("broker", new Notices(0, 10, List.of(win)));
        pollFor(2_000, true);
        assertThat(sent)
                .map(message -> ((Receipts) message).batch())
                .isEqualTo(LongStream.range(0, 10).boxed().toList());
        assertThat(ledgerMillis()).isGreaterThan(1_800);
    }

    @Test
    void aRepeatOfABatchThatIsWaitingOrInFlightIsNotLogged() {
        var batch = new Notices(
                0, 1, List.of(new Notice(Notice.Kind.WIN, story.holder().want(1).bid(), 1, 0)));
        leader.receive("broker", batch);
        leader.receive("broker", batch);
        assertThat(leader.poll(now))
                .filteredOn(NoticeCommand.Settle.class::isInstance)
                .hasSize(1);
        leader.receive("broker", batch);
        assertThat(leader.poll(now + 100 * MILLI)).noneMatch(NoticeCommand.Settle.class::isInstance);

        leader.failed(now);
        leader.receive("broker", batch);
        assertThat(leader.poll(now + 200 * MILLI)).anyMatch(NoticeCommand.Settle.class::isInstance);
    }

    @Test
    void repeatsThatCanChangeNothingAreAnsweredButNotLogged() {
        Story.Holder holder = story.holder().want(4);
        var first = new Notice(Notice.Kind.WIN, holder.bid(), 1, 0);
        var repeated = new Notice(Notice.Kind.WIN, holder.bid(), 1, 0);
        var priced = new Notice(Notice.Kind.WIN, holder.bid(), 1, 0);
        story.notify(repeated);
        story.notify(new Notice(Notice.Kind.UNPRICED_WIN, priced.bid(), Story.DOLLAR, 0));

        leader.receive("broker", new Notices(0, 1, List.of(first, repeated, priced, repeated)));

        assertThat(pollFor(100, true))
                .contains(new NoticeCommand.Settle("broker", new Notices(0, 1, List.of(first, priced))));
        assertThat(sent).containsExactly(new Receipts(0, 1, Collections.nCopies(4, Receipt.SAVED), 2));
    }

    @Test
    void spoolsGetAnEighthWhileOtherWinsAreWaiting() {
        story.pass(61_000);
        // Its repeats are logged too, as each could bring its price.
        var win = new Notice(Notice.Kind.UNPRICED_WIN, story.holder().want(1).bid(), 1, 0);
        for (int batch = 0; batch < 200; batch++) {
            leader.receive("live", new Notices(0, batch, Collections.nCopies(100, win)));
            leader.receive("spool", new Notices(0, batch, Collections.nCopies(100, win.in(new TakenBy(7, 0, true)))));
        }

        assertThat(pollFor(1_000, true).stream()
                        .filter(NoticeCommand.Settle.class::isInstance)
                        .limit(80))
                .filteredOn(command -> ((NoticeCommand.Settle) command).peer().equals("spool"))
                .hasSize(10);
    }

    @Test
    void renewalsPassNoticesThatTheLogHasNoRoomFor() {
        Story.Holder broker = story.holder().want(1);
        var win = new Notice(Notice.Kind.WIN, broker.bid(), 1, 0);
        leader.receive("broker", new Notices(0, 1, Collections.nCopies(15_000, win)));
        List<Command> inFlight = leader.poll(now);
        leader.receive("broker", new Notices(0, 2, List.of(win)));
        leader.receive("broker", renewal(broker.lease, 2, false, Story.KEY));

        assertThat(leader.poll(now + 20 * MILLI))
                .hasAtLeastOneElementOfType(LeaseCommand.Renew.class)
                .doesNotHaveAnyElementsOfTypes(NoticeCommand.Settle.class);
        leader.applied(story.books.apply(inFlight, _ -> {}), now);
        assertThat(leader.poll(now + 40 * MILLI)).last().isInstanceOf(NoticeCommand.Settle.class);
    }

    @Test
    void aFewWinsWaitForALaterEntryAndManyDoNot() {
        var win = new Notice(Notice.Kind.WIN, story.holder().want(1).bid(), 1, 0);
        pollFor(2_000, true);
        leader.receive("broker", new Notices(0, 1, List.of(win)));
        assertThat(pollFor(90, true)).isEmpty();
        assertThat(pollFor(10, true)).hasAtLeastOneElementOfType(NoticeCommand.Settle.class);

        leader.receive("broker", new Notices(0, 2, Collections.nCopies(2_000, win)));
        assertThat(pollFor(40, true)).hasAtLeastOneElementOfType(NoticeCommand.Settle.class);
    }

    @Test
    void itProposesNoMoreWhileTooManyEntriesAreInFlight() {
        pollFor(600_000, false);
        assertThat(pollFor(10_000, false)).isEmpty();

        leader.failed(now);
        assertThat(pollFor(10_000, false)).hasSize(1);
    }
}
