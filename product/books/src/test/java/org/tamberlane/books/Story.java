package org.tamberlane.books;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.ResultCodec;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.history.HistoryLog;
import org.tamberlane.books.history.MemoryHistoryLog;
import org.tamberlane.books.pacing.DemandPacer;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.snapshot.Snapshot;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BooksTime;
import org.tamberlane.escrow.message.LeaseMessage.Open;
import org.tamberlane.escrow.message.LeaseMessage.Opened;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.RollCall;
import org.tamberlane.escrow.wire.Format;

/** Books with one-dollar bids, driven a command at a time. Amounts are in whole dollars. */
final class Story {
    static final long DOLLAR = 1_000_000_000;
    static final long KEY = 1;
    static final String ID = "sale";
    static final List<String> REPLICAS = List.of("a", "b", "c", "d", "e");

    /** From a bid's permit to the latest closing of its period. */
    static final long UNTIL_CLOSED = 1_500 + 5_000 + 300_000 + 15_000;

    /** From a broker's last renewal to the return of all that it held. */
    static final long UNTIL_RETURNED = 300_000 + 35_000;

    final List<WinRow> wins = new ArrayList<>();
    final HistoryLog history = new MemoryHistoryLog();
    Books books = new Books(history);
    private int format = Format.NEWEST;
    private long nextBid;

    Story() {
        wall("2027-01-04T12:00:00Z");
    }

    Story(long dailyDollars) {
        this();
        put(campaign(dailyDollars));
    }

    /** Books that stay at an older format until {@link #upgrade}. */
    Story(long dailyDollars, int format) {
        this.format = format;
        wall("2027-01-04T12:00:00Z");
        put(campaign(dailyDollars));
    }

    void upgrade() {
        apply(new EpochCommand.Upgrade(Format.NEWEST));
        format = Format.NEWEST;
    }

    /** Goes on from a snapshot. */
    void restart() {
        try {
            books = Books.read(new ByteArrayInputStream(bytes(books.capture())), history);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Campaign campaign(long dailyDollars) {
        return campaign(ID, dailyDollars, null, "UTC", null, null);
    }

    static Campaign campaign(
            String id,
            long dailyDollars,
            @Nullable Long totalDollars,
            String zone,
            @Nullable String start,
            @Nullable String end) {
        var offer = new Offer(
                id,
                new Money(1_000 * DOLLAR),
                ZoneId.of(zone),
                start == null ? null : Instant.parse(start),
                end == null ? null : Instant.parse(end),
                Targeting.EVERYTHING,
                List.of());
        Money total = totalDollars == null ? null : new Money(totalDollars * DOLLAR);
        return new Campaign(
                offer,
                "acme",
                Campaign.Status.ACTIVE,
                new Money(dailyDollars * DOLLAR),
                total,
                Campaign.Pacing.ASAP,
                Campaign.UNVERSIONED);
    }

    /** Every command and result goes through its bytes. */
    Result apply(Command command) {
        if (format < Format.OLDEST_LIVE) {
            // Nothing writes such entries now. ReleasedLogTest reads real ones.
            return books.apply(new LogEntry(format, List.of(command)), wins::add)
                    .getFirst();
        }
        byte[] entry = CommandCodec.encode(new LogEntry(format, List.of(command)));
        return ResultCodec.decode(ResultCodec.encode(books.apply(entry, wins::add)))
                .getFirst();
    }

    WriteOutcome put(Campaign campaign) {
        return put(campaign, CampaignWrite.ANY_VERSION);
    }

    WriteOutcome put(Campaign campaign, long basedOnVersion) {
        return ((Result.Edited)
                        apply(new EditCommand.Edit("dana", List.of(new CampaignWrite(campaign, basedOnVersion)))))
                .outcomes()
                .getFirst();
    }

    void wall(String time) {
        REPLICAS.forEach(replica -> wall(replica, time));
    }

    void wall(String replica, String time) {
        apply(new TimeCommand.WallTime(replica, Instant.parse(time).toEpochMilli(), REPLICAS));
    }

    /** The wall clocks are set to this time, and an operator confirms them. */
    void confirm(String time) {
        wall(time);
        apply(new TimeCommand.ConfirmTime(Instant.parse(time).toEpochMilli()));
    }

    /** Advances ledger time, while these brokers keep their leases alive. */
    void pass(long millis, Holder... renewing) {
        for (long left = millis; left > 0; left -= 1_000) {
            apply(new TimeCommand.Step(books.state().timeline().ledgerMillis(), Math.min(left, 1_000)));
            Arrays.stream(renewing).forEach(Holder::renew);
        }
    }

    Receipt win(Bid bid, double dollars) {
        return notify(new Notice(Notice.Kind.WIN, bid, Math.round(dollars * DOLLAR), 0));
    }

    void lose(Bid bid) {
        notify(new Notice(Notice.Kind.FINAL_LOSS, bid.forLoss(), 0, 0));
    }

    Receipt notify(Notice notice) {
        var answer = (Result.Answer) apply(new NoticeCommand.Settle("broker", new Notices(0, 1, List.of(notice))));
        return ((Receipts) answer.message()).receipts().getFirst();
    }

    DaySpend spend() {
        return books.reports().today(ID).orElseThrow();
    }

    DaySpend spend(String day) {
        return history().spend(LocalDate.parse(day)).orElseThrow();
    }

    CampaignHistory history() {
        return books.reports().history(ID).orElseThrow();
    }

    double held() {
        return (double) spend().heldNanoUsd() / DOLLAR;
    }

    double charged() {
        return (double) spend().totals().chargedNanoUsd() / DOLLAR;
    }

    CampaignBook book() {
        return books.state().campaignsById().get(ID);
    }

    /** A broker with a new lease and an account of the campaign's current generation. */
    Holder holder() {
        return holder(0);
    }

    /** The same in a long billing window. */
    Holder holder(int windowSeconds) {
        return holder(ID, windowSeconds);
    }

    Holder holder(String campaign, int windowSeconds) {
        return holder(campaign, windowSeconds, "east");
    }

    Holder holder(String campaign, int windowSeconds, String region) {
        var answer = (Result.Answer) apply(new LeaseCommand.OpenLease("broker", new Open(0, KEY, "broker", region)));
        return new Holder(
                ((Opened) answer.message()).lease(),
                books.state().campaignsById().get(campaign).listing(),
                Windows.covering(windowSeconds, windowSeconds));
    }

    /** The dollars that the pacer gives a new broker, which wants any amount. */
    long grant() {
        var pacer = new DemandPacer(books.estimator());
        long lease = holder().lease;
        var want = new Report(book().number(), book().listing().generation(), 0, 0, 100 * DOLLAR, true, 0);
        for (int sequence = 1; sequence <= 20; sequence++) {
            pass(100);
            ShardState state = books.state();
            pacer.review(state).forEach(this::apply);
            Renewal renewal =
                    new Renewal(0, lease, sequence, sequence - 1, 0, false, sequence == 2 ? List.of(want) : List.of());
            apply(new LeaseCommand.Renew("broker", renewal, pacer.propose(state, state.lease(lease), renewal)));
        }
        return books.state().lease(lease).heldNanoUsd().longValueExact() / DOLLAR;
    }

    static byte[] bytes(Snapshot snapshot) {
        var out = new ByteArrayOutputStream();
        try {
            snapshot.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    /** A broker whose pacer proposes more than it wants, whatever the budget. */
    final class Holder {
        final long lease;
        final Listing listing;
        final int generation;
        long granted;
        long used;
        long returned;
        long wanted;
        BooksTime counted = BooksTime.UNKNOWN;
        RollCall rollCall = RollCall.NONE;

        /** Whether replies are lost on their way. */
        boolean deaf;

        private long sequence;
        private long lastReply;
        private long listingsSeen;
        long stampMillis;
        private long epoch;

        private Holder(long lease, Listing listing, int window) {
            this.generation = listing.generation(window);
            this.lease = lease;
            this.listing = listing;
        }

        Holder want(long dollars) {
            wanted = dollars;
            renew();
            return this;
        }

        Message renew() {
            var report = new Report(
                    listing.campaign(),
                    generation,
                    used * DOLLAR,
                    returned * DOLLAR,
                    wanted * DOLLAR,
                    false,
                    Windows.stampMillis(generation, stampMillis));
            var renewal = new Renewal(0, lease, ++sequence, lastReply, listingsSeen, false, List.of(report))
                    .withTimes(0, counted)
                    .with(rollCall);
            // Totals wrap around, so this is far above any that was granted.
            long plenty = wanted * DOLLAR + Long.MAX_VALUE / 2;
            var all = new Allotment(listing.campaign(), generation, plenty, Long.MAX_VALUE);
            Message answer = ((Result.Answer) apply(new LeaseCommand.Renew("broker", renewal, List.of(all)))).message();
            if (answer instanceof Reply reply && !deaf) {
                lastReply = sequence;
                stampMillis = Math.max(
                        reply.permit().loggedStampMillis(), reply.terms().windowFromMillis());
                epoch = reply.terms().epoch();
                reply.grants().forEach(grant -> granted = grant.grantedNanoUsd() / DOLLAR);
                reply.listings().forEach(each -> listingsSeen = each.sequence());
            }
            return answer;
        }

        /** Sends a bid, which the next renewal reports. */
        Bid bid() {
            return bid("default");
        }

        Bid bid(String exchange) {
            return bid(exchange, listing.day());
        }

        Bid bidOn(int epochDay) {
            return bid("default", epochDay);
        }

        private Bid bid(String exchange, int epochDay) {
            used++;
            return new Bid(
                    0,
                    listing.campaign(),
                    generation,
                    epochDay,
                    Terms.bidderLease(lease, 0),
                    0,
                    nextBid++,
                    Windows.stampMillis(generation, stampMillis),
                    DOLLAR,
                    1_000_000,
                    0,
                    exchange,
                    "c1",
                    "r1",
                    "1",
                    epoch,
                    Bid.NO_SOURCE);
        }
    }
}
