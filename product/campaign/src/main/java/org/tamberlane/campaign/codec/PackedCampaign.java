package org.tamberlane.campaign.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;

/**
 * A campaign whose targeting and creatives stay encoded. They are most of its size and nearly all of its objects, and
 * it can be compared, logged and stored without them.
 */
public final class PackedCampaign {
    private final Campaign outline;
    private final byte[] offer;

    /** {@code outline}'s offer must be {@link CampaignCodec#decodeOutline} of {@code offer}. */
    public PackedCampaign(Campaign outline, byte[] offer) {
        this.outline = outline;
        this.offer = offer;
    }

    public static PackedCampaign of(Campaign campaign) {
        return new PackedCampaign(
                campaign.withOffer(campaign.offer().outline()), CampaignCodec.encode(campaign.offer()));
    }

    public Campaign unpack() {
        return outline.withOffer(CampaignCodec.decodeOffer(offer));
    }

    public String id() {
        return outline.id();
    }

    public long version() {
        return outline.version();
    }

    /** The campaign without its targeting and creatives. */
    public Campaign outline() {
        return outline;
    }

    /** The whole offer, encoded. The array is shared, so never change it. */
    public byte[] offer() {
        return offer;
    }

    /** Nearly its size as stored: that of its offer, its name and its labels. */
    public int bytes() {
        return offer.length + outline.naming().bytes();
    }

    /** The same targeting and creatives, with everything else from {@code changed}. */
    public PackedCampaign withOutline(Campaign changed) {
        boolean sameOffer = changed.offer().equals(outline.offer());
        return new PackedCampaign(changed, sameOffer ? offer : CampaignCodec.replaceOutline(offer, changed.offer()));
    }

    /** Whether the two differ in nothing but their versions. */
    public boolean sameSettings(PackedCampaign other) {
        return outline.sameSettings(other.outline) && Arrays.equals(offer, other.offer);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PackedCampaign that && version() == that.version() && sameSettings(that);
    }

    @Override
    public int hashCode() {
        return outline.hashCode();
    }

    @Override
    public String toString() {
        return unpack().toString();
    }
}
