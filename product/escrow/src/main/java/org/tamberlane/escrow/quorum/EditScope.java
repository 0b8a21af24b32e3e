package org.tamberlane.escrow.quorum;

import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.message.QuorumMessage.Embargo;
import org.tamberlane.escrow.message.Stops;

/**
 * What an admin's command could stop from bidding, which decides its embargo. It is known before the command is read.
 *
 * @param campaign the number that its embargo names
 * @param only the regions and exchanges that it is about
 */
public record EditScope(Kind kind, int campaign, Stops only) {
    public static final EditScope NOTHING = new EditScope(Kind.NOTHING, Embargo.NO_CAMPAIGN);
    public static final EditScope BULK = new EditScope(Kind.BULK, Embargo.EVERY_CAMPAIGN);
    public static final EditScope BULK_CREATION = new EditScope(Kind.BULK_CREATION, Embargo.NO_CAMPAIGN);

    public enum Kind {
        CAMPAIGN,
        /** A campaign that the node has not heard of. If it exists, it is newer than all that the node knows. */
        UNKNOWN_CAMPAIGN,
        /** An advertiser or an order, which its embargo names by its key. */
        GROUP,
        STOP_SWITCH,
        /** It forbids no bid, and its embargo only shows that a majority is in reach. */
        NOTHING,
        /** It may be slow to commit, so it is embargoed only from then on, or it would keep every campaign from its permit. */
        BULK,
        /** It is never embargoed. */
        BULK_CREATION
    }

    private EditScope(Kind kind, int campaign) {
        this(kind, campaign, Stops.EVERYTHING);
    }

    public static EditScope stopSwitch(Stops stops) {
        return new EditScope(Kind.STOP_SWITCH, Embargo.EVERY_CAMPAIGN, stops);
    }

    public static EditScope campaign(int number) {
        return new EditScope(Kind.CAMPAIGN, number);
    }

    /** @param key one of the {@link org.tamberlane.escrow.message.GroupKeys} */
    public static EditScope group(int key) {
        return new EditScope(Kind.GROUP, key);
    }

    public static EditScope unknownCampaign(int knownCampaigns) {
        return new EditScope(Kind.UNKNOWN_CAMPAIGN, knownCampaigns);
    }

    boolean isEmbargoedOnArrival() {
        return kind != Kind.BULK && kind != Kind.BULK_CREATION;
    }

    /** How far a broker must have come to have the command, given the books' position once it was applied. */
    FeedPosition settledAt(FeedPosition committed) {
        return switch (kind) {
            // The stop switch has no listing. A newer stamp can only come from a later entry.
            case STOP_SWITCH -> new FeedPosition(0, committed.stampMillis() + 1);
            case CAMPAIGN, UNKNOWN_CAMPAIGN, GROUP, BULK -> new FeedPosition(committed.listing(), 0);
            case NOTHING, BULK_CREATION -> FeedPosition.START;
        };
    }
}
