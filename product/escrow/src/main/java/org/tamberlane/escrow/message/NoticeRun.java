package org.tamberlane.escrow.message;

import static org.tamberlane.escrow.message.NoticeFields.HAS_TEXTS;
import static org.tamberlane.escrow.message.NoticeFields.NUMBERS;
import static org.tamberlane.escrow.message.NoticeFields.OTHER_COST;

import java.util.Arrays;
import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Notices as their differences from the one before, which makes them a quarter to a third as long. Each starts with a
 * bit for every field that has changed. An instance either writes or reads, from the start of one run.
 */
public final class NoticeRun {
    /** The bit of a notice that owes nothing to those before it, so that runs can be joined by copying them. */
    static final int RESTART = 1 << NoticeFields.RESTART;

    /** For each number, the largest that it may be if it is read as unsigned. */
    private static final long[] LARGEST = new long[NUMBERS];

    static {
        Arrays.fill(LARGEST, Long.MAX_VALUE);
        limit(-1, NoticeFields.NOTICE_TIME, NoticeFields.BID_TIME, NoticeFields.EPOCH, NoticeFields.USER);
        limit(Integer.MAX_VALUE, NoticeFields.THREAD, NoticeFields.GENERATION, NoticeFields.DAY);
        limit(Integer.MAX_VALUE, NoticeFields.SHARD, NoticeFields.SOURCE, NoticeFields.CURRENCY);
        BidField.OTHER_USERS.forEach(field -> limit(-1, field.place));
        limit(-1, NoticeFields.STATED);
        limit(1, OTHER_COST, HAS_TEXTS, NoticeFields.FORWARDED);
        limit(NoticeFields.KINDS.length - 1L, NoticeFields.KIND);
    }

    private final NameRun names = new NameRun();
    private final IdRun requestIds = new IdRun();
    private final NoticeFields own = new NoticeFields();
    private final long[] written = new long[NUMBERS];

    /** A bit for each number that it leaves out, and that a reader therefore takes as zero. */
    private final int omitted;

    private boolean restarts;

    public NoticeRun() {
        this(0);
    }

    private NoticeRun(int omitted) {
        this.omitted = omitted;
    }

    /** One that writes neither sources nor takers. */
    public static NoticeRun ofWinRows() {
        return new NoticeRun(1 << NoticeFields.SOURCE
                | 1 << NoticeFields.TAKER
                | 1 << NoticeFields.TAKEN_STAMP
                | 1 << NoticeFields.FORWARDED);
    }

    /** Makes the next notice that is written the first of a run. */
    public void restart() {
        forget(written);
        restarts = true;
    }

    public void write(WireWriter out, Notice notice) {
        write(out, own.set(notice));
    }

    public void write(WireWriter out, NoticeFields notice) {
        long[] numbers = notice.numbers;
        int changed = 0;
        for (int field = 0; field < NUMBERS; field++) {
            long step = numbers[field] - written[field];
            changed |= (int) ((step | -step) >>> (Long.SIZE - 1)) << field;
        }
        changed &= ~omitted;
        out.number(restarts ? changed | RESTART : changed);
        restarts = false;
        for (int rest = changed; rest != 0; rest &= rest - 1) {
            int field = Integer.numberOfTrailingZeros(rest);
            out.difference(numbers[field] - written[field]);
            written[field] = numbers[field];
        }
        out.number(notice.campaign).money(notice.reservedNanoUsd);
        if (numbers[OTHER_COST] == 1) {
            out.money(notice.costNanoUsd);
        }
        if (numbers[HAS_TEXTS] == 1) {
            names.write(out, notice.exchangeText());
            names.write(out, notice.creativeText());
            requestIds.write(out, notice.requestIdText());
            names.write(out, notice.impIdText());
        }
    }

    /** For a reader that needs only the length of a request's id. */
    void skipDigits() {
        requestIds.skipDigits();
    }

    public Notice read(WireReader in) {
        read(in, own);
        return own.notice();
    }

    /** Turns the notice before into the next. */
    public void read(WireReader in, NoticeFields notice) {
        long[] numbers = notice.numbers;
        int changed = (int) WireReader.upTo((1L << NUMBERS) - 1, in.number());
        if ((changed & RESTART) != 0) {
            forget(numbers);
        }
        for (int rest = changed & ~RESTART; rest != 0; rest &= rest - 1) {
            int field = Integer.numberOfTrailingZeros(rest);
            numbers[field] += in.difference();
            if (Long.compareUnsigned(numbers[field], LARGEST[field]) > 0) {
                throw new MalformedException(numbers[field] + " is out of range");
            }
        }
        notice.campaign = in.index();
        notice.reservedNanoUsd = amount(in);
        if (notice.fees() != 0 && (!Fees.isPacked(notice.fees()) || notice.mediaNanoUsd() < 0)) {
            throw new MalformedException("a bid has fees that it could not have reserved");
        }
        notice.costNanoUsd = numbers[OTHER_COST] == 1 ? amount(in) : notice.usualCostNanoUsd();
        if (numbers[HAS_TEXTS] == 1) {
            names.read(in, notice.exchangeText());
            names.read(in, notice.creativeText());
            requestIds.read(in, notice.requestIdText());
            names.read(in, notice.impIdText());
        } else if (notice.textBytes() > 0) {
            notice.exchangeText().set("");
            notice.creativeText().set("");
            notice.requestIdText().set("");
            notice.impIdText().set("");
        }
    }

    private void forget(long[] numbers) {
        Arrays.fill(numbers, 0);
        names.restart();
        requestIds.restart();
    }

    private static long amount(WireReader in) {
        return WireReader.upTo(Long.MAX_VALUE, in.money());
    }

    private static void limit(long largest, int... fields) {
        for (int field : fields) {
            LARGEST[field] = largest;
        }
    }
}
