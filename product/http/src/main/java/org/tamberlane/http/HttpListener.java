package org.tamberlane.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.arrival.PollClock;
import org.tamberlane.http.arrival.SocketClock;

/** An HTTP/1.1 server for answers that have deadlines. One thread accepts, others do any TLS handshakes, and each connection then stays on one worker. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpListener implements AutoCloseable {
    public static final int MAX_CONNECTIONS = 50_000;

    private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);
    private static final Duration ACCEPT_TICK = Duration.ofMillis(10);
    private static final Duration ACCEPT_RETRY = Duration.ofSeconds(1);
    private static final int ACCEPT_QUEUE = 16_384;

    private final PollClock acceptClock = new PollClock(System::nanoTime);
    final EventLoop acceptLoop = Transport.startLoop("http-accept", acceptClock);
    private final Channel server = Transport.newServerChannel();
    private final List<Worker> workers;
    /** Empty without TLS. */
    private final List<HandshakeLoop> handshakeLoops;

    private HttpListener(ListenerSettings settings, Function<EventLoop, RequestHandler> handlers) {
        workers = IntStream.range(0, settings.threads())
                .mapToObj(i -> new Worker(settings, handlers))
                .toList();
        SslContext tls = settings.tls();
        if (tls == null) {
            handshakeLoops = List.of();
            Transport.tickEvery(ACCEPT_TICK, acceptLoop); // With TLS, no request waits in the accept queue.
        } else {
            handshakeLoops = Stream.generate(() -> new HandshakeLoop(
                            tls, (channel, session) -> leastBusyWorker().adopt(channel, session)))
                    .limit(Math.ceilDiv(settings.threads(), 2))
                    .toList();
        }
    }

    private Worker leastBusyWorker() {
        return Collections.min(workers, Comparator.comparingInt(Worker::connectionCount));
    }

    /** Starts listening. {@code handlers} is asked once for each worker's event loop. */
    public static HttpListener start(ListenerSettings settings, Function<EventLoop, RequestHandler> handlers)
            throws IOException {
        var listener = new HttpListener(settings, handlers);
        ChannelFuture bound = listener.bind(settings.address());
        if (!bound.isSuccess()) {
            listener.close();
            throw new IOException(
                    "cannot listen on " + settings.address() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        return listener;
    }

    private ChannelFuture bind(InetSocketAddress address) {
        server.config().setOption(ChannelOption.SO_BACKLOG, ACCEPT_QUEUE);
        server.config().setOption(ChannelOption.SO_REUSEADDR, true);
        // Each turn empties the accept queue, as the clock assumes. On epoll, Netty would take one connection a turn.
        server.config()
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator()
                        .respectMaybeMoreData(false)
                        .maxMessagesPerRead(Integer.MAX_VALUE));
        server.pipeline().addLast(new Acceptor());
        acceptLoop.register(server).syncUninterruptibly();
        return server.bind(address).awaitUninterruptibly();
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) server.localAddress();
    }

    public int connections() {
        return workers.stream().mapToInt(Worker::connectionCount).sum()
                + handshakeLoops.stream()
                        .mapToInt(HandshakeLoop::connectionCount)
                        .sum();
    }

    /** Whether the kernel, and not only a last look at the clock, keeps late responses from being sent. */
    public boolean isKernelGuarded() {
        return workers.stream().allMatch(Worker::isKernelGuarded);
    }

    /** Stops accepting, and asks each client to go elsewhere with its next answer. */
    public void drain() {
        server.close().awaitUninterruptibly();
        workers.forEach(Worker::drain);
    }

    @Override
    public void close() {
        acceptLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        handshakeLoops.forEach(HandshakeLoop::close);
        workers.forEach(Worker::close);
    }

    private final class Acceptor extends ChannelInboundHandlerAdapter {
        private final SocketClock queue = new SocketClock(acceptClock, System.nanoTime(), System.nanoTime());

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            var channel = (Channel) accepted;
            if (connections() >= MAX_CONNECTIONS) {
                channel.unsafe().closeForcibly();
            } else if (handshakeLoops.isEmpty()) {
                leastBusyWorker().adopt(channel, queue.earliestArrivalNanos());
            } else {
                Collections.min(handshakeLoops, Comparator.comparingInt(HandshakeLoop::connectionCount))
                        .adopt(channel);
            }
        }

        /** Usually the process has run out of file descriptors. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.warn("Cannot accept connections: {}", cause.getMessage());
            queue.setWatched(false, System.nanoTime());
            server.config().setAutoRead(false);
            acceptLoop.schedule(this::resume, ACCEPT_RETRY.toNanos(), TimeUnit.NANOSECONDS);
        }

        private void resume() {
            server.config().setAutoRead(true);
            queue.setWatched(true, System.nanoTime());
        }
    }
}
