package org.tamberlane.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.Request;
import org.tamberlane.http.framing.RequestReader;

/** One client's requests, handed to the handler and answered in order. It belongs to its worker's thread. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connection extends ChannelInboundHandlerAdapter implements Responder {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_WAITING_ANSWERS = 4096;
    /** With fewer requests in the loop's hands, a wait was a pause and not a queue. */
    private static final int QUEUE_REQUESTS = 64;
    /** Closing with input unread resets the connection, which can destroy the last answer. */
    private static final Duration LINGER = Duration.ofSeconds(2);

    private final Worker worker;
    private final Channel channel;
    private final SocketGate gate;
    private final RequestReader reader;
    private final ArrayDeque<Place> waiting = new ArrayDeque<>(1);

    private long arrivalNanos;
    private long lastReadArrivalNanos;
    private long lastRequestNanos = System.nanoTime();
    private boolean acceptsGzip;
    private boolean serving;
    private boolean postponed;
    private boolean unflushed;
    private boolean writeQueued;
    /** The request being handled, or an earlier one, is the last that will be answered. */
    private boolean ending;

    private boolean ended;
    private boolean inputClosed;

    Connection(Worker worker, Channel channel, SocketGate gate, RequestReader reader) {
        this.worker = worker;
        this.channel = channel;
        this.gate = gate;
        this.reader = reader;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var bytes = (ByteBuf) message;
        try {
            while (bytes.isReadable() && !ending) {
                int length = Math.min(bytes.readableBytes(), worker.input.length);
                bytes.readBytes(worker.input, 0, length);
                if (!postponed) {
                    lastReadArrivalNanos = gate.earliestArrivalNanos();
                }
                if (reader.isEmpty()) {
                    arrivalNanos = lastReadArrivalNanos;
                }
                reader.feed(worker.input, length);
                serve();
            }
        } catch (RefusedException e) {
            refuse(e);
        } finally {
            bytes.release();
        }
    }

    private void serve() throws RefusedException {
        serving = true;
        try {
            postponed = false;
            Request request;
            while (!ending && !postponed && (request = reader.peek()) != null) {
                handle(request);
            }
            if (ending) {
                reader.discard();
                return;
            }
            if (!postponed && reader.takeExpectation()) {
                send(Answer.CONTINUE);
            }
            reader.keepRest();
        } finally {
            serving = false;
        }
    }

    private void handle(Request request) {
        worker.clock.countRequest();
        acceptsGzip = request.acceptsGzip();
        ending = request.closes() || (worker.isDraining() && !reader.hasMore());
        try {
            worker.handler.handle(request, this);
        } catch (RefusedException e) {
            send(e.refusal().answer());
        }
        if (postponed) {
            ending = false;
        } else {
            reader.advance();
            arrivalNanos = lastReadArrivalNanos;
            lastRequestNanos = worker.clock.emptyAtNanos();
        }
    }

    private void refuse(RefusedException cause) {
        ending = true;
        postponed = false;
        reader.discard();
        send(cause.refusal().answer());
    }

    @Override
    public long arrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public long backlogNanos(long nowNanos) {
        return worker.clock.recentRequests() < QUEUE_REQUESTS ? 0 : nowNanos - lastReadArrivalNanos;
    }

    @Override
    public void send(Answer answer) {
        if (waiting.isEmpty()) {
            write(answer, ending);
        } else {
            var place = new Place(ending);
            place.answer = answer;
            waiting.add(place);
        }
    }

    @Override
    public boolean sendBefore(long deadlineNanos, ByteBuffer json) {
        flush();
        if (!waiting.isEmpty() || !gate.clear()) {
            return false;
        }
        ByteBuf response = channel.alloc().directBuffer(json.remaining() + 256);
        worker.encoder.encode(json, acceptsGzip, ending, response);
        return gate.sendBefore(deadlineNanos, response);
    }

    @Override
    public Consumer<Answer> defer() {
        var place = new Place(ending);
        waiting.add(place);
        return place;
    }

    @Override
    public boolean postponeIfBehind() {
        postponed = !waiting.isEmpty();
        return postponed;
    }

    private void write(Answer answer, boolean last) {
        if (channel.isActive()) {
            channel.write(answer.encode(channel.alloc(), last), channel.voidPromise());
            unflushed = true;
        }
    }

    private void flush() {
        if (unflushed) {
            unflushed = false;
            channel.flush();
        }
    }

    void writeWaiting() {
        writeQueued = false;
        Place first;
        while ((first = waiting.peek()) != null && first.answer != null) {
            write(first.answer, waiting.remove().last);
        }
        if (postponed && waiting.isEmpty() && channel.isActive()) {
            try {
                serve();
            } catch (RefusedException e) {
                refuse(e);
            } catch (RuntimeException e) {
                channel.pipeline().fireExceptionCaught(e);
            }
        }
        settle();
    }

    /** Flushes, then reads on, holds the client back or ends the connection, as its state requires. */
    private void settle() {
        if (serving) {
            return;
        }
        flush();
        if (!channel.isActive()) {
            return;
        }
        if (inputClosed && waiting.isEmpty()) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else if (ending && waiting.isEmpty()) {
            end();
        } else if (!inputClosed) {
            gate.setReading(!postponed && waiting.size() < MAX_WAITING_ANSWERS && channel.isWritable());
        }
    }

    private void end() {
        if (ended) {
            return;
        }
        ended = true;
        gate.setReading(true);
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        (tls == null ? channel.writeAndFlush(Unpooled.EMPTY_BUFFER) : tls.closeOutbound())
                .addListener(written -> ((DuplexChannel) channel).shutdownOutput());
        channel.eventLoop().schedule(() -> channel.close(), LINGER.toNanos(), TimeUnit.NANOSECONDS);
    }

    void closeIfIdle(long nowNanos, Duration timeout) {
        if (waiting.isEmpty() && nowNanos - lastRequestNanos > timeout.toNanos()) {
            channel.close();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        settle();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        channel.eventLoop().execute(this::settle);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputClosed = true;
            settle();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        reader.discard();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug("Lost the connection from {}", channel.remoteAddress());
        } else {
            LOG.error("Failed to serve a request from {}", channel.remoteAddress(), cause);
        }
        ending = true;
        reader.discard(); // It may still point into the worker's array.
        channel.close();
    }

    /** A request's place in the order of answers. */
    private final class Place implements Consumer<Answer> {
        private final boolean last;
        private @Nullable Answer answer;

        Place(boolean last) {
            this.last = last;
        }

        @Override
        public void accept(Answer given) {
            try {
                worker.loop.execute(() -> {
                    answer = given;
                    if (!writeQueued) { // Answers tend to come many at a time, and can share one write.
                        writeQueued = true;
                        worker.loop.execute(Connection.this::writeWaiting);
                    }
                });
            } catch (RejectedExecutionException e) {
                LOG.debug("An answer came after the listener had closed");
            }
        }
    }
}
