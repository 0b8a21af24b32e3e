package org.tamberlane.exchange.workload;

/**
 * What becomes of an on-time bid for one slot, whoever makes it, so that a reference counter sees the same auctions.
 *
 * @param noticeDelayMillis from the answer to the win or loss notice
 * @param repeatDelayMillis from the answer to a second copy of the win notice, or -1 for none
 * @param toOtherRegion whether the notice goes to another region than the bid came from
 * @param retried whether a failed win notice is sent again until it is answered for good
 */
public record Outcome(
        boolean won,
        int clearingPermille,
        int noticeDelayMillis,
        int repeatDelayMillis,
        boolean toOtherRegion,
        boolean retried) {

    public long clearingNanoUsd(long bidNanoUsd) {
        return bidNanoUsd * clearingPermille / 1000;
    }

    Outcome clearingAtLeast(long floorNanoUsd, long bidNanoUsd) {
        int permille = Math.clamp(Math.ceilDiv(1000 * floorNanoUsd, bidNanoUsd), clearingPermille, 1000);
        return new Outcome(won, permille, noticeDelayMillis, repeatDelayMillis, toOtherRegion, retried);
    }
}
