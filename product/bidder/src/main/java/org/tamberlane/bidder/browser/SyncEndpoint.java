package org.tamberlane.bidder.browser;

import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.settings.CookieSettings;
import org.tamberlane.campaign.Macro;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.Request;
import org.tamberlane.node.config.ExchangeUsers;

/** Sends a browser to an exchange with its id. The exchange keeps the match, so nothing is stored here. */
public record SyncEndpoint(Visitors visitors, Meters meters) {
    public static final String KIND = "sync";

    private static final Answer NO_SYNC_URL =
            Answer.error(404, "no exchange of that name has a sync_url").forBrowsers();
    private static final Answer ONLY_GET = Answer.methodNotAllowed("GET").forBrowsers();
    private static final Answer OPTED_OUT = Answer.NO_CONTENT.forBrowsers();

    public Answer answer(String exchange, Request request, CookieSettings settings) {
        String url = settings.syncUrlsByExchange().get(exchange);
        if (url == null || !(request.hasMethod("GET") || request.hasMethod("HEAD"))) {
            return url == null ? NO_SYNC_URL : ONLY_GET;
        }
        Visitor visitor = visitors.of(request, settings, false);
        meters.countSync(exchange, visitor != null);
        if (visitor == null) {
            return OPTED_OUT;
        }
        String filled = Macro.fill(url.replace(ExchangeUsers.USER_ID, visitor.id()), visitors::valueOf);
        return visitor.marking(Answer.redirect(filled).forBrowsers());
    }
}
