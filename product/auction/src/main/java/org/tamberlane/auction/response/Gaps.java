package org.tamberlane.auction.response;

import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.text.Output;

/** What goes into the gaps of one bid's {@link Template}s. Reused by one thread. */
public final class Gaps {
    /** Each but a click holds the billing URL, between texts that stand inside a JSON string. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Gap {
        BILLING("", ""),
        CLICK("", ""),

        // Our own trackers, which stay empty unless the exchange bills by markup.
        PIXEL("<img src=\"", "\" width=\"1\" height=\"1\" alt=\"\" style=\"display:none\"/>"),
        IMPRESSION("<Impression><![CDATA[", "]]></Impression>"),
        NEXT_EVENT_TRACKER(",{\"event\":1,\"method\":1,\"url\":\"", "\"}"),
        ONLY_EVENT_TRACKER(",\"eventtrackers\":[{\"event\":1,\"method\":1,\"url\":\"", "\"}]"),
        NEXT_OLDER_TRACKER(",\"", "\""),
        ONLY_OLDER_TRACKER(",\"imptrackers\":[\"", "\"]");

        private final byte[] before;
        private final byte[] after;

        Gap(String before, String after) {
            this.before = new JsonOutput().escaped(before).toByteArray();
            this.after = new JsonOutput().escaped(after).toByteArray();
        }

        /** In a template, where text has words that are not negative. */
        long word() {
            return ~ordinal();
        }
    }

    private static final Gap[] KINDS = Gap.values();

    /** All that replaces the click macro. */
    public final Output.Plain click = new Output.Plain();

    private int urlFrom;
    private int urlLength;
    private boolean addsTracker;

    /** The billing URL is in the response already, and is copied from there. */
    public void start(int billingUrlFrom, int billingUrlTo, boolean withTracker) {
        urlFrom = billingUrlFrom;
        urlLength = billingUrlTo - billingUrlFrom;
        addsTracker = withTracker;
        click.clear();
    }

    public void repeatBillingUrl(Output<?> response) {
        response.raw(response.bytes(), urlFrom, urlLength);
    }

    void fill(long word, Output<?> response) {
        Gap gap = KINDS[(int) ~word];
        if (gap == Gap.CLICK) {
            response.raw(click.bytes(), 0, click.length());
        } else if (gap == Gap.BILLING || addsTracker) {
            repeatBillingUrl(response.raw(gap.before));
            response.raw(gap.after);
        }
    }

    /** About the most that a gap takes: a notice URL with the longest ids, or a click's with the longest page. */
    static int mostBytes(long word, boolean withTracker) {
        return word == Gap.CLICK.word() ? 2048 : word == Gap.BILLING.word() || withTracker ? 1024 : 0;
    }
}
