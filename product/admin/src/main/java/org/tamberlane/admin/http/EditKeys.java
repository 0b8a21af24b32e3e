package org.tamberlane.admin.http;

import java.security.SecureRandom;
import java.util.regex.Pattern;

/** The keys by which the books tell a repeated edit from a new one. None is zero. A call's is {@link ConditionalWrite#key}. */
public final class EditKeys {
    public static final String HEADER = "Idempotency-Key";

    private static final SecureRandom RANDOM = new SecureRandom();

    /** What scripts send for a variable that is not set. As a key it would make a second stop a repeat of the first. */
    private static final Pattern UNSET = Pattern.compile("(?i)[\\s\"']*+(?:null|nil|none|undefined)?[\\s\"']*+");

    private EditKeys() {}

    static boolean isUnset(String header) {
        return UNSET.matcher(header).matches();
    }

    public static long fresh() {
        return RANDOM.nextLong() | Long.MIN_VALUE;
    }
}
