package org.tamberlane.node.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.URI;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tamberlane.node.port.ConnectionLimit;

/** One request and its answer. One thread at a time may read or write, and both wait for the client. */
public final class WebRequest {
    /** The length of an answer that is sent in chunks, whichever version of HTTP was asked in. */
    public static final long UNKNOWN_LENGTH = -1;

    private static final int CHUNK_BYTES = 16 << 10;
    private static final int MOST_COPIED_BYTES = 32 << 10;

    /** A body that was left unread is skipped up to this size. Past it, the connection closes. */
    private static final int MOST_SKIPPED_BYTES = 64 << 10;

    private final WebConnection connection;
    private final long queuedNanos;
    private final HttpRequest head;
    private final URI uri;
    private final HttpResponse answerHead = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    private final Body body = new Body();
    private @Nullable OutputStream chunks;
    private boolean answered;

    WebRequest(WebConnection connection, HttpRequest head, URI uri) {
        this.connection = connection;
        this.queuedNanos = connection.takeQueuedNanos();
        this.head = head;
        this.uri = uri;
    }

    public String method() {
        return head.method().name();
    }

    /** Decoded. */
    public String path() {
        return Objects.toString(uri.getPath(), "");
    }

    public URI uri() {
        return uri;
    }

    public InetAddress clientAddress() {
        return connection.clientAddress();
    }

    public boolean isHttp10() {
        return head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    }

    /** Repeated headers are joined by commas. */
    public Optional<String> header(String name) {
        List<String> values = head.headers().getAll(name);
        return values.isEmpty() ? Optional.empty() : Optional.of(String.join(",", values));
    }

    public InputStream body() {
        return body;
    }

    /** The client has shown a key for an edit, so no newcomer takes this connection's place. */
    public void keepConnection() {
        connection.keep();
    }

    /** As {@link #keepConnection}, for a read. It is false if such calls have their share of the port already. */
    public boolean keepConnectionFor(ConnectionLimit.Reading kind) {
        return connection.keepFor(kind);
    }

    /** The call is answered. While the rest of its body is skipped, the connection counts as idle. */
    public void releaseConnection() {
        connection.rest();
    }

    /** Makes a read or write that waits for the client fail. Any thread may call it. */
    public void hangUp() {
        connection.hangUp();
    }

    /** Whether the client has closed the connection, or its half of it. Any thread may ask, once the body is read. */
    public boolean hasClientLeft() {
        return connection.hasClientLeft();
    }

    /** Whether the client's close came along with the request, as it does from one that shuts its half and then waits. */
    public boolean closedWithRequest() {
        return connection.closedWithRequest();
    }

    /** Whether a client that has shut its half still holds the other. It takes a round trip, and works once a connection. */
    public boolean provesListening() {
        return connection.provesListening();
    }

    /** How long it may have waited since this node could first have seen it, behind other connections too. */
    public long ageNanos() {
        return System.nanoTime() - queuedNanos;
    }

    public void setAnswerHeader(String name, String value) {
        answerHead.headers().set(name, value);
    }

    public void answerText(int status, String text) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        setAnswerHeader("Content-Type", "text/plain; charset=utf-8");
        answer(status, bytes.length).write(bytes);
    }

    /** Starts the answer. One of unknown length is whole once the handler returns. Closing the stream does nothing. */
    public OutputStream answer(int status, long length) throws IOException {
        answerHead.setStatus(HttpResponseStatus.valueOf(status));
        answerHead.headers().set(HttpHeaderNames.DATE, Date.from(Instant.now()));
        HttpUtil.setKeepAlive(answerHead, keepsAlive());
        if (length == UNKNOWN_LENGTH) {
            HttpUtil.setTransferEncodingChunked(answerHead, true);
        } else {
            HttpUtil.setContentLength(answerHead, length);
        }
        boolean isHead = method().equals("HEAD");
        if (isHead || length == 0) {
            HttpUtil.setTransferEncodingChunked(answerHead, false);
            connection.queue(answerHead);
            connection.send(LastHttpContent.EMPTY_LAST_CONTENT);
            answered = true;
            return OutputStream.nullOutputStream();
        }
        if (length != UNKNOWN_LENGTH) {
            connection.queue(answerHead);
            return new Content(length);
        }
        connection.send(answerHead);
        chunks = new BufferedOutputStream(new Content(Long.MAX_VALUE), CHUNK_BYTES);
        return chunks;
    }

    /** Once the handler has returned. Says whether the connection can take another request. */
    boolean finish() throws IOException {
        if (chunks != null) {
            chunks.flush();
            connection.send(LastHttpContent.EMPTY_LAST_CONTENT);
            answered = true;
        }
        releaseConnection();
        return answered && body.readNBytes(MOST_SKIPPED_BYTES).length < MOST_SKIPPED_BYTES && keepsAlive();
    }

    private boolean keepsAlive() {
        return !isHttp10() && HttpUtil.isKeepAlive(head);
    }

    private final class Body extends InputStream {
        private WebConnection.Piece piece = new WebConnection.Piece(new byte[0], false);
        private int position;

        @Override
        public int read() throws IOException {
            return hasMore() ? Byte.toUnsignedInt(piece.bytes()[position++]) : -1;
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            if (length == 0) {
                return 0;
            }
            if (!hasMore()) {
                return -1;
            }
            int count = Math.min(length, piece.bytes().length - position);
            System.arraycopy(piece.bytes(), position, into, offset, count);
            position += count;
            return count;
        }

        private boolean hasMore() throws IOException {
            while (position == piece.bytes().length && !piece.isLast()) {
                piece = connection.read();
                position = 0;
            }
            return position < piece.bytes().length;
        }
    }

    private final class Content extends OutputStream {
        private long bytesLeft;

        Content(long length) {
            bytesLeft = length;
        }

        @Override
        public void write(int one) throws IOException {
            write(new byte[] {(byte) one}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (length > bytesLeft) {
                throw new IllegalStateException("the answer is longer than its head says");
            }
            for (int done = 0; done < length; done += MOST_COPIED_BYTES) {
                ByteBuf copy = Unpooled.copiedBuffer(bytes, offset + done, Math.min(MOST_COPIED_BYTES, length - done));
                bytesLeft -= copy.readableBytes();
                answered = bytesLeft == 0;
                connection.send(answered ? new DefaultLastHttpContent(copy) : new DefaultHttpContent(copy));
            }
        }
    }
}
