package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A renewal's reports, in about half the bytes of their records. An instance either writes or reads one run. */
final class ReportRun {
    // Bits below the generation.
    private static final int URGENT = 1;
    private static final int FORFEITS = 2;
    private static final int DELAY = 4;

    /** It has used more than it wanted, beside its standing money. */
    private static final int OVERDRAWN = 8;

    private static final int LARGE = 16;

    private final int flagBits;
    private final boolean datesForfeits;
    private final boolean marksExchanges;
    private long stampMillis;

    ReportRun(int format) {
        flagBits = format >= Format.LARGE_WANTS ? 5 : format >= Format.SHOWING_DELAYS ? 4 : 2;
        datesForfeits = format >= Format.DATED_FORFEITS;
        marksExchanges = format >= Format.EXCHANGE_MARKS;
    }

    void write(WireWriter out, Report report) {
        long wantedNanoUsd = report.wantedNanoUsd() - report.usedNanoUsd() - report.returnedNanoUsd();
        int flags = (wantedNanoUsd < 0 ? OVERDRAWN : 0)
                | (report.urgent() ? URGENT : 0)
                | (report.forfeitedNanoUsd() != 0 ? FORFEITS : 0)
                | (report.delaySeconds() > 0 ? DELAY : 0)
                | (report.large().isNone() ? 0 : LARGE);
        flags &= (1 << flagBits) - 1;
        out.number(report.campaign()).number(((long) report.generation() << flagBits) | flags);
        out.money(report.usedNanoUsd()).money(report.returnedNanoUsd());
        out.money((flags & OVERDRAWN) != 0 ? -wantedNanoUsd : wantedNanoUsd);
        out.difference(report.usedStampMillis() - stampMillis);
        stampMillis = report.usedStampMillis();
        if (report.forfeitedNanoUsd() != 0) {
            out.money(report.forfeitedNanoUsd());
        }
        if ((flags & DELAY) != 0) {
            out.number(report.delaySeconds());
        }
        if ((flags & FORFEITS) != 0 && datesForfeits) {
            out.number(report.forfeitAgeMillis());
        }
        if ((flags & LARGE) != 0) {
            LargeWant.write(out, report.large());
        }
        if (marksExchanges) {
            out.number(report.exchangeMark());
        }
    }

    Report read(WireReader in) {
        int campaign = in.index();
        long generationAndFlags = in.number();
        long flags = generationAndFlags & ((1 << flagBits) - 1);
        long usedNanoUsd = in.money();
        long returnedNanoUsd = in.money();
        long wantedNanoUsd = ((flags & OVERDRAWN) != 0 ? -in.money() : in.money()) + usedNanoUsd + returnedNanoUsd;
        stampMillis = WireReader.upTo(Long.MAX_VALUE, stampMillis + in.difference());
        return new Report(
                campaign,
                (int) WireReader.upTo(Integer.MAX_VALUE, generationAndFlags >> flagBits),
                usedNanoUsd,
                returnedNanoUsd,
                wantedNanoUsd,
                (flags & URGENT) != 0,
                stampMillis,
                (flags & FORFEITS) != 0 ? in.money() : 0,
                (flags & DELAY) != 0 ? in.index() : 0,
                (flags & FORFEITS) != 0 && datesForfeits ? in.amount() : 0,
                (flags & LARGE) != 0 ? LargeWant.read(in) : LargeWant.NONE,
                marksExchanges ? in.index() : Report.NO_MARK);
    }
}
