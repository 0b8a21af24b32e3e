package org.tamberlane.bidder.route;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.bidder.log.AuctionLines;
import org.tamberlane.bidder.notice.EventEndpoint;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.url.EventUrls;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.http.RequestHandler;
import org.tamberlane.http.Responder;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.Request;

/** Serves what needs no key and never reaches the ledger, on one thread: reported losses, and the exchanges' readiness pages. */
public record Pages(@Nullable AuctionLines log, BooleanSupplier isReady) {
    static final Pages IDLE = new Pages(null, () -> false);

    private static final Answer NOT_OURS = Answer.error(403, "not a token of ours");

    RequestHandler.Kind report(Target target, EventUrls urls, Request request, Responder responder) {
        Token token = urls.read(target);
        if (token == null) {
            responder.send(NOT_OURS);
            return RequestHandler.Kind.KEYLESS;
        }
        responder.send(Answer.NO_CONTENT);
        // A test bid reserves nothing.
        if (log != null && !EventEndpoint.isOnlyLooking(request) && token.reservedNanoUsd() > 0) {
            log.loss(token, target);
        }
        return RequestHandler.Kind.PATIENT;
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
