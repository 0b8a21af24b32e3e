package org.tamberlane.auction.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.tamberlane.auction.Bid;
import org.tamberlane.auction.Reservation;
import org.tamberlane.auction.ResponseEncoder;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.response.AdView;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.ExchangeRules.BillingNotice;

/** Encodes responses in JSON. Belongs to one thread. */
public final class JsonEncoder implements ResponseEncoder {
    private static final byte[] START = ascii("{\"id\":");
    private static final byte[] FIRST_BID_ID = ascii("{\"bid\":[{\"id\":\"");
    private static final byte[] NEXT_BID_ID = ascii(",{\"id\":\"");
    private static final byte[] IMP_ID = ascii("\",\"impid\":");
    private static final byte[] PRICE = ascii(",\"price\":");
    private static final byte[] EXPIRY = ascii(",\"exp\":");
    private static final byte[] WIDTH = ascii(",\"w\":");
    private static final byte[] HEIGHT = ascii(",\"h\":");
    private static final byte[] DEAL_ID = ascii(",\"dealid\":");
    private static final byte[] WIN_URL = ascii(",\"burl\":\"");
    private static final byte[] LOSS_URL = ascii("\",\"lurl\":\"");

    private static final byte[] SEAT = ascii(",\"seat\":");

    private final JsonOutput out = new JsonOutput();
    private final BidExt ext = new BidExt(out);
    private final MacroValues macros = new MacroValues();
    private final long[] seats = new long[Limits.IMPS];

    @Override
    public Output<?> encode(Bid[] bids, int count, ExchangeSettings exchange) {
        out.clear();
        out.raw(START).quoted(bids[0].requestId());
        out.raw(",\"cur\":\"").raw(exchange.currencyCode()).raw("\",\"seatbid\":");
        for (int i = 0; i < count; i++) {
            seats[i] = bids[i].seatKey();
        }
        for (int i = 0; i < count; i++) {
            if (isFirstOfSeat(i)) {
                out.raw(i == 0 ? '[' : ',');
                writeSeat(bids, i, count, exchange);
            }
        }
        return out.raw(']').raw('}');
    }

    private boolean isFirstOfSeat(int bid) {
        int first = 0;
        while (seats[first] != seats[bid]) {
            first++;
        }
        return first == bid;
    }

    private void writeSeat(Bid[] bids, int first, int count, ExchangeSettings exchange) {
        for (int i = first; i < count; i++) {
            if (seats[i] == seats[first]) {
                out.raw(i == first ? FIRST_BID_ID : NEXT_BID_ID);
                write(bids[i], exchange);
            }
        }
        out.raw(']');
        int own = bids[first].ownSeat();
        Text usual = exchange.seat();
        if (own != AdView.NONE) {
            bids[first].ad().write(own, out.raw(SEAT));
        } else if (usual != null) {
            out.raw(SEAT).quoted(usual);
        }
        out.raw('}');
    }

    private void write(Bid bid, ExchangeSettings exchange) {
        Reservation reservation = bid.reservation();
        Fit fit = bid.fit;
        reservation.writeBidId(out);
        out.raw(IMP_ID).quoted(bid.impId());
        out.raw(PRICE).nanoUsdAsDecimal(bid.priceNanos());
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
        AdView ad = bid.ad();
        BillingNotice notice = exchange.rules().billingNotice();
        ad.gaps.start(urlFrom, out.length(), notice == BillingNotice.MARKUP, macros.of(bid));
        if (notice == BillingNotice.NURL) {
            ad.gaps.repeatBillingUrl(out.raw("\",\"nurl\":\""));
        }

        if (exchange.finalLosses() || exchange.rules().reportsLosses()) {
            reservation.writeLossUrl(bid, out.raw(LOSS_URL));
        }
        ad.writeAd(bid.imp().nativeSlot, bid.context(), out);
        out.raw('"');
        int registration = bid.registration();
        if (ad.adId(registration) != AdView.NONE) {
            ad.write(ad.adId(registration), out.raw(",\"adid\":"));
        }
        ext.write(bid, ad, registration, exchange);
        out.raw('}');
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
