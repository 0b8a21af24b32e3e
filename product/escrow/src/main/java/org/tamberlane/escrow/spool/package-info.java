/**
 * How a bidder keeps one shard's uncommitted wins on its disk. It starts no thread and opens no file itself, so the simulator
 * runs it too, over its own {@link org.tamberlane.escrow.spool.SpoolFiles} and {@link org.tamberlane.escrow.spool.SpoolThreads}.
 *
 * <p>{@code Spool} gives each call to a thread. {@code RecentPages} makes the first write of every win. A win that gets no receipt
 * in time is then appended to a {@code Segment}, which is a file, a copy and a {@code SumsFile}. {@code Segments} numbers
 * those, and at a start makes one of each page that is left. {@code SegmentScan} reads what it can of a file and its copy.
 */
package org.tamberlane.escrow.spool;
