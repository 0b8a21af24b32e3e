package org.tamberlane.auction.index;

import java.util.Arrays;
import java.util.List;
import org.tamberlane.auction.response.AdTexts;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.rules.Pricer;
import org.tamberlane.campaign.Crid;
import org.tamberlane.campaign.Offer;

/** Makes a campaign's row, which is the slow part of indexing it, and needs no index. Reused by one thread. */
public final class RowWriter {
    final Clauses row = new Clauses();
    private final AdTexts texts = new AdTexts(row);
    private final Crid crid = new Crid();

    /** Replaces the last row. Its bids will name this revision. */
    public RowWriter write(Offer offer, long revision) {
        List<String> crids = offer.creatives().stream()
                .map(creative -> crid.of(offer.id(), creative))
                .toList();
        CampaignRules.write(offer, crids, revision, row);
        texts.write(offer, crids);
        Pricer.write(offer, row);
        return this;
    }

    /** The last row, which stays when the next is written. */
    public long[] copy() {
        return Arrays.copyOf(row.words(), row.size());
    }
}
