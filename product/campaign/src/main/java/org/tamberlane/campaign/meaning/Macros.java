package org.tamberlane.campaign.meaning;

import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Recognises the macros in a text, ours and others'. */
public final class Macros {
    /** Our name in capitals before an underscore, anything like it in a macro's brackets, or a billing URL there under any other name. */
    private static final Pattern MISSPELT_MACRO = Pattern.compile(
            "TAMBERLANE_|(?i:\\$\\{tamberlane_)|(?:[{\\[]|%7[Bb]|%%)\\s{0,9}+(?i:t[ambe]{2}[amberlni]{5,9}[_ -]\\w{0,12}[_ -]?(?:url|bil)|(?:t\\w{0,12}_)?billing_url\\s{0,9}+(?:}|%7D))");

    /** Our name as a parameter's plain value, as in {@code utm_source=TAMBERLANE_DSP}. */
    private static final Pattern SOURCE_TAG = Pattern.compile("=TAMBERLANE_(?!\\w*URL)");

    /** As OpenRTB and Google write them. */
    private static final Pattern MACRO = Pattern.compile("\\$\\{[^}]*+}|%%[^%]++%%");

    /** As VAST and ad servers do, and some pages' own parameters too. */
    private static final Pattern LIKELY_MACRO = Pattern.compile("=\\[[A-Za-z_]{3,}+]|\\{[A-Za-z_][\\w.]*+}");

    /** The IAB's, for the TCF, the US Privacy string and the GPP, and Google's for its additional consent. */
    private static final Pattern CONSENT_MACRO =
            Pattern.compile("(?i)(?:\\$|%24)(?:\\{|%7B)(?:GDPR|US_PRIVACY|GPP_S|ADDTL_CONSENT)\\w{0,24}+(?:}|%7D)");

    private Macros() {}

    /** Whether it has one of ours, however that is misspelt or encoded. */
    public static boolean hasOurs(String text) {
        return MISSPELT_MACRO.matcher(text).find();
    }

    static boolean hasAny(String address) {
        return MACRO.matcher(address).find()
                || hasOurs(SOURCE_TAG.matcher(address).replaceAll("="));
    }

    static boolean seemsToHaveAny(String address) {
        return LIKELY_MACRO.matcher(address).find();
    }

    static Optional<String> firstOfConsent(String text) {
        return CONSENT_MACRO.matcher(text).results().map(MatchResult::group).findFirst();
    }
}
