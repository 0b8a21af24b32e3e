package org.tamberlane.http.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeadlineGuardTest {
    private DeadlineGuard guard;
    private int sender;
    private Socket receiver;

    @BeforeEach
    void connect() throws IOException {
        Optional<IoUring> plain = IoUring.open();
        assumeTrue(plain.isPresent(), "this kernel offers no io_uring");
        plain.get().close();
        guard = DeadlineGuard.open().orElseThrow();
        var server = ListeningSocket.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        receiver = new Socket(server.address().getAddress(), server.address().getPort());
        do {
            sender = Libc.accept(server.fd());
        } while (sender == -Libc.EAGAIN);
        Libc.close(server.fd());
    }

    @AfterEach
    void close() throws IOException {
        if (guard != null) {
            guard.close();
            Libc.close(sender);
            receiver.close();
        }
    }

    @Test
    void aFreezeAfterTheLastCheckCancelsTheSend() throws IOException {
        assertThat(send(inMillis(60_000), 1)).isEqualTo(1);
        for (int millis : new int[] {5, 50}) {
            long deadline = inMillis(millis);
            guard.freezeAfterLastCheck(() -> DeadlineGuard.sleepUntil(deadline + 20_000_000));
            assertThat(send(deadline, 2)).isZero();
        }
        assertThat(send(inMillis(60_000), 3)).isEqualTo(1);
        assertThat(receiver.getInputStream().readNBytes(2)).containsExactly(1, 3);
    }

    @Test
    void soDoesAStallInWhichTheThreadNeverEntersTheKernel() {
        long deadline = inMillis(5);
        guard.freezeAfterLastCheck(() -> {
            while (System.nanoTime() < deadline + 50_000_000) {
                Thread.onSpinWait();
            }
        });
        assertThat(send(deadline, 2)).isZero();
    }

    @Test
    void aFreezeThatEndsBeforeTheDeadlineOnlyDelaysTheSend() throws IOException {
        long thaw = inMillis(60);
        guard.freezeAfterLastCheck(() -> DeadlineGuard.sleepUntil(thaw));
        assertThat(send(inMillis(60_000), 7)).isEqualTo(1);
        Libc.shutdown(sender, Libc.SHUT_WR);
        assertThat(receiver.getInputStream().readAllBytes()).containsExactly(7);
    }

    @Test
    void aFullSocketTakesPartAndThenNothing() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment large = arena.allocate(32 << 20);
            int taken = send(inMillis(60_000), large);
            assertThat(taken).isBetween(1, (32 << 20) - 1);
            for (int i = 0; i < 100 && taken > 0; i++) {
                taken = send(inMillis(60_000), large);
            }
            assertThat(taken).isZero();
        }
    }

    private int send(long deadlineNanos, int oneByte) {
        try (Arena arena = Arena.ofConfined()) {
            return send(deadlineNanos, arena.allocateFrom(ValueLayout.JAVA_BYTE, (byte) oneByte));
        }
    }

    private int send(long deadlineNanos, MemorySegment bytes) {
        return guard.sendBefore(deadlineNanos, System.nanoTime(), sender, bytes.address(), (int) bytes.byteSize());
    }

    private static long inMillis(long millis) {
        return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
