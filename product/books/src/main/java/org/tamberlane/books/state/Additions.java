package org.tamberlane.books.state;

import org.tamberlane.books.command.Members;
import org.tamberlane.books.users.LiveList;
import org.tamberlane.books.users.LiveLists;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;

/** Writes a row of the win log for each user who joins a live audience, from a pixel or from the admin API. */
final class Additions {
    private final Timeline timeline;
    private final UserBook users;
    private final UserEdits edits;
    private final NoticeFields row = new NoticeFields();

    Additions(Timeline timeline, UserBook users, UserEdits edits) {
        this.timeline = timeline;
        this.users = users;
        this.edits = edits;
    }

    Receipt record(Addition fromPixel, WinSink winLog) {
        LiveList list = users.live().ofPixel(fromPixel.audience());
        if (list == null) {
            return Receipt.REFUSED;
        }
        if (!knowsTime()) {
            return Receipt.FULL;
        }
        boolean areForwarded = timeline.format() >= Format.FORWARDED_EVENTS;
        if (areForwarded && fromPixel.isLost()) {
            list.noteRefusal(timeline.wallMillis());
            return Receipt.SAVED;
        }
        if (!users.live()
                .admitPixel(
                        list,
                        LiveLists.MOST_PIXELS_A_DAY,
                        timeline.format(),
                        timeline.ledgerMillis(),
                        timeline.wallMillis())) {
            // The list says that it lacks members now, so no bidder need keep this one.
            return areForwarded ? Receipt.GONE : Receipt.FULL;
        }
        add(list, fromPixel.user(), fromPixel.timeMillis(), winLog);
        return Receipt.SAVED;
    }

    /** Returns false if it could add none. */
    boolean addAll(Members page, WinSink winLog) {
        LiveList list = users.live().ofList(page.list());
        if (list == null || !knowsTime()) {
            return false;
        }
        for (long user : page.users()) {
            add(list, user, page.wallMillis(), winLog);
        }
        return true;
    }

    /** One that was on its way when its user was erased leaves no row. The books date all others, so no bidder's clock does. */
    private void add(LiveList list, long user, long sentMillis, WinSink winLog) {
        if (!users.erasures().coversWin(user, sentMillis, false)) {
            new Addition(list.list(), user, users.add(list, user, timeline.wallClock.nowMillis())).into(row);
            winLog.add("", row, RecordedWin.of(row, 0, 0, WinRow.Timing.IN_WINDOW), timeline.ledgerMillis());
            edits.noteAddition(user);
        }
    }

    private boolean knowsTime() {
        return timeline.wallClock.isSet() && !timeline.wallClock.awaitsTime() && !timeline.refusesEvents();
    }
}
