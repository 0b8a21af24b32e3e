package org.tamberlane.http.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves one thread's readable {@link DirectSocket}s in rounds: it reads some, handles all that it read, then sends all
 * the answers. Each step's code, the kernel's included, then stays in the processor's caches for a whole round.
 */
public final class Rounds implements AutoCloseable {
    private static final int MOST_SOCKETS = 32;
    private static final int READ_BYTES = 64 * 1024;

    private final List<DirectSocket> readable = new ArrayList<>();
    private final ByteBuf input = Unpooled.directBuffer(4 * READ_BYTES, 4 * READ_BYTES);
    private final int[] inputEnds = new int[MOST_SOCKETS];

    void add(DirectSocket socket) {
        readable.add(socket);
    }

    /** Serves the sockets that the last poll found. */
    public void serve() {
        for (int first = 0; first < readable.size(); ) {
            first += serveRound(first);
        }
        readable.clear();
    }

    private int serveRound(int first) {
        int count = 0;
        input.clear();
        while (count < MOST_SOCKETS && first + count < readable.size() && input.isWritable(READ_BYTES)) {
            readable.get(first + count).read(input, READ_BYTES);
            inputEnds[count++] = input.writerIndex();
        }
        for (int i = 0; i < count; i++) {
            readable.get(first + i).deliver(input.setIndex(i == 0 ? 0 : inputEnds[i - 1], inputEnds[i]));
        }
        for (int i = 0; i < count; i++) {
            readable.get(first + i).settle();
        }
        return count;
    }

    @Override
    public void close() {
        input.release();
    }
}
