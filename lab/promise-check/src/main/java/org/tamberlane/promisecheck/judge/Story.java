package org.tamberlane.promisecheck.judge;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.Notice;
import org.tamberlane.promisecheck.history.History.Request;
import org.tamberlane.promisecheck.history.History.WinLine;

/** One bid, with its notices and its lines in the win log. */
record Story(Request request, Bid bid, List<Notice> notices, List<WinLine> lines) {
    static final long NEVER = Long.MAX_VALUE;

    Stream<Notice> notices(Kind kind) {
        return notices.stream().filter(notice -> notice.kind() == kind);
    }

    long firstSent(Kind kind) {
        return notices(kind).mapToLong(Notice::sent).min().orElse(NEVER);
    }

    long acknowledged() {
        return notices(Kind.WIN)
                .filter(notice -> notice.status() == 204)
                .mapToLong(Notice::answered)
                .min()
                .orElse(NEVER);
    }

    /** The earliest moment at which its window can have ended. */
    long windowEnd() {
        return request.writeBegan() + History.WIN_WINDOW;
    }

    boolean mayHaveLostFirst() {
        return firstSent(Kind.LOSS) < acknowledged();
    }

    /** What the exchange bills for it, which is the same in every repeat. */
    long billed() {
        return notices(Kind.WIN).mapToLong(Notice::cost).findAny().orElse(0);
    }

    long owed() {
        return Math.min(billed(), bid.cost());
    }

    long charged() {
        return lines.stream().mapToLong(WinLine::charged).sum();
    }
}
