package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.books.pacing.DemandPacer;
import org.tamberlane.escrow.broker.Broker;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.DefinitionMessage;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.quorum.ReplicaEndpoint;
import org.tamberlane.escrow.quorum.ReplicaView;
import org.tamberlane.escrow.wire.MalformedException;

/**
 * A bidder or a broker sends nonsense by its proper route, to the real broker, leader and books. None of those may throw,
 * send what its peer can't read, or propose an entry that the log would not take.
 */
class AbsurdPeerTest {
    private static final long MILLI = 1_000_000;
    private static final int LARGEST_ENTRY_BYTES = 12 << 20;
    private static final long KEY = 77;

    private final Story story = new Story(1_000_000);
    private final Queue<Runnable> inFlight = new ArrayDeque<>();
    private final List<Message> heard = new ArrayList<>();
    private final Leader leader =
            new Leader(story.books, new DemandPacer(story.books.estimator()), this::fromLeader, 0);
    private final ReplicaEndpoint replica = new ReplicaEndpoint(
            0,
            "ledger",
            () -> new ReplicaView(1, "ledger", List.of("ledger"), false),
            this::fromLeader,
            leader::receive,
            new SplittableRandom(1),
            0);
    private final Broker broker = new Broker(
            "broker",
            "east",
            1,
            () -> List.of("ledger"),
            (_, message) -> carry(message, sent -> replica.receive("broker", sent, this.now)),
            (_, message) -> carry(message, heard::add),
            new SplittableRandom(1),
            0);
    private long now;
    private long bids;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nonsenseFromOnePeerLeavesTheOthersServed(boolean asBroker) throws IOException {
        start();
        Consumer<Message> send = asBroker ? message -> leader.receive("peer", message) : this::fromBidder;
        int kinds = samples(send).size();
        int sent = 0;
        for (int kind = 0; kind < kinds; kind++) {
            int variants = Absurd.variantsOf(samples(send).get(kind)).size();
            for (int variant = 0; variant < variants; variant++, sent++) {
                Message absurd = Absurd.variantsOf(samples(send).get(kind)).get(variant);
                readable(() -> Wire.decode(Wire.encode(absurd)), send);
                run(150);
            }
        }
        run(12_000);

        assertThat(sent).isGreaterThan(400);
        Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        assertThat(story.spend().totals().chargedNanoUsd() + story.spend().heldNanoUsd())
                .isBetween(1L, 1_000_000 * Story.DOLLAR);
        assertAWinIsSaved();
    }

    @Test
    void aBidderCannotCloseAnothersLease() {
        start();
        long lease = open(this::fromBidder);

        fromBidder(new LeaseMessage.Renewal(
                0, lease, 9, 0, 0, true, LeaseMessage.Renewal.NO_WATERMARK, List.of(), KEY + 1, 0));

        assertThat(broker.bidderLeases()).isOne();
    }

    @Test
    void noticesOfAnySizeAndNumberFitTheLog() {
        start();
        String longestId = "\uFFFD".repeat(256);
        for (int batch = 0; batch < 20; batch++) {
            Notice win = new Notice(Notice.Kind.WIN, bid(1, 1, longestId), 1, 0);
            fromBidder(new NoticeMessage.Notices(0, batch, Collections.nCopies(2_000, win)));
        }
        fromBidder(new NoticeMessage.Notices(
                0, 20, List.of(new Notice(Notice.Kind.WIN, bid(1, 1, "x".repeat(13 << 20)), 1, 0))));
        fromBidder(new NoticeMessage.Notices(
                0, 21, Collections.nCopies(250_000, new Notice(Notice.Kind.WIN, bid(1, 1, "x".repeat(50)), 1, 0))));
        run(3_000);

        assertThat(heard).filteredOn(NoticeMessage.Receipts.class::isInstance).hasSize(20);
        assertAWinIsSaved();
    }

    private void start() {

        run(2_000);
    }

    private void assertAWinIsSaved() {
        long stampMillis = story.books.state().timeline().ledgerMillis();
        int before = story.wins.size();
        fromBidder(
                new NoticeMessage.Notices(0, -5, List.of(new Notice(Notice.Kind.WIN, bid(1, stampMillis, "r"), 1, 0))));
        run(500);
        assertThat(story.wins).hasSize(before + 1);
    }

    /** What a working holder might send next, under a new lease that has asked for money. */
    private List<Message> samples(Consumer<Message> send) {
        long lease = open(send);
        for (int sequence = 1; sequence <= 2; sequence++) {
            send.accept(renewal(lease, sequence, new Report(0, 1, 0, 0, 3 * Story.DOLLAR, true, 0)));
            run(200);
        }
        long stampMillis = story.books.state().timeline().ledgerMillis();
        var claim = new Claim(new AccountId(1, 0, 1), Story.DOLLAR);
        Bid bid = bid(lease, stampMillis, "r");
        Notice win = new Notice(Notice.Kind.WIN, bid, Story.DOLLAR, 0);
        return List.of(
                new LeaseMessage.Open(0, KEY, "peer", "east"),
                renewal(lease, 3, new Report(0, 1, Story.DOLLAR, 0, 4 * Story.DOLLAR, true, stampMillis)),
                new DefinitionMessage.FetchDefinitions(0, 0, false),
                new NoticeMessage.Claims(0, 7, stampMillis, List.of(claim), BitSet.valueOf(new long[] {1}), 1),
                new NoticeMessage.Notices(0, 1, List.of(win, new Notice(Notice.Kind.FINAL_LOSS, bid, 0, 0))),
                new NoticeMessage.Notices(0, 2, List.of(win.in(new TakenBy(7, stampMillis, true)))));
    }

    private long open(Consumer<Message> send) {
        heard.clear();
        while (heard.stream().noneMatch(LeaseMessage.Opened.class::isInstance)) {
            assertThat(now).as("a lease opens").isLessThan(3_600_000 * MILLI);
            send.accept(new LeaseMessage.Open(0, KEY, "peer", "east"));
            run(50);
        }
        return heard.stream()
                .filter(LeaseMessage.Opened.class::isInstance)
                .map(opened -> ((LeaseMessage.Opened) opened).lease())
                .findFirst()
                .orElseThrow();
    }

    private static Message renewal(long lease, long sequence, Report report) {
        return new LeaseMessage.Renewal(0, lease, sequence, sequence - 1, 0, false, 1L << 40, List.of(report), KEY, 0);
    }

    private Bid bid(long lease, long stampMillis, String id) {
        int day = story.book().listing().day();
        return new Bid(
                0,
                0,
                1,
                day,
                lease,
                0,
                bids++,
                stampMillis,
                Story.DOLLAR,
                1_000_000,
                0,
                "default",
                "c",
                id,
                id,
                story.books.state().timeline().terms().epoch(),
                Bid.NO_SOURCE);
    }

    private void fromBidder(Message message) {
        broker.fromBidder("peer", message, now);
    }

    private void fromLeader(String peer, Message message) {
        carry(message, peer.equals("broker") ? sent -> broker.fromLedger("ledger", sent, now) : heard::add);
    }

    /** A frame that a working node can't read would close its link. */
    private void carry(Message message, Consumer<Message> receiver) {
        Message sent = Wire.decode(Wire.encode(message));
        inFlight.add(() -> receiver.accept(sent));
    }

    /** The sender's own link closes on such a frame, which harms nobody else. */
    private static void readable(Supplier<Message> frame, Consumer<Message> receiver) {
        Message message;
        try {
            message = frame.get();
        } catch (MalformedException _) {
            return;
        }
        receiver.accept(message);
    }

    private void run(long millis) {
        for (long left = millis; left > 0; left -= 25) {
            now += 25 * MILLI;
            for (int due = inFlight.size(); due > 0; due--) {
                inFlight.remove().run();
            }
            broker.tick(now);
            List<Command> commands = leader.poll(now);
            if (!commands.isEmpty()) {
                byte[] entry = CommandCodec.encode(commands);
                assertThat(entry.length).isLessThan(LARGEST_ENTRY_BYTES);
                leader.applied(story.books.apply(entry, story.wins::add), now);
            }
        }
    }
}
