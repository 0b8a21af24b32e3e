package org.tamberlane.auction;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.auction.index.Candidates;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.BillingIds;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.request.User;
import org.tamberlane.auction.response.AdView;
import org.tamberlane.auction.rules.Ad;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.rules.Opportunity;
import org.tamberlane.auction.rules.Pricer;
import org.tamberlane.auction.rules.Seats;
import org.tamberlane.auction.rules.ServingRules;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.Fees;

/**
 * One bid of a response. The object is reused, so it is valid only until the next request is read. It holds numbers
 * where it can, since storing a reference costs a collector's barrier.
 */
public final class Bid {

    /** A first price that is so many times below the bid, and under the floor, may be one impression's price and not a CPM. */
    private static final long DEEPEST_DISCOUNT = 500;

    /** Exchanges may retry a notice for a minute, and it should still arrive within the win window. */
    private static final int RETRY_SECONDS = 60;

    public final Fit fit = new Fit();

    private final Candidates candidates;
    private final AdView ad;
    private final Opportunity opportunity;
    private final BidRequest request;
    private final Output.Plain creativeId = new Output.Plain();
    private @Nullable Reservation reservation;
    private int imp;
    private @Nullable User user;
    private long multiplierMillionths;
    private long costNanoUsd;
    private long fees;
    private int winWindowSeconds;
    private int windowSeconds;

    Bid(Opportunity opportunity, Candidates candidates, AdView ad) {
        this.ad = ad;
        this.candidates = candidates;
        this.opportunity = opportunity;
        request = opportunity.request;
    }

    /** Once a campaign has matched the imp at this place in the request. */
    void workOutCost(int impPlace) {
        imp = impPlace;
        multiplierMillionths = request.multiplierMillionths(imp(), fit.durationSeconds);
        fees = Pricer.fees(page(), row());
        costNanoUsd = Fees.grossNanoUsd(
                fees,
                opportunity.conversion.mostCostNanoUsd(fit.cpmNanoUsd, multiplierMillionths),
                multiplierMillionths);
    }

    void workOutWindow(BillingWindows windows) {
        windowSeconds = windows.seconds(imp(), Ad.format(page(), fit.ad));
    }

    /** How long its money must be held, by its imp and its exchange. It is held for the win window in any case. */
    public int windowSeconds() {
        return windowSeconds;
    }

    /** Roughly the most bytes that its ad takes in a response. */
    long adBytes() {
        return ad().size(imp().nativeSlot, opportunity.billsByMarkup(), request.context);
    }

    void setReservation(Reservation made, int heldSeconds) {
        winWindowSeconds = heldSeconds;
        reservation = made;
    }

    @SuppressWarnings("ReferenceEquality")
    void setUser(@Nullable User counted) {
        if (user != counted) { // Storing a reference costs a collector's barrier.
            user = counted;
        }
    }

    /** The hash of the user whose frequency caps its win counts against, or zero. */
    public long user() {
        return user == null ? 0 : user.hash();
    }

    /** The hash of a further id of that user, or zero past the last. */
    public long otherUser(int place) {
        return user == null ? 0 : user.otherHash(place);
    }

    public Reservation reservation() {
        return Objects.requireNonNull(reservation);
    }

    /** The campaign's. */
    public int slot() {
        return fit.slot;
    }

    /** The one that the campaign was indexed under. */
    public long revision() {
        return fit.revision;
    }

    public long[] page() {
        return candidates.index().page(fit.address);
    }

    public int row() {
        return CampaignIndex.row(fit.address);
    }

    public Imp imp() {
        return request.imps.get(imp);
    }

    /** Null in the open auction. */
    public @Nullable Deal deal() {
        return fit.deal == Fit.NO_DEAL ? null : request.marketplace(imp()).deals.get(fit.deal);
    }

    /** The price: the campaign's own, or less under a fixed-price deal. */
    public long cpmNanoUsd() {
        return fit.cpmNanoUsd;
    }

    /** The price as it is sent, in billionths of the exchange's currency. */
    public long priceNanos() {
        return opportunity.conversion.bidNanos(fit.cpmNanoUsd);
    }

    /** What a unit of the exchange's currency is worth. */
    public long ratePicoUsd() {
        return opportunity.conversion.ratePicoUsd();
    }

    /** Its creative's texts. The bids share one view, so it is valid until another is asked. */
    public AdView ad() {
        return ad.of(page(), row(), fit);
    }

    /** The same for the bids of one seat. */
    public long seatKey() {
        return Seats.key(page(), row(), opportunity);
    }

    /** The text of its campaign's own seat, or {@link AdView#NONE} if it bids from the exchange's. */
    public int ownSeat() {
        return ad().seat(Seats.place(page(), row(), opportunity.exchange));
    }

    /** The place of its creative's registration at the exchange. */
    public int registration() {
        return ServingRules.registration(page(), fit.ad, opportunity.exchange);
    }

    /** The one to name, or {@link BillingIds#NOT_NEEDED}. */
    public long billingId() {
        return opportunity.billingId(imp(), deal());
    }

    public Context context() {
        return request.context;
    }

    /** Whether it says who paid for its ad. */
    public boolean discloses() {
        return context().privacy.dsa.takesDisclosure() && ServingRules.canDisclose(page(), fit.ad, opportunity);
    }

    /** Its {@code adrender}. An exchange refuses a bid that claims it where the publisher renders. */
    public boolean rendersDisclosure() {
        return ServingRules.rendersDisclosure(page(), fit.ad)
                && !context().privacy.dsa.publisherWillRender();
    }

    /** Its campaign's {@link Fees}, packed. */
    public long fees() {
        return fees;
    }

    /** The most that a win can cost its campaign, with fees. */
    public long costNanoUsd() {
        return costNanoUsd;
    }

    public long multiplierMillionths() {
        return multiplierMillionths;
    }

    /** A notice's price under this is doubted, as a zero always is. Sellers discount prices and clear under soft floors, so it is low. */
    public long leastCpmNanoUsd() {
        return request.auctionType(deal()) == Deal.FIRST_PRICE
                ? Math.min(fit.floorCpmNanoUsd, fit.cpmNanoUsd / DEEPEST_DISCOUNT)
                : 0;
    }

    /** The same, in billionths of the exchange's currency. */
    public long leastPriceNanos() {
        long least = leastCpmNanoUsd();
        return least == 0 ? 0 : opportunity.conversion.bidNanos(least);
    }

    /** How long after the bid the exchange expects to bill it, or 0 if it doesn't say. */
    public int billingDelaySeconds() {
        return imp().billingDelaySeconds(opportunity.wallMillis);
    }

    /** When it is made. */
    public long wallMillis() {
        return opportunity.wallMillis;
    }

    /** Its {@code exp}. */
    public int expirySeconds() {
        int usual = Math.max(winWindowSeconds - RETRY_SECONDS, Math.ceilDiv(winWindowSeconds, 2));
        return Math.max(usual, windowSeconds);
    }

    /** Whether the request is a test, whose wins are not billable. */
    public boolean test() {
        return request.test;
    }

    /** In UTF-8. */
    public Output<?> creativeId() {
        creativeId.clear();
        ad().writeCreativeId(creativeId);
        return creativeId;
    }

    /** Valid UTF-8 of at most {@link Limits#ID_BYTES} bytes, as is the imp's id. */
    public Text requestId() {
        return request.id;
    }

    public Text impId() {
        return imp().id;
    }
}
