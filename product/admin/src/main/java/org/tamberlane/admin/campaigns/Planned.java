package org.tamberlane.admin.campaigns;

import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.file.Row;

/**
 * A valid row of a bulk edit. A short row can change a large campaign, so a plan can't keep every result. It then keeps
 * only outlines, and works the change out again when it is needed.
 */
final class Planned implements BulkPlan.Checked {
    private final Row row;
    private final @Nullable Campaign before;
    private final Campaign after;
    private final Change.Kind kind;
    private final Set<Merge.Part> named;
    private final Usage growth;
    private final Usage growthAtBidders;
    private final int bytes;
    private final int rewrittenBytes;
    private final long touchedBytes;
    private final long heapBytes;
    private @Nullable Supplier<Change> change;

    /** {@code again} gives the same change, or is null if this is to keep it. */
    Planned(Row row, Change change, @Nullable Supplier<Change> again) {
        this.row = row;
        this.change = again == null ? () -> change : again;
        before = change.before() == null ? null : change.before().outline().withNaming(Naming.NONE);
        after = change.after().outline().withNaming(Naming.NONE);
        kind = change.kind();
        named = change.named();
        growth = change.growth();
        growthAtBidders = change.growthAtBidders();
        bytes = change.bytes();
        rewrittenBytes = change.rewrittenBytes();
        touchedBytes = change.touchedBytes();
        heapBytes = Change.OUTLINES_BYTES + (again == null ? change.copiedBytes() : 0);
    }

    @Override
    public Row row() {
        return row;
    }

    /** Without its targeting, creatives and naming, as is {@link #after}. */
    @Nullable
    Campaign before() {
        return before;
    }

    Campaign after() {
        return after;
    }

    Change.Kind kind() {
        return kind;
    }

    Set<Merge.Part> named() {
        return named;
    }

    Usage growth() {
        return growth;
    }

    Usage growthAtBidders() {
        return growthAtBidders;
    }

    /** Nearly its size in the log. */
    int bytes() {
        return bytes;
    }

    int rewrittenBytes() {
        return rewrittenBytes;
    }

    long touchedBytes() {
        return touchedBytes;
    }

    /** Roughly the heap that it keeps beside the books' own. */
    long heapBytes() {
        return heapBytes;
    }

    Change change() {
        return Objects.requireNonNull(change, "the row has been written").get();
    }

    /** Call it once. The row then lets go of the stored campaign, which the books are about to replace. */
    Change takeChange() {
        Change taken = change();
        change = null;
        return taken;
    }
}
