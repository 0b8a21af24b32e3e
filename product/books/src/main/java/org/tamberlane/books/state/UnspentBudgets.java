package org.tamberlane.books.state;

import java.util.Arrays;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What a campaign's last final days left of their budgets, for those of their wins that are refused later. */
final class UnspentBudgets {
    static final int DAYS = 7;
    private static final long UNKNOWN = Long.MIN_VALUE;
    private static final long[] NONE = {};

    private int newestDay;

    /** The newest day's first. It is negative where the bills passed the budget. */
    private long[] nanoUsdByAge = NONE;

    /** Takes what a final day has left, unless that is known. */
    void note(int epochDay, long nanoUsd) {
        if (isEmpty() || epochDay > newestDay) {
            long[] later = new long[DAYS];
            Arrays.fill(later, UNKNOWN);
            long shift = (long) epochDay - newestDay;
            if (!isEmpty() && shift < DAYS) {
                System.arraycopy(nanoUsdByAge, 0, later, (int) shift, DAYS - (int) shift);
            }
            nanoUsdByAge = later;
            newestDay = epochDay;
        }
        if (covers(epochDay) && nanoUsdByAge[newestDay - epochDay] == UNKNOWN) {
            nanoUsdByAge[newestDay - epochDay] = nanoUsd;
        }
    }

    boolean has(int epochDay, long nanoUsd) {
        return covers(epochDay) && nanoUsdByAge[newestDay - epochDay] >= nanoUsd;
    }

    /** Returns false, and takes nothing, unless the day is known to have that much left. */
    boolean take(int epochDay, long nanoUsd) {
        if (!has(epochDay, nanoUsd)) {
            return false;
        }
        nanoUsdByAge[newestDay - epochDay] -= nanoUsd;
        return true;
    }

    /** For an amount that counted against the day, before it was final or since. */
    void giveBack(int epochDay, long nanoUsd) {
        if (isKnown(epochDay)) {
            nanoUsdByAge[newestDay - epochDay] += nanoUsd;
        }
    }

    /** For skipped dates that the campaign is to have after all. */
    void forgetFrom(int epochDay) {
        Arrays.fill(nanoUsdByAge, 0, Math.clamp(newestDay + 1L - epochDay, 0, nanoUsdByAge.length), UNKNOWN);
    }

    boolean isEmpty() {
        return nanoUsdByAge.length == 0;
    }

    void writeRecord(WireWriter out) {
        if (isEmpty()) {
            // Its length says that it is empty, so no later version may append to it.
            out.bytes(new byte[] {0});
        } else {
            out.record(this, (item, each) -> each.write(item));
        }
    }

    private void write(WireWriter out) {
        out.number(newestDay);
        for (long nanoUsd : nanoUsdByAge) {
            out.flag(nanoUsd != UNKNOWN).number(nanoUsd == UNKNOWN ? 0 : nanoUsd);
        }
    }

    void read(WireReader in) {
        newestDay = (int) in.number();
        nanoUsdByAge = new long[in.more() ? DAYS : 0];
        for (int age = 0; age < nanoUsdByAge.length; age++) {
            boolean known = in.flag();
            long nanoUsd = in.number();
            nanoUsdByAge[age] = known ? nanoUsd : UNKNOWN;
        }
    }

    private boolean isKnown(int epochDay) {
        return covers(epochDay) && nanoUsdByAge[newestDay - epochDay] != UNKNOWN;
    }

    private boolean covers(int epochDay) {
        return epochDay <= newestDay && (long) newestDay - epochDay < nanoUsdByAge.length;
    }
}
