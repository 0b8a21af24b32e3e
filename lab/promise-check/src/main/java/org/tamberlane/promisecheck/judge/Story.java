package org.tamberlane.promisecheck.judge;

import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.Notice;
import org.tamberlane.promisecheck.history.History.Request;
import org.tamberlane.promisecheck.history.History.WinLine;

/** One bid, with its notices and its lines in the win log. */
record Story(Request request, Bid bid, List<Notice> notices, List<WinLine> lines, LongUnaryOperator withFees) {
    static final long NEVER = Long.MAX_VALUE;

    Stream<Notice> notices(Kind kind) {
        return notices.stream().filter(notice -> notice.kind() == kind);
    }

    Stream<Notice> wins() {
        return Stream.concat(notices(Kind.WIN), notices(Kind.ZERO));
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
        return request.writeBegan() + Math.max(History.WIN_WINDOW, statedWindow());
    }

    /** Its horizon runs from the end of this. */
    long statedWindow() {
        return History.statedWindow(request.id(), request.campaign());
    }

    boolean mayHaveLostFirst() {
        return firstSent(Kind.LOSS) < acknowledged();
    }

    /**
     * What the exchange bills for it: the price, which is the same in every repeat, or the bid or a zero if none was
     * taken. A price that got no answer may or may not have been taken, so the win log decides.
     */
    long billed() {
        return wins().filter(notice -> notice.status() != 410)
                .max(Comparator.comparing(this::wasTaken)
                        .thenComparing(Notice::priced)
                        .thenComparing(notice -> notice.kind() == Kind.WIN))
                .map(Notice::cost)
                .orElse(0L);
    }

    private boolean wasTaken(Notice notice) {
        return notice.status() != 0 || lines.stream().anyMatch(line -> line.cost() == notice.cost());
    }

    /** The media that its campaign pays for. */
    long media() {
        return Math.min(billed(), bid.cost());
    }

    /** The same with fees. */
    long owed() {
        return wins().findAny().isEmpty() ? 0 : withFees.applyAsLong(media());
    }

    long reserved() {
        return withFees.applyAsLong(bid.cost());
    }

    /** Whether it has paid for no media, and for its impression only if a notice at zero came. */
    boolean isUnpaid() {
        return charged() == 0 || (charged() == withFees.applyAsLong(0) && firstSent(Kind.ZERO) != NEVER);
    }

    String loggedDay() {
        return lines.isEmpty() ? "" : lines.getFirst().day();
    }

    long charged() {
        return lines.stream().mapToLong(WinLine::charged).sum();
    }
}
