package org.tamberlane.books.report;

import java.util.List;

/**
 * Who wrote each part of a shard's win log and history, for the blocks that store those to name.
 *
 * @param lineage tells the ledger from others, and outlasts restores. Blocks of format 8 name it. Zero if nothing does
 * @param tag what new blocks name before the first of {@code restores}, or zero if nothing
 * @param restores those that were logged from format 9 on, oldest first
 */
public record LogOwners(long lineage, long tag, List<Restore> restores) {
    /** All blocks from these offsets on name this tag, until the next restore. */
    public record Restore(long tag, long winLogFrom, long historyFrom) {}
}
