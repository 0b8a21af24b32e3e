package org.tamberlane.auction.codec;

import org.tamberlane.auction.Bid;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.request.BillingIds;
import org.tamberlane.auction.response.AdView;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.auction.settings.ExtMember;

/** Writes a bid's {@code ext}. No name comes twice: the bid's own members prevail over the creative's, and those over the exchange's. */
final class BidExt {
    private static final long BILLING_ID = ExtMember.keyOf("billing_id");
    private static final long DSA = ExtMember.keyOf("dsa");

    private static final long TOKEN = ExtMember.keyOf("event_notification_token");

    private final KeySet written = new KeySet();
    private final JsonOutput out;

    BidExt(JsonOutput out) {
        this.out = out;
    }

    void write(Bid bid, AdView ad, int registration, ExchangeSettings exchange) {
        written.clear();
        long billingId = bid.billingId();
        if (billingId != BillingIds.NOT_NEEDED && start(BILLING_ID)) {
            out.raw("\"billing_id\":").number(billingId);
        }
        byte[] token = bid.reservation().feedbackToken();
        if (token != null && start(TOKEN)) {
            out.raw("\"event_notification_token\":{\"payload\":\"")
                    .raw(token)
                    .raw('"')
                    .raw('}');
        }
        if (bid.discloses() && start(DSA)) {
            ad.write(ad.disclosure(), out.raw("\"dsa\":{"));
            out.raw(",\"adrender\":").number(bid.rendersDisclosure() ? 1 : 0).raw('}');
        }
        for (int member = ad.extMember(registration, AdView.NONE);
                member != AdView.NONE;
                member = ad.extMember(registration, member)) {
            if (start(ad.nameOf(member))) {
                ad.write(member, out);
            }
        }
        for (int i = 0; i < exchange.bidExt().size(); i++) {
            ExtMember member = exchange.bidExt().get(i);
            if (start(member.nameKey())) {
                out.raw(member.json());
            }
        }
        if (!written.isEmpty()) {
            out.raw('}');
        }
    }

    /** Writes what comes before a member, unless its name is taken. */
    private boolean start(long name) {
        if (written.contains(name)) {
            return false;
        }
        out.raw(written.isEmpty() ? ",\"ext\":{" : ",");
        written.add(name);
        return true;
    }
}
