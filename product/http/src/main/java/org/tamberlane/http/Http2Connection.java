package org.tamberlane.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.RequestReader;
import org.tamberlane.http.socket.ClientSocket;

/**
 * An experiment: HTTP/2 with prior knowledge, on Netty's connection handler. A turn's answers leave in one send, by the
 * earliest of their deadlines. It does not ration notices, bound unfinished requests, drain, or compress answers.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http2Connection extends Http2FrameAdapter {
    private static final int WINDOW_BYTES = 4 << 20;
    private static final Http2Headers NO_CONTENT = new DefaultHttp2Headers().status("204");

    private static final AsciiString VERSION = AsciiString.of("x-openrtb-version");
    private static final AsciiString VERSION_VALUE = AsciiString.of("2.6");

    private record Bid(int stream, ByteBuf json, long deadlineNanos, Responder.Outcome outcome) {}

    private final Worker worker;
    private final ClientSocket socket;
    private final ByteBuf output = Unpooled.directBuffer();
    private final List<Bid> bids = new ArrayList<>();
    private final Http2ConnectionHandler codec = new Http2ConnectionHandlerBuilder()
            .server(true)
            .initialSettings(new Http2Settings().maxConcurrentStreams(1_000).initialWindowSize(WINDOW_BYTES))
            .frameListener(this)
            .build();
    private final io.netty.handler.codec.http2.Http2Connection.PropertyKey callKey =
            codec.connection().newKey();
    private final EmbeddedChannel channel;
    private final ChannelHandlerContext context;
    private long readArrivalNanos;

    Http2Connection(Worker worker, ClientSocket socket) {
        this.worker = worker;
        this.socket = socket;
        var collector = new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
                output.writeBytes((ByteBuf) bytes);
                ((ByteBuf) bytes).release();
                promise.trySuccess();
            }

            @Override
            public void flush(ChannelHandlerContext context) {}
        };
        channel = new EmbeddedChannel(collector, codec);
        context = channel.pipeline().context(codec);
        try {
            codec.decoder()
                    .flowController()
                    .incrementWindowSize(codec.connection().connectionStream(), WINDOW_BYTES);
        } catch (Http2Exception e) {
            throw new IllegalStateException(e);
        }
    }

    static boolean isPreface(ByteBuf bytes) {
        return bytes.isReadable(4) && bytes.getInt(bytes.readerIndex()) == ('P' << 24 | 'R' << 16 | 'I' << 8 | ' ');
    }

    void received(ByteBuf bytes, long earliestArrivalNanos) {
        readArrivalNanos = earliestArrivalNanos;
        channel.pipeline()
                .fireChannelRead(ByteBufAllocator.DEFAULT
                        .heapBuffer(bytes.readableBytes())
                        .writeBytes(bytes));
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int id,
            Http2Headers headers,
            int dependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean ends) {
        var call = new Call(id, headers, readArrivalNanos);
        codec.connection().stream(id).setProperty(callKey, call);
        if (ends) {
            call.serve(Unpooled.EMPTY_BUFFER);
        }
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean ends) {
        int length = data.readableBytes() + padding;
        Call call = codec.connection().stream(id).getProperty(callKey);
        if (ends) {
            call.serve(data);
        } else {
            call.earlierData.writeBytes(data);
        }
        return length;
    }

    /** A bid that is late, or would have to wait for a window, becomes a no-bid before anything is encoded. */
    void settle() {
        long window =
                codec.encoder().flowController().windowSize(codec.connection().connectionStream());
        long deadlineNanos = System.nanoTime() + Integer.MAX_VALUE;
        List<Bid> encoded = new ArrayList<>();
        for (Bid bid : bids) {
            Http2Stream stream = codec.connection().stream(bid.stream);
            int length = bid.json.readableBytes();
            if (stream != null
                    && length
                            <= Math.min(window, codec.encoder().flowController().windowSize(stream))
                    && socket.canSendBefore(bid.deadlineNanos)) {
                window -= length;
                deadlineNanos = Math.min(deadlineNanos, bid.deadlineNanos);
                codec.encoder().writeHeaders(context, bid.stream, ok(length), 0, false, context.newPromise());
                codec.encoder().writeData(context, bid.stream, bid.json, 0, true, context.newPromise());
                encoded.add(bid);
            } else {
                bid.json.release();
                answer(bid.stream, Answer.NO_CONTENT);
                bid.outcome.accept(false);
            }
        }
        bids.clear();
        channel.pipeline().fireChannelReadComplete();
        boolean sent = !encoded.isEmpty() && socket.sendBefore(deadlineNanos, output);
        if (encoded.isEmpty()) {
            socket.send(output);
        } else if (!sent) {
            socket.close(); // The windows and the header table have moved on, so the frames can't be skipped.
        }
        output.clear();
        encoded.forEach(bid -> bid.outcome.accept(sent));
    }

    private static Http2Headers ok(int length) {
        return new DefaultHttp2Headers(false, 4)
                .status("200")
                .add(CONTENT_TYPE, APPLICATION_JSON)
                .add(VERSION, VERSION_VALUE)
                .addInt(CONTENT_LENGTH, length);
    }

    private void answer(int stream, Answer answer) {
        Http2Headers headers = answer.equals(Answer.NO_CONTENT)
                ? NO_CONTENT
                : new DefaultHttp2Headers().status(new String(answer.bytes(false), 9, 3, US_ASCII));
        codec.encoder().writeHeaders(context, stream, headers, 0, true, context.newPromise());
    }

    private final class Call implements Responder {
        private final int stream;
        private final Http2Headers headers;
        private final long arrivalNanos;
        private final ByteBuf earlierData = Unpooled.buffer(0);

        Call(int stream, Http2Headers headers, long arrivalNanos) {
            this.stream = stream;
            this.headers = headers;
            this.arrivalNanos = arrivalNanos;
        }

        /** Rewrites the request as HTTP/1.1, so that it meets the same reader and limits. */
        void serve(ByteBuf data) {
            ByteBuf text = Unpooled.wrappedBuffer(worker.input).clear();
            text.writeCharSequence(headers.method(), US_ASCII);
            text.writeByte(' ').writeCharSequence(headers.path(), US_ASCII);
            text.writeCharSequence(" HTTP/1.1\r\n", US_ASCII);
            for (var header : headers) {
                if (header.getKey().charAt(0) != ':') {
                    text.writeCharSequence(header.getKey(), US_ASCII);
                    text.writeByte(':').writeCharSequence(header.getValue(), US_ASCII);
                    text.writeByte('\r').writeByte('\n');
                }
            }
            text.writeByte('\r').writeByte('\n').writeBytes(earlierData).writeBytes(data);
            RequestReader reader = worker.lendReader();
            try {
                reader.feed(worker.input, text.writerIndex());
                var request = reader.peek();
                if (request != null) {
                    worker.clock.countRequest();
                    worker.handler.handle(request, this);
                }
            } catch (RefusedException e) {
                send(e.refusal().answer());
            } finally {
                worker.takeBack(reader);
            }
        }

        @Override
        public long arrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public long backlogNanos(long nowNanos) {
            return worker.clock.hasQueue() ? nowNanos - arrivalNanos : 0;
        }

        @Override
        public boolean isOverloaded() {
            return worker.clock.isOverloaded();
        }

        @Override
        public void send(Answer answer) {
            answer(stream, answer);
        }

        @Override
        public void sendBefore(long deadlineNanos, ByteBuffer json, Outcome outcome) {
            bids.add(new Bid(
                    stream,
                    ByteBufAllocator.DEFAULT.heapBuffer(json.remaining()).writeBytes(json),
                    deadlineNanos,
                    outcome));
        }

        @Override
        public Consumer<Answer> defer() {
            return answer -> worker.loop.execute(() -> {
                send(answer);
                settle();
            });
        }

        @Override
        public boolean postponeIfBehind() {
            return false;
        }

        @Override
        public boolean postponeUntilItsTurn(boolean mustWait) {
            return false;
        }
    }
}
