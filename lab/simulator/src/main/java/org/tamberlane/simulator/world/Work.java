package org.tamberlane.simulator.world;

import org.tamberlane.escrow.message.Message;

/** What a message costs a slow node to read, or a slow ledger to commit. A report is half a notice, and a claim a quarter. */
final class Work {
    private Work() {}

    static long nanos(Message message, long nanosPerNotice) {
        return switch (message) {
            case Message.Notices batch -> batch.notices().size() * nanosPerNotice;
            case Message.Renewal renewal -> renewal.reports().size() * nanosPerNotice / 2;
            case Message.Claims claims -> claims.size() * nanosPerNotice / 4;
            default -> 0;
        };
    }
}
