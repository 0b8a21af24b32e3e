package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.StructLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.tamberlane.http.linux.DeadlineGuard.Kind;

@ParameterizedClass
@EnumSource(Kind.class)
class DeadlineGuardTest {
    @Parameter
    Kind kind;

    private DeadlineGuard guard;
    private int sender;
    private Socket receiver;

    @BeforeEach
    void connect() throws Throwable {
        assumeTrue(
                kind != Kind.IO_URING || kernelOffersIoUring(), "this kernel is older than 6.0, or forbids io_uring");
        guard = DeadlineGuard.open(kind).orElseThrow();
        var server = ListeningSocket.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        receiver = new Socket(server.address().getAddress(), server.address().getPort());
        do {
            sender = Libc.accept(server.fd());
        } while (sender == -Libc.EAGAIN);
        Libc.close(server.fd());
    }

    /** Asks with none of the product's code. A kernel that allows the call finds fault with its null parameters. */
    @SuppressWarnings("restricted")
    private static boolean kernelOffersIoUring() throws Throwable {
        int ioUringSetup = 425;
        int efault = 14;
        Linker linker = Linker.nativeLinker();
        MethodHandle syscall = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1),
                Linker.Option.captureCallState("errno"));
        try (Arena arena = Arena.ofConfined()) {
            StructLayout layout = Linker.Option.captureStateLayout();
            MemorySegment state = arena.allocate(layout);
            var _ = (long) syscall.invokeExact(state, (long) ioUringSetup, 1L, 0L);
            int errno =
                    state.get(ValueLayout.JAVA_INT, layout.byteOffset(MemoryLayout.PathElement.groupElement("errno")));
            return errno == efault
                    && Integer.parseInt(System.getProperty("os.version").split("\\.", -1)[0]) >= 6;
        }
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

    /** The vector of AIO moves round a ring, of 8 places for each processor and at least 127. */
    @Test
    void soDoesOneAfterManyTimersHaveFired() {
        try (Arena arena = Arena.ofConfined()) {
            for (int i = 0; i < 1_200; i++) {
                long deadline = System.nanoTime() + 200_000;
                send(deadline, arena.allocate(1));
                DeadlineGuard.sleepUntil(deadline + 100_000);
            }
        }
        assertThat(send(inMillis(60_000), 1)).isEqualTo(1);
        long deadline = inMillis(50);
        guard.freezeAfterLastCheck(() -> DeadlineGuard.sleepUntil(deadline + 50_000_000));
        assertThat(send(deadline, 2)).isZero();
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
