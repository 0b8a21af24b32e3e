package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireReader;

/** Steps through {@link PackedNotices}, and makes no garbage for a notice. Its texts are valid until the next step. */
public final class NoticeCursor extends NoticeFields {
    private final NoticeRun run = new NoticeRun();
    private WireReader in = new WireReader(new byte[0]);
    private int left;

    /** Goes to just before the first of these. */
    public NoticeCursor over(PackedNotices notices) {
        return over(new WireReader(notices.bytes()), notices.size());
    }

    /** Over bytes that have just arrived, to check them. */
    static NoticeCursor checking(WireReader bytes, int count) {
        var cursor = new NoticeCursor();
        cursor.run.skipDigits();
        return cursor.over(bytes, count);
    }

    private NoticeCursor over(WireReader bytes, int count) {
        in = bytes;
        left = count;
        return this;
    }

    /** Moves to the next notice, if there is one. */
    public boolean next() {
        if (left == 0) {
            return false;
        }
        left--;
        run.read(in, this);
        return true;
    }
}
