package org.tamberlane.admin.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tamberlane.node.web.WebRequest;

/**
 * An answer of unknown length to an HTTP/1.0 request, which is how nginx asks by default. HTTP/1.0 would end it by
 * closing the connection, just as a crash does. So it is gathered in a temporary file and sent with its length. One that
 * is too large or slow for that, or finds no room for its file, is sent in chunks, which nginx and curl read whichever version they asked in.
 */
final class Http10Body extends OutputStream {
    static final long MAX_GATHERED_BYTES = 128 << 20;

    /** Well within the minute for which nginx and the commands wait for an answer to start. */
    private static final Duration MAX_GATHERING = Duration.ofSeconds(20);

    /** Sends the head of the answer. */
    interface Head {
        OutputStream send(long length) throws IOException;
    }

    private final Head head;
    private final long startNanos = System.nanoTime();
    private @Nullable FileChannel gathered;
    private long gatheredBytes;
    private volatile @Nullable OutputStream chunks;
    private boolean isDiscarded;

    Http10Body(Head head) {
        this.head = head;
    }

    @Override
    public void write(int one) throws IOException {
        write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        gatherOrStart(bytes, offset, length);
        if (chunks != null) {
            chunks.write(bytes, offset, length);
        }
    }

    /** A {@link Download}'s threads may write after its handler has failed, and must not put a 200 before the refusal. */
    private synchronized void gatherOrStart(byte[] bytes, int offset, int length) throws IOException {
        if (isDiscarded) {
            throw new IOException("the answer was given up");
        }
        if (chunks == null && !gather(bytes, offset, length)) {
            chunks = head.send(WebRequest.UNKNOWN_LENGTH);
            sendGathered(chunks);
        }
    }

    private boolean gather(byte[] bytes, int offset, int length) {
        if (gatheredBytes + length > MAX_GATHERED_BYTES || System.nanoTime() - startNanos > MAX_GATHERING.toNanos()) {
            return false;
        }
        try {
            if (gathered == null) {
                // The file loses its name as it is opened, so a crash leaves nothing behind.
                gathered = FileChannel.open(Files.createTempFile("tamberlane-", ""), READ, WRITE, DELETE_ON_CLOSE);
            }
            Channels.newOutputStream(gathered).write(bytes, offset, length);
            gatheredBytes += length;
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void flush() throws IOException {
        if (chunks != null) {
            chunks.flush();
        }
    }

    /** Once the answer is whole. */
    void finish() throws IOException {
        if (chunks == null) {
            sendGathered(head.send(gatheredBytes));
        }
    }

    /** Frees the file, whether or not the answer was finished. */
    synchronized void discard() throws IOException {
        isDiscarded = true;
        if (gathered != null) {
            gathered.close();
        }
    }

    private void sendGathered(OutputStream out) throws IOException {
        if (gathered != null) {
            // A write that failed may have left a part.
            Channels.newInputStream(gathered.truncate(gatheredBytes).position(0))
                    .transferTo(out);
            gathered.close();
        }
    }
}
