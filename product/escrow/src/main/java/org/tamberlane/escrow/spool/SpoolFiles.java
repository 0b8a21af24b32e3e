package org.tamberlane.escrow.spool;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * All that a spool asks of a file system. Any call may block or fail. A loss of power may tear what a file was given since
 * its last sync, and undo the changes of names since their folder's.
 */
public interface SpoolFiles {
    interface Output extends Closeable {
        /** Leaves the buffer as it is. One that fails may have written a part. */
        void write(ByteBuffer bytes, long position) throws IOException;

        void sync() throws IOException;
    }

    /** Makes the file if it is new. */
    Output open(Path file) throws IOException;

    /** Fills the buffer, or as much of it as the file has. */
    void read(Path file, ByteBuffer into, long position) throws IOException;

    /** @throws NoSuchFileException only if it is known not to exist */
    long size(Path file) throws IOException;

    void move(Path file, Path to) throws IOException;

    /** Does nothing if it does not exist. */
    void delete(Path file) throws IOException;

    void createFolder(Path folder) throws IOException;

    /** In the order of their names. */
    List<Path> list(Path folder) throws IOException;

    void syncFolder(Path folder) throws IOException;

    long freeBytes(Path folder);

    default ByteBuffer readAll(Path file) throws IOException {
        ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(size(file)));
        read(file, all, 0);
        return all.flip();
    }
}
