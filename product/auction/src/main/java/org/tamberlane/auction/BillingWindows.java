package org.tamberlane.auction;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.tamberlane.auction.index.Slots;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.rules.Ad;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.rules.Opportunity;

/**
 * The billing windows that a request's imps and formats need, and the campaigns that may have money in them. Money is leased apart
 * for each window, so a campaign may be able to bid in one format and not in another. Reused by one thread.
 */
final class BillingWindows {
    private static final long[] NO_SLOTS = {};

    private final Opportunity opportunity;
    private final Buyer buyer;

    /** The request's, as {@link Buyer#windowFor} numbers them. */
    private final IntArrayList windows = new IntArrayList();

    private long[] union = {};

    /** A bit for each of the selected imp's formats that has its own bitmap of slots. */
    private int narrowedFormats;

    private final long[][] slotsByFormat = new long[Ad.FORMATS][0];

    BillingWindows(Opportunity opportunity, Buyer buyer) {
        this.opportunity = opportunity;
        this.buyer = buyer;
    }

    /** Starts on a request, and returns the campaigns that are worth asking in any of its windows. */
    long[] start() {
        windows.clear();
        long[] slots = NO_SLOTS;
        for (int i = 0; i < opportunity.request.imps.size(); i++) {
            Imp imp = opportunity.request.imps.get(i);
            for (int format = 0; format < Ad.FORMATS; format++) {
                if (mayBid(imp, format) && !windows.contains(window(imp, format))) {
                    windows.add(window(imp, format));
                    long[] more = buyer.fundedSlots(seconds(imp, format));
                    slots = windows.size() == 1 ? more : unite(slots, more);
                }
            }
        }
        return slots;
    }

    /** Starts on the imp that the opportunity has selected. */
    void startImp() {
        narrowedFormats = 0;
        for (int format = 0; windows.size() > 1 && format < Ad.FORMATS; format++) {
            if (mayBid(opportunity.imp, format)) {
                narrowedFormats |= 1 << format;
                slotsByFormat[format] = buyer.fundedSlots(seconds(opportunity.imp, format));
            }
        }
    }

    /** A bit for each format in which one of the request's campaigns is worth asking. */
    int formatsOf(int slot) {
        int formats = Fit.ALL_FORMATS & ~narrowedFormats;
        for (int left = narrowedFormats; left != 0; left &= left - 1) {
            if (Slots.has(slotsByFormat[Integer.numberOfTrailingZeros(left)], slot)) {
                formats |= Integer.lowestOneBit(left);
            }
        }
        return formats;
    }

    /** A bit for each format but those that the selected imp offers in another window than this bid's. */
    int formatsRefusedWith(Bid bid) {
        int formats = Fit.ALL_FORMATS;
        for (int format = 0; format < Ad.FORMATS; format++) {
            if (mayBid(opportunity.imp, format)
                    && (!allows(bid.windowSeconds())
                            || window(opportunity.imp, format) != buyer.windowFor(bid.windowSeconds()))) {
                formats &= ~(1 << format);
            }
        }
        return formats;
    }

    boolean allows(int seconds) {
        return seconds <= buyer.longestWindowSeconds();
    }

    /** Of those that the imp's formats need. */
    int shortestSeconds(Imp imp) {
        int seconds = imp.offersAnyFormat() ? Integer.MAX_VALUE : imp.billingDelaySeconds(opportunity.wallMillis);
        for (int format = 0; format < Ad.FORMATS; format++) {
            seconds = Ad.slot(format, imp).offered ? Math.min(seconds, seconds(imp, format)) : seconds;
        }
        return seconds;
    }

    int seconds(Imp imp, int format) {
        return Math.max(imp.billingDelaySeconds(opportunity.wallMillis), buyer.billingWindowSeconds(format));
    }

    private int window(Imp imp, int format) {
        return buyer.windowFor(seconds(imp, format));
    }

    private boolean mayBid(Imp imp, int format) {
        return Ad.slot(format, imp).offered && allows(seconds(imp, format));
    }

    /** The first may be the last result. */
    private long[] unite(long[] some, long[] more) {
        if (union.length < Math.max(some.length, more.length)) {
            union = new long[Math.max(some.length, more.length)];
        }
        System.arraycopy(some, 0, union, 0, some.length);
        Arrays.fill(union, some.length, union.length, 0);
        for (int word = 0; word < more.length; word++) {
            union[word] |= more[word];
        }
        return union;
    }
}
