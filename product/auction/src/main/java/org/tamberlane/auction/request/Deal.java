package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;

/** Terms agreed in advance between a seller and some buyers. */
public final class Deal implements Pool.Item {
    private static final int FIXED_PRICE_AUCTION = 3;

    public final Text id = new Text();
    public final Floor floor = new Floor();
    public final KeySet allowedSeats = new KeySet();
    public final KeySet allowedAdvertisers = new KeySet();
    public long key;

    /** Whether the floor is the agreed price. */
    public boolean fixedPrice;

    @Override
    public void clear() {
        id.clear();
        floor.clear();
        allowedSeats.clear();
        allowedAdvertisers.clear();
        fixedPrice = false;
    }

    public boolean isOpenTo(long seat) {
        return floor.inDollars && allowedSeats.allows(seat);
    }

    /** Whether it has an id and all its terms could be read. */
    boolean read(JsonValues in) {
        boolean outer = in.beginPart();
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            switch (field) {
                case ID -> CommonValues.readId(in, id);
                case AT -> fixedPrice = in.integer(0) == FIXED_PRICE_AUCTION;
                case WSEAT -> CommonValues.readKeys(in, Kind.SEAT, allowedSeats);
                case WADOMAIN -> CommonValues.readKeys(in, Kind.PROPERTY, allowedAdvertisers);
                default -> floor.read(field, in);
            }
        }
        key = Kind.DEAL.key(id);
        return in.endPart(outer) && key != Kind.NO_KEY;
    }
}
