package org.tamberlane.audit.record;

import static org.tamberlane.audit.witness.Event.NEVER;

import org.tamberlane.audit.admin.Terms;
import org.tamberlane.audit.summary.Settlement;
import org.tamberlane.audit.summary.Timing;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.record.Notice;
import org.tamberlane.exchange.workload.Request;

/** Gathers the attempts to deliver one bid's notices. */
final class OpenBid {
    final Bid bid;
    final Terms campaign;
    final Timing timing;
    long acknowledged = NEVER;

    final Request request;
    private long cost;
    private long lossSent = NEVER;
    private long winSent = NEVER;
    private long deferred = NEVER;
    private int refusal;

    OpenBid(Bid bid, Request request, Terms campaign, Timing timing) {
        this.request = request;
        this.bid = bid;
        this.campaign = campaign;
        this.timing = timing;
    }

    void add(Notice attempt) {
        if (attempt.status() == Event.NOT_SENT) {
            return;
        }
        long sent = attempt.sentMicros() * 1000;
        long answered = attempt.endMicros() * 1000;
        if (attempt.kind() == Notice.Kind.LOSS) {
            lossSent = Math.min(lossSent, sent);
            return;
        }
        cost = attempt.clearingNanoUsd();
        winSent = Math.min(winSent, sent);
        switch (attempt.status()) {
            case 204 -> acknowledged = Math.min(acknowledged, answered);
            case 503 -> deferred = Math.min(deferred, answered);
            case Event.BROKEN, Event.TIMED_OUT -> {}
            default -> refusal = attempt.status();
        }
    }

    Settlement settlement(long statedWindowNanos) {
        return new Settlement(
                bid.id(),
                campaign.id(),
                bid.priceNanoUsd(),
                timing.sentEarliest(),
                timing.received(),
                cost,
                lossSent,
                winSent,
                deferred,
                acknowledged,
                refusal,
                statedWindowNanos,
                campaign.fees());
    }
}
