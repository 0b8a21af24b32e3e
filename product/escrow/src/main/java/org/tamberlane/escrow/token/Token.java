package org.tamberlane.escrow.token;

import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.StatedPrice;

/** What a token says: a notice's {@link BidField}s, and a least price. With an outcome, it is the notice. One thread fills it again and again. */
public final class Token extends NoticeFields {
    /** A notice's price below this, in the bid's currency, is doubted. It goes no further than the bidder that reads it. */
    public long leastCpmNanoUsd;

    /** For a bid in another currency, its rate in trillionths of a dollar, and otherwise zero. It goes no further either. */
    public long ratePicoUsd;

    /** How the bid's URL asks for the price, as the bidder numbers that, or zero if the token does not say. */
    public int priceTerms;

    /**
     * Whether its notices carry their {@link StatedPrice}. The bid decides that, since the bidder that takes a notice may not
     * have heard the shard's format.
     */
    public boolean statesPrice;

    /** Whether they may also carry a {@link Notice#ZERO_MULTIPLIER}. */
    public boolean statesZero;

    public static Token of(Bid bid, long leastCpmNanoUsd) {
        var token = new Token();
        token.set(new Notice(Notice.Kind.WIN, bid, 0, 0));
        token.leastCpmNanoUsd = leastCpmNanoUsd;
        return token;
    }

    public Bid bid() {
        return notice().bid();
    }

    /** Drops what only the win log needs. Its fees stay, as they have its amount hidden. */
    public void trimForLoss() {
        set(BidField.QUANTITY, 0);
        set(BidField.TIME, 0);
        set(BidField.USER, 0);
        for (int i = 0; i < BidField.OTHER_USERS.size(); i++) {
            set(BidField.OTHER_USERS.get(i), 0);
        }
        set(BidField.CURRENCY, 0);
        set(BidField.FOREIGN_COST, 0);
        exchangeText().set("");
        creativeText().set("");
        requestIdText().set("");
        impIdText().set("");
        leastCpmNanoUsd = 0;
        ratePicoUsd = 0;
        priceTerms = 0;
        statesPrice = false;
        statesZero = false;
    }
}
