package org.tamberlane.auction.response;

import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.NativeSlot;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.text.Output;
import org.tamberlane.campaign.meaning.ClickDomains;

/** Reads the {@link AdTexts} of the creative that one bid shows. Reused by one thread. */
public final class AdView {
    public static final int NONE = -1;

    private static final long[] NO_PAGE = {};

    public final Gaps gaps = new Gaps();

    private long[] words = NO_PAGE;
    private int row;
    private int pool;
    private int ad;

    // Where the creative's templates start, where its markup's does, and where they end.
    private int first;
    private int markup;
    private int end;

    @SuppressWarnings("ReferenceEquality")
    public AdView of(long[] page, int rowStart, Fit fit) {
        if (words != page) { // Storing a reference costs a collector's barrier.
            words = page;
        }
        row = rowStart;
        pool = row + Clauses.high(range(0));
        ad = fit.ad;
        first = row + Clauses.high(range(1 + fit.creativeIndex));
        end = row + Clauses.low(range(1 + fit.creativeIndex));
        markup = Clauses.end(words, first);
        while (Clauses.code(words[markup]) != AdTexts.MARKUP) {
            markup = Clauses.end(words, markup);
        }
        return this;
    }

    /** Lets go of the page, which an idle thread would otherwise keep in memory. */
    public void finish() {
        if (words.length > 0) {
            words = NO_PAGE;
        }
    }

    /** Roughly the most bytes that it takes in a response. */
    public long size(NativeSlot slot, boolean withTracker, Context request) {
        int next = Clauses.end(words, markup);
        return Template.size(words, markup, withTracker, request)
                + (next < end ? NativeMarkup.size(words, next, end, slot, withTracker, request) : 0);
    }

    public void writeCreativeId(Output<?> out) {
        write(first, out);
    }

    /** Appends its fixed fields and its markup to a response, which stops inside a string both before and after. */
    public void writeAd(NativeSlot slot, Context request, JsonOutput response) {
        int next = Template.fill(words, markup, pool, gaps, response);
        if (next < end) {
            NativeMarkup.fill(words, ad, next, slot, request, pool, gaps, response);
        }
    }

    // Each of these gives a text to write, or NONE.

    /** The campaign's seat at this place in its list, as a JSON string. */
    public int seat(int place) {
        return find(AdTexts.SEAT, place, row + Clauses.high(range(1)));
    }

    /** A JSON string. */
    public int adId(int registration) {
        return find(AdTexts.AD_ID, registration, first);
    }

    /** JSON members. */
    public int disclosure() {
        return find(AdTexts.DISCLOSURE, 0, first);
    }

    /** As it is. */
    public int clickUrl() {
        return find(AdTexts.CLICK_URL, 0, first);
    }

    /** As {@link ClickDomains#digests}. Only an ad with a click prefix has them. */
    public int clickDomains() {
        return find(AdTexts.CLICK_DOMAINS, 0, first);
    }

    /** The JSON member of a registration's {@code ext} that follows another, or its first after {@link #NONE}. */
    public int extMember(int registration, int previous) {
        return find(AdTexts.EXT_MEMBER, registration, previous == NONE ? first : previous);
    }

    /** The key of that member's name, of {@link Kind#EXT_NAME}. */
    public long nameOf(int extMember) {
        return words[extMember - 1];
    }

    public void write(int text, Output<?> out) {
        Template.fill(words, text, pool, gaps, out);
    }

    private int find(int code, int operand, int after) {
        for (int at = Clauses.end(words, after);
                Clauses.code(words[at]) != AdTexts.MARKUP;
                at = Clauses.end(words, at)) {
            if (Clauses.code(words[at]) == code && Clauses.operand(words[at]) == operand) {
                return at;
            }
        }
        return NONE;
    }

    /** A start in the row, above its end. */
    private long range(int part) {
        return words[CampaignRules.texts(words, row) + part];
    }
}
