package org.tamberlane.auction.response;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.text.Output;
import org.tamberlane.campaign.Macro;

/** What goes into the gaps of one bid's {@link Template}s. Reused by one thread. */
public final class Gaps {
    /** Writes what the gaps of one bid hold, other than its billing URL. All of it is ASCII that needs no escaping in JSON or XML. */
    public interface Values {
        void write(Macro macro, Output<?> response);

        /** The address at which a player tells what became of our wrapper. */
        void writePlayedUrl(Output<?> response);
    }

    /** Each holds the billing URL, between texts that stand inside a JSON string. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Gap {
        BILLING("", ""),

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

    private static final Macro[] MACROS = Macro.values();

    /** The word of {@link Values#writePlayedUrl}. Those of macros lie below it. */
    static final long PLAYED_URL = ~KINDS.length;

    private @Nullable Values values;

    private int urlFrom;
    private int urlLength;
    private boolean addsTracker;

    /** The billing URL is in the response already, and is copied from there. */
    @SuppressWarnings("ReferenceEquality")
    public void start(int billingUrlFrom, int billingUrlTo, boolean withTracker, Values ofBid) {
        urlFrom = billingUrlFrom;
        urlLength = billingUrlTo - billingUrlFrom;
        addsTracker = withTracker;
        if (values != ofBid) { // Storing a reference costs a collector's barrier.
            values = ofBid;
        }
    }

    public void repeatBillingUrl(Output<?> response) {
        response.raw(response.bytes(), urlFrom, urlLength);
    }

    static long wordOf(Macro macro) {
        return macro == Macro.BILLING_URL ? Gap.BILLING.word() : PLAYED_URL - 1 - macro.ordinal();
    }

    void fill(long word, Output<?> response) {
        if (word < PLAYED_URL) {
            Objects.requireNonNull(values).write(macroOf(word), response);
        } else if (word == PLAYED_URL) {
            Objects.requireNonNull(values).writePlayedUrl(response);
        } else if (word == Gap.BILLING.word() || addsTracker) {
            Gap gap = KINDS[(int) ~word];
            repeatBillingUrl(response.raw(gap.before));
            response.raw(gap.after);
        }
    }

    /** About the most that a gap takes: a notice URL with the longest ids, a click's with the longest page, or a text with every byte encoded. */
    static int mostBytes(long word, boolean withTracker, Context request) {
        if (word >= PLAYED_URL) {
            return word == PLAYED_URL ? 256 : word == Gap.BILLING.word() || withTracker ? 1024 : 0;
        }
        return switch (macroOf(word)) {
            case BILLING_URL, CLICK_URL, CLICK_PREFIX -> 2048;
            case PROPERTY -> 3 * request.propertyName.length() + 100;
            case GDPR_CONSENT -> 3 * request.privacy.consent.length();
            case GPP_STRING -> 3 * request.privacy.gpp.length();
            case GPP_SID -> 14 * request.privacy.gppSectionIds.size();
            case BID_ID, CLICK_ID, CACHEBUSTER, GDPR, US_PRIVACY -> 100;
        };
    }

    private static Macro macroOf(long word) {
        return MACROS[(int) (PLAYED_URL - 1 - word)];
    }
}
