package org.apache.ratis.server.raftlog.segmented;

import java.io.IOException;
import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Closes a log's open segment at a count of entries, as Ratis does only at a size. It keeps all of that segment on the heap,
 * whatever snapshots have been taken, and there an idle shard's entry takes many times its size. For one thread.
 */
public final class SegmentLimit {
    public static final int MOST_ENTRIES = 2048;

    private final SegmentedRaftLog log;
    private final Field limit;
    private final long configuredBytes;

    public SegmentLimit(RaftLog log) throws IOException {
        this.log = (SegmentedRaftLog) log;
        try {
            limit = SegmentedRaftLog.class.getDeclaredField("segmentMaxSize");
            limit.setAccessible(true);
            configuredBytes = limit.getLong(log);
        } catch (ReflectiveOperationException e) {
            throw new IOException("This version of Ratis limits its segments in another way", e);
        }
    }

    /** Has the next append close a segment that is full. Call it now and then. */
    public void check() throws IOException {
        LogSegment open = log.getRaftLogCache().getOpenSegment();
        boolean isFull = open != null && open.numOfEntries() >= MOST_ENTRIES;
        try {
            limit.setLong(log, isFull ? Math.min(configuredBytes, open.getTotalFileSize()) : configuredBytes);
        } catch (IllegalAccessException e) {
            throw new IOException(e);
        }
    }
}
