package org.tamberlane.escrow.lease;

/**
 * How long after their bids a campaign's ads may be shown, by the imps' {@code exp} and {@code dt}. No bid is made that
 * close to its end, so its pacing must finish that much sooner. Each level passes up a fading mean.
 */
public final class ShowingDelay {
    /** Before the first bid. */
    public static final int UNKNOWN = -1;

    private static final int FADING = 4;

    private ShowingDelay() {}

    /** Moves a mean, in seconds, towards a newer value. One that stays the same is reached exactly. */
    public static int blend(int mean, int newer) {
        if (mean == UNKNOWN) {
            return newer;
        }
        return mean + (newer > mean ? Math.ceilDiv(newer - mean, FADING) : Math.floorDiv(newer - mean, FADING));
    }
}
