package org.tamberlane.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.pkitesting.CertificateBuilder;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.http.linux.Libc;

@ParameterizedClass
@CsvSource("true, false")
@Timeout(60)
class HandshakeCrowdTest extends ListenerRig {
    /** Their signatures take seconds in all. */
    private static final int CROWD = 1_500;

    @Test
    void theNewestHelloIsAnsweredFirstAndNoneWhoseClientHasLeft() throws Exception {
        listener.close();
        keys = CertificateBuilder.Algorithm.rsa3072;
        listener = start(Duration.ofMinutes(1));
        byte[] hello = hello();
        List<Socket> crowd = new ArrayList<>();
        for (int i = 0; i < CROWD; i++) {
            crowd.add(connectTcp());
            clients.add(new RawClient(crowd.getLast()));
        }
        for (Socket socket : crowd) {
            socket.getOutputStream().write(hello);
        }

        assertThat(crowd.removeLast().getInputStream().read()).isPositive();
        for (Socket socket : crowd) {
            socket.shutdownOutput();
        }
        int unanswered = 0;
        for (Socket socket : crowd) {
            unanswered += hasAnswer(socket) ? 0 : 1;
        }
        assertThat(unanswered).isPositive();
        assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        await(() -> listener.connections() == 2);
    }

    /** A thread that gives way gets a tenth of a full processor, and a browser whose win waits for it never retries. */
    @Test
    void hellosThatHaveWaitedAreAnsweredAtTheWorkersPriority() throws Exception {
        listener.close();
        keys = CertificateBuilder.Algorithm.rsa4096;
        listener = start(Duration.ofMinutes(1));
        byte[] hello = hello();
        List<Socket> crowd = new ArrayList<>();
        for (int i = 0; i < CROWD; i++) {
            crowd.add(connectTcp());
            clients.add(new RawClient(crowd.getLast()));
            crowd.getLast().getOutputStream().write(hello);
        }
        int usual = Task.of(Path.of("/proc/thread-self")).nice;

        await(() -> handshakeThreads().anyMatch(each -> each.nice == usual && each.ticks >= 10));
        for (Socket socket : crowd) {
            socket.close();
        }
        await(() -> handshakeThreads().anyMatch(each -> each.nice > usual));
        assertThat(listener.unfinishedHandshakes()).isBetween(1L, (long) CROWD);
        assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
    }

    @Test
    void unfinishedHellosAreFewAndCloseNoHandshakeThatIsUnderWay() throws Exception {
        Socket underWay = connectTcp();
        clients.add(new RawClient(underWay));
        underWay.getOutputStream().write(hello());
        assertThat(underWay.getInputStream().read()).isPositive();
        long startNanos = System.nanoTime();
        for (int i = 0; i < CROWD; i++) {
            clients.add(new RawClient(connectTcp()).send("\26\3\1\77\0" + "\1".repeat(1_000)));
        }

        assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        await(() -> listener.connections() <= 1_024 + 1);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .as("sooner than handshakes time out")
                .isLessThan(Duration.ofSeconds(10));
        underWay.setSoTimeout(200);
        assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(underWay.getInputStream()::readAllBytes);
    }

    @Test
    void aCrowdThatStallsAfterWholeHellosIsAnsweredWithoutWaitingForPlaces() throws Exception {
        long startNanos = System.nanoTime();
        byte[] hello = hello();
        for (int i = 0; i < CROWD; i++) {
            Socket socket = connectTcp();
            clients.add(new RawClient(socket));
            socket.getOutputStream().write(hello);
            assertThat(socket.getInputStream().read()).isPositive();
        }
        assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        // On a very slow machine the first ones time out.
        if (System.nanoTime() - startNanos < Duration.ofSeconds(9).toNanos()) {
            assertThat(listener.connections()).isEqualTo(CROWD + 1);
        }
    }

    @Test
    void handshakesThatSendMoreAfterOurReplyAreFew() throws Exception {
        byte[] hello = hello();
        for (int i = 0; i < 700; i++) {
            Socket socket = connectTcp();
            socket.getOutputStream().write(hello);
            assertThat(socket.getInputStream().read()).isPositive();
            clients.add(new RawClient(socket).send("\27\3\3\77\0" + "\1".repeat(1_000)));
        }
        long sentNanos = System.nanoTime();
        await(() -> listener.connections() <= 512);
        assertThat(Duration.ofNanos(System.nanoTime() - sentNanos))
                .as("sooner than handshakes time out")
                .isLessThan(Duration.ofSeconds(5));
    }

    @Test
    void theTableOfFilesNeedNotGrowWhenACrowdConnects() throws IOException {
        String size = Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*FDSize:\\s*(\\d+).*", "$1");
        assertThat(Long.parseLong(size)).isGreaterThanOrEqualTo(Math.min(maxConnections, Libc.fileLimit()));
    }

    private record Task(String name, long ticks, int nice) {
        static Task of(Path folder) {
            try {
                String[] parts = Files.readString(folder.resolve("stat")).split("[()]", -1);
                String[] fields = parts[parts.length - 1].split(" ", -1);
                return new Task(parts[1], Long.parseLong(fields[12]), Integer.parseInt(fields[17]));
            } catch (IOException ended) {
                return new Task("", 0, 0);
            }
        }
    }

    private static Stream<Task> handshakeThreads() {
        return Stream.of(new File("/proc/self/task").listFiles())
                .map(folder -> Task.of(folder.toPath()))
                .filter(task -> task.name.equals("http-handshake"));
    }

    private static boolean hasAnswer(Socket socket) throws IOException {
        try {
            return socket.getInputStream().read() >= 0;
        } catch (SocketException reset) {
            return false;
        }
    }

    private static byte[] hello() throws Exception {
        SSLEngine client = SSLContext.getDefault().createSSLEngine();
        client.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
        client.wrap(ByteBuffer.allocate(0), hello);
        return Arrays.copyOf(hello.array(), hello.position());
    }
}
