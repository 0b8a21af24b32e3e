package org.tamberlane.books.report;

/**
 * One epoch of a shard's books, from a founding or a restore to the next restore.
 *
 * @param winLogEnd how much of that epoch's win log these books have; it may have gone further before it was lost
 */
public record EpochSpan(long tag, long winLogEnd) {}
