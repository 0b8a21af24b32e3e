package org.tamberlane.auction.notice;

import org.tamberlane.auction.text.Decimals;
import org.tamberlane.auction.text.Text;

/** How many impressions a win notice says were won. */
public final class NoticeMultiplier {
    public static final String MACRO = "${AUCTION_MULTIPLIER}";

    /** The macro's place has no number, or a negative one. */
    public static final long UNSTATED = -1;

    private NoticeMultiplier() {}

    /** The number in the macro's place, rounded up, or {@link #UNSTATED}. */
    public static long millionths(byte[] url, int from, int to) {
        if (from == to) {
            return UNSTATED;
        }
        Text number = Text.of(MacroText.decode(url, from, to));
        long millionths = Decimals.scaled(number, 6, true);
        boolean isNegative = millionths < 0 || (millionths == 0 && Decimals.scaled(number, 6, false) < 0);
        return isNegative ? UNSTATED : millionths;
    }
}
