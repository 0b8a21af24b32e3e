package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;

/** Terms agreed in advance between a seller and some buyers. */
public final class Deal {
    public static final int FIRST_PRICE = 1;

    /** The floor is the agreed price. */
    public static final int FIXED_PRICE = 3;

    public final Text id = new Text();
    public final Floor floor = new Floor();
    public final KeySet allowedSeats = new KeySet();
    public final KeySet allowedAdvertisers = new KeySet();
    public long key;

    /** The {@code at} field, which overrides the request's, or 0. */
    public int auctionType;

    private void clear() {
        id.clear();
        floor.clear();
        allowedSeats.clear();
        allowedAdvertisers.clear();
        auctionType = 0;
    }

    public boolean isOpenTo(long seat) {
        return floor.inDollars && allowedSeats.allows(seat);
    }

    /** Whether it has an id and all its terms could be read. */
    boolean read(JsonValues in) {
        clear();
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> CommonValues.readId(in, id);
                case Field.AT -> auctionType = in.integer(0);
                case Field.WSEAT -> CommonValues.readKeys(in, Kind.SEAT, allowedSeats);
                case Field.WADOMAIN -> CommonValues.readKeys(in, Kind.PROPERTY, allowedAdvertisers);
                default -> floor.read(field, in);
            }
        }
        Kind.DEAL.spendOnKey(id, in.effort);
        key = Kind.DEAL.key(id);
        return in.endPart(outer) && key != Kind.NO_KEY;
    }
}
