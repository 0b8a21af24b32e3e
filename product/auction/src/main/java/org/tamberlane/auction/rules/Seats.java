package org.tamberlane.auction.rules;

import org.tamberlane.auction.key.Kind;
import org.tamberlane.campaign.Offer;

/** A campaign's own seats, as a clause after its {@link Audience}'s. It has two keys for each: the exchange's and the seat's. */
public final class Seats {
    static final int CODE = 40;

    private Seats() {}

    static void write(Offer offer, Clauses out) {
        if (!offer.seats().isEmpty()) {
            int clause = out.open(CODE, 0);
            offer.seats().forEach((exchange, seat) -> {
                out.add(out.key(Kind.EXCHANGE, exchange));
                out.add(out.key(Kind.SEAT, seat));
            });
            out.close(clause);
        }
    }

    /** The place of its seat at an exchange, or {@link ServingRules#NO_PLACE}. */
    public static int place(long[] words, int row, long exchange) {
        int clause = CampaignRules.find(CODE, words, row);
        return clause < 0
                ? ServingRules.NO_PLACE
                : ServingRules.placeOf(exchange, words, clause + 1, Clauses.end(words, clause));
    }

    /** The key of the seat that it bids from: its own, or else the exchange's. */
    public static long key(long[] words, int row, Opportunity opportunity) {
        int place = opportunity.hasOwnSeats ? place(words, row, opportunity.exchange) : ServingRules.NO_PLACE;
        return place == ServingRules.NO_PLACE
                ? opportunity.seat
                : words[CampaignRules.find(CODE, words, row) + 2 + 2 * place];
    }
}
