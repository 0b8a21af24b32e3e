package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Report;

/** One campaign's books through three midnights, a second at a time. It fails at a timely win that is not charged. */
final class RandomHistory {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final List<String> ZONES =
            List.of("UTC", "Europe/Paris", "Atlantic/Azores", "Pacific/Kiritimati", "Pacific/Pago_Pago");
    private static final List<Long> CLOCK_ERRORS =
            List.of(90_000L, -90_000L, DAY_MILLIS, -DAY_MILLIS, 365 * DAY_MILLIS, 365 * DAY_MILLIS);

    private record Outcome(Bid bid, long dueMillis) {}

    private final SplittableRandom random;
    private final Story story = new Story();
    private final List<Broker> brokers = new ArrayList<>();
    private final Queue<Outcome> outcomes = new PriorityQueue<>(Comparator.comparingLong(Outcome::dueMillis));
    private long trueMillis = Instant.parse("2027-01-04T23:58:00Z").toEpochMilli();
    private long clockErrorMillis;
    private long windowMillis = 20_000;
    private long dailyDollars = 100;
    private @Nullable Long totalDollars;
    private String zone = "UTC";
    private long nextBid;

    RandomHistory(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns the campaign once everything has had time to settle. */
    CampaignBook play() throws IOException {
        tellTime();
        put();
        for (int day = 0; day < 3; day++) {
            for (int second = 0; second < 150; second++) {
                disturb();
                passSecond();
                trade();
            }
            clockErrorMillis = 0;
            passSecond();
            long midnight = Math.min(story.book().today().endMillis(), trueMillis + 2 * DAY_MILLIS);
            trueMillis = Math.max(trueMillis, midnight - random.nextInt(100_000));
        }
        for (int second = 0; second < 150; second++) {
            passSecond();
        }
        return story.book();
    }

    private void disturb() {
        switch (random.nextInt(clockErrorMillis == 0 ? 70 : 8)) {
            case 0 -> clockErrorMillis = clockErrorMillis == 0 ? pick(CLOCK_ERRORS) : 0;
            case 1 -> windowMillis = random.nextInt(2, 60) * 1_000L;
            case 8 -> {
                dailyDollars = random.nextInt(5, 300);
                totalDollars = random.nextBoolean() ? null : (Long) random.nextLong(20, 600);
                put();
            }
            case 9 -> {
                zone = pick(ZONES);
                put();
            }
            case 10 -> trueMillis += random.nextInt(4) == 0 ? random.nextInt(200_000) : 0;
            default -> {}
        }
    }

    private void passSecond() throws IOException {
        trueMillis += 1_000;
        tellTime();
        story.pass(1_000);
        while (!outcomes.isEmpty() && outcomes.element().dueMillis <= ledgerMillis()) {
            settle(outcomes.remove().bid);
        }
        if (random.nextInt(25) == 0) {
            byte[] snapshot = Story.bytes(story.books.capture());
            story.books = Books.read(new ByteArrayInputStream(snapshot), story.history);
        }
    }

    private void settle(Bid bid) {
        if (random.nextBoolean()) {
            story.lose(bid);
            return;
        }
        story.wins.clear();
        story.win(bid, 0.5);
        assertThat(story.wins).singleElement().satisfies(row -> {
            assertThat(row.timing()).isEqualTo(WinRow.Timing.IN_WINDOW);
            assertThat(row.recorded().day()).isEqualTo(bid.day());
        });
    }

    private void trade() {
        if (brokers.size() < 3) {
            brokers.add(new Broker(story.holder().lease));
        }
        brokers.removeIf(broker -> !broker.work() || random.nextInt(60) == 0);
    }

    private void tellTime() {
        var settings = new BooksSettings(windowMillis, 120_000, 92);
        for (String replica : Story.REPLICAS) {
            story.apply(new TimeCommand.WallTime(replica, trueMillis + clockErrorMillis, Story.REPLICAS, settings));
        }
        if (story.books.state().timeline().wallClock().isPast(trueMillis + clockErrorMillis)) {
            story.apply(new TimeCommand.ConfirmTime(trueMillis + clockErrorMillis));
        }
    }

    private void put() {
        story.put(Story.campaign(Story.ID, dailyDollars, totalDollars, zone, null, null));
    }

    private long ledgerMillis() {
        return story.books.state().timeline().ledgerMillis();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static final class Account {
        long granted;
        long used;
        long returned;
        long wanted;
        long reportedUsed;
    }

    /** It skips some renewals, and reports what it has bid some seconds later, under its newest stamp. */
    private final class Broker {
        private final long lease;
        private final Map<Integer, Account> byGeneration = new TreeMap<>();
        private @Nullable Reply reply;
        private long sequence;

        Broker(long lease) {
            this.lease = lease;
        }

        /** Returns false once its lease has ended. */
        boolean work() {
            if (reply == null || random.nextInt(3) > 0) {
                reply = renew();
            }
            if (reply != null && ledgerMillis() < reply.permit().stampMillis()) {
                bid(reply);
            }
            return reply != null;
        }

        private @Nullable Reply renew() {
            List<Report> reports = new ArrayList<>();
            List<Allotment> allotments = new ArrayList<>();
            Reply last = reply;
            if (last != null) {
                byGeneration.forEach((generation, account) -> {
                    boolean recalled = generation != last.listings().getLast().generation();
                    account.returned = recalled ? account.granted - account.used : 0;
                    account.wanted = account.granted + (recalled ? 0 : random.nextInt(3) * DOLLAR);
                    account.reportedUsed = recalled || random.nextInt(4) == 0 ? account.used : account.reportedUsed;
                    long stampMillis = bidStampMillis(last);
                    reports.add(new Report(
                            0, generation, account.reportedUsed, account.returned, account.wanted, false, stampMillis));
                    allotments.add(new Allotment(0, generation, account.wanted, Long.MAX_VALUE));
                });
            }
            var renewal = new Renewal(0, lease, sequence + 1, sequence++, 0, false, reports);
            var answer = (Result.Answer) story.apply(new LeaseCommand.Renew("broker", renewal, allotments));
            if (!(answer.message() instanceof Reply next)) {
                return null;
            }
            next.grants().forEach(grant -> account(grant.generation()).granted = grant.grantedNanoUsd());
            return next;
        }

        private void bid(Reply under) {
            Listing listing = under.listings().getLast();
            Account account = account(listing.generation());
            while (account.granted - account.used >= DOLLAR && random.nextInt(3) > 0) {
                account.used += DOLLAR;
                var bid = new Bid(
                        0,
                        0,
                        listing.generation(),
                        listing.dayAt(trueMillis + random.nextInt(-2_000, 2_000)),
                        Terms.bidderLease(lease, 0),
                        0,
                        nextBid++,
                        bidStampMillis(under),
                        DOLLAR,
                        1_000_000,
                        0,
                        "default",
                        "c1",
                        "r1",
                        "1",
                        under.terms().epoch(),
                        Bid.NO_SOURCE);
                if (random.nextInt(4) > 0) {
                    long delayMillis = random.nextLong(under.terms().winWindowMillis() + 10_000);
                    outcomes.add(new Outcome(bid, ledgerMillis() + delayMillis));
                }
            }
        }

        private static long bidStampMillis(Reply reply) {
            return Math.max(reply.permit().stampMillis(), reply.terms().windowFromMillis());
        }

        private Account account(int generation) {
            return byGeneration.computeIfAbsent(generation, _ -> new Account());
        }
    }
}
