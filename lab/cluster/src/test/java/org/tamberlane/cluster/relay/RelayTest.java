package org.tamberlane.cluster.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RelayTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private static final Cut OUTWARD = new Cut("east", "west");
    private static final Cut HOMEWARD = new Cut("west", "east");

    private ServerSocket target;
    private Relay relay;
    private int port;

    @BeforeEach
    void start() throws IOException {
        target = new ServerSocket(0, 5, LOOPBACK);
        try (ServerSocket free = new ServerSocket(0, 5, LOOPBACK)) {
            port = free.getLocalPort();
        }
        relay = new Relay(List.of(new Route("east", "west", port, target.getLocalPort(), 100)));
    }

    @AfterEach
    void stop() throws IOException {
        relay.close();
        target.close();
    }

    @Test
    void countsTheBytesOfBothDirections() throws IOException {
        try (Socket client = new Socket(LOOPBACK, port);
                Socket server = target.accept()) {
            client.getOutputStream().write(new byte[300]);
            server.getOutputStream().write(server.getInputStream().readNBytes(300), 0, 20);
            client.getInputStream().readNBytes(20);

            assertThat(relay.traffic()).isEqualTo(Map.of(port, 320L));
        }
    }

    @Test
    void aRoundTripTakesNoLessThanTheRoutes() throws IOException {
        try (Socket client = new Socket(LOOPBACK, port);
                Socket server = target.accept()) {
            long startNanos = System.nanoTime();
            client.getOutputStream().write(7);
            server.getOutputStream().write(server.getInputStream().read());

            assertThat(client.getInputStream().read()).isEqualTo(7);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
        }
    }

    @Test
    void passesAStreamLongerThanItsWindowAndThenItsEnd() throws Exception {
        byte[] sent = new byte[40 << 20];
        new Random(1).nextBytes(sent);
        FutureTask<Void> sending = new FutureTask<>(() -> {
            try (Socket client = new Socket(LOOPBACK, port)) {
                client.getOutputStream().write(sent);
            }
            return null;
        });
        Thread.startVirtualThread(sending);

        try (Socket server = target.accept()) {
            assertThat(Arrays.mismatch(server.getInputStream().readAllBytes(), sent))
                    .isEqualTo(-1);
        }
        sending.get();
    }

    @Test
    void aCutHidesBytesAndClosesUntilItHeals() throws IOException {
        try (Socket client = new Socket(LOOPBACK, port);
                Socket server = target.accept()) {
            relay.setCuts(Set.of(OUTWARD, HOMEWARD));
            server.getOutputStream().write(7);
            server.close();
            client.setSoTimeout(500);
            assertThatThrownBy(client.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

            relay.setCuts(Set.of(new Cut("north", "east")));
            client.setSoTimeout(0);
            assertThat(client.getInputStream().readAllBytes()).containsExactly(7);
        }
    }

    @Test
    void aOneWayCutPassesTheOtherWayUntilTheWindowIsFull() throws IOException {
        try (Socket client = new Socket(LOOPBACK, port);
                Socket server = target.accept()) {
            relay.setCuts(Set.of(HOMEWARD));
            server.getOutputStream().write(7);
            client.getOutputStream().write(8);
            assertThat(server.getInputStream().read()).isEqualTo(8);
            client.setSoTimeout(500);
            assertThatThrownBy(client.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

            client.getOutputStream().write(new byte[1 << 20]);
            server.setSoTimeout(500);
            assertThatThrownBy(() -> server.getInputStream().readNBytes(1 << 20))
                    .isInstanceOf(SocketTimeoutException.class);

            relay.setCuts(Set.of());
            client.setSoTimeout(0);
            assertThat(client.getInputStream().read()).isEqualTo(7);
        }
    }

    @Test
    void aCutHoldsBackNewConnections() throws IOException {
        relay.setCuts(Set.of(HOMEWARD));
        try (Socket client = new Socket(LOOPBACK, port)) {
            client.getOutputStream().write(7);
            target.setSoTimeout(500);
            assertThatThrownBy(target::accept).isInstanceOf(SocketTimeoutException.class);

            relay.setCuts(Set.of());
            target.setSoTimeout(0);
            try (Socket server = target.accept()) {
                assertThat(server.getInputStream().read()).isEqualTo(7);
            }
        }
    }

    @Test
    void endsTheConnectionWhenNothingListens() throws IOException {
        target.close();
        try (Socket client = new Socket(LOOPBACK, port)) {
            assertThat(client.getInputStream().read()).isEqualTo(-1);
        }
    }
}
