package org.tamberlane.books.command;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.codec.PackedCampaign;

/**
 * Stores a whole campaign, provided that it has not changed since it was read, or merges parts of one. The ledger assigns the version.
 *
 * @param basedOnVersion the version that was read, {@link #ABSENT} or {@link #ANY_VERSION}
 * @param upload holds the campaign, of which the write then has only the outline
 */
public record CampaignWrite(
        PackedCampaign campaign,
        long basedOnVersion,
        @Nullable Merge merge,
        @Nullable Guard guard,
        @Nullable Upload upload) {
    public static final long ABSENT = 0;
    public static final long ANY_VERSION = -1;
    private static final long NO_SUCH_VERSION = Long.MAX_VALUE;

    public CampaignWrite(PackedCampaign campaign, long basedOnVersion, @Nullable Merge merge) {
        this(campaign, basedOnVersion, merge, null, null);
    }

    public CampaignWrite(PackedCampaign campaign, long basedOnVersion) {
        this(campaign, basedOnVersion, null);
    }

    public CampaignWrite(Campaign campaign, long basedOnVersion) {
        this(PackedCampaign.of(campaign), basedOnVersion);
    }

    /** A patch of nothing. Its outcome has the campaign as it stands at that point of the log, if there is one. */
    public static CampaignWrite read(String id) {
        var nothing = new Money(0);
        var offer = new Offer(id, nothing, "UTC", null, null, Targeting.EVERYTHING, List.of());
        var blank = new Campaign(
                offer, "", Campaign.Status.ACTIVE, nothing, null, Campaign.Pacing.EVEN, Campaign.UNVERSIONED);
        return new CampaignWrite(PackedCampaign.of(blank), ANY_VERSION, new Merge(Set.of(), 0));
    }

    /** Always stale, so it is stored only as the repeat of its command's key, and does not use that key up. */
    public static CampaignWrite probe(String id) {
        return new CampaignWrite(read(id).campaign, NO_SUCH_VERSION);
    }

    public CampaignWrite with(Guard newGuard) {
        return new CampaignWrite(campaign, basedOnVersion, merge, newGuard, upload);
    }

    /** The same write, once its campaign has been uploaded. */
    public CampaignWrite after(Upload done) {
        return new CampaignWrite(PackedCampaign.of(campaign.outline()), basedOnVersion, merge, guard, done);
    }

    /** The parts that it sets, even if to the values that they have. */
    public Set<Merge.Part> named() {
        // One that keeps settings of the rest sets them without merging them.
        if (merge != null && (guard == null || guard.kept().isEmpty())) {
            return merge.parts();
        }
        return guard == null ? Merge.Part.ALL : guard.named();
    }

    public boolean isRead() {
        return basedOnVersion == NO_SUCH_VERSION
                || (merge != null && merge.parts().isEmpty());
    }
}
