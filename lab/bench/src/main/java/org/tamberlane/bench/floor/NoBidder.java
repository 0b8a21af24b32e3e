package org.tamberlane.bench.floor;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Minimal HTTP framing: finds the end of the headers and the body's length, skips the body and answers 204. */
final class NoBidder extends ByteToMessageDecoder {
    private static final byte[] CONTENT_LENGTH = "content-length:".getBytes(US_ASCII);
    private static final ByteBuf NO_BID = Unpooled.unreleasableBuffer(
            Unpooled.directBuffer().writeBytes("HTTP/1.1 204 No Content\r\n\r\n".getBytes(US_ASCII)));

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A void promise has no result.
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        int bodyLength = 0;
        int line = in.readerIndex();
        while (true) {
            int lineEnd = in.indexOf(line, in.writerIndex(), (byte) '\n');
            if (lineEnd < 0) {
                return;
            }
            if (lineEnd - line <= 1) {
                if (in.writerIndex() - lineEnd > bodyLength) {
                    in.readerIndex(lineEnd + 1 + bodyLength);
                    context.writeAndFlush(NO_BID.duplicate(), context.voidPromise());
                }
                return;
            }
            if (isContentLength(in, line, lineEnd)) {
                bodyLength = digits(in, line + CONTENT_LENGTH.length, lineEnd);
            }
            line = lineEnd + 1;
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
        var _ = context.close();
    }

    private static boolean isContentLength(ByteBuf in, int line, int lineEnd) {
        for (int i = 0; i < CONTENT_LENGTH.length; i++) {
            if (line + i == lineEnd || (in.getByte(line + i) | 0x20) != CONTENT_LENGTH[i]) {
                return false;
            }
        }
        return true;
    }

    private static int digits(ByteBuf in, int from, int to) {
        int number = 0;
        for (int at = from; at < to; at++) {
            byte digit = in.getByte(at);
            number = digit >= '0' ? number * 10 + digit - '0' : number;
        }
        return number;
    }
}
