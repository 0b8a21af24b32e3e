package org.tamberlane.audit.summary;

/** How requests were answered. */
public final class Answers {
    public long requests;
    public long unanswered;
    public long lateNoBids;
    public long bids;
    /** Bids that are late or not according to when a stalled generator's write took place. */
    public long undecidedBids;

    public Tally lateBids = new Tally();
    public Tally wrongBids = new Tally();
    public long cappedBids;
    public Tally bidsPastCap = new Tally();
    public long cappedWins;

    /** These break no promise, since their bids were open while the cap filled. */
    public long winsAboveCap;

    public void addNoBid(Timing timing) {
        if (timing.surelyLate()) {
            lateNoBids++;
        }
    }

    public void addBid(String bidId, Timing timing) {
        bids++;
        if (timing.surelyLate()) {
            lateBids.add(() -> "bid %s, asked for at %s, took at least %s of the %s allowed"
                    .formatted(
                            bidId,
                            Times.instant(timing.sentLatest()),
                            Times.span(timing.received() - timing.sentLatest()),
                            Times.span(timing.allowedNanos())));
        } else if (!timing.surelyOnTime()) {
            undecidedBids++;
        }
    }

    void addAll(Answers other) {
        requests += other.requests;
        unanswered += other.unanswered;
        lateNoBids += other.lateNoBids;
        bids += other.bids;
        undecidedBids += other.undecidedBids;
        lateBids.addAll(other.lateBids);
        wrongBids.addAll(other.wrongBids);
        cappedBids += other.cappedBids;
        bidsPastCap.addAll(other.bidsPastCap);
        cappedWins += other.cappedWins;
        winsAboveCap += other.winsAboveCap;
    }
}
