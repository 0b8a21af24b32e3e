package org.tamberlane.auction.notice;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the reason code of a loss notice. */
public final class LossReason {
    public static final String MACRO = "${AUCTION_LOSS}";

    private static final Pattern NONZERO_CODE = Pattern.compile("0{0,8}[1-9][0-9]{0,8}");

    private LossReason() {}

    /** Whether the text in the macro's place says that the bid lost. Code 0 is a win, and no code says nothing. */
    public static boolean meansLost(@Nullable CharSequence raw) {
        return NONZERO_CODE.matcher(MacroText.decode(raw)).matches();
    }
}
