package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Reads a byte stream with our reader and with Netty's codec, into a form that can be compared. */
final class FramingOracle {
    static final int MAX_BODY_BYTES = 4096;

    /** {@code body} is null if it has a content encoding, which Netty's decoder leaves alone. */
    record Seen(
            String target, @Nullable String key, @Nullable String body) {}

    record Reading(List<Seen> requests, @Nullable Refusal refusal) {}

    private FramingOracle() {}

    static Reading ours(byte[] stream, IntSupplier pieceBytes) {
        var reader = new RequestReader(MAX_BODY_BYTES, new Gunzip(), new KnownHeads());
        List<Seen> seen = new ArrayList<>();
        try {
            for (int at = 0; at < stream.length; ) {
                byte[] piece = Arrays.copyOfRange(stream, at, Math.min(stream.length, at + pieceBytes.getAsInt()));
                at += piece.length;
                reader.feed(piece, 0, piece.length);
                for (Request request; (request = reader.peek()) != null; reader.advance()) {
                    seen.add(new Seen(request.target(), request.header("x-key"), plainBody(request)));
                }
                reader.keepRest();
                Arrays.fill(piece, (byte) '#');
            }
        } catch (RefusedException e) {
            return new Reading(seen, e.refusal());
        }
        return new Reading(seen, null);
    }

    private static @Nullable String plainBody(Request request) {
        try {
            ByteBuffer body = request.body();
            return request.header("content-encoding") == null
                    ? ISO_8859_1.decode(body).toString()
                    : null;
        } catch (RefusedException e) {
            return null;
        }
    }

    /** The requests that Netty reads before its first error. */
    static List<Seen> nettys(byte[] stream) {
        var channel = new EmbeddedChannel(new HttpRequestDecoder(new HttpDecoderConfig()
                .setMaxInitialLineLength(RequestReader.MAX_HEAD_BYTES)
                .setMaxHeaderSize(2 * RequestReader.MAX_HEAD_BYTES)));
        channel.writeInbound(Unpooled.wrappedBuffer(stream));
        List<Seen> seen = new ArrayList<>();
        HttpRequest head = null;
        var body = new StringBuilder();
        for (HttpObject part; (part = channel.readInbound()) != null; ReferenceCountUtil.release(part)) {
            if (part.decoderResult().isFailure()) {
                continue;
            }
            if (part instanceof HttpRequest request) {
                head = request;
                body.setLength(0);
            }
            if (part instanceof HttpContent content) {
                body.append(content.content().toString(ISO_8859_1));
            }
            if (part instanceof LastHttpContent) {
                boolean encoded = head.headers().contains("content-encoding");
                seen.add(new Seen(head.uri(), head.headers().get("x-key"), encoded ? null : body.toString()));
            }
        }
        channel.finishAndReleaseAll();
        return seen;
    }
}
