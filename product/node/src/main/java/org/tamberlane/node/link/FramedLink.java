package org.tamberlane.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.tls.CertificateNames;

/**
 * A link on a Netty channel. Inside TLS, each frame is a four-byte length and that many bytes; an empty one is a
 * heartbeat. The server's first heartbeat tells the client that its certificate was accepted.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is watched.
final class FramedLink extends SimpleChannelInboundHandler<ByteBuf> implements Link {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final int LENGTH_BYTES = Integer.BYTES;
    private static final WriteBufferWaterMark QUEUE_BYTES = new WriteBufferWaterMark(8 << 20, 16 << 20);
    private static final long REFUSAL_LOG_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final AtomicLong nextRefusalLogNanos = new AtomicLong(System.nanoTime());

    private final Channel channel;
    private final LinkListener listener;
    private final Runnable onAdmitted;
    private boolean open;
    private volatile @Nullable Role role;

    private FramedLink(Channel channel, LinkListener listener, Runnable onAdmitted) {
        this.channel = channel;
        this.listener = listener;
        this.onAdmitted = onAdmitted;
    }

    /** {@code onAdmitted} runs once the peer has shown its certificate. */
    static void install(Channel channel, SslContext tls, LinkListener listener, Runnable onAdmitted) {
        FramedLink link = new FramedLink(channel, listener, onAdmitted);
        channel.config().setWriteBufferWaterMark(QUEUE_BYTES);
        channel.pipeline()
                .addLast(
                        new SilenceWatch(link::heartbeat),
                        tls.newHandler(channel.alloc()),
                        // What is sent in one turn of the loop leaves as one TLS record and one write.
                        new FlushConsolidationHandler(
                                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
                        new LengthFieldBasedFrameDecoder(
                                MAX_FRAME_BYTES + LENGTH_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES),
                        new LengthFieldPrepender(LENGTH_BYTES),
                        link);
    }

    @Override
    public boolean send(byte[] frame) {
        if (frame.length == 0 || frame.length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("a frame of " + frame.length + " bytes");
        }
        if (!channel.isWritable()) {
            return false;
        }
        channel.writeAndFlush(Unpooled.wrappedBuffer(frame));
        return true;
    }

    @Override
    public void close() {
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

    private void heartbeat() {
        if (open && channel.isWritable()) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
        boolean isServer = channel.parent() != null;
        if (isServer && event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
            open();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
        if (!open) {
            open();
        }
        if (frame.isReadable() && channel.isActive()) {
            listener.received(this, ByteBufUtil.getBytes(frame));
        }
    }

    private void open() throws IOException {
        SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
        role = CertificateNames.roleOf((X509Certificate) session.getPeerCertificates()[0])
                .orElseThrow();
        open = true;
        onAdmitted.run();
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
