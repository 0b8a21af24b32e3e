package org.tamberlane.books.state;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.tamberlane.books.report.EpochSpan;
import org.tamberlane.books.report.LogOwners;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Where these books come from: their founding, and each restore since. Books restored from different backups, or founded
 * anew, use the same campaign numbers and win rows for different things. So each epoch has a tag, which bids and cursors
 * carry. It is a {@linkplain Bid#randomEpoch random number}, or before format 7 the millisecond in which the epoch began.
 */
final class Epochs {
    /** Bids and cursors from before this many restores are refused, like those of other books. */
    private static final int MOST_RESTORES = 1_000;

    private static final ZoneOffset EASTERNMOST = ZoneOffset.ofHours(14);

    private static final long NO_BLOCKS = -1;
    private static final Tag<Long> HISTORY_END = new Tag<>(1, NO_BLOCKS, WireWriter::number, WireReader::amount);

    private final List<Restore> restores = new ArrayList<>();
    private long foundingTag = Bid.UNTAGGED;

    /** Tells the disks of a ledger that began without a random origin from those of any other. */
    long upgradeMark;

    /**
     * The start of an epoch, and what it took over from the last.
     *
     * @param campaigns how many the backup had
     * @param winLogEnd where the backup's win log ended
     * @param foreignFromLease the last epoch's leases all lie below this, and this one's start at {@code firstLease}
     * @param historyEnd where the history ended, or {@link #NO_BLOCKS} if this epoch's first blocks did not name its tag
     */
    record Restore(
            long firstLease,
            int campaigns,
            long tag,
            long winLogEnd,
            long foreignFromLease,
            long wallMillis,
            long historyEnd) {
        Restore(long firstLease, int campaigns, long tag, long winLogEnd, long foreignFromLease, long wallMillis) {
            this(firstLease, campaigns, tag, winLogEnd, foreignFromLease, wallMillis, NO_BLOCKS);
        }

        private Restore withHistoryEnd(long end) {
            return new Restore(firstLease, campaigns, tag, winLogEnd, foreignFromLease, wallMillis, end);
        }
    }

    void found(long tag) {
        if (foundingTag == Bid.UNTAGGED && restores.isEmpty()) {
            foundingTag = tag;
        }
    }

    /** Returns how many restores are now on record. */
    int add(Restore restore) {
        restores.add(restore);
        if (restores.size() > MOST_RESTORES) {
            foundingTag = restores.removeFirst().tag();
        }
        return restores.size();
    }

    /** The blocks that follow the last restore name its tag. */
    void ownBlocksFrom(long historyEnd) {
        restores.add(restores.removeLast().withHistoryEnd(historyEnd));
    }

    LogOwners logOwners(int format) {
        long lineage = format >= Format.OWNED_BLOCKS ? lineage() : 0;
        long tag = lineage;
        List<LogOwners.Restore> owning = new ArrayList<>();
        for (Restore restore : restores) {
            if (restore.historyEnd != NO_BLOCKS) {
                owning.add(new LogOwners.Restore(restore.tag, restore.winLogEnd, restore.historyEnd));
            } else if (format >= Format.EPOCH_BLOCKS && restore.tag != Bid.UNTAGGED) {
                tag = restore.tag;
            }
        }
        return new LogOwners(lineage, tag, owning);
    }

    /** Zero if nothing tells this ledger from others, as once its founding may be forgotten. */
    private long lineage() {
        if (restores.size() == MOST_RESTORES) {
            return 0;
        }
        return foundingTag == Bid.UNTAGGED ? upgradeMark : foundingTag;
    }

    long tag() {
        return restores.isEmpty() ? foundingTag : restores.getLast().tag();
    }

    /** Where this epoch's part of the win log begins. */
    long firstRow() {
        return restores.isEmpty() ? 0 : restores.getLast().winLogEnd();
    }

    /** Whether the bid's campaign number means here what it meant when the bid was made. */
    boolean shareCampaignOf(NoticeFields notice) {
        if (notice.epoch() == Bid.UNTAGGED) {
            // Books that were founded with a tag have never made a bid without one.
            return foundingTag == Bid.UNTAGGED && restores.stream().allMatch(restore -> keeps(restore, notice));
        }
        long tag = foundingTag;
        for (Restore next : restores) {
            if (notice.epoch() == tag) {
                return notice.campaign() < next.campaigns();
            }
            tag = next.tag();
        }
        return notice.epoch() == tag;
    }

    /**
     * Whether the bid came before the last restore, on a date that some time zone could have opened by then.
     *
     * @param wallMillis counts in place of the restore's own reading of a clock, if that was behind it
     */
    boolean mayHaveMissedDayOf(NoticeFields notice, long wallMillis) {
        return !restores.isEmpty()
                && notice.epoch() != tag()
                && notice.day()
                        <= TimeUnit.MILLISECONDS.toDays(
                                        Math.max(restores.getLast().wallMillis(), wallMillis))
                                + 2;
    }

    /** Whether this date had begun in any time zone by the last restore. */
    boolean hadBegunAtRestore(LocalDate date) {
        return !restores.isEmpty()
                && date.atStartOfDay().toInstant(EASTERNMOST).toEpochMilli()
                        <= restores.getLast().wallMillis();
    }

    /** Oldest first. */
    List<EpochSpan> spans() {
        List<EpochSpan> spans = new ArrayList<>();
        long tag = foundingTag;
        for (Restore next : restores) {
            spans.add(new EpochSpan(tag, next.winLogEnd()));
            tag = next.tag();
        }
        spans.add(new EpochSpan(tag, Long.MAX_VALUE));
        return spans;
    }

    void writeRestores(WireWriter out) {
        out.records(restores, (item, restore) -> {
            item.number(restore.firstLease()).number(restore.campaigns()).number(restore.tag());
            item.number(restore.winLogEnd()).number(restore.foreignFromLease());
            item.number(restore.wallMillis()).tagged(HISTORY_END, restore.historyEnd());
        });
    }

    void readRestores(WireReader in) {
        restores.addAll(in.records(Epochs::readRestore));
    }

    long foundingTag() {
        return foundingTag;
    }

    void setFoundingTag(long tag) {
        foundingTag = tag;
    }

    /** A bid with no tag is dated by its lease, as lease ids count on from the wall time at each restore. */
    private static boolean keeps(Restore restore, NoticeFields notice) {
        return notice.brokerLease() >= restore.firstLease()
                || (notice.brokerLease() < restore.foreignFromLease() && notice.campaign() < restore.campaigns());
    }

    private static Restore readRestore(WireReader in) {
        long firstLease = in.amount();
        int campaigns = in.index();
        if (!in.more()) {
            return new Restore(firstLease, campaigns, Bid.UNTAGGED, 0, firstLease, 0);
        }
        long tag = in.number();
        return new Restore(
                firstLease,
                campaigns,
                tag,
                in.amount(),
                in.amount(),
                in.more() ? in.amount() : tag,
                in.tagged(HISTORY_END));
    }
}
