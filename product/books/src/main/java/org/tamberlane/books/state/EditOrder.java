package org.tamberlane.books.state;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Numbers a shard's edits, and tells whether one came after a fence. The number of an edit is its mark. */
final class EditOrder {
    private final Timeline timeline;
    private long count;

    EditOrder(Timeline timeline) {
        this.timeline = timeline;
    }

    /** Formats before {@link Format#FENCED_EDITS} have no marks, and no positions. */
    boolean isKept() {
        return timeline.format() >= Format.FENCED_EDITS;
    }

    long nextMark() {
        return ++count;
    }

    @Nullable
    EditPosition position() {
        return isKept() ? new EditPosition(timeline.epochs.tag(), count) : null;
    }

    /** A fence from a past that these books lack is behind everything: its sender has read none of what they hold. */
    boolean isAfter(long mark, EditPosition fence) {
        return mark > fence.count() || fence.epoch() != timeline.epochs.tag() || fence.count() > count;
    }

    void write(WireWriter out) {
        out.number(count);
    }

    void read(WireReader in) {
        count = in.amount();
    }
}
