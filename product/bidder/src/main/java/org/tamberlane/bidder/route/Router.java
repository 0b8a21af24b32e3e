package org.tamberlane.bidder.route;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.tamberlane.auction.request.Feedback;
import org.tamberlane.bidder.bid.BidEndpoint;
import org.tamberlane.bidder.browser.PixelEndpoint;
import org.tamberlane.bidder.browser.SyncEndpoint;
import org.tamberlane.bidder.browser.Visitors;
import org.tamberlane.bidder.metrics.ExchangeMeters;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.metrics.Misdirection;
import org.tamberlane.bidder.notice.EventEndpoint;
import org.tamberlane.bidder.notice.FeedbackLosses;
import org.tamberlane.bidder.notice.Keeper;
import org.tamberlane.bidder.notice.NoticeEndpoint;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.url.EventUrls;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.token.PixelNames;
import org.tamberlane.http.Answers;
import org.tamberlane.http.Postponed;
import org.tamberlane.http.RequestHandler;
import org.tamberlane.http.Responder;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.RefusedLine;
import org.tamberlane.http.framing.Request;

/** Serves the bid address on one thread: admits bid requests by their key, and notices by their token. */
public final class Router implements RequestHandler {
    private static final Answer NOT_FOUND = Answer.error(404, "bid requests go to /bid/EXCHANGE");
    private static final Answer NO_SUCH_EXCHANGE = Answer.error(404, "no exchange has that name");
    private static final Answer WRONG_KEY = Answer.error(401, "the key is missing or wrong");
    private static final Answer ONLY_POST = Answer.methodNotAllowed("POST");
    private static final Answer ONLY_GET_OR_POST = Answer.methodNotAllowed("GET, POST");
    private static final Answer PROXY_LINE =
            Answer.error(400, "the PROXY protocol is not taken; turn it off in the load balancer");

    /** A PROXY line has one of these where a request has its target. */
    private static final Set<String> PROXY_FAMILIES = Set.of("TCP4", "TCP6");

    private static final int MOST_KNOWN_ROUTES = 32;

    /** What a bid request's target says. An exchange sends the same one each time, so it is worked out once. */
    @SuppressWarnings("ArrayRecordComponent")
    private record BidRoute(byte[] target, Exchange exchange, boolean hasKey, ExchangeMeters meters) {
        boolean admits(Request request) {
            return hasKey || exchange.hasKeyHeader(request);
        }
    }

    private final Supplier<Settings> latestSettings;
    private final BidEndpoint bids;
    private final NoticeEndpoint notices;
    private final FeedbackLosses losses;
    private final EventEndpoint events;
    private final Visitors visitors = new Visitors();
    private final SyncEndpoint syncs;
    private final PixelEndpoint pixels;
    private final Meters meters;
    private final Map<String, ExchangeMeters> metersByExchange = new HashMap<>();
    private final List<BidRoute> knownRoutes = new ArrayList<>();
    private final Target target = new Target();
    private Pages pages = Pages.IDLE;
    private Settings settings;
    private NoticeUrls urls;
    private boolean isRehearsal;

    public Router(
            Supplier<Settings> latestSettings,
            BidEndpoint bids,
            List<NoticeCommitter> committersByShard,
            Keeper keeper,
            Answers answers,
            Meters meters) {
        this.latestSettings = latestSettings;
        this.bids = bids;
        notices = new NoticeEndpoint(
                committersByShard, keeper, answers, bids::isPastWindow, bids::clockCorrectionMillis, meters);
        losses = new FeedbackLosses(committersByShard, bids::epochOf, meters);
        events = new EventEndpoint(keeper, answers, meters);
        syncs = new SyncEndpoint(visitors, meters);
        pixels = new PixelEndpoint(
                visitors,
                (addition, sender, ticket) -> keeper.submit(addition.notice(), sender, ticket),
                () -> System.currentTimeMillis() + bids.clockCorrectionMillis(),
                meters);
        this.meters = meters;
        settings = latestSettings.get();
        urls = new NoticeUrls(settings);
        settings.exchangesByName().keySet().forEach(this::metersFor);
    }

    /** Before its first request. */
    public Router forRehearsal() {
        isRehearsal = true;
        return this;
    }

    @Override
    public boolean isRehearsal() {
        return isRehearsal;
    }

    /** Before its first request. */
    public Router with(Pages served) {
        pages = served;
        bids.logTo(pages.log());
        notices.logTo(pages.log());
        losses.logTo(pages.log());
        events.logTo(pages.log());
        return this;
    }

    @SuppressWarnings("ReferenceEquality")
    private void followSettings() {
        if (latestSettings.get() != settings) {
            settings = latestSettings.get();
            urls = new NoticeUrls(settings);
            knownRoutes.clear();
        }
    }

    @Override
    public Kind handle(Request request, Responder responder) throws RefusedException {
        followSettings();
        for (int i = 0; i < knownRoutes.size(); i++) {
            if (request.hasTarget(knownRoutes.get(i).target)) {
                return bid(knownRoutes.get(i), request, responder);
            }
        }
        target.read(request.bytes(), request.targetFrom(), request.targetTo());
        return switch (target.kind()) {
            case "bid" -> bidOnNewRoute(request, responder);
            case NoticeUrls.WIN, NoticeUrls.LOSS ->
                isPreflight(request)
                        ? refuse(Answer.toPreflight(request), responder)
                        : notice(request.method() != Request.Method.OTHER, ONLY_GET_OR_POST, responder);
            case EventUrls.REPORT ->
                isPreflight(request)
                        ? refuse(Answer.toPreflight(request), responder)
                        : pages.report(target, urls.events(), request, responder);
            case EventUrls.CLICK, EventUrls.CONVERSION, EventUrls.PLAYED -> {
                // A ready_path may lie under the newer two.
                Answer page = pages.readiness(request, settings);
                yield page != null ? refuse(page, responder) : events.handle(target, urls.events(), request, responder);
            }
            case SyncEndpoint.KIND -> {
                Answer page = pages.readiness(request, settings);
                yield refuse(page != null ? page : syncs.answer(target.name(), request, settings.cookies()), responder);
            }
            case PixelNames.KIND -> {
                Answer page = pages.readiness(request, settings);
                yield refuse(
                        page != null ? page : pixels.answer(target.name(), request, settings.cookies()), responder);
            }
            default -> {
                Answer page = pages.readiness(request, settings);
                yield page == null ? refuse(NOT_FOUND, Misdirection.UNKNOWN_PATH, responder) : refuse(page, responder);
            }
        };
    }

    /** A notice's line says all, so whatever is wrong with the rest of its request can't lose it. */
    @Override
    public Kind handleRefused(RefusedLine line, Answer refusal, Responder responder) {
        followSettings();
        byte[] text = line.target().getBytes(ISO_8859_1);
        return switch (target.read(text, 0, text.length).kind()) {
            case NoticeUrls.WIN, NoticeUrls.LOSS -> notice(line.whole(), refusal, responder);
            default ->
                refuse(PROXY_FAMILIES.contains(line.target()) ? PROXY_LINE : refusal, Misdirection.BAD_HTTP, responder);
        };
    }

    @Override
    public Kind kindOf(Request head) {
        target.read(head.bytes(), head.targetFrom(), head.targetTo());
        Exchange exchange = settings.exchangesByName().get(target.name());
        return switch (target.kind()) {
            case "bid" ->
                exchange != null && (exchange.isUrlKey(target.parameter("key")) || exchange.hasKeyHeader(head))
                        ? Kind.URGENT
                        : Kind.KEYLESS;
            case NoticeUrls.WIN, NoticeUrls.LOSS -> notices.isOurs(target, urls) ? Kind.PATIENT : Kind.KEYLESS;
            case EventUrls.REPORT -> urls.events().read(target) != null ? Kind.PATIENT : Kind.KEYLESS;
            default -> Kind.KEYLESS;
        };
    }

    @Override
    public boolean hasRoom() {
        return notices.hasRoom();
    }

    @Override
    public long tend(Postponed postponed) {
        return bids.tend(postponed);
    }

    @Override
    public void settle(int tag, boolean maybeSent) {
        bids.settle(tag, maybeSent);
    }

    /** A browser asks so before it sends some beacons. */
    private static boolean isPreflight(Request request) {
        return request.method() == Request.Method.OTHER && request.hasMethod("OPTIONS");
    }

    private Kind refuse(Answer answer, Misdirection reason, Responder responder) {
        meters.countRefusal(reason);
        return refuse(answer, responder);
    }

    private static Kind refuse(Answer answer, Responder responder) {
        responder.send(answer);
        return Kind.KEYLESS;
    }

    private Kind bidOnNewRoute(Request request, Responder responder) throws RefusedException {
        Exchange exchange = settings.exchangesByName().get(target.name());
        if (exchange == null) {
            return refuse(NO_SUCH_EXCHANGE, Misdirection.UNKNOWN_EXCHANGE, responder);
        }
        var route = new BidRoute(
                request.target().getBytes(ISO_8859_1),
                exchange,
                exchange.isUrlKey(target.parameter("key")),
                metersFor(exchange.name()));
        if (knownRoutes.size() < MOST_KNOWN_ROUTES && route.admits(request)) {
            knownRoutes.add(route);
        }
        return bid(route, request, responder);
    }

    private Kind bid(BidRoute route, Request request, Responder responder) throws RefusedException {
        if (!route.admits(request)) {
            route.meters.countUnauthorized();
            return refuse(WRONG_KEY, responder);
        }
        if (request.method() != Request.Method.POST) {
            meters.countRefusal(Misdirection.WRONG_METHOD);
            responder.send(ONLY_POST);
        } else if (!responder.postponeIfBehind()) {
            Feedback feedback = bids.handle(request, responder, route.exchange, urls, route.meters);
            if (feedback != null
                    && feedback.losses() > 0
                    && route.exchange.billing().hasFeedback()) {
                losses.take(feedback, route.exchange.name(), urls.feedback());
            }
        }
        return Kind.URGENT;
    }

    private Kind notice(boolean wellFormed, Answer refusal, Responder responder) {
        if (!wellFormed) {
            meters.countMalformedNotice(target.kind());
            return refuse(refusal, responder);
        }
        return notices.handle(target, urls, responder);
    }

    private ExchangeMeters metersFor(String exchange) {
        return metersByExchange.computeIfAbsent(exchange, meters::forExchange);
    }
}
