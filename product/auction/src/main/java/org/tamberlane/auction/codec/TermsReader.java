package org.tamberlane.auction.codec;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.BillingIds;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.request.Floor;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.request.Marketplace;
import org.tamberlane.auction.text.Values;

/** Reads the terms of a sale: floors and deals. */
final class TermsReader {
    private static final int NANO_DECIMALS = 9;
    private static final long NO_ID = -1;

    private TermsReader() {}

    /** Reads a field that may state a floor, and skips any other. */
    static void readFloor(int field, Values in, Floor floor) {
        switch (field) {
            case Field.BIDFLOOR ->
                floor.flatCpmNanoUsd = Math.max(floor.flatCpmNanoUsd, in.decimal(NANO_DECIMALS, Floor.UNSTATED));
            case Field.BIDFLOORCUR -> floor.addCurrency(in.text());
            case Field.MINCPMPERSEC -> floor.cpmNanosPerSecond = in.decimal(NANO_DECIMALS, 0);
            case Field.DURFLOORS -> {
                for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                    readRange(in, floor.ranges.add());
                }
            }
            default -> in.skip();
        }
    }

    private static void readRange(Values in, Floor.Range range) {
        range.clear();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.MINDUR -> range.minSeconds = in.minimum();
                case Field.MAXDUR -> range.maxSeconds = in.maximum();
                case Field.BIDFLOOR -> range.cpmNanoUsd = in.decimal(NANO_DECIMALS, Floor.UNSTATED);
                default -> in.skip();
            }
        }
    }

    static void readMarketplace(Values in, Marketplace marketplace) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.PRIVATE_AUCTION -> {
                    marketplace.stated = true;
                    marketplace.dealsOnly = in.flag();
                }
                case Field.DEALS -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        marketplace.stated = true;
                        if (!readDeal(in, marketplace.deals.add())) {
                            marketplace.deals.removeLast();
                        }
                    }
                }
                default -> in.skip();
            }
        }
    }

    /** Whether it has an id and all its terms could be read. */
    private static boolean readDeal(Values in, Deal deal) {
        deal.clear();
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> Limits.copyId(in.text(), deal.id);
                case Field.AT -> deal.auctionType = in.integer(0);
                case Field.WSEAT -> CommonValues.readKeys(in, Kind.SEAT, deal.allowedSeats);
                case Field.WADOMAIN -> CommonValues.readKeys(in, Kind.PROPERTY, deal.allowedAdvertisers);
                case Field.EXT -> readDealExt(in, deal);
                default -> readFloor(field, in, deal.floor);
            }
        }
        boolean hasId = deal.finish(in.effort);
        return in.endPart(outer) && hasId;
    }

    private static void readDealExt(Values in, Deal deal) {
        boolean outer = in.beginPart();
        for (int field = in.firstFieldIfObject(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.BILLING_ID) {
                readBillingIds(in, deal.billingIds);
            } else {
                in.skip();
            }
        }
        if (!in.endPart(outer)) {
            deal.billingIds.add(0);
        }
    }

    /** They raise no doubt, since they matter only at an exchange where we have billing ids. */
    static void readBillingIds(Values in, BillingIds ids) {
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            boolean outer = in.beginPart();
            long id = in.natural(NO_ID);
            if (!in.endPart(outer)) {
                ids.add(0);
            } else if (id != NO_ID) {
                ids.add(id);
            }
        }
    }
}
