package org.tamberlane.admin.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import org.tamberlane.node.web.WebRequest;

/**
 * The other end of one call. It knows how long the call has waited for the client to send or take its next piece, and
 * can hang up. One thread at a time may read or write.
 */
final class Client {
    /** Also bounds what the server copies at a time. */
    private static final int PIECE_BYTES = 32 << 10;

    private interface Transfer {
        /** Returns the number of bytes moved, or -1 at the end of the request. */
        int run() throws IOException;
    }

    private final WebRequest request;
    private boolean waiting;
    private long waitingSinceNanos;
    private long waitedForPieceNanos;
    private int pieceBytes;
    private boolean dropped;

    Client(WebRequest request) {
        this.request = request;
    }

    InputStream request() {
        InputStream in = request.body();
        return new InputStream() {
            @Override
            public int read() throws IOException {
                byte[] one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                return await(() -> in.read(into, offset, length));
            }
        };
    }

    /** {@code length} is as for {@link WebRequest#answer}. Closing the stream does nothing. */
    OutputStream answer(int status, long length) throws IOException {
        OutputStream out;
        begin();
        try {
            out = request.answer(status, length);
        } finally {
            end(0);
        }
        return new OutputStream() {
            @Override
            public void write(int one) throws IOException {
                write(new byte[] {(byte) one}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int count) throws IOException {
                for (int done = 0; done < count; ) {
                    int from = offset + done;
                    int piece = Math.min(PIECE_BYTES, count - done);
                    done += await(() -> {
                        out.write(bytes, from, piece);
                        return piece;
                    });
                }
            }

            @Override
            public void flush() throws IOException {
                await(() -> {
                    out.flush();
                    return 0;
                });
            }
        };
    }

    synchronized void dropIfStalledFor(Duration time) {
        if (waiting && waitedForPieceNanos + System.nanoTime() - waitingSinceNanos > time.toNanos()) {
            dropped = true;
            request.hangUp();
        }
    }

    private int await(Transfer transfer) throws IOException {
        begin();
        int bytes = 0;
        try {
            bytes = transfer.run();
            return bytes;
        } finally {
            end(bytes);
        }
    }

    private synchronized void begin() throws IOException {
        if (dropped) {
            throw new IOException("the client stalled while other calls waited");
        }
        waiting = true;
        waitingSinceNanos = System.nanoTime();
    }

    private synchronized void end(int bytes) {
        waiting = false;
        waitedForPieceNanos += System.nanoTime() - waitingSinceNanos;
        pieceBytes += Math.max(bytes, 0);
        if (pieceBytes >= PIECE_BYTES) {
            pieceBytes = 0;
            waitedForPieceNanos = 0;
        }
    }
}
