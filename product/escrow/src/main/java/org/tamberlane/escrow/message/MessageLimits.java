package org.tamberlane.escrow.message;

import org.tamberlane.escrow.message.LeaseMessage.Open;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.NoticeMessage.Notices;

/**
 * Bounds on what a holder sends up, well past what a working one does. A broker and the leader ignore a message beyond
 * them. It would share a log entry with everyone else's, and an entry that is too large fails for them all.
 */
public final class MessageLimits {
    /** A broker adds a bidder's batch to a few dozen notices of others, or to a few thousand losses. */
    public static final long BROKERS_NOTICES_BYTES = 6_000_000;

    public static final int LONGEST_NAME = 100;

    private static final long BIDDERS_NOTICES_BYTES = 4_800_000;
    private static final int MOST_TEXT_BYTES_OF_A_WIN = 4_000;
    private static final int MOST_TEXT_BYTES_OF_A_LOSS = 100;
    private static final int MOST_OTHER_BYTES_OF_A_NOTICE = 160;
    private static final int MOST_SOURCES = 1_000;
    private static final int MOST_GROUPS = 5_000;
    private static final int MOST_REPORTS = 30_000;
    private static final int MOST_CAMPAIGNS = 1 << 22;

    private MessageLimits() {}

    public static boolean admitFromBidder(Message message) {
        return admit(message, BIDDERS_NOTICES_BYTES);
    }

    public static boolean admitFromBroker(Message message) {
        return admit(message, BROKERS_NOTICES_BYTES);
    }

    /** No fewer than it takes in a log entry. */
    public static long bytesOf(Notices batch) {
        return (long) MOST_OTHER_BYTES_OF_A_NOTICE + batch.notices().packedBytes();
    }

    private static long unpackedBytesOf(Notices batch) {
        return (long) MOST_OTHER_BYTES_OF_A_NOTICE * batch.notices().size()
                + batch.notices().textBytes();
    }

    public static int mostTextBytes(boolean ofLoss) {
        return ofLoss ? MOST_TEXT_BYTES_OF_A_LOSS : MOST_TEXT_BYTES_OF_A_WIN;
    }

    private static boolean admit(Message message, long mostNoticesBytes) {
        return switch (message) {
            case Open open ->
                open.holder().length() <= LONGEST_NAME && open.region().length() <= LONGEST_NAME;
            case Renewal renewal -> renewal.reports().size() <= MOST_REPORTS;
            case NoticeMessage.BidsSent sent ->
                sent.counts().size() <= MOST_SOURCES
                        && sent.counts().stream()
                                .allMatch(count -> count.bids() >= 0 && count.bids() <= Integer.MAX_VALUE);
            case Claims claims ->
                claims.largest().size() <= Claims.MOST_LISTED
                        && claims.itemsOfBids() <= Claims.MOST_LISTED
                        && (claims.bids() instanceof BidNames
                                || claims.bids().stream().allMatch(MessageLimits::hasNoText))
                        && claims.groups().size() <= MOST_GROUPS
                        && claims.otherCampaigns().length() <= MOST_CAMPAIGNS;
            case Notices batch ->
                unpackedBytesOf(batch) <= mostNoticesBytes && batch.notices().textsFit();
            default -> true;
        };
    }

    private static boolean hasNoText(Bid bid) {
        return bid.exchange().isEmpty()
                && bid.creative().isEmpty()
                && bid.requestId().isEmpty()
                && bid.impId().isEmpty();
    }
}
