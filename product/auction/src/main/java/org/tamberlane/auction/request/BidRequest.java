package org.tamberlane.auction.request;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.OwnCodes;
import org.tamberlane.auction.text.MalformedRequest;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Currencies;

/**
 * What matters to us in an OpenRTB bid request. This and the objects within it are filled anew for every request by a
 * {@link RequestDecoder}, and know nothing of its format.
 */
public final class BidRequest {
    public final Text id = new Text();
    public final Pool<Imp> imps = new Pool<>(Imp::new, Limits.IMPS, "imps");
    public final Context context = new Context();
    public final CreativeLimits creativeLimits = new CreativeLimits();
    public final Feedback feedback = new Feedback();
    public final KeySet allowedSeats = new KeySet();
    public final KeySet blockedSeats = new KeySet();

    /** 0 if the request states none. */
    public int tmaxMillis;

    /** The {@code at} field. */
    public int auctionType;

    public boolean test;

    /** Of {@code cur}. */
    private final KeySet currencies = new KeySet();

    /** False if a restriction on the whole request can't be evaluated. */
    public boolean understood;

    /** Some exchanges put {@code pmp} here, for all imps. */
    public final Marketplace sharedMarketplace = new Marketplace();

    /** Once it is filled, with whether all that restricts the whole request made sense. Throws {@link MalformedRequest} if ids are missing. */
    public void finish(boolean allUnderstood) {
        understood = allUnderstood && context.quantity.understood;
        creativeLimits.finish();
        context.finish();
        checkIds();
    }

    /** For a request that is too much to read. */
    public void abandon() {
        clear();
        understood = false;
    }

    /** Takes an entry of {@code cur}. */
    public void addCurrency(Text code) {
        if (!code.isEmpty()) {
            currencies.add(KeySet.code(currencyOf(code)));
        }
    }

    public boolean takes(int currency) {
        return currencies.allows(KeySet.code(currency));
    }

    public boolean isOpenTo(long seat) {
        return allowedSeats.allows(seat) && !blockedSeats.contains(seat);
    }

    static int currencyOf(Text code) {
        return code.length() == 3 ? Currencies.of(code.at(0), code.at(1), code.at(2)) : Currencies.UNKNOWN;
    }

    /** Once, before its auctions. */
    public void convertFloors(Conversion conversion) {
        sharedMarketplace.convertFloors(conversion);
        for (int i = 0; i < imps.size(); i++) {
            imps.get(i).convertFloors(conversion);
        }
    }

    /** For an exchange that can't tell which of an imp's formats a bid is for. */
    public void keepFirstFormats() {
        for (int i = 0; i < imps.size(); i++) {
            imps.get(i).keepFirstFormat();
        }
    }

    public void setOwnCodes(OwnCodes ofExchange) {
        context.page.setOwnCodes(ofExchange);
        creativeLimits.blockedCategories.setOwnCodes(ofExchange);
        creativeLimits.allowedCategories.setOwnCodes(ofExchange);
    }

    /** The deals and auction type that apply to the imp. */
    public Marketplace marketplace(Imp imp) {
        return imp.marketplace.stated ? imp.marketplace : sharedMarketplace;
    }

    /** A deal's {@code at} overrides the request's. The deal is null in the open auction. */
    public int auctionType(@Nullable Deal deal) {
        return deal == null || deal.auctionType == 0 ? auctionType : deal.auctionType;
    }

    /** How many impressions one showing of a creative is billed as: the most that is stated. Banners last 0 seconds. */
    public long multiplierMillionths(Imp imp, int durationSeconds) {
        long stated = Math.max(context.quantity.millionths(durationSeconds), imp.statedMillionths(durationSeconds));
        return stated == 0 ? Imp.ONE_IN_MILLIONTHS : stated;
    }

    public void clear() {
        id.clear();
        imps.clear();
        context.clear();
        creativeLimits.clear();
        feedback.clear();
        allowedSeats.clear();
        blockedSeats.clear();
        sharedMarketplace.clear();
        tmaxMillis = 0;
        auctionType = 0;
        test = false;
        currencies.clear();
    }

    private void checkIds() {
        if (id.isEmpty()) {
            throw new MalformedRequest("the request has no id");
        }
        if (imps.size() == 0) {
            throw new MalformedRequest("the request has no imp");
        }
        for (int i = 0; i < imps.size(); i++) {
            if (imps.get(i).id.isEmpty()) {
                throw new MalformedRequest("an imp has no id");
            }
            for (int earlier = 0; earlier < i; earlier++) {
                if (imps.get(i).id.sameAs(imps.get(earlier).id)) {
                    throw new MalformedRequest("two imps have the same id");
                }
            }
        }
    }
}
