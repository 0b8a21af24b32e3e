package org.tamberlane.node.web;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.node.job.Job;
import org.tamberlane.node.port.ConnectionLimit;
import org.tamberlane.node.port.Port;

/** Turns what Netty decodes on one connection into blocking calls, one request after another. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is watched.
final class WebConnection extends SimpleChannelInboundHandler<HttpObject> implements LargeHeads.Holder {
    private static final Logger LOG = LoggerFactory.getLogger(WebServer.class);

    /** Longer than clients and proxies usually keep a connection, so that none is closed just as it is used. */
    private static final Duration IDLE = Duration.ofSeconds(75);

    // These bound what a client can make the server hold.
    private static final int PIECE_BYTES = 16 << 10;
    private static final int HEAD_BYTES = 32 << 10;
    private static final int MOST_REQUESTS_WAITING = 32;
    private static final int MOST_BYTES_WAITING = 16 << 10;
    private static final int EDITORS_BYTES_WAITING = 128 << 10;
    private static final WriteBufferWaterMark KEYLESS_UNSENT = new WriteBufferWaterMark(4 << 10, 8 << 10);

    /** More than a TLS record. Heads of this size can take half a megabyte a connection, so only some may send them. */
    private static final int LARGE_BYTES = 20 << 10;

    /** A client that shuts its sending half does so at once, where one that gives up has first waited. */
    private static final Duration HALF_CLOSE = Duration.ofMillis(100);

    /** What the client has sent. */
    sealed interface Part {
        /** Roughly. */
        default int heapBytes() {
            return 0;
        }
    }

    private record Head(HttpRequest request, int heapBytes) implements Part {}

    /** A piece of a body. */
    @SuppressWarnings("ArrayRecordComponent")
    record Piece(byte[] bytes, boolean isLast) implements Part {
        @Override
        public int heapBytes() {
            return bytes.length + 100;
        }
    }

    /** Nothing more will be read. */
    private record End(boolean isMalformed) implements Part {}

    private final Channel channel;
    private final TcpPeer peer;
    private final AtomicBoolean wasProbed = new AtomicBoolean();
    private final ConnectionLimit.Place place;
    private final BlockingQueue<Part> parts = new LinkedBlockingQueue<>();
    private final AtomicInteger requestsWaiting = new AtomicInteger();
    private final AtomicInteger bytesWaiting = new AtomicInteger();
    private final WebServer.Shared shared;
    private final InputPace pace;

    /** A body's chunks from one read, which may be a byte each. */
    private @Nullable ByteArrayOutputStream chunks;

    private boolean ended;
    private boolean timedOut;
    private long requestEndNanos;
    private volatile boolean closedWithRequest;
    private volatile boolean isEditor;
    private volatile boolean isInKeyedCall;
    private volatile long restedNanos = System.nanoTime();

    private WebConnection(Channel channel, ConnectionLimit.Place place, WebServer.Shared shared) {
        this.channel = channel;
        peer = new TcpPeer(channel);
        this.place = place;
        this.shared = shared;
        pace = new InputPace(shared.paused(), this::setReading);
    }

    static void serve(
            Channel channel, ConnectionLimit.Place place, WebServer.Shared shared, WebServer.Handler handler) {
        var connection = new WebConnection(channel, place, shared);
        var limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(HEAD_BYTES)
                .setMaxHeaderSize(HEAD_BYTES)
                .setHeadersFactory(FewHeaders.FACTORY)
                .setTrailersFactory(FewHeaders.FACTORY)
                .setMaxChunkSize(PIECE_BYTES);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setWriteBufferWaterMark(KEYLESS_UNSENT);
        channel.pipeline().addFirst(connection.pace);
        channel.pipeline().addLast(new HttpRequestDecoder(limits), new HttpResponseEncoder(), connection);
        Thread.startVirtualThread(() -> connection.answerAll(handler));
        Runnable endIdleCheck =
                new Job("idle-connections", channel.eventLoop(), IDLE.dividedBy(3), connection::endIfIdle).startLater();
        channel.closeFuture().addListener(_ -> endIdleCheck.run());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject decoded) {
        pace.decoded(decoded instanceof HttpRequest ? InputPace.REQUEST_NANOS : InputPace.CHUNK_NANOS);
        if (decoded.decoderResult().isFailure()) {
            offer(new End(true));
        } else if (decoded instanceof HttpRequest request) {
            offerHead(request);
        } else if (decoded instanceof HttpContent piece) {
            gather(ByteBufUtil.getBytes(piece.content()), piece instanceof LastHttpContent);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        offerChunks(false);
        if (pace.undecodedBytes() > LARGE_BYTES) {
            countAsLarge();
        }
    }

    private void offerHead(HttpRequest request) {
        int textBytes = request.decoderResult() instanceof HttpMessageDecoderResult sizes ? sizes.totalSize() : 0;
        var head = new Head(request, textBytes + request.headers().size() * FewHeaders.HEAP_BYTES_EACH);
        offer(requestsWaiting.incrementAndGet() > MOST_REQUESTS_WAITING ? new End(false) : head);
        if (bytesWaiting.get() > mostBytesWaiting() + LARGE_BYTES) {
            shared.large().joinAtOnce(this);
        } else if (head.heapBytes() > LARGE_BYTES) {
            countAsLarge();
        }
    }

    private void gather(byte[] bytes, boolean isLast) {
        if (isLast) {
            requestEndNanos = System.nanoTime();
        } else {
            shared.turns().onBulk();
        }
        if (chunks == null && (isLast || bytes.length >= PIECE_BYTES / 8)) {
            offer(new Piece(bytes, isLast));
            return;
        }
        chunks = chunks == null ? new ByteArrayOutputStream() : chunks;
        chunks.writeBytes(bytes);
        if (isLast || chunks.size() >= PIECE_BYTES) {
            offerChunks(isLast);
        }
    }

    private void offerChunks(boolean isLast) {
        if (chunks != null) {
            offer(new Piece(chunks.toByteArray(), isLast));
            chunks = null;
        }
    }

    /** Until it shows a key for edits or closes, since the decoder's buffers never shrink. */
    private void countAsLarge() {
        if (!isEditor) {
            shared.large().join(this);
        }
    }

    @Override
    public void setWaiting(boolean waiting) {
        pace.setHeld(waiting);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            // A busy thread reads a request along with a close that came much later.
            closedWithRequest = System.nanoTime() - requestEndNanos < HALF_CLOSE.toNanos()
                    && peer.closeDelay().compareTo(HALF_CLOSE) < 0;
            offer(new End(false));
        }
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        offer(new End(false));
        shared.large().leave(this);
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
            shared.turns().onBulk();
            if (!sent.awaitUninterruptibly().isSuccess()) {
                throw new IOException("the client has gone", sent.cause());
            }
        }
    }

    void keep() {
        place.keep();
        startKeyedCall(true);
    }

    boolean keepFor(ConnectionLimit.Reading kind) {
        boolean kept = place.keepFor(kind);
        if (kept) {
            startKeyedCall(kind == ConnectionLimit.Reading.BY_EDITOR);
        }
        return kept;
    }

    private void startKeyedCall(boolean byEditor) {
        isInKeyedCall = true;
        channel.config().setWriteBufferWaterMark(WriteBufferWaterMark.DEFAULT);
        if (byEditor && !isEditor) {
            isEditor = true;
            channel.eventLoop().execute(() -> {
                if (bytesWaiting.get() <= EDITORS_BYTES_WAITING + LARGE_BYTES) {
                    shared.large().leave(this);
                }
                pace.setFree();
                setReading();
            });
        }
    }

    void rest() {
        place.rest();
        if (isInKeyedCall) {
            restedNanos = System.nanoTime();
            isInKeyedCall = false;
        }
        if (!isEditor) {
            channel.config().setWriteBufferWaterMark(KEYLESS_UNSENT);
        }
    }

    @Override
    public void hangUp() {
        Port.closeAtOnce(channel);
    }

    InetAddress clientAddress() {
        return ((InetSocketAddress) channel.remoteAddress()).getAddress();
    }

    boolean hasClientLeft() {
        return !peer.isOpen();
    }

    /** Looks after the loop's next pass over its sockets, so that a close which is waiting in the kernel counts. */
    boolean closedWithRequest() {
        var answer = new CompletableFuture<Boolean>();
        Runnable look = () -> answer.complete(closedWithRequest && channel.isActive());
        ChannelFutureListener closed = _ -> answer.complete(false);
        channel.closeFuture().addListener(closed);
        channel.eventLoop().execute(() -> channel.eventLoop().schedule(look, 0, TimeUnit.NANOSECONDS));
        boolean cameTogether = answer.join();
        channel.closeFuture().removeListener(closed);
        return cameTogether;
    }

    boolean provesListening() {
        return !wasProbed.getAndSet(true) && peer.answersProbe();
    }

    /** For the first request, when the port began on its queue. For a later one, now. */
    long takeQueuedNanos() {
        return Objects.requireNonNullElseGet(channel.attr(Port.QUEUED_NANOS).getAndSet(null), System::nanoTime);
    }

    /** A call with no key gets no more time than an idle connection. */
    private void endIfIdle() {
        if (isInKeyedCall || System.nanoTime() - restedNanos < IDLE.toNanos()) {
            return;
        }
        if (timedOut) {
            hangUp(); // It does not take its answer.
        }
        timedOut = true;
        offer(new End(false));
    }

    private void offer(Part part) {
        if (!ended) {
            ended = part instanceof End;
            bytesWaiting.addAndGet(part.heapBytes());
            parts.add(part);
            setReading();
        }
    }

    /** Only on the channel's loop, so that a pause and a resumption can't pass each other. */
    private void setReading() {
        channel.config().setAutoRead(bytesWaiting.get() < mostBytesWaiting() && !pace.isPaused());
    }

    private int mostBytesWaiting() {
        return isEditor ? EDITORS_BYTES_WAITING : MOST_BYTES_WAITING;
    }

    private Part take() throws IOException {
        try {
            Part part = parts.take();
            int left = bytesWaiting.addAndGet(-part.heapBytes());
            int half = mostBytesWaiting() / 2;
            if (left < half && left + part.heapBytes() >= half) {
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
                restedNanos = System.nanoTime();
                pace.awaitResumption();
            }
        } catch (IOException e) {
            LOG.debug("A connection broke off", e);
        } catch (RuntimeException e) {
            if (!channel.eventLoop().isShuttingDown()) {
                LOG.error("A request failed", e);
            }
        } finally {
            rest();
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    /** Returns whether another request may follow. */
    private boolean answerNext(WebServer.Handler handler) throws IOException {
        Part next = take();
        restedNanos = System.nanoTime();
        if (!(next instanceof Head part)) {
            return next.equals(new End(true)) && refuse();
        }
        requestsWaiting.decrementAndGet();
        HttpRequest head = part.request();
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
