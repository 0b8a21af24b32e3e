package org.tamberlane.escrow.wire;

import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Custody;
import org.tamberlane.escrow.message.Notice;

/**
 * Notices as their differences from the one before, which makes them a quarter to a third as long. Each starts with a
 * bit for every field that has changed. An instance either writes or reads, from the start of one run.
 */
public final class NoticeRun {
    // The numbers that are expected to be as before. Their order is part of the format: the likeliest to change are
    // first.
    private static final int NUMBER = 0;
    private static final int STAMP = 1;
    private static final int THREAD = 2;
    private static final int LEASE = 3;
    private static final int GENERATION = 4;
    private static final int NOTICE_TIME = 5;
    /** Of a win, less its stamp. */
    private static final int BID_TIME = 6;

    /** 1 unless a win costs what was reserved, or a loss nothing. */
    private static final int OTHER_COST = 7;

    private static final int TAKEN_STAMP = 8;
    private static final int TAKER = 9;
    private static final int KIND = 10;
    private static final int HAS_TEXTS = 11;
    private static final int DAY = 12;
    private static final int QUANTITY = 13;
    private static final int FORWARDED = 14;
    private static final int SHARD = 15;
    private static final int EPOCH = 16;
    private static final int SOURCE = 17;
    private static final int NUMBERS = 18;

    private static final Notice.Kind[] KINDS = Notice.Kind.values();

    private final NameRun names = new NameRun();
    private final IdRun requestIds = new IdRun();
    private final long[] last = new long[NUMBERS];
    private final long[] steps = new long[NUMBERS];
    private final boolean withSources;

    /** It writes each bid's source only if asked to, since a reader older than {@link Format#SOURCES} would refuse it. */
    public NoticeRun(boolean withSources) {
        this.withSources = withSources;
    }

    public void write(WireWriter out, Notice notice) {
        Bid bid = notice.bid();
        Custody custody = notice.custody();
        boolean isLoss = notice.kind() == Notice.Kind.FINAL_LOSS;
        boolean otherCost = notice.costNanoUsd() != (isLoss ? 0 : bid.reservedNanoUsd());
        boolean hasTexts = hasTexts(bid);
        int changed = move(NUMBER, bid.number())
                | move(STAMP, bid.stampMillis())
                | move(THREAD, bid.thread())
                | move(LEASE, bid.lease())
                | move(GENERATION, bid.generation())
                | move(NOTICE_TIME, notice.timeMillis())
                | move(BID_TIME, bid.timeMillis() - (isLoss ? 0 : bid.stampMillis()))
                | move(OTHER_COST, otherCost ? 1 : 0)
                | move(TAKEN_STAMP, custody.takenStampMillis())
                | move(TAKER, custody.taker())
                | move(KIND, notice.kind().ordinal())
                | move(HAS_TEXTS, hasTexts ? 1 : 0)
                | move(DAY, bid.day())
                | move(QUANTITY, bid.quantityMillionths())
                | move(FORWARDED, custody.forwarded() ? 1 : 0)
                | move(SHARD, bid.shard())
                | move(EPOCH, bid.epoch())
                | move(SOURCE, withSources ? bid.source() : Bid.NO_SOURCE);
        out.number(changed);
        for (int rest = changed; rest != 0; rest &= rest - 1) {
            out.difference(steps[Integer.numberOfTrailingZeros(rest)]);
        }
        out.number(bid.campaign()).money(bid.reservedNanoUsd());
        if (otherCost) {
            out.money(notice.costNanoUsd());
        }
        if (hasTexts) {
            names.write(out, bid.exchange());
            names.write(out, bid.creative());
            requestIds.write(out, bid.requestId());
            names.write(out, bid.impId());
        }
    }

    public Notice read(WireReader in) {
        int changed = (int) WireReader.upTo((1L << NUMBERS) - 1, in.number());
        for (int rest = changed; rest != 0; rest &= rest - 1) {
            last[Integer.numberOfTrailingZeros(rest)] += in.difference();
        }
        Notice.Kind kind = KINDS[(int) WireReader.upTo(KINDS.length - 1L, last[KIND])];
        boolean isLoss = kind == Notice.Kind.FINAL_LOSS;
        int campaign = in.index();
        long reservedNanoUsd = amount(in.money());
        long costNanoUsd = flag(last[OTHER_COST]) ? amount(in.money()) : isLoss ? 0 : reservedNanoUsd;
        boolean hasTexts = flag(last[HAS_TEXTS]);
        var bid = new Bid(
                index(last[SHARD]),
                campaign,
                index(last[GENERATION]),
                index(last[DAY]),
                amount(last[LEASE]),
                index(last[THREAD]),
                amount(last[NUMBER]),
                amount(last[STAMP]),
                reservedNanoUsd,
                amount(last[QUANTITY]),
                last[BID_TIME] + (isLoss ? 0 : last[STAMP]),
                hasTexts ? names.read(in) : "",
                hasTexts ? names.read(in) : "",
                hasTexts ? requestIds.read(in) : "",
                hasTexts ? names.read(in) : "",
                last[EPOCH],
                index(last[SOURCE]));
        var custody = new Custody(amount(last[TAKER]), amount(last[TAKEN_STAMP]), flag(last[FORWARDED]));
        return new Notice(kind, bid, costNanoUsd, last[NOTICE_TIME], custody);
    }

    /** Returns the field's bit if it has changed. */
    private int move(int field, long value) {
        steps[field] = value - last[field];
        last[field] = value;
        return steps[field] == 0 ? 0 : 1 << field;
    }

    private static boolean hasTexts(Bid bid) {
        return !(bid.exchange().isEmpty()
                && bid.creative().isEmpty()
                && bid.requestId().isEmpty()
                && bid.impId().isEmpty());
    }

    private static boolean flag(long value) {
        return WireReader.upTo(1, value) == 1;
    }

    private static long amount(long value) {
        return WireReader.upTo(Long.MAX_VALUE, value);
    }

    private static int index(long value) {
        return (int) WireReader.upTo(Integer.MAX_VALUE, value);
    }
}
