package org.tamberlane.auction.request;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.tamberlane.auction.text.Text;

/** The tokens of our earlier bids that a request's {@code ext.bid_feedback} reports as finally lost. */
public final class Feedback {
    /** The length of all our tokens. */
    public static final int TOKEN_BYTES = 64;
    /** Any more are passed over, and their money waits for its window. */
    private static final int MOST_LOSSES = 4_096;

    /** Of reading them by themselves. It is enough for that many with all their fields. */
    public static final int EFFORT = 32 * MOST_LOSSES;

    private byte[] tokens = new byte[4 * TOKEN_BYTES];
    private final IntArrayList codes = new IntArrayList();
    private final LongArrayList leastToWin = new LongArrayList();
    private int losses;

    /** Takes one entry, with 0 for a missing code. */
    public void add(int creativeStatusCode, long leastToWinNanos, Text payload) {
        if (isFinalLoss(creativeStatusCode) && payload.length() == TOKEN_BYTES && losses < MOST_LOSSES) {
            if (losses * TOKEN_BYTES == tokens.length) {
                tokens = Arrays.copyOf(tokens, 2 * tokens.length);
            }
            codes.add(creativeStatusCode);
            leastToWin.add(leastToWinNanos);
            System.arraycopy(payload.bytes(), payload.offset(), tokens, losses++ * TOKEN_BYTES, TOKEN_BYTES);
        }
    }

    public int losses() {
        return losses;
    }

    public int code(int loss) {
        return codes.getInt(loss);
    }

    /** The least CPM that would have won, in billionths of the exchange's currency. Negative if it is not stated. */
    public long leastToWinNanos(int loss) {
        return leastToWin.getLong(loss);
    }

    /** One after the other. */
    public byte[] tokens() {
        return tokens;
    }

    public void clear() {
        losses = 0;
        codes.clear();
        leastToWin.clear();
    }

    /**
     * Whether Google's list says that a bid with this code was outbid or filtered. The gaps are a win, errors that say
     * nothing of the auction, and 83, a place in a mediation chain, which may yet be billed.
     */
    private static boolean isFinalLoss(int code) {
        return switch (code) {
            case 8, 9, 29, 30, 31, 69, 70, 83 -> false;
            default -> code >= 5 && code <= 139;
        };
    }
}
