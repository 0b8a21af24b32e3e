package org.tamberlane.node.web;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.node.port.ConnectionLimit;
import org.tamberlane.node.port.Port;
import org.tamberlane.node.port.Turns;

/** Turns what Netty decodes on one connection into blocking calls, one request after another. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is watched.
final class WebConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(WebServer.class);

    /** Longer than clients and proxies usually keep a connection, so that none is closed just as it is used. */
    private static final Duration IDLE = Duration.ofSeconds(75);

    // These bound what a client can make the server hold.
    private static final int READ_BYTES = 16 << 10;
    private static final int HEAD_BYTES = 32 << 10;
    private static final int MOST_PARTS_WAITING = 8;
    private static final int MOST_REQUESTS_WAITING = 32;

    /** What the client has sent. */
    sealed interface Part {}

    private record Head(HttpRequest request) implements Part {}

    /** A piece of a body. */
    @SuppressWarnings("ArrayRecordComponent")
    record Piece(byte[] bytes, boolean isLast) implements Part {}

    /** Nothing more will be read. */
    private record End(boolean isMalformed) implements Part {}

    private final Channel channel;
    private final ConnectionLimit.Place place;
    private final BlockingQueue<Part> parts = new LinkedBlockingQueue<>();
    private final AtomicInteger requestsWaiting = new AtomicInteger();
    private final Turns turns;
    private boolean ended;
    private volatile boolean isInCall;
    private volatile long restedNanos = System.nanoTime();

    private WebConnection(Channel channel, ConnectionLimit.Place place, Turns turns) {
        this.turns = turns;
        this.channel = channel;
        this.place = place;
    }

    static void serve(Channel channel, ConnectionLimit.Place place, Turns turns, WebServer.Handler handler) {
        var connection = new WebConnection(channel, place, turns);
        var limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(HEAD_BYTES)
                .setMaxHeaderSize(HEAD_BYTES)
                .setMaxChunkSize(READ_BYTES);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES));
        channel.pipeline().addLast(new HttpRequestDecoder(limits), new HttpResponseEncoder(), connection);
        Thread.startVirtualThread(() -> connection.answerAll(handler));
        Future<?> idleCheck = channel.eventLoop()
                .scheduleWithFixedDelay(
                        connection::endIfIdle, IDLE.toSeconds(), IDLE.toSeconds() / 3, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> idleCheck.cancel(false));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject decoded) {
        if (decoded.decoderResult().isFailure()) {
            offer(new End(true));
        } else if (decoded instanceof HttpRequest request) {
            offer(requestsWaiting.incrementAndGet() > MOST_REQUESTS_WAITING ? new End(false) : new Head(request));
        } else if (decoded instanceof HttpContent piece) {
            if (!(piece instanceof LastHttpContent)) {
                turns.onBulk();
            }
            offer(new Piece(ByteBufUtil.getBytes(piece.content()), piece instanceof LastHttpContent));
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            offer(new End(false));
        }
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        offer(new End(false));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        hangUp();
    }

    /** Waits for the next piece of the body. */
    Piece read() throws IOException {
        if (take() instanceof Piece piece) {
            return piece;
        }
        throw new EOFException("the request's body broke off");
    }

    /** Sends nothing until the next {@link #send}. */
    void queue(HttpObject part) {
        channel.write(part);
    }

    /** Waits while the client is behind. */
    void send(HttpObject part) throws IOException {
        ChannelFuture sent = channel.writeAndFlush(part);
        if (!channel.isWritable()) {
            turns.onBulk();
            if (!sent.awaitUninterruptibly().isSuccess()) {
                throw new IOException("the client has gone", sent.cause());
            }
        }
    }

    void keep() {
        place.keep();
    }

    void hangUp() {
        Port.closeAtOnce(channel);
    }

    /** Looks after the loop's next pass over its sockets, so that a close which is waiting in the kernel counts. */
    boolean hasClientLeft() {
        var left = new CompletableFuture<Boolean>();
        Runnable look = () -> left.complete(((DuplexChannel) channel).isInputShutdown());
        ChannelFutureListener closed = _ -> left.complete(true);
        channel.closeFuture().addListener(closed);
        channel.eventLoop().execute(() -> channel.eventLoop().schedule(look, 0, TimeUnit.NANOSECONDS));
        boolean hasLeft = left.join();
        channel.closeFuture().removeListener(closed);
        return hasLeft;
    }

    private void endIfIdle() {
        if (!isInCall && System.nanoTime() - restedNanos >= IDLE.toNanos()) {
            offer(new End(false));
        }
    }

    private void offer(Part part) {
        if (!ended) {
            ended = part instanceof End;
            parts.add(part);
            setReading();
        }
    }

    /** Only on the channel's loop, so that a pause and a resumption can't pass each other. */
    private void setReading() {
        channel.config().setAutoRead(parts.size() < MOST_PARTS_WAITING);
    }

    private Part take() throws IOException {
        try {
            Part part = parts.take();
            if (parts.size() == MOST_PARTS_WAITING / 2) {
                channel.eventLoop().execute(this::setReading);
            }
            if (part instanceof End) {
                parts.add(part);
            }
            return part;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private void answerAll(WebServer.Handler handler) {
        try {
            while (answerNext(handler)) {
                place.rest();
                restedNanos = System.nanoTime();
                isInCall = false;
            }
        } catch (IOException e) {
            LOG.debug("A connection broke off", e);
        } catch (RuntimeException e) {
            if (!channel.eventLoop().isShuttingDown()) {
                LOG.error("A request failed", e);
            }
        } finally {
            place.rest();
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    /** Returns whether another request may follow. */
    private boolean answerNext(WebServer.Handler handler) throws IOException {
        Part next = take();
        isInCall = true;
        if (!(next instanceof Head(HttpRequest head))) {
            return next.equals(new End(true)) && refuse();
        }
        requestsWaiting.decrementAndGet();
        WebRequest request;
        try {
            request = new WebRequest(this, head, new URI(head.uri()));
        } catch (URISyntaxException e) {
            return refuse();
        }
        if (HttpUtil.is100ContinueExpected(head)) {
            send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        handler.handle(request);
        return request.finish();
    }

    private boolean refuse() throws IOException {
        var refusal = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.BAD_REQUEST);
        refusal.headers().set(HttpHeaderNames.CONTENT_LENGTH, 0).set(HttpHeaderNames.CONNECTION, "close");
        send(refusal);
        return false;
    }
}
