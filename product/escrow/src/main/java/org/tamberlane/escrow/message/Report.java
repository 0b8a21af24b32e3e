package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A holder's running totals for one account.
 *
 * @param wantedNanoUsd the total that it wants granted; the only total that may fall
 * @param urgent requests are waiting for that money, which otherwise would only stand ready
 * @param usedStampMillis the newest stamp under which any of the used money may have been spent
 * @param forfeitedNanoUsd the part of the used money that a dead bidder was holding, which is no evidence of bids, and the
 *     little that reached a broker after its win window had been changed
 * @param delaySeconds about how long after its recent bids their ads may be shown, for the pacer
 * @param forfeitAgeMillis how much older than {@code usedStampMillis} the stamps of all the forfeited money are
 * @param exchangeMark of its latest bid, as a sample for the pacer
 */
public record Report(
        int campaign,
        int generation,
        long usedNanoUsd,
        long returnedNanoUsd,
        long wantedNanoUsd,
        boolean urgent,
        long usedStampMillis,
        long forfeitedNanoUsd,
        int delaySeconds,
        long forfeitAgeMillis,
        LargeWant large,
        int exchangeMark) {
    public static final int NO_MARK = 0;

    /** So many fit two bytes. */
    private static final int MARKS = 16_383;

    public Report {
        forfeitAgeMillis = forfeitedNanoUsd == 0 ? 0 : forfeitAgeMillis;
    }

    /** Stands for an exchange's name. Two that have one mark by chance are paced as one. */
    public static int markOf(String exchange) {
        return Math.floorMod(exchange.hashCode(), MARKS) + 1;
    }

    /** With nothing forfeited, no delay and no large want. */
    public Report(
            int campaign,
            int generation,
            long usedNanoUsd,
            long returnedNanoUsd,
            long wantedNanoUsd,
            boolean urgent,
            long usedStampMillis) {
        this(
                campaign,
                generation,
                usedNanoUsd,
                returnedNanoUsd,
                wantedNanoUsd,
                urgent,
                usedStampMillis,
                0,
                0,
                0,
                LargeWant.NONE,
                NO_MARK);
    }

    /** With only the use that an earlier report had. */
    public Report withUseOf(Report earlier) {
        return new Report(
                campaign,
                generation,
                earlier.usedNanoUsd,
                returnedNanoUsd,
                wantedNanoUsd,
                urgent,
                earlier.usedStampMillis,
                earlier.forfeitedNanoUsd,
                delaySeconds,
                earlier.forfeitAgeMillis,
                large,
                exchangeMark);
    }

    public static void write(WireWriter out, Report report) {
        out.number(report.campaign()).number(report.generation());
        out.number(report.usedNanoUsd()).number(report.returnedNanoUsd()).number(report.wantedNanoUsd());
        out.flag(report.urgent()).number(report.usedStampMillis());
        out.number(report.forfeitedNanoUsd());
        out.number(report.delaySeconds());
        out.number(report.forfeitAgeMillis());
        boolean hasMark = out.fills() || (out.has(Format.EXCHANGE_MARKS) && report.exchangeMark() != NO_MARK);
        if (hasMark || !report.large().isNone()) {
            LargeWant.write(out, report.large());
        }
        if (hasMark) {
            out.number(report.exchangeMark());
        }
    }

    public static Report read(WireReader in) {
        return new Report(
                in.index(),
                in.index(),
                in.number(),
                in.number(),
                in.number(),
                in.flag(),
                in.amount(),
                in.more() ? in.number() : 0,
                in.more() ? in.index() : 0,
                in.more() ? in.amount() : 0,
                in.more() ? LargeWant.read(in) : LargeWant.NONE,
                in.more() ? in.index() : NO_MARK);
    }
}
