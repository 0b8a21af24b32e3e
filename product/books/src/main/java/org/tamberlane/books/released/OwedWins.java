package org.tamberlane.books.released;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * For a restore that was logged at format 6: the wins that came during its wait, and were written off since their budgets
 * had no room. They are kept until their day is final, and an edit that makes room charges them.
 */
public final class OwedWins {
    /** For all shards together. Further wins stay written off. */
    private static final long MOST_BYTES = 32 << 20;

    /** Whether a campaign's day is final. */
    public interface FinalDays {
        boolean include(int campaign, int epochDay);
    }

    private record Owner(int campaign, int epochDay) implements Comparable<Owner> {
        @Override
        public int compareTo(Owner other) {
            return campaign == other.campaign
                    ? Integer.compare(epochDay, other.epochDay)
                    : Integer.compare(campaign, other.campaign);
        }
    }

    /** In the order of their arrival. */
    private final NavigableMap<Owner, List<byte[]>> notices = new TreeMap<>();

    private final NoticeFields fields = new NoticeFields();
    private long bytes;

    public void add(NoticeFields notice, int shards) {
        if (bytes < MOST_BYTES / Math.max(1, shards)) {
            var out = new WireWriter().inFormat(Format.RESTORE_WAITS);
            Notice.write(out, notice.notice().in(TakenBy.NONE));
            add(notice, out.toBytes());
        }
    }

    /** Offers each of a campaign's wins, and forgets those that are then owed nothing. */
    public void settle(int campaign, Predicate<NoticeFields> settles) {
        for (List<byte[]> ofDay : notices.subMap(
                        new Owner(campaign, Integer.MIN_VALUE), new Owner(campaign, Integer.MAX_VALUE))
                .values()) {
            List<byte[]> all = List.copyOf(ofDay);
            ofDay.clear();
            for (byte[] notice : all) {
                if (settles.test(decode(notice))) {
                    bytes -= notice.length;
                } else {
                    ofDay.add(notice);
                }
            }
        }
    }

    public void forget(FinalDays finalDays) {
        for (var each = notices.entrySet().iterator(); each.hasNext(); ) {
            var day = each.next();
            if (day.getValue().isEmpty() || finalDays.include(day.getKey().campaign, day.getKey().epochDay)) {
                day.getValue().forEach(notice -> bytes -= notice.length);
                each.remove();
            }
        }
    }

    public void write(WireWriter out) {
        out.list(notices.values().stream().flatMap(List::stream).toList(), WireWriter::bytes);
    }

    public void read(WireReader in) {
        in.list(WireReader::bytes).forEach(notice -> add(decode(notice), notice));
    }

    private void add(NoticeFields notice, byte[] encoded) {
        notices.computeIfAbsent(new Owner(notice.campaign(), notice.day()), _ -> new ArrayList<>())
                .add(encoded);
        bytes += encoded.length;
    }

    private NoticeFields decode(byte[] notice) {
        return fields.set(Notice.read(new WireReader(notice)));
    }
}
