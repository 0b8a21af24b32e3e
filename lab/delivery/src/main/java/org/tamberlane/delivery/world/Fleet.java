package org.tamberlane.delivery.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tamberlane.books.Books;
import org.tamberlane.books.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.books.pacing.DemandPacer;
import org.tamberlane.escrow.broker.Broker;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;

/**
 * The real books, pacer, brokers and wallets of one shard, with fixed delays between them. The leader is in region 0,
 * and a commit takes one round trip to the second-nearest region.
 */
public final class Fleet {
    public static final int REGIONS = 4;
    public static final long WIN_WINDOW_MILLIS = 300_000;
    static final double[] REGION_SHARES = {0.33, 0.27, 0.22, 0.18};

    private static final int BROKERS = 2 * REGIONS;
    private static final long COMMIT_MILLIS = 100;
    private static final long[][] ROUND_TRIP_MILLIS = {
        {0, 70, 100, 150}, {70, 0, 140, 120}, {100, 140, 0, 110}, {150, 120, 110, 0}
    };

    /** Wallets are ticked once a renewal, as nothing here happens to them faster. */
    private static final int STEPS_PER_WALLET_TICK = 10;

    public final Clock clock;
    public final Books books = new Books();
    final List<Bidder> bidders = new ArrayList<>();

    private final Leader leader;
    private final List<Broker> brokers = new ArrayList<>();
    private final BitSet deadBrokers = new BitSet();
    private final List<Notice> notices = new ArrayList<>();
    private int cutOffRegion = -1;
    private long messages;
    private long bidderEntries;
    private long ledgerEntries;

    /** Lease messages so far, and the account entries in them on each level. */
    public record Traffic(long messages, long bidderEntries, long ledgerEntries) {}

    public Fleet(int bidderCount, long startWallMillis, SplittableRandom random) {
        clock = new Clock(startWallMillis);
        var settings = new BooksSettings(Duration.ofMillis(WIN_WINDOW_MILLIS), Duration.ofHours(1));
        leader = new Leader(books, settings, new DemandPacer(), this::ledgerToBroker, 0);
        for (int number = 0; number < BROKERS; number++) {
            int broker = number;
            brokers.add(new Broker(
                    Integer.toString(broker),
                    "region-" + broker / 2,
                    1,
                    (ledger, message) -> brokerToLedger(broker, message),
                    (bidder, message) -> brokerToBidder(broker, Integer.parseInt(bidder), message),
                    random.split(),
                    0));
        }
        for (int region = 0; region < REGIONS; region++) {
            long count = region == REGIONS - 1
                    ? bidderCount - bidders.size()
                    : Math.round(bidderCount * REGION_SHARES[region]);
            for (int i = 0; i < count; i++) {
                addBidder(region, random.split());
            }
        }
        logWallTime();
    }

    /** Commits a command that arrives at the leader now. */
    public void submit(Command command) {
        commit(List.of(command));
    }

    public void killBroker(int broker) {
        deadBrokers.set(broker);
    }

    public void cutOff(int region) {
        cutOffRegion = region;
    }

    public Traffic traffic() {
        return new Traffic(messages, bidderEntries, ledgerEntries);
    }

    void notice(Notice notice) {
        notices.add(notice);
    }

    void step() {
        clock.advance();
        long now = clock.nanos();
        if (clock.millis() % 1_000 == 0) {
            logWallTime();
        }
        if (clock.millis() % 250 == 0) {
            IntStream.range(0, BROKERS)
                    .forEach(broker -> ledgerToBroker(Integer.toString(broker), new Message.Leads(0, 1)));
        }
        if (!notices.isEmpty()) {
            leader.receive("", new Message.Notices(0, clock.step(), List.copyOf(notices)));
            notices.clear();
        }
        List<Command> entry = leader.poll(now);
        if (!entry.isEmpty()) {
            commit(entry);
        }
        for (int broker = deadBrokers.nextClearBit(0);
                broker < BROKERS;
                broker = deadBrokers.nextClearBit(broker + 1)) {
            brokers.get(broker).tick(now);
        }
        for (int i = (int) (clock.step() % STEPS_PER_WALLET_TICK); i < bidders.size(); i += STEPS_PER_WALLET_TICK) {
            bidders.get(i).wallet.tick(now);
        }
    }

    private void addBidder(int region, SplittableRandom random) {
        int number = bidders.size();
        List<String> nearestFirst = IntStream.range(0, BROKERS)
                .map(broker -> broker ^ (number % 2))
                .boxed()
                .sorted(Comparator.comparingLong(broker -> ROUND_TRIP_MILLIS[region][broker / 2]))
                .map(String::valueOf)
                .toList();
        String name = Integer.toString(number);
        bidders.add(new Bidder(
                number,
                region,
                nearestFirst,
                (peer, message) -> {
                    int broker = Integer.parseInt(peer);
                    bidderEntries += entries(message);
                    send(region, broker, () -> brokers.get(broker).fromBidder(name, message, clock.nanos()));
                },
                random));
    }

    private void brokerToBidder(int broker, int number, Message message) {
        Bidder bidder = bidders.get(number);
        bidderEntries += entries(message);
        send(bidder.region, broker, () -> bidder.wallet.receive(Integer.toString(broker), message, clock.nanos()));
    }

    private void brokerToLedger(int broker, Message message) {
        ledgerEntries += entries(message);
        send(0, broker, () -> leader.receive(Integer.toString(broker), message));
    }

    private void ledgerToBroker(String peer, Message message) {
        if (!peer.isEmpty()) {
            int broker = Integer.parseInt(peer);
            ledgerEntries += entries(message);
            send(0, broker, () -> brokers.get(broker).fromLedger("ledger", message, clock.nanos()));
        }
    }

    /** Carries a message either way between a broker and a node in some region. */
    private void send(int region, int broker, Runnable delivery) {
        messages++;
        if (!deadBrokers.get(broker) && (region == cutOffRegion) == (broker / 2 == cutOffRegion)) {
            clock.after(ROUND_TRIP_MILLIS[region][broker / 2] / 2, delivery);
        }
    }

    private void commit(List<Command> entry) {
        clock.after(COMMIT_MILLIS, () -> leader.applied(books.apply(entry, win -> {})));
    }

    private void logWallTime() {
        submit(new Command.WallTime("ledger", clock.wallMillis(), List.of("ledger")));
    }

    private static int entries(Message message) {
        return switch (message) {
            case Message.Renewal renewal -> renewal.reports().size();
            case Message.Reply reply -> reply.grants().size() + reply.listings().size();
            default -> 0;
        };
    }
}
