package org.tamberlane.auction.request;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.MalformedRequest;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.key.OwnCodes;

/**
 * What matters to us in an OpenRTB bid request. This and the objects within it are filled anew for every request, each
 * by its own {@code read}, and only read by other packages.
 */
public final class BidRequest {
    private static final int MAX_TMAX_MILLIS = 60_000;

    public final Text id = new Text();
    public final Pool<Imp> imps = new Pool<>(Imp::new, Limits.IMPS, "imps");
    public final Context context;
    public final CreativeLimits creativeLimits = new CreativeLimits();
    public final KeySet allowedSeats = new KeySet();
    public final KeySet blockedSeats = new KeySet();

    /** 0 if the request states none. */
    public int tmaxMillis;

    /** The {@code at} field. */
    public int auctionType;

    public boolean test;
    public boolean takesDollars;

    /** False if a restriction on the whole request can't be evaluated. */
    public boolean understood;

    /** Some exchanges put {@code pmp} here, for all imps. */
    public final Marketplace sharedMarketplace = new Marketplace();

    BidRequest(JsonValues body) {
        context = new Context(body);
    }

    void read(JsonValues in, JsonValues embedded) {
        clear();
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> CommonValues.readId(in, id);
                case Field.IMP -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        imps.add().read(in, embedded);
                    }
                }
                case Field.SITE, Field.APP, Field.DOOH, Field.DEVICE, Field.USER, Field.REGS -> context.read(field, in);
                case Field.TMAX -> readTmax(in);
                case Field.TEST -> readTest(in);
                case Field.AT -> readAuctionType(in);
                case Field.EXT -> context.quantity.read(field, in);
                case Field.CUR -> readCurrencies(in);
                case Field.WSEAT -> CommonValues.readKeys(in, Kind.SEAT, allowedSeats);
                case Field.BSEAT -> CommonValues.readKeys(in, Kind.SEAT, blockedSeats);
                case Field.PMP -> sharedMarketplace.read(in);
                default -> creativeLimits.read(field, in);
            }
        }
        understood = in.endPart(outer) && context.quantity.understood;
        creativeLimits.finish();
        context.finish();
        checkIds();
    }

    /** For a request that is too much to read. */
    void abandon() {
        clear();
        understood = false;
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

    private void clear() {
        id.clear();
        imps.clear();
        context.clear();
        creativeLimits.clear();
        allowedSeats.clear();
        blockedSeats.clear();
        sharedMarketplace.clear();
        tmaxMillis = 0;
        auctionType = 0;
        test = false;
        takesDollars = true;
    }

    /** With any value but 0 or 1, we can't tell whether a win would be billed. */
    private void readTest(JsonValues in) {
        int value = in.flagOrOther(0);
        test = value == 1;
        if (value == JsonValues.OTHER) {
            in.raiseDoubt();
        }
    }

    private void readAuctionType(JsonValues in) {
        boolean outer = in.beginPart();
        auctionType = in.integer(0);
        in.endPart(outer);
    }

    private void readTmax(JsonValues in) {
        boolean outer = in.beginPart();
        long micros = in.decimal(3, 0);
        tmaxMillis = micros > 0 ? Math.clamp(micros / 1000, 1, MAX_TMAX_MILLIS) : 0;
        in.endPart(outer);
    }

    private void readCurrencies(JsonValues in) {
        boolean anyListed = false;
        boolean dollarsListed = false;
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            Text currency = in.text();
            anyListed |= !currency.isEmpty();
            dollarsListed |= currency.is("usd");
        }
        takesDollars = dollarsListed || !anyListed;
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
