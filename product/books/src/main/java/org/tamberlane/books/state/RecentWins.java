package org.tamberlane.books.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The latest wins that were recorded past the horizon, which an older release's search of the win log may have missed. A
 * search that is older than all of them is made again. Before format 5, it also had the latest that could be corrected.
 * From format 6 on, {@link KnownWins} takes them instead.
 */
final class RecentWins extends Page {
    private static final int MOST_WINS = 100_000;

    /** {@code overdueNumber} counts the changes made past the horizon, and is zero for any other. */
    private record Entry(RecordedWin win, long overdueNumber, long stampMillis) {}

    private final SequencedMap<BidKey, Entry> oldestFirst = new LinkedHashMap<>();
    /** Kept apart, as an exchange that never states a multiplier would soon push out all the others. */
    private final SequencedMap<BidKey, Entry> lackingMultiplier = new LinkedHashMap<>();

    private long overdueChanges;
    private long forgottenThrough;

    @Nullable
    RecordedWin get(NoticeFields notice) {
        BidKey key = BidKey.of(notice);
        Entry entry = oldestFirst.getOrDefault(key, lackingMultiplier.get(key));
        return entry == null ? null : entry.win;
    }

    void put(NoticeFields notice, RecordedWin win, boolean pastHorizon) {
        beforeChange();
        remove(notice);
        add(BidKey.of(notice), new Entry(win, pastHorizon ? ++overdueChanges : 0, notice.stampMillis()));
    }

    void remove(NoticeFields notice) {
        if (get(notice) != null) {
            beforeChange();
            oldestFirst.remove(BidKey.of(notice));
            lackingMultiplier.remove(BidKey.of(notice));
        }
    }

    /** Past the horizon, the win log tells how a win without a multiplier stands. */
    void forgetBefore(long stampMillis) {
        while (!lackingMultiplier.isEmpty() && lackingMultiplier.firstEntry().getValue().stampMillis < stampMillis) {
            beforeChange();
            lackingMultiplier.pollFirstEntry();
        }
    }

    /** Leaves here only the wins past the horizon, and the few whose stamp an old format did not note. */
    void moveCorrectableTo(CorrectableWins correctable, long horizonMillis) {
        beforeChange();
        for (Map<BidKey, Entry> queue : List.of(oldestFirst, lackingMultiplier)) {
            queue.entrySet().removeIf(each -> {
                Entry entry = each.getValue();
                boolean moves = entry.overdueNumber == 0 && entry.stampMillis >= Math.max(1, horizonMillis);
                if (moves) {
                    correctable.put(each.getKey(), entry.stampMillis, entry.win);
                }
                return moves;
            });
        }
    }

    /** Has all searches so far made again, since the books have forgotten wins that those may have missed. */
    void outdateFindings() {
        beforeChange();
        forgottenThrough = ++overdueChanges;
    }

    /** Whether all that its search can have missed is still here. */
    boolean completes(Finding finding) {
        return finding.asOf() >= forgottenThrough;
    }

    @Override
    protected void write(WireWriter out) {
        out.number(overdueChanges).number(forgottenThrough);
        out.records(
                Stream.concat(oldestFirst.entrySet().stream(), lackingMultiplier.entrySet().stream())
                        .toList(),
                (item, each) -> item.record(each.getKey(), BidKey::write)
                        .record(each.getValue().win, RecordedWin::write)
                        .number(each.getValue().overdueNumber)
                        .number(each.getValue().stampMillis));
    }

    void read(WireReader in) {
        overdueChanges = in.amount();
        forgottenThrough = in.amount();
        for (int left = in.index(); left > 0; left--) {
            in.recordInto(item -> add(
                    item.record(BidKey::read),
                    new Entry(item.record(RecordedWin::read), item.amount(), item.more() ? item.number() : 0)));
        }
    }

    private void add(BidKey bid, Entry entry) {
        boolean onlyLacksMultiplier =
                entry.win.lacksMultiplier() && !entry.win.isWrittenOffAsLate() && entry.overdueNumber == 0;
        SequencedMap<BidKey, Entry> queue = onlyLacksMultiplier ? lackingMultiplier : oldestFirst;
        queue.putLast(bid, entry);
        if (queue.size() > MOST_WINS) {
            forgottenThrough = Math.max(forgottenThrough, queue.pollFirstEntry().getValue().overdueNumber);
        }
    }
}
