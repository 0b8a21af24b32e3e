package org.tamberlane.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.tamberlane.audit.admin.CampaignDay;
import org.tamberlane.audit.admin.FleetNode;
import org.tamberlane.audit.admin.Ledger;
import org.tamberlane.audit.admin.Spend;
import org.tamberlane.audit.admin.WinLine;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.witness.Event.Edit;
import org.tamberlane.audit.witness.Event.Fault;
import org.tamberlane.audit.witness.Event.Poll;
import org.tamberlane.audit.witness.Events;
import org.tamberlane.audit.witness.ToldEvents;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Bidder;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.record.EventWriter;
import org.tamberlane.exchange.record.Notice;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.record.Recording;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** A record and a ledger written by hand, for one campaign whose budget covers ten bids. Times are in seconds. */
final class Story implements Ledger {
    static final long PRICE = 4_000_000;
    static final long BUDGET = 10 * PRICE;
    static final double NEVER = Double.POSITIVE_INFINITY;
    static final Audit AUDIT = new Audit(Duration.ofSeconds(60), Duration.ofSeconds(10));
    static final CampaignDay DAY = new CampaignDay("c", "2027-01-04");
    static final Predicate<Request> ORDINARY = request -> request.tmaxMillis() == 80
            && request.imps().getFirst().sizes().equals(List.of("300x250"))
            && request.blockedCategories().isEmpty();

    private static final long START_MICROS =
            Instant.parse("2027-01-04T12:00:00Z").toEpochMilli() * 1000;
    private static final Bidder BIDDER = new Bidder("east-1", "east");
    private static final WorkloadSpec SPEC = WorkloadSpec.standard(7).with("campaigns", 1);

    final List<WinLine> winLog = new ArrayList<>();
    final Path folder;
    long budget = BUDGET;
    String campaignFields = "";
    String groups = "";
    long polledWriteOffs;
    UnaryOperator<Spend> reportedSpend = UnaryOperator.identity();

    private final Part part;
    private final List<Event> events = new ArrayList<>();
    private final List<org.tamberlane.audit.witness.Event> witnessed = new ArrayList<>();
    private long nextRequest;

    Story(Path folder, int generator) {
        this.folder = folder;
        part = new Part(Part.VERSION, generator, SPEC, START_MICROS, 1, List.of(BIDDER), List.of("default"));
    }

    /** A bid that is lost without notice. */
    Bid bid(double at) {
        return answer(at, 0, 0.005, ORDINARY.and(request -> !request.finalLosses()), newBid(false));
    }

    Bid lostBid(double at, double noticeAt) {
        Bid bid = answer(at, 0, 0.005, ORDINARY.and(Request::finalLosses), newBid(false));
        notice(Notice.Kind.LOSS, bid, 0, noticeAt, 204);
        return bid;
    }

    Bid wonBid(double at) {
        return answer(at, 0, 0.005, ORDINARY, newBid(true));
    }

    /** A win that is acknowledged and charged as it should be. */
    Bid win(double at) {
        Bid bid = wonBid(at);
        notice(Notice.Kind.WIN, bid, PRICE, at + 1, 204);
        log(bid, PRICE, PRICE);
        return bid;
    }

    Bid newBid(boolean won) {
        return new Bid(part.generator() + "-" + nextRequest, 0, "c", "banner", 300, 250, PRICE, won, "");
    }

    Bid answer(double at, double writing, double took, Predicate<Request> wanted, Bid bid) {
        answer(at, writing, took, wanted, List.of(bid));
        return bid;
    }

    private void answer(double at, double writing, double took, Predicate<Request> wanted, List<Bid> bids) {
        while (!wanted.test(new Workload(SPEC).request(0, nextRequest))) {
            nextRequest++;
        }
        long sent = micros(at);
        events.add(new Answer(
                0,
                nextRequest++,
                BIDDER,
                "default",
                sent,
                sent,
                micros(at + writing),
                micros(at + took),
                bids.isEmpty() ? 204 : 200,
                bids));
    }

    void notice(Notice.Kind kind, Bid bid, long cost, double at, int status) {
        long sent = micros(at);
        events.add(new Notice(kind, bid.id(), "c", sent, PRICE, cost, 0, BIDDER, sent, sent, micros(at + 0.2), status));
    }

    void log(Bid bid, long cost, long charged, String... flags) {
        winLog.add(new WinLine(
                bid.id(),
                part.requestIdPrefix() + 1,
                DAY,
                "2027-01-04T12:00:01Z",
                cost,
                charged,
                cost - charged,
                List.of(flags)));
    }

    /** A win at its bid that is acknowledged, and logged with these fees. */
    void winWithFees(double at, long fees) {
        Bid bid = wonBid(at);
        notice(Notice.Kind.WIN, bid, PRICE, at + 1, 204);
        winLog.add(new WinLine(
                bid.id(),
                part.requestIdPrefix() + 1,
                DAY,
                "2027-01-04T12:00:01Z",
                PRICE,
                PRICE + fees,
                0,
                List.of(),
                "USD",
                false,
                fees));
    }

    void setBudget(long newBudget, double sent, double acknowledged) {
        witnessed.add(new Edit("c", newBudget, null, false, nanos(sent), nanos(sent), nanos(acknowledged)));
    }

    /** Puts the campaign in an order with a budget of so many bids. */
    void order(String field, int bids) {
        campaignFields = "\"order\": \"o\",";
        groups = """
                {"id": "o", "advertiser": "a", "status": "active", "%s": "%dE-9"}""".formatted(field, bids * PRICE);
    }

    void cutOrder(double sent) {
        witnessed.add(new Edit("orders/o", 0L, null, false, nanos(sent), nanos(sent), nanos(sent + 0.3)));
    }

    void pause(boolean bulk, double sent, double acknowledged) {
        witnessed.add(new Edit("c", null, false, bulk, nanos(sent), nanos(sent), nanos(acknowledged)));
    }

    void fault(Fault.Kind kind, Fault.Scope scope, double from, double to) {
        witnessed.add(new Fault(kind, scope, "east", nanos(from), nanos(to)));
    }

    /** As the command line tells it, with the times in seconds of this story. */
    void fault(String kindAndTarget, double from, double to) {
        witnessed.add(ToldEvents.fault(kindAndTarget + "@" + Instant.EPOCH.plusNanos(nanos(from)) + ".."
                + Instant.EPOCH.plusNanos(nanos(to))));
    }

    /** Fifty requests a second that the campaign wants get a 204. */
    void decline(double from, double to, double took) {
        for (double at = from; at < to; at += 0.02) {
            answer(at, 0, took, ORDINARY, List.of());
        }
    }

    /** Fifty requests a second that the campaign wants, of which every {@code nth} gets a 204 and the rest a bid. */
    void declineEvery(int nth, int from, int to) {
        for (int request = 0; request < 50 * (to - from); request++) {
            double at = from + request * 0.02;
            if (request % nth == nth - 1) {
                answer(at, 0, 0.001, ORDINARY, List.of());
            } else {
                bid(at);
            }
        }
    }

    /** One poll a second. */
    void polls(int from, int to, long polledBudget, long limit, long held) {
        for (int at = from; at < to; at++) {
            witnessed.add(new Poll(
                    nanos(at),
                    nanos(at + 0.1),
                    new Spend(
                            "c", DAY.day(), polledBudget, limit, 0, held, polledWriteOffs, polledWriteOffs, 0, 0, 0)));
        }
    }

    Path save() throws IOException {
        try (EventWriter lane = Recording.add(folder, part).getFirst()) {
            events.stream().sorted(Comparator.comparingLong(Event::endMicros)).forEach(lane::write);
        }
        Files.writeString(folder.resolve("campaigns.jsonl"), """
                {"id": "c", "daily_budget": "%dE-9", "bid_cpm": "4", "pacing": "asap", %s "creatives": [{"id": "banner",
                 "sizes": ["300x250"], "domain": "c.example", "categories": ["IAB2"]}]}
                """.formatted(budget, campaignFields));
        Files.writeString(folder.resolve("spend.jsonl"), "");
        Files.writeString(folder.resolve("groups.jsonl"), groups);
        Events.of(witnessed).write(folder);
        return folder;
    }

    Report audit() throws IOException {
        return AUDIT.judge(List.of(save()), this);
    }

    @Override
    public List<Spend> spend(LocalDate from, LocalDate to) {
        long charged = winLog.stream().mapToLong(WinLine::charged).sum();
        long writtenOff = winLog.stream().mapToLong(WinLine::writtenOff).sum();
        long wins = winLog.stream().filter(line -> !line.has("correction")).count();
        return List.of(reportedSpend.apply(new Spend(
                "c",
                DAY.day(),
                budget,
                Math.max(budget, charged),
                charged,
                0,
                writtenOff,
                0,
                wins,
                0,
                0,
                winLog.stream().mapToLong(WinLine::fees).sum())));
    }

    @Override
    public List<FleetNode> nodes() {
        return Stream.of("east", "west", "south")
                .flatMap(region ->
                        Stream.of("ledger", "broker").map(role -> new FleetNode(region + "-" + role, role, region)))
                .toList();
    }

    @Override
    public void forEachWin(Consumer<WinLine> reader) {
        winLog.forEach(reader);
    }

    private static long micros(double seconds) {
        return START_MICROS + Math.round(seconds * 1e6);
    }

    private static long nanos(double seconds) {
        return seconds == NEVER ? org.tamberlane.audit.witness.Event.NEVER : micros(seconds) * 1000;
    }
}
