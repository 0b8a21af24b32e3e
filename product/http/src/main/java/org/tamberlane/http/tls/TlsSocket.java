package org.tamberlane.http.tls;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.socket.ClientSocket;
import org.tamberlane.http.socket.SocketFailures;

/** Decrypts and encrypts for another socket, with an engine whose handshake is over. */
public final class TlsSocket implements ClientSocket, ClientSocket.Listener {
    /** More than the largest record, with its header and padding. */
    private static final int RECORD_BYTES = 20 * 1024;

    /** What one thread's sockets decrypt and encrypt into. */
    public static final class Buffers implements AutoCloseable {
        private final ByteBuf plaintext = Unpooled.directBuffer(4 * RECORD_BYTES);
        private final ByteBuffer plaintextView = plaintext.nioBuffer(0, plaintext.capacity());
        private final ByteBuf ciphertext = Unpooled.directBuffer(4 * RECORD_BYTES);

        @Override
        public void close() {
            plaintext.release();
            ciphertext.release();
        }
    }

    private final ClientSocket below;
    private final SSLEngine engine;
    private final Buffers buffers;
    private @Nullable Listener above;
    /** Ciphertext that came with the handshake, or the start of a record that the engine takes only whole. */
    private @Nullable ByteBuf unread;

    /** The last read brought no plaintext, so the next that does is as old as {@link #recordNanos}. */
    private boolean inRecord;

    private long recordNanos;
    private boolean ended;

    public TlsSocket(ClientSocket below, Session session, Buffers buffers) {
        this.below = below;
        this.buffers = buffers;
        engine = session.engine();
        unread = session.unread();
        recordNanos = session.earliestArrivalNanos();
    }

    @Override
    public void open(Listener listener) {
        above = listener;
        below.open(this);
        received(Unpooled.EMPTY_BUFFER, recordNanos);
        settle();
    }

    @Override
    public void received(ByteBuf bytes, long earliestArrivalNanos) {
        if (ended) {
            return;
        }
        if (!inRecord) {
            recordNanos = earliestArrivalNanos;
        }
        ByteBuf records = unread == null ? bytes : unread.writeBytes(bytes);
        inRecord = records.isReadable();
        ByteBuffer input = viewOf(records);
        try {
            decrypt(input);
            unread = input.hasRemaining() ? Unpooled.buffer(input.remaining()).writeBytes(input) : null;
        } catch (SSLException e) {
            fail(e);
        }
    }

    private void decrypt(ByteBuffer input) throws SSLException {
        for (boolean more = input.hasRemaining(); more && !ended && below.isOpen(); ) {
            SSLEngineResult result = engine.unwrap(input, buffers.plaintextView.clear());
            if (result.bytesProduced() > 0) {
                inRecord = false;
                above().received(buffers.plaintext.setIndex(0, result.bytesProduced()), recordNanos);
            }
            if (result.getStatus() == Status.CLOSED) {
                settle();
                finish();
            } else if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
                sendEncrypted(Unpooled.EMPTY_BUFFER); // The answer to a key update, or an alert.
            } else if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
                throw new SSLException("the client asked to renegotiate");
            } else if (result.getStatus() == Status.BUFFER_UNDERFLOW) {
                return;
            } else if (result.bytesConsumed() + result.bytesProduced() == 0) {
                throw new SSLException("the engine is stuck");
            }
            more = input.hasRemaining() || result.getStatus() == Status.BUFFER_OVERFLOW;
        }
    }

    @Override
    public void send(ByteBuf bytes) {
        if (bytes.isReadable()) {
            sendEncrypted(bytes);
        }
    }

    private void sendEncrypted(ByteBuf bytes) {
        if (encrypt(bytes)) {
            below.send(buffers.ciphertext);
        }
    }

    @Override
    public boolean canSendBefore(long deadlineNanos) {
        return below.canSendBefore(deadlineNanos);
    }

    @Override
    public boolean sendBefore(long deadlineNanos, ByteBuf response) {
        if (!canSendBefore(deadlineNanos) || !encrypt(response)) {
            return false;
        }
        boolean sent = below.sendBefore(deadlineNanos, buffers.ciphertext);
        if (!sent) {
            below.close(); // TLS can't skip a record, so nothing more can be said on this connection.
        }
        return sent;
    }

    /** Fills the thread's ciphertext, or returns false if the session has ended. */
    private boolean encrypt(ByteBuf bytes) {
        if (ended || !below.isOpen()) {
            return false;
        }
        ByteBuffer input = viewOf(bytes);
        ByteBuf output = buffers.ciphertext.clear();
        try {
            SSLEngineResult result;
            do {
                int at = output.ensureWritable(2 * RECORD_BYTES).writerIndex();
                result = engine.wrap(input, output.internalNioBuffer(at, output.writableBytes()));
                output.writerIndex(at + result.bytesProduced());
            } while (input.hasRemaining() && result.bytesProduced() > 0);
            if (input.hasRemaining()) {
                throw new SSLException("the client has ended the session");
            }
            return true;
        } catch (SSLException e) {
            fail(e);
            return false;
        }
    }

    private static ByteBuffer viewOf(ByteBuf bytes) {
        return bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
    }

    @Override
    public void finishOutput() {
        sendCloseNotify();
        below.finishOutput();
    }

    @Override
    public void finish() {
        sendCloseNotify();
        below.finish();
    }

    private void sendCloseNotify() {
        if (!ended) {
            engine.closeOutbound();
            sendEncrypted(Unpooled.EMPTY_BUFFER);
            ended = true;
        }
    }

    @Override
    public void close() {
        sendCloseNotify();
        below.close();
    }

    private void fail(SSLException cause) {
        SocketFailures.log(null, cause);
        below.close();
    }

    @Override
    public boolean isOpen() {
        return below.isOpen();
    }

    @Override
    public boolean isWritable() {
        return below.isWritable();
    }

    @Override
    public void setReading(boolean reading) {
        below.setReading(reading);
    }

    @Override
    public void settle() {
        above().settle();
    }

    @Override
    public void inputClosed() {
        above().inputClosed();
    }

    @Override
    public void closed() {
        above().closed();
        ReferenceCountUtil.release(engine);
    }

    private Listener above() {
        return Objects.requireNonNull(above);
    }
}
