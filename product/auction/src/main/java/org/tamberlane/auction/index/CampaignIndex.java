package org.tamberlane.auction.index;

import java.util.List;
import org.tamberlane.auction.rules.Models;
import org.tamberlane.auction.rules.Traits;

/**
 * All campaigns as of one moment, filed so that a request meets only those that could match it, dearest first. An {@link
 * IndexWriter} makes it. All bidding threads share it once it is safely published, and only flights change in it.
 */
public final class CampaignIndex {
    public static final CampaignIndex EMPTY = new IndexWriter().publish();

    final long[][] pages;
    final Layer[] layers;

    /** A bit for each sort of {@link Anchors} under which some campaign is filed. */
    final int anchorSorts;

    final Exclusions exclusions;

    /** A bitmap of the slots that have changed since the exclusions were found. */
    final long[] unsifted;

    public final Traits traits;

    final Models models;

    private final int size;
    private final int slotLimit;

    CampaignIndex(
            long[][] pages, List<Layer> layers, Exclusions exclusions, long[] unsifted, Traits traits, Models models) {
        this.models = models;
        this.traits = traits;
        this.pages = pages;
        this.layers = layers.toArray(new Layer[0]);
        this.exclusions = exclusions;
        this.unsifted = unsifted;
        int sorts = 0;
        int members = 0;
        int limit = 0;
        for (Layer layer : layers) {
            sorts |= layer.postings().anchorSorts;
            members += layer.members().cardinality();
            limit = Math.max(limit, layer.members().length());
        }
        anchorSorts = sorts;
        size = members;
        slotLimit = limit;
    }

    public int size() {
        return size;
    }

    /** One more than the highest slot that it holds. */
    public int slotLimit() {
        return slotLimit;
    }

    /** The page that holds the row at an address. */
    public long[] page(int address) {
        return pages[Rows.page(address)];
    }

    /** Where that row starts in its page. */
    public static int row(int address) {
        return Rows.start(address);
    }
}
