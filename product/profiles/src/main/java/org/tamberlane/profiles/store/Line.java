package org.tamberlane.profiles.store;

import java.io.IOException;

/**
 * A connection on which one thread looks users up itself, without ever waiting. It is of no use after an exception. Whatever a
 * store says besides plain answers is such an exception, and is left to the {@link StoreReader}.
 */
public interface Line extends AutoCloseable {
    int MOST_USERS = 256;

    /** A longer answer ends the line. */
    int MOST_ANSWER_BYTES = 256 << 10;

    void ask(long[] users, int count) throws IOException;

    /** Hands on the answer to the oldest question, and returns true, if all of it has come. */
    boolean takeAnswer(StoreReader.Finds finds) throws IOException;

    @Override
    void close();
}
