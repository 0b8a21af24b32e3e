package org.tamberlane.auction.codec.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.tamberlane.auction.Bid;
import org.tamberlane.auction.Reservation;
import org.tamberlane.auction.ResponseEncoder;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.response.AdTexts;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;

/** Encodes responses in JSON. Belongs to one thread. */
public final class JsonEncoder implements ResponseEncoder {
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

    private final JsonOutput out = new JsonOutput();

    @Override
    public Output<?> encode(Bid[] bids, int count, ExchangeSettings exchange) {
        out.clear();
        out.raw(START).quoted(bids[0].requestId());
        for (int i = 0; i < count; i++) {
            out.raw(i == 0 ? FIRST_BID_ID : NEXT_BID_ID);
            write(bids[i], exchange);
        }
        out.raw(']');
        Text seat = exchange.seat();
        if (seat != null) {
            out.raw(",\"seat\":").quoted(seat);
        }
        return out.raw('}').raw(']').raw('}');
    }

    private void write(Bid bid, ExchangeSettings exchange) {
        Reservation reservation = bid.reservation();
        Fit fit = bid.fit;
        reservation.writeBidId(out);
        out.raw(IMP_ID).quoted(bid.impId());
        out.raw(PRICE).nanoUsdAsDecimal(fit.cpmNanoUsd);
        out.raw(EXPIRY).number(bid.expirySeconds());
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
        AdTexts.fill(bid.page(), bid.row(), fit, bid.imp().nativeSlot, url, out);
        out.raw('"');
        Text ext = exchange.bidExt();
        if (ext != null) {
            out.raw(",\"ext\":").raw(ext.bytes(), ext.offset(), ext.length());
        }
        out.raw('}');
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
