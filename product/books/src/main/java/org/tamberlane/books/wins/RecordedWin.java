package org.tamberlane.books.wins;

import java.math.BigInteger;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Rates;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.StatedPrice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How a win stands in the books, after any corrections.
 *
 * @param day the epoch day whose spend has it, or its last correction
 * @param costNanoUsd what its exchange bills, which has no fees
 * @param chargedNanoUsd what its budgets have paid, with fees
 * @param aboveBidNanoUsd the part of its cost that no campaign could be charged
 * @param basis the kind of the notice that gave its cost
 */
public record RecordedWin(
        int day,
        long costNanoUsd,
        long chargedNanoUsd,
        long aboveBidNanoUsd,
        Timing timing,
        Notice.Kind basis,
        Stated stated,
        WinFees fees) {
    private static final Timing[] TIMINGS = Timing.values();
    private static final Tag<StatedPrice> PRICE = StatedPrice.tag(1);
    private static final Tag<WinFees> FEES = new Tag<>(2, WinFees.NONE, WinFees::write, WinFees::read);

    public RecordedWin(
            int day, long costNanoUsd, long chargedNanoUsd, long aboveBidNanoUsd, Timing timing, Notice.Kind basis) {
        this(day, costNanoUsd, chargedNanoUsd, aboveBidNanoUsd, timing, basis, Stated.NOTHING, WinFees.NONE);
    }

    /** It is charged as much of {@code paidNanoUsd} as {@link #paidWith} says. */
    public static RecordedWin of(NoticeFields notice, int day, long paidNanoUsd, Timing timing) {
        WinFees fees = WinFees.of(notice);
        long aboveBid = notice.costNanoUsd() - priceNanoUsd(notice);
        return new RecordedWin(
                day,
                notice.costNanoUsd(),
                fees.wholePartNanoUsd(paidNanoUsd),
                aboveBid,
                timing,
                notice.kind(),
                Stated.by(notice),
                fees);
    }

    public static RecordedWin unverified(int day) {
        return new RecordedWin(day, 0, 0, 0, Timing.UNVERIFIED, Notice.Kind.WIN);
    }

    /** The most media that a campaign pays for a notice: its bid for the impressions won, within what that reserved. */
    public static long priceNanoUsd(NoticeFields notice) {
        long millionths = paidMillionths(notice);
        long bid = millionths == notice.quantityMillionths()
                ? notice.mediaNanoUsd()
                : Rates.scaleUp(notice.mediaNanoUsd(), millionths, notice.quantityMillionths());
        return Math.min(notice.costNanoUsd(), bid);
    }

    /** The same with its fees, which is within what its bid reserved too. */
    public static long grossNanoUsd(NoticeFields notice) {
        return Fees.grossNanoUsd(notice.fees(), priceNanoUsd(notice), paidMillionths(notice));
    }

    /** The impressions won, up to those that were bid for. */
    static long paidMillionths(NoticeFields notice) {
        long stated = notice.statedMillionths();
        if (stated == Notice.ZERO_MULTIPLIER) {
            return 0;
        }
        return stated > 0 && stated < notice.quantityMillionths() ? stated : notice.quantityMillionths();
    }

    /** What it was charged, or would have been if its money had still been held. */
    public long grossNanoUsd() {
        return fees.grossNanoUsd(priceNanoUsd());
    }

    /** The part of its charge that is fees. */
    public long feesNanoUsd() {
        return fees.exist() ? chargedNanoUsd - fees.mediaWithinNanoUsd(chargedNanoUsd) : 0;
    }

    /** What it takes to charge it in full: its write-off for want of money, and the fees on that. */
    public long unpaidNanoUsd() {
        return grossNanoUsd() - chargedNanoUsd;
    }

    /** The same without fees. */
    public long priceNanoUsd() {
        return costNanoUsd - aboveBidNanoUsd;
    }

    /** What counts against its budgets beyond its gross, since an unpriced win may be billed for its whole bid. */
    public long doubtedNanoUsd(NoticeFields bid, int format) {
        return unpriced() && format >= Format.DOUBTED_PRICES ? Math.max(0, bid.reservedNanoUsd() - grossNanoUsd()) : 0;
    }

    /** No notice has given a believable price. */
    public boolean unpriced() {
        return basis == Notice.Kind.UNPRICED_WIN;
    }

    /** Its price is known, but not how many impressions it was for. */
    public boolean lacksMultiplier() {
        return basis == Notice.Kind.WIN_WITHOUT_MULTIPLIER;
    }

    /** Whether a further notice could change it. */
    public boolean isCorrectable() {
        return mayBeRepriced() || isWrittenOffAsLate();
    }

    public boolean mayBeRepriced() {
        return unpriced() || lacksMultiplier();
    }

    /** A further notice as it reads together with this win, when only one of the two has a multiplier. */
    public NoticeFields complete(NoticeFields notice) {
        if (notice.kind() == Notice.Kind.WIN || notice.quantityMillionths() == 0) {
            return notice;
        }
        if (stated.millionths() == Notice.ZERO_MULTIPLIER && notice.statedMillionths() <= 0) {
            return multiplied(notice, basis, 0, 0, StatedPrice.NONE, 0).setStated(Notice.ZERO_MULTIPLIER);
        }
        if (stated.millionths() > 0 && notice.statedMillionths() <= 0) {
            return multiplied(
                    notice,
                    notice.kind(),
                    notice.costNanoUsd(),
                    notice.billedNanos(),
                    notice.price(),
                    stated.millionths());
        }
        boolean addsNoPrice = notice.kind() == Notice.Kind.UNPRICED_WIN || notice.costNanoUsd() == 0;
        if (addsNoPrice && hasPrice() && getsMultiplierFrom(notice)) {
            NoticeFields joined = multiplied(
                    notice, basis, costNanoUsd, stated.billedNanos(), stated.price(), notice.statedMillionths());
            boolean isLowerDoubt = unpriced() && notice.costNanoUsd() < joined.costNanoUsd();
            return isLowerDoubt ? notice : joined;
        }
        return notice;
    }

    /**
     * The notice with a price that came without a multiplier, and a multiplier. Without a {@link StatedPrice} it scales the
     * amounts, which are for the number of impressions that was reserved, and so rounds them a second time.
     */
    private static NoticeFields multiplied(
            NoticeFields notice, Notice.Kind kind, long nanoUsd, long billedNanos, StatedPrice price, long millionths) {
        var whole = new NoticeFields(notice);
        whole.copy(notice);
        long reserved = notice.quantityMillionths();
        long cost = Rates.scaleUp(nanoUsd, millionths, reserved);
        long billed = Rates.scaleUp(billedNanos, millionths, reserved);
        if (price.exists()) {
            cost = Conversion.costNanos(price.cpmNanos(), millionths, price.ratePicoUsd());
            billed = billedNanos == 0 ? 0 : Conversion.billNanos(price.cpmNanos(), millionths);
        }
        return whole.setOutcome(kind, cost, notice.bidTimeMillis(), notice.timeMillis())
                .setBilled(billed)
                .setStated(millionths)
                .setPrice(price.cpmNanos(), price.ratePicoUsd());
    }

    /** Whether its cost is known to come from a price, be that doubted. */
    private boolean hasPrice() {
        return lacksMultiplier() || stated.price().exists();
    }

    private boolean getsMultiplierFrom(NoticeFields notice) {
        // Any other cost may hold a multiplier that was not kept, from before format 8.
        boolean isAtWholeBid = unpriced()
                && costNanoUsd == notice.mediaNanoUsd()
                && notice.statedMillionths() != notice.quantityMillionths();
        return (hasPrice() || isAtWholeBid) && stated.millionths() == 0 && notice.statedMillionths() > 0;
    }

    /** Whether a notice says more of its cost. A price does so after a zero, even if neither has a multiplier. */
    public boolean isRepricedBy(NoticeFields notice) {
        return notice.kind().corrects(basis) || (lacksMultiplier() && costNanoUsd == 0 && notice.kind() == basis);
    }

    /** The same, and of unpriced notices the cheapest counts. So does a multiplier of zero, where there was none. */
    public boolean isRepricedBy(NoticeFields notice, int format) {
        boolean lowersDoubt = unpriced() && notice.kind() == basis && notice.costNanoUsd() < costNanoUsd;
        boolean bringsZero =
                mayBeRepriced() && stated.millionths() == 0 && notice.statedMillionths() == Notice.ZERO_MULTIPLIER;
        return isRepricedBy(notice)
                || bringsZero
                || (notice.kind() == basis && getsMultiplierFrom(notice))
                || (lowersDoubt && format >= Format.DOUBTED_PRICES);
    }

    /** The part of its price that was written off, since it came after its window, a final loss or a restore. */
    public long uncoveredNanoUsd() {
        return priceNanoUsd() - (chargedNanoUsd - feesNanoUsd());
    }

    /** A win that came in time can be too, if the notice that raised its price did not. */
    public boolean isWrittenOffAsLate() {
        return timing != Timing.AFTER_LOSS && uncoveredNanoUsd() > 0;
    }

    /** Whether an operator's statement of its day's budget could charge more of it. */
    public boolean isWrittenOffByRestore() {
        return timing == Timing.AFTER_RESTORE && unpaidNanoUsd() > 0;
    }

    /** What a restore left unpaid of a win with no media cost, which no write-off shows. */
    public long bareFeesLostByRestoreNanoUsd() {
        return timing == Timing.AFTER_RESTORE && priceNanoUsd() == 0 ? unpaidNanoUsd() : 0;
    }

    public RecordedWin chargedInFull() {
        return paidWith(grossNanoUsd(), timing);
    }

    /** Charged all that so much money covers. No media is charged without its fees, so a little may be left over. */
    public RecordedWin paidWith(long nanoUsd, Timing newTiming) {
        long charged = fees.wholePartNanoUsd(Math.min(nanoUsd, grossNanoUsd()));
        return new RecordedWin(day, costNanoUsd, charged, aboveBidNanoUsd, newTiming, basis, stated, fees);
    }

    public RecordedWin on(int otherDay) {
        return new RecordedWin(otherDay, costNanoUsd, chargedNanoUsd, aboveBidNanoUsd, timing, basis, stated, fees);
    }

    public Totals totals() {
        long uncovered = uncoveredNanoUsd();
        return new Totals(
                        chargedNanoUsd,
                        BigInteger.valueOf(aboveBidNanoUsd),
                        BigInteger.valueOf(timing == Timing.AFTER_LOSS ? uncovered : 0),
                        BigInteger.valueOf(timing == Timing.IN_WINDOW || timing == Timing.AFTER_WINDOW ? uncovered : 0),
                        BigInteger.valueOf(timing == Timing.AFTER_RESTORE ? uncovered : 0),
                        timing == Timing.UNVERIFIED ? 0 : 1,
                        timing.isLate() ? 1 : 0)
                .withFees(BigInteger.valueOf(feesNanoUsd()));
    }

    public static void write(WireWriter out, RecordedWin win) {
        out.number(win.day).number(win.costNanoUsd).number(win.chargedNanoUsd).number(win.aboveBidNanoUsd);
        out.choice(win.timing).flag(win.unpriced()).flag(win.lacksMultiplier());
        if (out.fills() || win.stated.hasFigures()) {
            win.stated.writeFigures(out);
        }
        out.tagged(PRICE, win.stated.price()).tagged(FEES, win.fees);
    }

    public static RecordedWin read(WireReader in) {
        return new RecordedWin(
                in.index(),
                in.amount(),
                in.amount(),
                in.amount(),
                in.choice(TIMINGS),
                readBasis(in),
                (in.more() ? Stated.readFigures(in) : Stated.NOTHING).at(in.tagged(PRICE)),
                in.tagged(FEES));
    }

    private static Notice.Kind readBasis(WireReader in) {
        boolean unpriced = in.flag();
        if (in.more() && in.flag()) {
            return Notice.Kind.WIN_WITHOUT_MULTIPLIER;
        }
        return unpriced ? Notice.Kind.UNPRICED_WIN : Notice.Kind.WIN;
    }
}
