package org.tamberlane.bidder.route;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.bidder.log.AuctionLines;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.url.EventUrls;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.http.RequestHandler;
import org.tamberlane.http.Responder;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.Request;

/** Serves what needs no key and moves no money, on one thread: clicks, reported losses, and the exchanges' readiness pages. */
public record Pages(@Nullable AuctionLines log, BooleanSupplier isReady) {
    static final Pages IDLE = new Pages(null, () -> false);

    private static final Answer NOT_OURS = Answer.error(403, "not a token of ours");
    private static final List<String> PURPOSE_HEADERS = List.of("sec-purpose", "purpose", "x-purpose", "x-moz");
    private static final Pattern AHEAD_OF_USER = Pattern.compile("(?i)pre(?:fetch|render|view|load)|instant");

    RequestHandler.Kind event(Target target, EventUrls urls, Request request, Responder responder) {
        Token token = urls.read(target);
        if (token == null) {
            responder.send(NOT_OURS);
            return RequestHandler.Kind.KEYLESS;
        }
        boolean isClick = target.kind().equals(EventUrls.CLICK);
        responder.send(isClick ? Answer.redirect(EventUrls.pageOf(token)) : Answer.NO_CONTENT);
        // A test bid reserves nothing.
        if (log != null && !isOnlyLooking(request) && token.reservedNanoUsd() > 0) {
            if (isClick) {
                log.click(token);
            } else {
                log.loss(token, target);
            }
        }
        // Anyone who sees an ad has its click's address, so that earns a connection no place.
        return isClick ? RequestHandler.Kind.KEYLESS : RequestHandler.Kind.PATIENT;
    }

    /** A link checker asks with HEAD, and a browser says when it fetches ahead of its user. */
    private static boolean isOnlyLooking(Request request) {
        return request.method() == Request.Method.OTHER
                || PURPOSE_HEADERS.stream()
                        .map(request::header)
                        .anyMatch(purpose -> purpose != null
                                && AHEAD_OF_USER.matcher(purpose).find());
    }

    /** Null unless the request is for an exchange's {@code ready_path}. */
    @Nullable
    Answer readiness(Request request, Settings settings) {
        String path = request.target().split("\\?", 2)[0];
        if (request.method() == Request.Method.OTHER || !settings.readyPaths().contains(path)) {
            return null;
        }
        return isReady.getAsBoolean() ? Answer.READY : Answer.UNREADY;
    }
}
