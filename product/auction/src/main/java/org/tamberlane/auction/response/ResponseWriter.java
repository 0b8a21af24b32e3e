package org.tamberlane.auction.response;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.tamberlane.auction.Bid;
import org.tamberlane.auction.ExchangeSettings;
import org.tamberlane.auction.Reservation;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.rules.Fit;

/** Writes a bid response. */
public final class ResponseWriter {
    /** About the longest notice URL, which holds the longest ids. */
    static final int URL_BYTES = 1024;

    private static final byte[] START = ascii("{\"id\":");
    private static final byte[] FIRST_BID_ID = ascii(",\"cur\":\"USD\",\"seatbid\":[{\"bid\":[{\"id\":\"");
    private static final byte[] NEXT_BID_ID = ascii(",{\"id\":\"");
    private static final byte[] IMP_ID = ascii("\",\"impid\":");
    private static final byte[] PRICE = ascii(",\"price\":");
    private static final byte[] EXPIRY = ascii(",\"exp\":");
    private static final byte[] WIDTH = ascii(",\"w\":");
    private static final byte[] HEIGHT = ascii(",\"h\":");
    private static final byte[] DEAL_ID = ascii(",\"dealid\":");
    private static final byte[] WIN_URL = ascii(",\"burl\":\"");
    private static final byte[] LOSS_URL = ascii("\",\"lurl\":\"");

    /** Exchanges may retry a notice for a minute, and it should still arrive within the win window. */
    private static final int RETRY_SECONDS = 60;

    private ResponseWriter() {}

    /** Appends the response with the first {@code count} bids, which are at least one. */
    public static void write(Bid[] bids, int count, ExchangeSettings exchange, int winWindowSeconds, JsonOutput out) {
        int expirySeconds = Math.max(winWindowSeconds - RETRY_SECONDS, Math.ceilDiv(winWindowSeconds, 2));
        out.raw(START).quoted(bids[0].requestId());
        for (int i = 0; i < count; i++) {
            write(bids[i], exchange, expirySeconds, out.raw(i == 0 ? FIRST_BID_ID : NEXT_BID_ID));
        }
        out.raw(exchange.responseEnd());
    }

    private static void write(Bid bid, ExchangeSettings exchange, int expirySeconds, JsonOutput out) {
        Reservation reservation = bid.reservation();
        Fit fit = bid.fit;
        reservation.writeBidId(out);
        out.raw(IMP_ID).quoted(bid.impId());
        out.raw(PRICE).nanoUsdAsDecimal(fit.cpmNanoUsd);
        out.raw(EXPIRY).number(Math.max(expirySeconds, bid.billingDelaySeconds()));
        if (fit.width != 0) {
            out.raw(WIDTH).number(fit.width).raw(HEIGHT).number(fit.height);
        }
        Deal deal = bid.deal();
        if (deal != null) {
            out.raw(DEAL_ID).quoted(deal.id);
        }
        int urlFrom = out.raw(WIN_URL).length();
        reservation.writeWinUrl(bid, out);
        long url = Clauses.pack(urlFrom, out.length() - urlFrom);
        if (exchange.finalLosses()) {
            reservation.writeLossUrl(bid, out.raw(LOSS_URL));
        }
        AdTexts.fill(bid, url, out);
        out.raw(exchange.bidEnd());
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
