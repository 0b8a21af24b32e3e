package org.tamberlane.auction.privacy;

/** What {@code regs.ext.dsa} asks of bids under the Digital Services Act. The codes are those of the IAB's extension. */
public final class DsaTerms {
    private static final int SUPPORTED = 1;
    private static final int REQUIRED = 2;
    private static final int PUBLISHER_CANNOT_RENDER = 0;
    private static final int PUBLISHER_WILL_RENDER = 2;
    public static final int UNSTATED = -1;

    /** Its {@code pubrender}, or {@link #UNSTATED}. */
    public int publisherRendering;

    /** Some of it made no sense. */
    public boolean unreadable;

    private long requirement;

    /** Takes {@code dsarequired}. */
    public void addRequirement(long code) {
        requirement = Math.max(requirement, code);
    }

    /** Whether a bid may say who paid for its ad. */
    public boolean takesDisclosure() {
        return requirement >= SUPPORTED;
    }

    public boolean requiresDisclosure() {
        return requirement >= REQUIRED;
    }

    public boolean publisherCannotRender() {
        return publisherRendering == PUBLISHER_CANNOT_RENDER;
    }

    public boolean publisherWillRender() {
        return publisherRendering == PUBLISHER_WILL_RENDER;
    }

    void clear() {
        publisherRendering = UNSTATED;
        unreadable = false;
        requirement = 0;
    }
}
