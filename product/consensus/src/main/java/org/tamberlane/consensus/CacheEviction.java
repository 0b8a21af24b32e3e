package org.tamberlane.consensus;

import java.io.IOException;
import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;

/** Ratis closes a log by taking its lock and waiting for this thread, which may be waiting for that lock. */
final class CacheEviction {
    private CacheEviction() {}

    /** Call it before the log is closed. */
    static void stop(RaftLog log) throws IOException {
        try {
            ((AwaitToRun) field(log).get(log)).close();
        } catch (ReflectiveOperationException e) {
            throw new IOException("This version of Ratis evicts its cache in another way", e);
        }
    }

    static Field field(RaftLog log) throws NoSuchFieldException {
        Field field = log.getClass().getDeclaredField("cacheEviction");
        field.setAccessible(true);
        return field;
    }
}
