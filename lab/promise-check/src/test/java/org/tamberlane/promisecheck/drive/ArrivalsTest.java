package org.tamberlane.promisecheck.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.Test;
import org.tamberlane.promisecheck.history.History;

class ArrivalsTest {
    @Test
    void countsTheSendersDelayAndNotTheReaders() throws Exception {
        try (var listener =
                        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                var reader = SocketChannel.open(listener.getLocalAddress());
                var sender = listener.accept()) {
            sender.write(ByteBuffer.allocate(1));
            reader.read(ByteBuffer.allocate(1));
            long began = History.now();
            Thread.sleep(400);
            sender.write(ByteBuffer.allocate(1));
            Thread.sleep(400);
            reader.read(ByteBuffer.allocate(1));

            long arrived = Arrivals.latest(reader);

            assertThat(arrived).isBetween(began + 200_000, History.now() - 200_000);
        }
    }
}
