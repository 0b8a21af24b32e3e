package org.tamberlane.http.tls;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One connection's TLS, from its handshake on. It does no I/O, and one thread uses it at a time. */
public final class Records {
    /** More than the largest record, with its header and padding. */
    public static final int RECORD_BYTES = 20 * 1024;

    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    private final SslContext context;
    private @Nullable SSLEngine engine;
    /** The start of a record, which the engine takes only whole. */
    private @Nullable ByteBuf unread;
    /** What the engine has to say by itself: a step of the handshake, or the answer to a key update. */
    private @Nullable ByteBuf reply;

    private boolean established;
    private boolean inRecord;
    private boolean ended;

    public Records(SslContext context) {
        this.context = context;
    }

    /**
     * Takes all of the ciphertext, appends its plaintext at {@code at}, and returns that's end. There must be room for a
     * record more than the ciphertext. At a {@code close_notify} or a bad record it returns what came before.
     */
    public int decrypt(ByteBuffer ciphertext, byte[] plain, int at) {
        ByteBuffer input =
                unread == null ? ciphertext : unread.writeBytes(ciphertext).nioBuffer();
        ByteBuffer output = ByteBuffer.wrap(plain).position(at);
        try {
            while (input.hasRemaining() && !ended && unwrap(input, output)) {}
        } catch (SSLException e) {
            ended = true;
        }
        unread = input.hasRemaining() && !ended
                ? Unpooled.buffer(input.remaining()).writeBytes(input)
                : null;
        inRecord = unread != null;
        return output.position();
    }

    /** Returns false if the next record is not whole. */
    private boolean unwrap(ByteBuffer input, ByteBuffer output) throws SSLException {
        SSLEngineResult result = engine().unwrap(input, output);
        ended = engine().isInboundDone(); // The status is CLOSED after our own close_notify too.
        boolean stepped = !ended && followHandshake(result.getHandshakeStatus());
        boolean moved = stepped || result.bytesConsumed() > 0;
        if (!moved && input.remaining() > RECORD_BYTES) {
            throw new SSLException("the engine is stuck");
        }
        return moved;
    }

    /** Does what the engine asks for, and returns whether there was anything. */
    private boolean followHandshake(HandshakeStatus status) throws SSLException {
        for (boolean stepped = false; ; stepped = true) {
            if (status == HandshakeStatus.NEED_TASK && established) {
                throw new SSLException("the client asked to renegotiate");
            } else if (status == HandshakeStatus.NEED_TASK) {
                Runnable task = engine().getDelegatedTask();
                if (task != null) {
                    task.run();
                }
                status = engine().getHandshakeStatus();
            } else if (status == HandshakeStatus.NEED_WRAP) {
                ByteBuffer out = ByteBuffer.allocate(RECORD_BYTES);
                SSLEngineResult result = engine().wrap(NOTHING, out);
                if (result.getStatus() != Status.OK) {
                    throw new SSLException("the handshake failed");
                }
                reply = (reply == null ? Unpooled.buffer() : reply).writeBytes(out.flip());
                status = result.getHandshakeStatus();
            } else {
                established |= status == HandshakeStatus.FINISHED || status == HandshakeStatus.NOT_HANDSHAKING;
                return stepped;
            }
        }
    }

    /** Appends any reply and then these bytes to {@code out}. Returns false if the session can send no more. */
    public boolean encrypt(byte[] plain, int from, int to, ByteBuffer out) {
        if (reply != null) {
            out.put(reply.nioBuffer());
            reply = null;
        }
        ByteBuffer input = ByteBuffer.wrap(plain, from, to - from);
        try {
            while (input.hasRemaining() && engine().wrap(input, out).bytesProduced() > 0) {}
        } catch (SSLException e) {
            return false;
        }
        return !input.hasRemaining();
    }

    /** The room that {@link #encrypt} needs. */
    public int mostEncryptedBytes(int plainBytes) {
        return plainBytes + plainBytes / 64 + 2 * RECORD_BYTES + (reply == null ? 0 : reply.readableBytes());
    }

    /** Appends the alert that ends the session, or that says why it failed. */
    public void closeNotify(ByteBuffer out) {
        if (engine != null) {
            engine.closeOutbound();
            try {
                engine.wrap(NOTHING, out);
            } catch (SSLException e) {
                out.clear();
            }
        }
    }

    public boolean hasReply() {
        return reply != null;
    }

    public boolean isEstablished() {
        return established;
    }

    /** Whether the last bytes were only part of a record, so that the next plaintext is as old as they are. */
    public boolean isInRecord() {
        return inRecord;
    }

    /** Whether no more plaintext can come. */
    public boolean hasEnded() {
        return ended;
    }

    public int heldBytes() {
        return unread == null ? 0 : unread.capacity();
    }

    public void release() {
        ReferenceCountUtil.release(engine);
    }

    private SSLEngine engine() {
        if (engine == null) {
            engine = context.newEngine(ByteBufAllocator.DEFAULT);
        }
        return engine;
    }
}
