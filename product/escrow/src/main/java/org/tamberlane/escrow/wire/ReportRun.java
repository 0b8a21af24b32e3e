package org.tamberlane.escrow.wire;

import org.tamberlane.escrow.message.Report;

/** A renewal's reports, in about half the bytes of their records. An instance either writes or reads one run. */
final class ReportRun {
    // Bits below the generation.
    private static final int URGENT = 1;
    private static final int FORFEITS = 2;
    private static final int FLAG_BITS = 2;

    private long stampMillis;

    void write(WireWriter out, Report report) {
        int flags = (report.urgent() ? URGENT : 0) | (report.forfeitedNanoUsd() != 0 ? FORFEITS : 0);
        out.number(report.campaign()).number(((long) report.generation() << FLAG_BITS) | flags);
        out.money(report.usedNanoUsd()).money(report.returnedNanoUsd());
        out.money(report.wantedNanoUsd() - report.usedNanoUsd() - report.returnedNanoUsd());
        out.difference(report.usedStampMillis() - stampMillis);
        stampMillis = report.usedStampMillis();
        if (report.forfeitedNanoUsd() != 0) {
            out.money(report.forfeitedNanoUsd());
        }
    }

    Report read(WireReader in) {
        int campaign = in.index();
        long flags = in.number();
        long usedNanoUsd = in.money();
        long returnedNanoUsd = in.money();
        long wantedNanoUsd = in.money() + usedNanoUsd + returnedNanoUsd;
        stampMillis = WireReader.upTo(Long.MAX_VALUE, stampMillis + in.difference());
        return new Report(
                campaign,
                (int) WireReader.upTo(Integer.MAX_VALUE, flags >> FLAG_BITS),
                usedNanoUsd,
                returnedNanoUsd,
                wantedNanoUsd,
                (flags & URGENT) != 0,
                stampMillis,
                (flags & FORFEITS) != 0 ? in.money() : 0);
    }
}
