package org.tamberlane.campaign;

import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The macros that bidders fill in an ad. */
public enum Macro {
    BILLING_URL,
    CLICK_URL,
    /** A click's address, to which an ad server appends its destination. */
    CLICK_PREFIX,
    BID_ID,
    /** Signed, so that a conversion can name its bid. */
    CLICK_ID,
    CACHEBUSTER,
    PROPERTY,
    // The IAB's, which lack our name. Two of them end in a vendor's number.
    GDPR,
    GDPR_CONSENT,
    US_PRIVACY,
    GPP_STRING,
    GPP_SID;

    private static final String OURS = "${TAMBERLANE_";

    private static final Pattern ANY = Pattern.compile(
            "\\$\\{(?:TAMBERLANE_(BILLING_URL|CLICK_URL|CLICK_PREFIX|BID_ID|CLICK_ID|CACHEBUSTER|PROPERTY)"
                    + "|(GDPR|US_PRIVACY|GPP_SID)|(GDPR_CONSENT|GPP_STRING)_\\d{1,9})}");

    /** The one that starts at this place. It ends with the next closing brace. */
    public static @Nullable Macro at(String text, int place) {
        Matcher macro = ANY.matcher(text).region(place, text.length());
        return macro.lookingAt() ? of(macro) : null;
    }

    /** The text with only the macros that are not filled in it. */
    public static String without(String text, Predicate<Macro> isFilled) {
        return text.contains("${") ? ANY.matcher(text).replaceAll(macro -> isFilled.test(of(macro)) ? "" : "$0") : text;
    }

    public static String fill(String text, Function<Macro, String> values) {
        return ANY.matcher(text).replaceAll(macro -> Matcher.quoteReplacement(values.apply(of(macro))));
    }

    /** Whether it has one of ours that a bidder of format 8 would serve as it is written. */
    public static boolean needsFormat9(String text) {
        return text.contains(OURS)
                && ANY.matcher(text)
                        .results()
                        .map(Macro::of)
                        .anyMatch(each -> each.isOurs() && each.compareTo(CLICK_URL) > 0);
    }

    /** How one of ours is written. */
    public String text() {
        return OURS + name() + "}";
    }

    public boolean isOurs() {
        return compareTo(GDPR) < 0;
    }

    /** Whether it becomes an address that leads to the creative's {@code click_url}. */
    public boolean isClick() {
        return this == CLICK_URL || this == CLICK_PREFIX;
    }

    /** Whether it becomes a percent-encoded value, and no address. */
    public boolean isValue() {
        return this != BILLING_URL && !isClick();
    }

    /** Only these can stand in a {@code click_url}, since a click's address holds nothing else of its request. */
    public boolean isId() {
        return this == BID_ID || this == CLICK_ID;
    }

    private static Macro of(MatchResult macro) {
        return valueOf(macro.group(macro.group(1) != null ? 1 : macro.group(2) != null ? 2 : 3));
    }
}
