package org.tamberlane.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.port.Turns;
import org.tamberlane.node.tls.CertificateNames;

/**
 * A link on a Netty channel. Inside TLS, each frame is a four-byte length and that many bytes; an empty one is a
 * heartbeat. The server's first heartbeat tells the client that its certificate was accepted.
 *
 * <p>Bulk goes in {@link Chunks chunks}, between which other frames can pass.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is watched.
final class FramedLink extends ByteToMessageDecoder implements Link {
    /** Named in the handshake, without which 0.3.0-beta.3 refuses chunks. */
    static final String LANES = "tamberlane-lanes";

    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final int LENGTH_BYTES = Integer.BYTES;
    private static final byte[] HEARTBEAT = {};
    private static final int MOST_BYTES_QUEUED = 16 << 20;

    /** A link that has carried anything this lately needs no heartbeat. */
    private static final long BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long SHORTEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long REFUSAL_LOG_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final AtomicLong nextRefusalLogNanos = new AtomicLong(System.nanoTime());

    private final Channel channel;
    private final LinkListener listener;
    private final @Nullable Addressee addressee;
    private final Runnable onAdmitted;
    private final EventLoop home;
    private final Turns turns;
    private final Runnable flush = this::flush;
    private volatile boolean open;
    private long flushedNanos;
    private volatile @Nullable Role role;

    /** What is sent in one turn of the loop leaves in one write. Guarded by this. */
    private @Nullable ByteBuf unsent;

    /** Guarded by this. */
    private final Chunks chunks = new Chunks(System.nanoTime());

    private boolean flushIsDue;
    private boolean resumeIsDue;

    private FramedLink(
            Channel channel,
            @Nullable Addressee addressee,
            LinkListener listener,
            EventLoop home,
            Turns turns,
            Runnable onAdmitted) {
        this.home = home;
        this.addressee = addressee;
        this.channel = channel;
        this.listener = listener;
        this.turns = turns;
        this.onAdmitted = onAdmitted;
    }

    /**
     * @param addressee the node that accepts the link, or null for any
     * @param home the thread that serves it once it is open
     * @param onAdmitted runs once the peer has shown its certificate
     */
    static void install(
            Channel channel,
            SslContext tls,
            @Nullable Addressee addressee,
            LinkListener listener,
            EventLoop home,
            Turns turns,
            Runnable onAdmitted) {
        FramedLink link = new FramedLink(channel, addressee, listener, home, turns, onAdmitted);
        SslHandler handler = tls.newHandler(channel.alloc());
        if (addressee != null && tls.isClient()) {
            addressee.askFor(handler.engine());
        }
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MOST_BYTES_QUEUED / 2, MOST_BYTES_QUEUED));
        channel.pipeline().addLast(new SilenceWatch(link::heartbeat, link::onTransfer), handler, link);
    }

    @Override
    public boolean send(byte[] frame, Lane lane, @Nullable Object subject) {
        if (frame.length == 0 || frame.length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("a frame of " + frame.length + " bytes");
        }
        return queue(frame, lane, subject);
    }

    @Override
    public void close() {
        if (channel.eventLoop().inEventLoop()) {
            flush();
        }
        channel.close();
    }

    @Override
    public String peer() {
        return String.valueOf(channel.remoteAddress());
    }

    @Override
    public Role role() {
        return Objects.requireNonNull(role);
    }

    private synchronized boolean queue(byte[] frame, Lane lane, @Nullable Object subject) {
        if (!channel.isWritable() || (unsent != null && unsent.readableBytes() > MOST_BYTES_QUEUED) || !flushSoon()) {
            return false;
        }
        if (lane != Lane.CONTROL) {
            return chunks.queue.add(lane, subject, frame, frame.length);
        }
        unsent().ensureWritable(LENGTH_BYTES + frame.length)
                .writeInt(frame.length)
                .writeBytes(frame);
        return true;
    }

    private synchronized boolean flushSoon() {
        try {
            if (!flushIsDue) {
                channel.eventLoop().execute(flush);
            }
            flushIsDue = true;
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    private ByteBuf unsent() {
        if (unsent == null) {
            unsent = channel.alloc().directBuffer();
        }
        return unsent;
    }

    private void resume() {
        resumeIsDue = false;
        flush();
    }

    private void flush() {
        ByteBuf bytes;
        long waitNanos = 0;
        synchronized (this) {
            if (channel.isActive()) {
                waitNanos = chunks.write(this::unsent, System.nanoTime());
            }
            bytes = unsent;
            unsent = null;
            flushIsDue = false;
        }
        if (waitNanos > 0 && !resumeIsDue) {
            resumeIsDue = true;
            channel.eventLoop().schedule(this::resume, Math.max(waitNanos, SHORTEST_WAIT_NANOS), TimeUnit.NANOSECONDS);
        }
        if (bytes != null) {
            flushedNanos = System.nanoTime();
            turns.onTransfer(bytes.readableBytes());
            channel.writeAndFlush(bytes, channel.voidPromise());
        }
    }

    private void onTransfer(int bytes) {
        if (open) {
            turns.onTransfer(bytes);
        }
    }

    private void heartbeat() {
        if (open && System.nanoTime() - flushedNanos > BUSY_NANOS) {
            queue(HEARTBEAT, Lane.CONTROL, null);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
            throws IOException, CertificateException {
        boolean isServer = channel.parent() != null;
        if (isServer && event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            if (addressee != null
                    && addressee.isMistakenIn(
                            channel.pipeline().get(SslHandler.class).engine())) {
                throw new CertificateException("it has this address for another node than " + addressee.node());
            }
            admit();
            moveHome();
        }
    }

    private void moveHome() {
        channel.deregister()
                .addListener(_ -> home.register(channel).addListener(moved -> {
                    if (moved.isSuccess()) {
                        openAtHome();
                    }
                }));
    }

    private void openAtHome() {
        try {
            queue(HEARTBEAT, Lane.CONTROL, null);
            open();
        } catch (RuntimeException e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> unused)
            throws IOException, CertificateException {
        if (!open && channel.isActive() && channel.parent() == null) {
            admit();
            open();
        }
        while (open && bytes.readableBytes() >= LENGTH_BYTES && channel.isActive()) {
            int header = bytes.getInt(bytes.readerIndex());
            int length = header < 0 ? Chunks.lengthOf(header) : header;
            if (length > MAX_FRAME_BYTES) {
                throw new TooLongFrameException("a frame of " + length + " bytes");
            }
            if (bytes.readableBytes() < LENGTH_BYTES + length) {
                return;
            }
            byte[] body = new byte[length];
            bytes.skipBytes(LENGTH_BYTES).readBytes(body);
            byte[] frame = header < 0 ? takeChunk(header, body) : body;
            if (frame != null && frame.length > 0) {
                listener.received(this, frame);
            }
        }
    }

    private synchronized byte @Nullable [] takeChunk(int header, byte[] body) {
        flushSoon();
        return chunks.read(header, body, System.nanoTime());
    }

    private void admit() throws IOException, CertificateException {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        SSLSession session = tls.engine().getSession();
        var certificate = (X509Certificate) session.getPeerCertificates()[0];
        // A resumed session has not been through the trust manager.
        certificate.checkValidity();
        role = CertificateNames.roleOf(certificate).orElseThrow();
        onAdmitted.run();
    }

    private void open() {
        open = true;
        LOG.info("Link with the {} at {} is up", role, peer());
        listener.opened(this);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (open) {
            LOG.info("Link with {} is down", peer());
            listener.closed(this);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (open && !(cause instanceof IOException)) {
            LOG.error("Closing the link with {}", peer(), cause);
        } else if (!(cause instanceof IOException) && System.nanoTime() - nextRefusalLogNanos.get() >= 0) {
            nextRefusalLogNanos.set(System.nanoTime() + REFUSAL_LOG_GAP_NANOS);
            LOG.warn("TLS with {} failed: {}", peer(), rootOf(cause).getMessage());
        }
        channel.close();
    }

    private static Throwable rootOf(Throwable error) {
        return error.getCause() == null ? error : rootOf(error.getCause());
    }
}
