package org.tamberlane.consensus.transport;

import java.time.Duration;
import org.apache.ratis.thirdparty.io.netty.buffer.Unpooled;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2ConnectionHandler;
import org.apache.ratis.thirdparty.io.netty.handler.codec.http2.Http2Flags;

/**
 * Tells the {@link Peer} at the other end of a connection that its bytes arrive, which no answer shows while a message
 * is still crossing. A receipt is an empty HTTP/2 frame of a private type, which any receiver discards.
 */
final class Receipts extends ChannelInboundHandlerAdapter {
    private static final byte FRAME_TYPE = (byte) 0xf0;
    private static final long GAP_NANOS = Duration.ofSeconds(1).toNanos();

    private long sentNanos = System.nanoTime();

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        context.fireChannelRead(bytes);
        if (System.nanoTime() - sentNanos < GAP_NANOS) {
            return;
        }
        // There is none before the TLS handshake has ended.
        ChannelHandlerContext http = context.pipeline().context(Http2ConnectionHandler.class);
        if (http != null && context.channel().isWritable()) {
            sentNanos = System.nanoTime();
            ((Http2ConnectionHandler) http.handler())
                    .encoder()
                    .writeFrame(http, FRAME_TYPE, 0, new Http2Flags(), Unpooled.EMPTY_BUFFER, http.newPromise());
            http.flush();
        }
    }
}
