package org.tamberlane.simulator.scale;

import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Serving;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage.Open;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.Report;

/**
 * The log of one busy shard: eight brokers that each hold a slice of every campaign, and 600 bidders that win one bid
 * in ten, on a skewed choice of up to 20,000 campaigns. Where losses are told, every bid has a win or a loss.
 */
final class ShardLoad {
    static final int ENTRIES_PER_SECOND = 50;

    private static final int BROKERS = 8;
    private static final int BIDDERS = 600;
    private static final int BIDS_PER_WIN = 10;
    private static final int MOST_BUSY_CAMPAIGNS = 20_000;
    private static final int ENTRIES_PER_REPORT = 5 * ENTRIES_PER_SECOND;
    private static final int BATCH = 1_000;
    private static final long BID_NANO_USD = 2_500_000;
    private static final long STANDING_NANO_USD = 2 * BID_NANO_USD;
    private static final long BUSY_NANOS = 1_000_000 * BID_NANO_USD;
    private static final long WALL_MILLIS =
            Instant.parse("2027-01-04T01:00:00Z").toEpochMilli();

    private final Books books;
    private final int campaigns;
    private final int busyCampaigns;
    private final int winsPerEntry;
    private final int lossesPerEntry;
    private final int generation;
    private final RandomGenerator random = new SplittableRandom(1);
    private final long[][] usedNanoUsd;
    private final long[] nextBid = new long[BIDDERS];
    private final long[] renewals = new long[BROKERS];
    private long entries;
    private long stampMillis = Terms.PERMIT_MILLIS;

    ShardLoad(Books books, int campaigns, int winsPerSecond, int lossesPerSecond, int window) {
        this.lossesPerEntry = lossesPerSecond / ENTRIES_PER_SECOND;
        this.generation = window == Windows.ORDINARY ? 1 : Windows.generation(window, 0);
        this.books = books;
        this.campaigns = campaigns;
        this.busyCampaigns = Math.min(campaigns, MOST_BUSY_CAMPAIGNS);
        this.winsPerEntry = winsPerSecond / ENTRIES_PER_SECOND;
        this.usedNanoUsd = new long[BROKERS][busyCampaigns];
    }

    /** Creates the campaigns and leases their money out. */
    void setUp() {
        apply(new TimeCommand.WallTime("only", WALL_MILLIS, List.of("only")));
        for (int broker = 0; broker < BROKERS; broker++) {
            apply(new LeaseCommand.OpenLease("broker", new Open(0, 0, "broker-" + broker, "region")));
        }
        for (int first = 0; first < campaigns; first += BATCH) {
            int[] numbers =
                    IntStream.range(first, Math.min(campaigns, first + BATCH)).toArray();
            apply(new EditCommand.Edit(
                    "import",
                    Arrays.stream(numbers).mapToObj(ShardLoad::campaign).toList()));
            for (int broker = 0; broker < BROKERS; broker++) {
                apply(renewal(broker, numbers));
            }
        }
    }

    /** The next 20 ms: a step, the wins, and one broker's renewal with its share of the five-second reports. */
    byte[] nextEntry() {
        long now = books.state().timeline().ledgerMillis();
        int day = books.state().campaigns().getFirst().today().epochDay();
        List<Notice> notices = new ArrayList<>(winsPerEntry + lossesPerEntry);
        long epoch = books.state().timeline().terms().epoch();
        for (int i = 0; i < winsPerEntry + lossesPerEntry; i++) {
            int bidder = random.nextInt(BIDDERS);
            int campaign = (int) (busyCampaigns * Math.pow(random.nextDouble(), 3));
            int bids = lossesPerEntry > 0 ? 1 : random.nextInt(1, 2 * BIDS_PER_WIN);
            usedNanoUsd[bidder % BROKERS][campaign] += bids * BID_NANO_USD;
            nextBid[bidder] += bids;
            var bid = new Bid(
                    0,
                    campaign,
                    generation,
                    day,
                    Terms.bidderLease(bidder % BROKERS + 1, bidder),
                    0,
                    nextBid[bidder],
                    Windows.stampMillis(generation, stampMillis),
                    BID_NANO_USD,
                    1_000_000,
                    WALL_MILLIS + now,
                    "default",
                    "creative-1",
                    "8f14e45f-ceea-467f-a9d3-0123456789ab",
                    "1",
                    epoch,
                    Bid.NO_SOURCE);
            notices.add(
                    i < winsPerEntry
                            ? new Notice(Notice.Kind.WIN, bid, random.nextLong(BID_NANO_USD), WALL_MILLIS + now)
                            : new Notice(Notice.Kind.FINAL_LOSS, bid.forLoss(), 0, WALL_MILLIS + now));
        }
        int turns = ENTRIES_PER_REPORT / BROKERS;
        int[] reported = IntStream.iterate(
                        (int) (entries / BROKERS % turns), number -> number < busyCampaigns, number -> number + turns)
                .toArray();
        int broker = (int) (entries++ % BROKERS);
        if (broker == 0) {
            // Every broker has had a permit at least this new by its next report.
            stampMillis = Math.max(stampMillis, now + Terms.PERMIT_MILLIS - 200);
        }
        return CommandCodec.encode(List.of(
                new TimeCommand.Step(now, 1_000 / ENTRIES_PER_SECOND),
                new NoticeCommand.Settle("broker", new Notices(0, entries, notices)),
                renewal(broker, reported)));
    }

    private Command renewal(int broker, int[] numbers) {
        List<Report> reports = new ArrayList<>();
        List<Allotment> allotments = new ArrayList<>();
        for (int number : numbers) {
            long used = number < busyCampaigns ? usedNanoUsd[broker][number] : 0;
            long wanted = used + (number < busyCampaigns ? BUSY_NANOS : STANDING_NANO_USD);
            if (generation != 1 && entries == 0) {
                reports.add(new Report(number, 1, 0, 0, STANDING_NANO_USD, false, 0));
                allotments.add(new Allotment(number, 1, STANDING_NANO_USD, Long.MAX_VALUE));
            }
            reports.add(new Report(number, generation, used, 0, wanted, false, Long.MAX_VALUE));
            allotments.add(new Allotment(number, generation, wanted, Long.MAX_VALUE));
        }
        long sequence = ++renewals[broker];
        return new LeaseCommand.Renew(
                "broker",
                new Renewal(0, broker + 1, sequence, sequence - 1, Long.MAX_VALUE, false, reports),
                allotments);
    }

    private void apply(Command command) {
        books.apply(CommandCodec.encode(List.of(command)), _ -> {});
    }

    private static CampaignWrite campaign(int number) {
        var banner =
                new Creative.Banner("x".repeat(250), List.of(new Creative.Size(300, 250)), List.of(), List.of(), 0);
        var creative = new Creative(
                "creative-1", banner, "acme.example", List.of(), 1, List.of(), true, null, null, Serving.USUAL);
        var offer = new Offer(
                "campaign-" + number,
                new Money(1_000 * BID_NANO_USD),
                ZoneId.of("Europe/London"),
                null,
                null,
                Targeting.EVERYTHING,
                List.of(creative));
        var campaign = new Campaign(
                offer,
                "advertiser-" + number / 20,
                Campaign.Status.ACTIVE,
                Money.parse("200000000"),
                null,
                Campaign.Pacing.ASAP,
                Campaign.UNVERSIONED);
        return new CampaignWrite(campaign, CampaignWrite.ABSENT);
    }
}
