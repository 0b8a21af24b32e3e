package org.tamberlane.books.state;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.history.History;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Which bids have won, and how each stands, from {@link Format#LASTING_WINS} on. A win is a bit, which moves to the
 * archive at the horizon. One that a further notice could change, or that came past the horizon, has a note there.
 */
final class KnownWins {
    static final long NOT_REFUSED = -1;

    private final Timeline timeline;
    private final BidSet won;

    // What the formats before left.
    private final CorrectableWins correctable;
    private final RecentWins recent;

    private final WinArchive archive;
    private final WireWriter note = new WireWriter();

    /** Of older bids some wins are only in the win log, since they came before the upgrade or have left the history. */
    private long completeFromMillis;

    KnownWins(Timeline timeline, History history, BidSet won, CorrectableWins correctable, RecentWins recent) {
        this.timeline = timeline;
        this.won = won;
        this.correctable = correctable;
        this.recent = recent;
        this.archive = new WinArchive(timeline, history);
    }

    /** For the upgrade. */
    void begin() {
        completeFromMillis = timeline.oldestStampMillis();
    }

    /** Whether the bid has surely not won if {@link #get} does not know it. */
    boolean isCompleteFor(NoticeFields bid) {
        return bid.stampMillis() >= completeFromMillis;
    }

    @Nullable
    WinState get(NoticeFields bid) {
        boolean hasBit = won.contains(bid);
        if (!hasBit && bid.stampMillis() >= timeline.oldestStampMillis()) {
            return null;
        }
        WireReader last = archive.noteOn(bid);
        if (last != null) {
            return WinState.read(last, bid);
        }
        RecordedWin older = recent.get(bid);
        if (older == null && hasBit) {
            older = correctable.get(bid);
        }
        if (older != null) {
            return fromOlderFormat(older, bid);
        }
        return hasBit || archive.hasWon(bid) ? WinState.SETTLED : null;
    }

    /** For a win that has no note, such as one found in the win log. */
    WinState fromOlderFormat(RecordedWin win, NoticeFields bid) {
        return WinState.of(win, correctable.keeps(win, bid), false);
    }

    void put(NoticeFields bid, WinState state) {
        note(bid, state.write(note.clear(), bid));
    }

    /** The win of a bid that is not on record, if that has been refused. */
    @Nullable
    RecordedWin refused(NoticeFields bid) {
        WireReader last = archive.noteOn(bid);
        return last != null && last.index() == WinState.AS_REFUSED
                ? WinState.read(last).win()
                : null;
    }

    void putRefused(NoticeFields bid, RecordedWin win) {
        note(bid, new WinState(win, false, false).write(note.clear().number(WinState.AS_REFUSED)));
    }

    /**
     * The UTC day on which the bid's win was counted as refused, or {@link #NOT_REFUSED}.
     *
     * @param isOurs whether these books have its epoch and campaign
     */
    long dayOfRefusal(NoticeFields bid, boolean isOurs) {
        WireReader last = archive.noteOn(minuteOfRefusal(bid, isOurs), keyOfRefusal(bid));
        return last == null ? NOT_REFUSED : last.difference();
    }

    void putDayOfRefusal(NoticeFields bid, boolean isOurs, long utcDay) {
        archive.note(
                minuteOfRefusal(bid, isOurs),
                keyOfRefusal(bid),
                note.clear().difference(utcDay).toBytes());
    }

    /** Other books' stamps say nothing of our time, and would make the archive expire our own wins of that day early. */
    private static long minuteOfRefusal(NoticeFields bid, boolean isOurs) {
        return isOurs ? bid.stampMillis() / BidSet.MINUTE_MILLIS : 0;
    }

    /** No bid has a negative thread, so it is no win's key. Other books use the same lease numbers, but another epoch. */
    private static BidKey keyOfRefusal(NoticeFields bid) {
        return new BidKey(bid.lease() ^ bid.epoch(), ~bid.thread(), bid.number());
    }

    /** As {@link #put}, for a win that was on record. */
    void replace(NoticeFields bid, WinState state) {
        correctable.remove(bid);
        recent.remove(bid);
        put(bid, state);
    }

    /** Archives the oldest minute if it has passed the horizon. Only one, so that no entry takes long. */
    void age() {
        long minute = won.firstMinute();
        if (minute < timeline.oldestStampMillis() / BidSet.MINUTE_MILLIS) {
            correctable.removeMinute(minute, (bid, bytes) -> archive.note(minute, bid, bytes));
            archive.close(minute, won.removeMinute(minute));
        }
        long expiredMillis = archive.expire() * BidSet.MINUTE_MILLIS;
        if (expiredMillis > 0) {
            completeFromMillis = Math.max(completeFromMillis, Math.min(expiredMillis, timeline.oldestStampMillis()));
            recent.outdateFindings();
        }
    }

    /** No win of this stamp or a later one has been archived. */
    long unarchivedFromMillis() {
        return Math.min(won.firstMinute(), timeline.oldestStampMillis() / BidSet.MINUTE_MILLIS) * BidSet.MINUTE_MILLIS;
    }

    void write(WireWriter header, List<Page> pages) {
        archive.write(header.number(completeFromMillis), pages);
    }

    void read(WireReader header, SnapshotReader snapshot) throws IOException {
        completeFromMillis = header.amount();
        archive.read(header, snapshot);
    }

    private void note(NoticeFields bid, WireWriter written) {
        archive.note(bid.stampMillis() / BidSet.MINUTE_MILLIS, BidKey.of(bid), written.toBytes());
    }
}
