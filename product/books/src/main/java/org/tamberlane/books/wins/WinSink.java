package org.tamberlane.books.wins;

import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.TakenBy;

/** Takes the rows of the win log as the books make them. */
@FunctionalInterface
public interface WinSink {
    void add(WinRow row);

    /** Takes a win's first row. The notice is valid only during the call. */
    default void add(String campaign, NoticeFields notice, RecordedWin win, long ledgerMillis) {
        add(new WinRow(campaign, notice.notice().in(TakenBy.NONE), win, null, ledgerMillis));
    }
}
