package org.tamberlane.auction.codec;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.Bid;
import org.tamberlane.auction.response.AdView;
import org.tamberlane.auction.response.Gaps;
import org.tamberlane.auction.text.Output;
import org.tamberlane.campaign.Macro;

/** What the macros of one bid become. A value is worked out only if the ad asks for it, and signed only once. Belongs to one thread. */
final class MacroValues implements Gaps.Values {
    private static final long LEAST_CACHEBUSTER = 1_000_000_000;

    private final Output.Plain text = new Output.Plain();
    private final Output.Plain domains = new Output.Plain();
    private final Output.Plain clickUrl = new Output.Plain();
    private final Output.Plain clickId = new Output.Plain();
    private final Output.Plain playedUrl = new Output.Plain();
    private @Nullable Bid current;

    /** Whether the signed values are the current bid's. */
    private boolean isBegun;

    @SuppressWarnings("ReferenceEquality")
    MacroValues of(Bid bid) {
        if (current != bid) { // Storing a reference costs a collector's barrier.
            current = bid;
        }
        isBegun = false;
        return this;
    }

    @Override
    public void write(Macro macro, Output<?> out) {
        Bid bid = begin();
        switch (macro) {
            case BILLING_URL -> throw new IllegalArgumentException("the billing URL is copied from the response");
            case CLICK_URL -> writeClickUrl(bid, out);
            case CLICK_PREFIX -> {
                writeClickUrl(bid, out);
                bid.reservation().writeClickJoint(out);
            }
            case BID_ID -> bid.reservation().writeBidId(out);
            case CLICK_ID -> {
                if (clickId.length() == 0) {
                    bid.reservation().writeClickId(bid, clickId);
                }
                out.raw(clickId.bytes(), 0, clickId.length());
            }
            case CACHEBUSTER -> out.number(cachebuster(bid));
            case PROPERTY, GDPR, GDPR_CONSENT, US_PRIVACY, GPP_STRING, GPP_SID ->
                bid.context().macros.write(macro, out);
        }
    }

    @Override
    public void writePlayedUrl(Output<?> out) {
        Bid bid = begin();
        if (playedUrl.length() == 0) {
            bid.reservation().writePlayedUrl(bid, playedUrl);
        }
        out.raw(playedUrl.bytes(), 0, playedUrl.length());
    }

    private Bid begin() {
        if (!isBegun) {
            isBegun = true;
            clickUrl.clear();
            clickId.clear();
            playedUrl.clear();
        }
        return Objects.requireNonNull(current);
    }

    private void writeClickUrl(Bid bid, Output<?> out) {
        if (clickUrl.length() == 0) {
            AdView ad = bid.ad();
            text.clear();
            ad.write(ad.clickUrl(), text);
            domains.clear();
            int digests = ad.clickDomains();
            if (digests != AdView.NONE) {
                ad.write(digests, domains);
            }
            bid.reservation().writeClickUrl(bid, text, domains, clickUrl);
        }
        out.raw(clickUrl.bytes(), 0, clickUrl.length());
    }

    /** Ten digits from the bid's id, so that all of an ad's addresses have the same, as ad servers expect. */
    private long cachebuster(Bid bid) {
        text.clear();
        bid.reservation().writeBidId(text);
        long hash = 0;
        for (int at = 0; at < text.length(); at++) {
            hash = 131 * hash + text.bytes()[at];
        }
        return LEAST_CACHEBUSTER + Long.remainderUnsigned(HashCommon.murmurHash3(hash), 9 * LEAST_CACHEBUSTER);
    }
}
