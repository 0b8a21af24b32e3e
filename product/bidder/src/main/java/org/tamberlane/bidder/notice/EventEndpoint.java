package org.tamberlane.bidder.notice;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.bidder.log.AuctionLines;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.url.ConversionTerms;
import org.tamberlane.bidder.url.EventUrls;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.http.Answers;
import org.tamberlane.http.RequestHandler.Kind;
import org.tamberlane.http.Responder;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.Request;

/**
 * Takes one thread's clicks, conversions and players' calls. Only a conversion waits for the ledger. Anyone who sees an ad has
 * these addresses, so none earns its connection a place.
 */
public final class EventEndpoint {
    private static final Answer TAKEN = Answer.NO_CONTENT.forBrowsers();
    private static final Answer NOT_OURS =
            Answer.error(403, "not a token of ours").forBrowsers();
    private static final Answer GONE = Answer.error(410, "the bid is over 30 days old, or is not of this ledger")
            .forBrowsers();
    private static final Answer TOO_MANY =
            Answer.error(409, "the bid has ten conversions already").forBrowsers();
    private static final Answer NOT_AHEAD =
            Answer.error(503, "not counted ahead of the user; try again").forBrowsers();
    private static final Answer UNSAVED =
            Answer.error(503, "not saved; try again").forBrowsers();
    private static final Answer ONLY_GET_OR_POST =
            Answer.methodNotAllowed("GET, POST").forBrowsers();
    private static final Answer UNKNOWN_EVENT =
            Answer.error(400, "event must be start, complete or click").forBrowsers();

    private static final Set<String> PLAYERS_EVENTS = Set.of("start", "complete", EventUrls.CLICK);
    private static final List<String> PURPOSE_HEADERS = List.of("sec-purpose", "purpose", "x-purpose", "x-moz");
    private static final Pattern AHEAD_OF_USER = Pattern.compile("(?i)pre(?:fetch|render|view|load)|instant");

    private final Keeper keeper;
    private final Meters meters;
    private final NoticeCommitter.Sender clickCounter;
    private final NoticeCommitter.Sender conversionSender;
    private @Nullable AuctionLines log;

    public EventEndpoint(Keeper keeper, Answers answers, Meters meters) {
        this.keeper = keeper;
        this.meters = meters;
        clickCounter = (_, outcome) -> meters.countEvent(EventUrls.CLICK, outcome);
        conversionSender = (ticket, outcome) -> answers.give(ticket, countConversion(outcome));
    }

    /** A link checker asks with HEAD, and a browser says when it fetches ahead of its user. */
    public static boolean isOnlyLooking(Request request) {
        return request.method() == Request.Method.OTHER
                || PURPOSE_HEADERS.stream()
                        .map(request::foldedHeader)
                        .anyMatch(purpose -> purpose != null
                                && AHEAD_OF_USER.matcher(purpose).find());
    }

    /** The page may then be shown as it is, and its browser repeats none of its requests. */
    public static boolean isPrerendering(Request request) {
        String purpose = request.foldedHeader("sec-purpose");
        return request.method() != Request.Method.OTHER && purpose != null && purpose.contains("prerender");
    }

    public Kind handle(Target target, EventUrls urls, Request request, Responder responder) throws RefusedException {
        if (target.kind().equals(EventUrls.CLICK)) {
            responder.send(click(target, urls, request));
        } else if (request.method() == Request.Method.OTHER && !request.hasMethod("HEAD")) {
            responder.send(request.hasMethod("OPTIONS") ? Answer.toPreflight(request) : ONLY_GET_OR_POST);
        } else if (target.kind().equals(EventUrls.PLAYED)) {
            responder.send(played(target, urls, request));
        } else {
            convert(target, urls, request, responder);
        }
        return Kind.KEYLESS;
    }

    public void logTo(@Nullable AuctionLines lines) {
        log = lines;
    }

    private Answer click(Target target, EventUrls urls, Request request) {
        Token token = urls.read(target);
        if (token == null) {
            return unreadClick(target, urls, request);
        }
        ShownBid bid = ShownBid.of(token);
        if (counts(bid, request)) {
            keeper.submit(bid.click(), clickCounter, 0);
            if (log != null) {
                log.click(token);
            }
        }
        return Answer.redirect(urls.destinationOf(token, request.target()));
    }

    private Answer played(Target target, EventUrls urls, Request request) {
        ShownBid bid = urls.readId(target);
        int from = target.valueFrom("event");
        String event = new String(target.bytes(), from, target.valueTo(from) - from, ISO_8859_1);
        if (bid == null && event.equals(EventUrls.CLICK)) {
            return unreadClick(target, urls, request);
        }
        if (bid == null || !PLAYERS_EVENTS.contains(event)) {
            return bid == null ? NOT_OURS : UNKNOWN_EVENT;
        }
        if (counts(bid, request)) {
            if (event.equals(EventUrls.CLICK)) {
                keeper.submit(bid.click(), clickCounter, 0);
            }
            if (log != null) {
                log.played(event, bid);
            }
        }
        return TAKEN;
    }

    private void convert(Target target, EventUrls urls, Request request, Responder responder) throws RefusedException {
        ShownBid bid = urls.readId(target);
        if (bid == null && !urls.lastMayBeOurs()) {
            responder.send(countConversion(NoticeOutcome.NOT_OURS));
            return;
        }
        ConversionTerms terms;
        try {
            terms = ConversionTerms.read(request.target(), bodyOf(request));
        } catch (IllegalArgumentException e) {
            meters.countMalformedConversion();
            responder.send(Answer.error(400, String.valueOf(e.getMessage())).forBrowsers());
            return;
        }
        if (request.hasMethod("HEAD") || (bid != null && bid.isTest())) {
            responder.send(countConversion(NoticeOutcome.NOT_BILLABLE));
        } else if (isOnlyLooking(request)) {
            meters.countEvent(EventUrls.CONVERSION, NoticeOutcome.NOT_BILLABLE);
            responder.send(NOT_AHEAD);
        } else if (bid == null) {
            responder.send(countConversion(keeper.keep(Unverified.ofEvent(target, terms))));
        } else if (responder.isShortOfPlaces()) {
            // Answers leave in order, so one more that waits could keep wins unread.
            keeper.submit(terms.of(bid), (_, outcome) -> countConversion(outcome), 0);
            responder.send(UNSAVED);
        } else {
            keeper.submit(terms.of(bid), conversionSender, responder.defer());
        }
    }

    private static String bodyOf(Request request) throws RefusedException {
        ByteBuffer body = request.body();
        if (body.remaining() > ConversionTerms.MOST_BODY_BYTES) {
            throw new IllegalArgumentException("the body is over " + ConversionTerms.MOST_BODY_BYTES + " bytes");
        }
        return ISO_8859_1.decode(body).toString();
    }

    private static boolean counts(ShownBid bid, Request request) {
        return !bid.isTest() && !isOnlyLooking(request);
    }

    /** Nothing vouches for its page, so it leads nowhere. */
    private Answer unreadClick(Target target, EventUrls urls, Request request) {
        if (!urls.lastMayBeOurs()) {
            clickCounter.answer(0, NoticeOutcome.NOT_OURS);
            return NOT_OURS;
        }
        if (!isOnlyLooking(request)) {
            clickCounter.answer(0, keeper.keep(Unverified.ofClick(target)));
        }
        return UNSAVED;
    }

    private Answer countConversion(NoticeOutcome outcome) {
        meters.countEvent(EventUrls.CONVERSION, outcome);
        return switch (outcome) {
            case SAVED, NOT_BILLABLE -> TAKEN;
            case NOT_OURS -> NOT_OURS;
            case GONE -> GONE;
            case TOO_MANY -> TOO_MANY;
            case SPOOLED, UNSAVED -> UNSAVED;
        };
    }
}
