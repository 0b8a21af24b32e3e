package org.tamberlane.bidder.url;

import java.util.regex.Pattern;
import org.tamberlane.http.framing.Request;

/** The one rule for the headers with which a browser opts out. */
public final class PrivacyHeaders {
    /** Anything between commas but nothing, 0 and false. */
    private static final Pattern OPT_OUT = Pattern.compile("(?i)(?:^|,)\\s*+(?!(?:0|false)?\\s*+(?:,|$))");

    private PrivacyHeaders() {}

    /** A proxy may add a line of its own, or fold two, so any part of any line counts. */
    public static boolean optsOut(Request request, String lowerCaseName) {
        String signal = request.foldedHeader(lowerCaseName);
        return signal != null && (signal.equals("1") || OPT_OUT.matcher(signal).find());
    }
}
