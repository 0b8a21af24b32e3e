package org.tamberlane.bench.floor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class NoBidderTest {
    private static final String REQUEST =
            "POST /bid HTTP/1.1\r\nHost: h\r\nContent-Length: 0012\r\n\r\n{\r\n\r\n\"a\": 1}";

    @Test
    void answersEachRequestOnceItsLastByteIsIn() {
        for (int split = 1; split < REQUEST.length(); split++) {
            var channel = new EmbeddedChannel(new NoBidder());
            channel.writeInbound(Unpooled.copiedBuffer(REQUEST.substring(0, split), US_ASCII));
            assertThat(channel.outboundMessages()).isEmpty();
            channel.writeInbound(Unpooled.copiedBuffer(REQUEST.substring(split) + REQUEST, US_ASCII));
            assertThat(channel.outboundMessages()).hasSize(2);
        }
    }
}
