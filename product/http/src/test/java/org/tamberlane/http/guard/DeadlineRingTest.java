package org.tamberlane.http.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeadlineRingTest {
    private DeadlineRing ring;
    private FileDescriptor sender;
    private java.net.Socket receiver;

    @BeforeEach
    void connect() throws IOException {
        Optional<DeadlineRing> opened = DeadlineRing.open();
        assumeTrue(opened.isPresent(), "this kernel offers no io_uring");
        ring = opened.get();
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Socket socket = Socket.newSocketStream();
            socket.connect(server.getLocalSocketAddress());
            sender = socket;
            receiver = server.accept();
        }
    }

    @AfterEach
    void close() throws IOException {
        if (ring != null) {
            ring.close();
            sender.close();
            receiver.close();
        }
    }

    @Test
    void aFreezeAfterTheLastCheckCancelsTheSend() throws IOException {
        assertThat(ring.sendBefore(inMillis(60_000), sender.intValue(), oneByte(1)))
                .isEqualTo(1);
        for (int millis : new int[] {5, 50}) {
            long deadline = inMillis(millis);
            assertThat(ring.sendBefore(
                            deadline, sender.intValue(), oneByte(2), () -> sleepUntil(deadline + 20_000_000)))
                    .isZero();
        }
        assertThat(ring.sendBefore(inMillis(60_000), sender.intValue(), oneByte(3)))
                .isEqualTo(1);
        assertThat(receiver.getInputStream().readNBytes(2)).containsExactly(1, 3);
    }

    @Test
    void aFreezeThatEndsBeforeTheDeadlineOnlyDelaysTheSend() throws IOException {
        long thaw = inMillis(60);
        assertThat(ring.sendBefore(inMillis(60_000), sender.intValue(), oneByte(7), () -> sleepUntil(thaw)))
                .isEqualTo(1);
        sender.close();
        assertThat(receiver.getInputStream().readAllBytes()).containsExactly(7);
        sender = Socket.newSocketStream();
    }

    @Test
    void aFullSocketTakesPartAndThenNothing() {
        ByteBuffer large = ByteBuffer.allocateDirect(32 << 20);
        int taken = ring.sendBefore(inMillis(60_000), sender.intValue(), large);
        assertThat(taken).isBetween(1, large.capacity() - 1);
        for (int i = 0; i < 100 && taken > 0; i++) {
            taken = ring.sendBefore(inMillis(60_000), sender.intValue(), large);
        }
        assertThat(taken).isZero();
    }

    private static ByteBuffer oneByte(int value) {
        return ByteBuffer.allocateDirect(1).put(0, (byte) value);
    }

    private static long inMillis(long millis) {
        return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    }

    private static void sleepUntil(long nanos) {
        while (System.nanoTime() < nanos) {
            LockSupport.parkNanos(nanos - System.nanoTime());
        }
    }
}
