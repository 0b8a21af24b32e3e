package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The outcome of a bid, from a verified token.
 *
 * @param costNanoUsd what the exchange bills for a win, which may exceed the amount reserved
 * @param timeMillis the wall time at which a bidder took the notice, for the win log only
 * @param billedNanos for a {@link ForeignBid}, what the exchange bills in its own currency
 * @param statedMillionths the multiplier that the exchange stated, {@link #NO_MULTIPLIER} or {@link #ZERO_MULTIPLIER}. It is zero where the books
 *     have no use for it, and before {@link Format#STATED_MULTIPLIERS}.
 * @param price absent unless the notice has a price and lacks the multiplier that its bid asked for, and before {@link Format#STATED_PRICES}
 */
public record Notice(
        Kind kind,
        Bid bid,
        long costNanoUsd,
        long timeMillis,
        TakenBy takenBy,
        long billedNanos,
        long statedMillionths,
        StatedPrice price) {
    public static final long NO_MULTIPLIER = -1;

    /** A stated zero, from {@link Format#ZERO_MULTIPLIERS} on. Its notice is an {@link Kind#UNPRICED_WIN} at no cost. */
    public static final long ZERO_MULTIPLIER = -2;

    private static final Kind[] KINDS = Kind.values();
    private static final Tag<StatedPrice> PRICE = StatedPrice.tag(1);

    public Notice(Kind kind, Bid bid, long costNanoUsd, long timeMillis) {
        this(kind, bid, costNanoUsd, timeMillis, TakenBy.NONE);
    }

    public Notice(Kind kind, Bid bid, long costNanoUsd, long timeMillis, TakenBy takenBy) {
        this(kind, bid, costNanoUsd, timeMillis, takenBy, 0);
    }

    public Notice(Kind kind, Bid bid, long costNanoUsd, long timeMillis, TakenBy takenBy, long billedNanos) {
        this(kind, bid, costNanoUsd, timeMillis, takenBy, billedNanos, 0);
    }

    public Notice(
            Kind kind,
            Bid bid,
            long costNanoUsd,
            long timeMillis,
            TakenBy takenBy,
            long billedNanos,
            long statedMillionths) {
        this(kind, bid, costNanoUsd, timeMillis, takenBy, billedNanos, statedMillionths, StatedPrice.NONE);
    }

    public Notice in(TakenBy newTakenBy) {
        return new Notice(kind, bid, costNanoUsd, timeMillis, newTakenBy, billedNanos, statedMillionths, price);
    }

    public Notice withoutUsers() {
        var fields = new NoticeFields().set(this);
        fields.set(BidField.USER, 0);
        BidField.OTHER_USERS.forEach(field -> fields.set(field, 0));
        return fields.notice();
    }

    public enum Kind {
        WIN,
        /** A win whose price was missing or unreadable, which costs its bid, or one whose price is doubted, which costs that. */
        UNPRICED_WIN,
        FINAL_LOSS,
        /** A win with a readable price, but not the multiplier that its bid asked for. It costs the number reserved. Up to 0.3.0-beta.3, a zero in a second-price auction with no floor was one too. */
        WIN_WITHOUT_MULTIPLIER,
        /** This and the next are made by a {@link ShownBid}, from {@link Format#EVENTS} on. */
        CLICK,
        /** Its cost is its value, which is no money of ours. */
        CONVERSION,
        /** An {@link Addition}, from {@link Format#LIVE_AUDIENCES_REVISION} on. It has no bid. */
        ADDITION;

        public boolean isEvent() {
            return this == CLICK || this == CONVERSION;
        }

        /** Whether a notice of this kind says more of a win's cost than one of the other, and so corrects it. */
        public boolean corrects(Kind earlier) {
            return switch (this) {
                case WIN -> earlier != WIN;
                case WIN_WITHOUT_MULTIPLIER -> earlier == UNPRICED_WIN;
                case UNPRICED_WIN, FINAL_LOSS, CLICK, CONVERSION, ADDITION -> false;
            };
        }
    }

    public static void write(WireWriter out, Notice notice) {
        boolean tooNew = notice.kind() == Notice.Kind.WIN_WITHOUT_MULTIPLIER && !out.has(Format.RECORDS);
        out.choice(tooNew ? Notice.Kind.WIN : notice.kind()).record(notice.bid(), Bid::write);
        out.number(notice.costNanoUsd()).number(notice.timeMillis());
        if (out.has(Format.RECORDS)) {
            TakenBy takenBy = notice.takenBy();
            out.number(takenBy.taker()).number(takenBy.takenStampMillis()).flag(takenBy.forwarded());
        }
        if (out.fills() || notice.billedNanos() != 0 || notice.statedMillionths() != 0) {
            out.number(notice.billedNanos());
        }
        if (out.fills() || notice.statedMillionths() != 0) {
            out.number(notice.statedMillionths());
        }
        out.tagged(PRICE, notice.price());
    }

    public static Notice read(WireReader in) {
        return new Notice(
                in.choice(KINDS),
                in.record(Bid::read),
                in.amount(),
                in.number(),
                in.more() ? new TakenBy(in.amount(), in.amount(), in.flag()) : TakenBy.NONE,
                in.more() ? in.amount() : 0,
                in.more() ? in.number() : 0,
                in.tagged(PRICE));
    }
}
