package org.tamberlane.auction.notice;

import org.tamberlane.auction.text.Decimals;
import org.tamberlane.auction.text.Text;

/** How many impressions a win notice says were won. */
public final class NoticeMultiplier {
    public static final String MACRO = "${AUCTION_MULTIPLIER}";

    private NoticeMultiplier() {}

    /** The number in the macro's place if it is positive, and otherwise zero. */
    public static long millionths(byte[] url, int from, int to) {
        if (from == to) {
            return 0;
        }
        return Math.max(0, Decimals.scaled(Text.of(MacroText.decode(url, from, to)), 6, true));
    }
}
