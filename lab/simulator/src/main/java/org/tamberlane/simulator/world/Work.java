package org.tamberlane.simulator.world;

import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.NoticeMessage;

/** What a message costs a slow node to read, or a slow ledger to commit. A report is half a notice, and a claim a quarter. */
final class Work {
    private static final long ITEMS_OF_A_MESSAGE = 20;

    private Work() {}

    /** The reports, grants, listings and notices of a message, and a few for the message itself. */
    static long items(Message message) {
        return ITEMS_OF_A_MESSAGE
                + switch (message) {
                    case LeaseMessage.Renewal renewal -> renewal.reports().size();
                    case LeaseMessage.Reply reply ->
                        reply.grants().size() + reply.listings().size();
                    case NoticeMessage.Notices batch -> batch.notices().size();
                    default -> 0;
                };
    }

    static long nanos(Message message, long nanosPerNotice) {
        return switch (message) {
            case NoticeMessage.Notices batch -> batch.notices().size() * nanosPerNotice;
            case LeaseMessage.Renewal renewal -> renewal.reports().size() * nanosPerNotice / 2;
            case NoticeMessage.Claims claims -> claims.size() * nanosPerNotice / 4;
            default -> 0;
        };
    }
}
