package org.tamberlane.auction.codec;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.CreativeLimits;
import org.tamberlane.auction.request.CreativeLimits.Listing;
import org.tamberlane.auction.request.Feedback;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.request.RequestDecoder;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.MalformedRequest;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;
import org.tamberlane.campaign.meaning.Categories;

/** Decodes OpenRTB's requests, as exchanges really write them. */
public final class OpenRtbDecoder implements RequestDecoder {
    private final FeedbackReader feedback = new FeedbackReader();
    private final Values in;
    private final Effort effort;
    private final ImpReader imps;
    private final PageReader page;
    private final UserIdReader userIds;

    /** For JSON. */
    public OpenRtbDecoder() {
        this(new JsonValues(new Effort()));
    }

    public OpenRtbDecoder(Values in) {
        this.in = in;
        effort = in.effort;
        imps = new ImpReader(effort);
        page = new PageReader(in);
        userIds = new UserIdReader(in);
    }

    @Override
    public void decode(byte[] body, int offset, int length, BidRequest request) {
        request.clear();
        if (length > Limits.BODY_BYTES) {
            throw new MalformedRequest("the body is longer than " + Limits.BODY_BYTES + " bytes");
        }
        page.clear();
        request.context.page.setSource(page);
        userIds.clear();
        request.context.user.setIds(userIds);
        effort.allow(Limits.EFFORT);
        try {
            in.open(body, offset, length);
            effort.allow(Limits.EFFORT);
            read(request);
        } catch (Effort.Exhausted e) {
            page.clear();
            request.abandon();
            decodeFeedback(body, offset, length, request.feedback);
        } catch (MalformedRequest e) {
            decodeFeedback(body, offset, length, request.feedback);
            throw e;
        }
        effort.allow(Long.MAX_VALUE); // What is left to decode is short.
    }

    @Override
    public void decodeFeedback(byte[] body, int offset, int length, Feedback losses) {
        losses.clear();
        effort.allow(Feedback.EFFORT);
        try {
            in.openFeedback(body, offset, length);
            feedback.readRequest(in, losses);
        } catch (Effort.Exhausted | MalformedRequest _) {
            // Those that were read still count, since each is signed.
        }
    }

    private void read(BidRequest request) {
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> Limits.copyId(in.text(), request.id);
                case Field.IMP -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        imps.read(in, request.imps.add());
                    }
                }
                case Field.SITE, Field.APP, Field.DOOH -> {
                    int position = in.position();
                    ContextReader.read(field, in, request.context, userIds);
                    page.add(position);
                }
                case Field.DEVICE, Field.USER, Field.REGS -> {
                    userIds.note(field);
                    ContextReader.read(field, in, request.context, userIds);
                }
                case Field.TMAX -> readTmax(request);
                case Field.TEST -> readTest(request);
                case Field.AT -> readAuctionType(request);
                case Field.EXT -> readExt(request);
                case Field.CUR -> readCurrencies(request);
                case Field.WSEAT -> CommonValues.readKeys(in, Kind.SEAT, request.allowedSeats);
                case Field.BSEAT -> CommonValues.readKeys(in, Kind.SEAT, request.blockedSeats);
                case Field.PMP -> TermsReader.readMarketplace(in, request.sharedMarketplace);
                default -> readLimit(field, request.creativeLimits);
            }
        }
        boolean understood = in.endPart(outer);
        if (!page.canWait()) {
            request.context.page.fill();
        }
        request.finish(understood);
    }

    private void readExt(BidRequest request) {
        for (int field = in.firstFieldIfObject(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.BID_FEEDBACK) {
                feedback.read(in, request.feedback);
            } else {
                QuantityReader.read(field, in, request.context.quantity);
            }
        }
    }

    private void readLimit(int field, CreativeLimits limits) {
        switch (field) {
            case Field.BCAT -> readList(Listing.BCAT, limits);
            case Field.ACAT -> readList(Listing.ACAT, limits);
            case Field.BADV -> readList(Listing.BADV, limits);
            case Field.BAPP -> readList(Listing.BAPP, limits);
            case Field.CATTAX -> limits.categoryTaxonomy = Math.max(in.integer(0), Categories.FIRST_TAXONOMY);
            case Field.WLANG, Field.WLANGB -> CommonValues.readKeys(in, Kind.LANGUAGE, limits.allowedLanguages);
            default -> in.skip();
        }
    }

    private void readList(Listing list, CreativeLimits limits) {
        boolean loneValue = in.atScalar();
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            Text entry = in.text();
            if (!limits.add(list, entry, effort) || (loneValue && entry.find(',', 0) < entry.length())) {
                in.raiseDoubt();
            }
        }
    }

    /** With any value but 0 or 1, we can't tell whether a win would be billed. */
    private void readTest(BidRequest request) {
        int value = in.flagOrOther(0);
        request.test = value == 1;
        if (value == Values.OTHER) {
            in.raiseDoubt();
        }
    }

    private void readAuctionType(BidRequest request) {
        boolean outer = in.beginPart();
        request.auctionType = in.integer(0);
        in.endPart(outer);
    }

    private void readTmax(BidRequest request) {
        boolean outer = in.beginPart();
        long micros = in.decimal(3, 0);
        request.tmaxMillis = micros > 0 ? Math.clamp(micros / 1000, 1, Limits.TMAX_MILLIS) : 0;
        in.endPart(outer);
    }

    private void readCurrencies(BidRequest request) {
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            request.addCurrency(in.text());
        }
    }
}
