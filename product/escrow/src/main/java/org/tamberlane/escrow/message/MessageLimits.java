package org.tamberlane.escrow.message;

import java.nio.charset.StandardCharsets;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.message.Message.Notices;
import org.tamberlane.escrow.message.Message.Open;
import org.tamberlane.escrow.message.Message.Renewal;

/**
 * Bounds on what a holder sends up, well past what a working one does. A broker and the leader ignore a message beyond
 * them. It would share a log entry with everyone else's, and an entry that is too large fails for them all.
 */
public final class MessageLimits {
    /** A broker adds a bidder's batch to a few dozen notices of others, or to a few thousand losses. */
    public static final long BROKERS_NOTICES_BYTES = 6_000_000;

    private static final long BIDDERS_NOTICES_BYTES = 4_800_000;
    private static final int LONGEST_NAME = 100;
    private static final int MOST_TEXT_BYTES_OF_A_WIN = 4_000;
    private static final int MOST_TEXT_BYTES_OF_A_LOSS = 100;
    private static final int MOST_OTHER_BYTES_OF_A_NOTICE = 160;
    private static final int MOST_SOURCES = 1_000;
    private static final int MOST_REPORTS = 30_000;
    private static final int MOST_CAMPAIGNS = 1 << 22;

    private MessageLimits() {}

    public static boolean admitFromBidder(Message message) {
        return admit(message, BIDDERS_NOTICES_BYTES);
    }

    public static boolean admitFromBroker(Message message) {
        return admit(message, BROKERS_NOTICES_BYTES);
    }

    /** No fewer than it takes to encode. */
    public static long bytesOf(Notices batch) {
        long bytes = 0;
        for (Notice notice : batch.notices()) {
            bytes += MOST_OTHER_BYTES_OF_A_NOTICE + textBytesOf(notice.bid());
        }
        return bytes;
    }

    private static boolean admit(Message message, long mostNoticesBytes) {
        return switch (message) {
            case Open open ->
                open.holder().length() <= LONGEST_NAME && open.region().length() <= LONGEST_NAME;
            case Renewal renewal -> renewal.reports().size() <= MOST_REPORTS;
            case Message.BidsSent sent ->
                sent.counts().size() <= MOST_SOURCES
                        && sent.counts().stream()
                                .allMatch(count -> count.bids() >= 0 && count.bids() <= Integer.MAX_VALUE);
            case Claims claims ->
                claims.largest().size() <= Claims.MOST_LISTED
                        && claims.bids().size() <= Claims.MOST_LISTED
                        && claims.bids().stream().allMatch(bid -> textBytesOf(bid) == 0)
                        && claims.otherCampaigns().length() <= MOST_CAMPAIGNS;
            case Notices batch ->
                bytesOf(batch) <= mostNoticesBytes && batch.notices().stream().allMatch(MessageLimits::admit);
            default -> true;
        };
    }

    private static boolean admit(Notice notice) {
        boolean isLoss = notice.kind() == Notice.Kind.FINAL_LOSS;
        return notice.bid().exchange().length() <= LONGEST_NAME
                && textBytesOf(notice.bid()) <= (isLoss ? MOST_TEXT_BYTES_OF_A_LOSS : MOST_TEXT_BYTES_OF_A_WIN);
    }

    private static int textBytesOf(Bid bid) {
        return bytesOf(bid.exchange()) + bytesOf(bid.creative()) + bytesOf(bid.requestId()) + bytesOf(bid.impId());
    }

    private static int bytesOf(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) >= 0x80) {
                return text.getBytes(StandardCharsets.UTF_8).length;
            }
        }
        return text.length();
    }
}
