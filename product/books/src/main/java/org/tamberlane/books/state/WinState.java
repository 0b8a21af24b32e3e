package org.tamberlane.books.state;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.Stated;
import org.tamberlane.books.wins.WinFees;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.StatedPrice;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a win's later notices need to know of it.
 *
 * @param win null if no notice can change it
 * @param keeps whether what its bid reserved beyond its charge went to {@link KeptMoney}
 * @param doubtful whether it may have been on record before, so that nothing of it may be charged
 */
record WinState(@Nullable RecordedWin win, boolean keeps, boolean doubtful) {
    static final WinState SETTLED = new WinState(null, false, false);

    // The first number is one of these forms, or else IN_FULL plus bits. The short forms take the rest from the notice.
    static final int AS_SETTLED = 0;
    static final int AS_UNPRICED = 1;
    static final int AS_ZERO = 2;
    private static final int IN_FULL = 3;

    /** None of those, as no win both is unpriced and lacks only its multiplier. It starts the note of a bid that is not on record, and the form of its refused win follows. */
    static final int AS_REFUSED = 127;

    private static final int KEEPS = 1;
    private static final int DOUBTFUL = 2;
    private static final int NOT_ALL_CHARGED = 4;
    private static final int LACKS_MULTIPLIER = 8;
    private static final int UNPRICED = 16;
    private static final int TIMING_SHIFT = 5;
    private static final int STATED = 256;
    private static final int PRICED = 512;
    private static final int FEES = 1_024;
    private static final Timing[] TIMINGS = Timing.values();

    static WinState of(RecordedWin win, boolean keeps, boolean doubtful) {
        return win.isCorrectable() ? new WinState(win, keeps, doubtful) : SETTLED;
    }

    /** Charged in time with all that its bid reserved, for want of a price. */
    static RecordedWin withoutPrice(NoticeFields notice) {
        return new RecordedWin(
                notice.day(),
                notice.mediaNanoUsd(),
                notice.reservedNanoUsd(),
                0,
                Timing.IN_WINDOW,
                Notice.Kind.UNPRICED_WIN,
                Stated.NOTHING,
                notice.fees() == 0 ? WinFees.NONE : new WinFees(notice.fees(), notice.quantityMillionths()));
    }

    static RecordedWin atZero(NoticeFields notice) {
        return new RecordedWin(notice.day(), 0, 0, 0, Timing.IN_WINDOW, Notice.Kind.WIN_WITHOUT_MULTIPLIER);
    }

    boolean isSettled() {
        return win == null;
    }

    WireWriter write(WireWriter out, NoticeFields notice) {
        if (win != null && keeps && !doubtful) {
            if (win.unpriced() && win.equals(withoutPrice(notice))) {
                return out.number(AS_UNPRICED);
            }
            if (win.costNanoUsd() == 0 && win.equals(atZero(notice))) {
                return out.number(AS_ZERO);
            }
        }
        return write(out);
    }

    /** In a form that can be read without a notice. */
    WireWriter write(WireWriter out) {
        if (win == null) {
            return out.number(AS_SETTLED);
        }
        boolean allCharged = win.chargedNanoUsd() == win.costNanoUsd() && win.aboveBidNanoUsd() == 0;
        int bits = (keeps ? KEEPS : 0)
                | (doubtful ? DOUBTFUL : 0)
                | (allCharged ? 0 : NOT_ALL_CHARGED)
                | (win.lacksMultiplier() ? LACKS_MULTIPLIER : 0)
                | (win.unpriced() ? UNPRICED : 0)
                | (win.stated().hasFigures() ? STATED : 0)
                | (win.stated().price().exists() ? PRICED : 0)
                | (win.fees().exist() ? FEES : 0)
                | (win.timing().ordinal() << TIMING_SHIFT);
        out.number(IN_FULL + bits).number(win.day()).money(win.costNanoUsd());
        if (!allCharged) {
            out.money(win.chargedNanoUsd()).money(win.aboveBidNanoUsd());
        }
        if (win.stated().hasFigures()) {
            win.stated().writeFigures(out);
        }
        if (win.stated().price().exists()) {
            win.stated().price().write(out);
        }
        if (win.fees().exist()) {
            WinFees.write(out, win.fees());
        }
        return out;
    }

    /** Null for a bid that is not on record. */
    static @Nullable WinState read(WireReader in, NoticeFields notice) {
        int form = in.index();
        return switch (form) {
            case AS_REFUSED -> null;
            case AS_UNPRICED -> new WinState(withoutPrice(notice), true, false);
            case AS_ZERO -> new WinState(atZero(notice), true, false);
            default -> read(form, in);
        };
    }

    static WinState read(WireReader in) {
        return read(in.index(), in);
    }

    private static WinState read(int form, WireReader in) {
        if (form == AS_SETTLED) {
            return SETTLED;
        }
        int bits = form - IN_FULL;
        int day = (int) in.number();
        long cost = in.money();
        boolean allCharged = (bits & NOT_ALL_CHARGED) == 0;
        Notice.Kind priced = (bits & LACKS_MULTIPLIER) == 0 ? Notice.Kind.WIN : Notice.Kind.WIN_WITHOUT_MULTIPLIER;
        var win = new RecordedWin(
                day,
                cost,
                allCharged ? cost : in.money(),
                allCharged ? 0 : in.money(),
                TIMINGS[(bits & ~(STATED | PRICED | FEES)) >> TIMING_SHIFT],
                (bits & UNPRICED) == 0 ? priced : Notice.Kind.UNPRICED_WIN,
                readStated(bits, in),
                (bits & FEES) == 0 ? WinFees.NONE : WinFees.read(in));
        return new WinState(win, (bits & KEEPS) != 0, (bits & DOUBTFUL) != 0);
    }

    private static Stated readStated(int bits, WireReader in) {
        Stated figures = (bits & STATED) == 0 ? Stated.NOTHING : Stated.readFigures(in);
        return (bits & PRICED) == 0 ? figures : figures.at(StatedPrice.read(in));
    }
}
