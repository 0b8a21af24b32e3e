package org.tamberlane.audit.summary;

/**
 * How much a summary keeps. Wins that the ledger might rightly not have charged are always listed, whatever the detail.
 *
 * @param stepsPerCampaign bounds each {@link Exposure}
 * @param plainWinsListed how many other wins are listed, so that evidence can name them; the rest go into digests
 */
public record Detail(int stepsPerCampaign, int plainWinsListed) {
    /** For a summary that is judged where it is made. */
    public static final Detail FINE = new Detail(1024, 1_000_000);
    /** For one that travels: a few megabytes. */
    public static final Detail COMPACT = new Detail(24, 0);

    static final int STEPS_PER_EDITED_CAMPAIGN = 16_384;
}
