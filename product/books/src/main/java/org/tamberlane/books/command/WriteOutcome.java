package org.tamberlane.books.command;

import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.codec.PackedCampaign;

/**
 * What became of one {@link CampaignWrite}.
 *
 * @param version the stored version afterwards, or {@link CampaignWrite#ABSENT}
 * @param campaign as stored afterwards, if another write came between and so its writer can't tell
 */
public record WriteOutcome(
        Kind kind, long version, @Nullable PackedCampaign campaign) {
    public WriteOutcome(Kind kind, long version) {
        this(kind, version, null);
    }

    public boolean stored() {
        return kind.isStored();
    }

    public WriteOutcome with(@Nullable PackedCampaign stored) {
        return new WriteOutcome(kind, version, stored);
    }

    public enum Kind {
        CREATED,
        UPDATED,
        /** The write would change nothing, whatever version it named. */
        UNCHANGED,
        STALE,
        ADVERTISER_CHANGED,
        /** The shard has no room for it. */
        FULL,
        /** It would loosen what was set after its fence. */
        FENCED,
        /** It breaks a rule between a campaign and its order or advertiser. */
        AGAINST_GROUP,
        /** Its id is that of a deleted campaign. */
        DELETED;

        public boolean isStored() {
            return this == CREATED || this == UPDATED || this == UNCHANGED;
        }
    }
}
