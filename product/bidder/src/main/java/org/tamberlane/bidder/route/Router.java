package org.tamberlane.bidder.route;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tamberlane.bidder.bid.BidEndpoint;
import org.tamberlane.bidder.metrics.Decline;
import org.tamberlane.bidder.metrics.ExchangeMeters;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.notice.NoticeUrls;
import org.tamberlane.bidder.notice.NoticeUrls.Reading;
import org.tamberlane.bidder.route.Shedding.ExchangeShedding;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.http.RequestHandler;
import org.tamberlane.http.Responder;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.Request;

/** Serves the bid address on one thread: admits bid requests by their key, and notices by their token. */
public final class Router implements RequestHandler {
    private static final Answer NOT_FOUND = Answer.error(404, "bid requests go to /bid/EXCHANGE");
    private static final Answer NO_SUCH_EXCHANGE = Answer.error(404, "no exchange has that name");
    private static final Answer WRONG_KEY = Answer.error(401, "the key is missing or wrong");
    private static final Answer ONLY_POST = Answer.methodNotAllowed("POST");
    private static final Answer ONLY_GET_OR_POST = Answer.methodNotAllowed("GET, POST");
    private static final Answer NOT_OURS = Answer.error(403, "not a token of ours");
    private static final Answer GONE = Answer.error(410, "the bid is past the horizon");
    private static final Answer SPOOLED = Answer.error(503, "not yet saved; try again");
    private static final Answer UNSAVED = Answer.error(503, "not saved; try again");
    private static final int MOST_KNOWN_ROUTES = 32;

    /** What a bid request's target says. An exchange sends the same one each time, so it is worked out once. */
    @SuppressWarnings("ArrayRecordComponent")
    private record BidRoute(
            byte[] target, Exchange exchange, boolean hasKey, ExchangeMeters meters, ExchangeShedding shedding) {
        boolean admits(Request request) {
            return hasKey || exchange.hasKeyHeader(request);
        }
    }

    private final Supplier<Settings> latestSettings;
    private final BidEndpoint bids;
    private final List<NoticeCommitter> committersByShard;
    private final Meters meters;
    private final Map<String, ExchangeMeters> metersByExchange = new HashMap<>();
    private final List<BidRoute> knownRoutes = new ArrayList<>();
    private final Shedding shedding = new Shedding();
    private Settings settings;
    private NoticeUrls urls;

    public Router(
            Supplier<Settings> latestSettings,
            BidEndpoint bids,
            List<NoticeCommitter> committersByShard,
            Meters meters) {
        this.latestSettings = latestSettings;
        this.bids = bids;
        // One kind of list, whoever calls, keeps the code that the rehearsal compiled.
        this.committersByShard = new ArrayList<>(committersByShard);
        this.meters = meters;
        settings = latestSettings.get();
        urls = new NoticeUrls(settings);
        settings.exchangesByName().keySet().forEach(this::metersFor);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void handle(Request request, Responder responder) throws RefusedException {
        if (latestSettings.get() != settings) {
            settings = latestSettings.get();
            urls = new NoticeUrls(settings);
            knownRoutes.clear();
        }
        for (int i = 0; i < knownRoutes.size(); i++) {
            if (request.hasTarget(knownRoutes.get(i).target)) {
                bid(knownRoutes.get(i), request, responder);
                return;
            }
        }
        Target target = Target.parse(request.target());
        switch (target.kind()) {
            case "bid" -> bidOnNewRoute(target, request, responder);
            case NoticeUrls.WIN, NoticeUrls.LOSS -> notice(target, request, responder);
            default -> responder.send(NOT_FOUND);
        }
    }

    private void bidOnNewRoute(Target target, Request request, Responder responder) throws RefusedException {
        Exchange exchange = settings.exchangesByName().get(target.name());
        if (exchange == null) {
            responder.send(NO_SUCH_EXCHANGE);
            return;
        }
        var route = new BidRoute(
                request.target().getBytes(ISO_8859_1),
                exchange,
                exchange.isUrlKey(target.parameter("key")),
                metersFor(exchange.name()),
                shedding.of(exchange));
        if (knownRoutes.size() < MOST_KNOWN_ROUTES && route.admits(request)) {
            knownRoutes.add(route);
        }
        bid(route, request, responder);
    }

    private void bid(BidRoute route, Request request, Responder responder) throws RefusedException {
        if (!route.admits(request)) {
            route.meters.countUnauthorized();
            responder.send(WRONG_KEY);
        } else if (request.method() != Request.Method.POST) {
            responder.send(ONLY_POST);
        } else if (!responder.postponeIfBehind()) {
            bidOrShed(route, request, responder);
        }
    }

    private void bidOrShed(BidRoute route, Request request, Responder responder) throws RefusedException {
        long nowNanos = System.nanoTime();
        if (route.shedding.sheds(route.exchange, responder.backlogNanos(nowNanos), responder.isOverloaded())) {
            route.meters.countNoBid(Decline.OVERLOAD);
            route.meters.observe(responder.arrivalNanos(), nowNanos);
            responder.send(Answer.NO_CONTENT);
        } else {
            route.shedding.count(bids.handle(request, responder, route.exchange, urls, route.meters));
        }
    }

    private void notice(Target target, Request request, Responder responder) {
        if (request.method() == Request.Method.OTHER) {
            responder.send(ONLY_GET_OR_POST);
            return;
        }
        if (responder.postponeUntilItsTurn(target.kind().equals(NoticeUrls.WIN) && isAnyCommitterFull())) {
            return;
        }
        Reading reading = urls.read(target, System.currentTimeMillis());
        if (reading instanceof Reading.Settle(var notice) && notice.bid().shard() < committersByShard.size()) {
            if (notice.kind() != Notice.Kind.FINAL_LOSS) {
                metersFor(notice.bid().exchange())
                        .countWin(bids.isPastWindow(notice.bid()), notice.kind() == Notice.Kind.UNPRICED_WIN);
            }
            Consumer<Answer> later = responder.defer();
            committersByShard.get(notice.bid().shard()).submit(notice, outcome -> answer(target, outcome, later));
        } else if (reading instanceof Reading.Settle || reading == Reading.Nothing.TOO_NEW) {
            // This bidder has too few shards in its fleet file, or is too old, and stops as soon as the ledger says so.
            answer(target, NoticeOutcome.UNSAVED, responder::send);
        } else {
            boolean ours = reading == Reading.Nothing.NOT_BILLABLE;
            answer(target, ours ? NoticeOutcome.NOT_BILLABLE : NoticeOutcome.NOT_OURS, responder::send);
        }
    }

    private boolean isAnyCommitterFull() {
        for (NoticeCommitter committer : committersByShard) {
            if (committer.isFull()) {
                return true;
            }
        }
        return false;
    }

    private void answer(Target target, NoticeOutcome outcome, Consumer<Answer> client) {
        meters.countNotice(target.kind(), outcome);
        client.accept(
                switch (outcome) {
                    case SAVED, NOT_BILLABLE -> Answer.NO_CONTENT;
                    case NOT_OURS -> NOT_OURS;
                    case GONE -> GONE;
                    case SPOOLED -> SPOOLED;
                    case UNSAVED -> UNSAVED;
                });
    }

    private ExchangeMeters metersFor(String exchange) {
        return metersByExchange.computeIfAbsent(exchange, meters::forExchange);
    }
}
