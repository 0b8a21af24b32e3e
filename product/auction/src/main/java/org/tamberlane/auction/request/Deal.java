package org.tamberlane.auction.request;

import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;

/** Terms agreed in advance between a seller and some buyers. */
public final class Deal {
    public static final int FIRST_PRICE = 1;

    /** The floor is the agreed price. */
    public static final int FIXED_PRICE = 3;

    public final Text id = new Text();
    public final Floor floor = new Floor();
    public final KeySet allowedSeats = new KeySet();
    public final KeySet allowedAdvertisers = new KeySet();
    public final BillingIds billingIds = new BillingIds();
    public long key;

    /** The {@code at} field, which overrides the request's, or 0. */
    public int auctionType;

    public void clear() {
        id.clear();
        floor.clear();
        allowedSeats.clear();
        allowedAdvertisers.clear();
        billingIds.clear();
        auctionType = 0;
    }

    /** Once it is filled. False if it has no id. */
    public boolean finish(Effort effort) {
        Kind.DEAL.spendOnKey(id, effort);
        key = Kind.DEAL.key(id);
        return key != Kind.NO_KEY;
    }
}
