package org.tamberlane.http.socket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.pkitesting.CertificateBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tamberlane.http.linux.Libc;
import org.tamberlane.http.linux.ListeningSocket;
import org.tamberlane.http.tls.Records;
import org.tamberlane.http.tls.TlsServer;

@Timeout(60)
class ClientSocketTest {
    private static final byte[] BID = new byte[100_000];
    private static final byte[] FILLER = new byte[20_000];
    private static final byte[] NO_BID = new byte[27];

    /** The deadlines rise by steps that are shorter than the encryption takes, so some fall inside it. */
    @Test
    void aDeadlineThatPassesDuringEncryptionLeavesTheSessionWhole() throws Exception {
        TlsServer tls = tlsServer();
        var server = ListeningSocket.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        try (var thread = new SocketThread();
                Socket client = trustingSockets()
                        .createSocket(
                                server.address().getAddress(), server.address().getPort())) {
            client.setReceiveBufferSize(2 * BID.length);
            assertThat(thread.openGuard(false)).isPresent();
            var heard = new FutureTask<>(() -> client.getInputStream().readAllBytes().length);
            Thread.ofPlatform().daemon().start(heard);
            ClientSocket socket = accept(server, tls, thread);

            int sentBytes = 0;
            for (int micros = 1; micros <= 200; micros++) {
                // These widen the client's window, without which the bid would be refused before its encryption.
                while (socket.sendDelayNanos(BID.length) == SendWindow.NEVER) {
                    socket.send(FILLER, 0, FILLER.length);
                    socket.sendUnsent();
                    sentBytes += FILLER.length;
                    Thread.sleep(1);
                }
                if (socket.sendBefore(System.nanoTime() + 1_000L * micros, BID, 0, BID.length)) {
                    sentBytes += BID.length;
                } else {
                    socket.send(NO_BID, 0, NO_BID.length);
                    sentBytes += NO_BID.length;
                }
            }
            while (socket.unsentBytes() > 0) {
                socket.sendUnsent();
            }
            socket.endOutput();
            assertThat(heard.get()).isEqualTo(sentBytes);
            Libc.close(socket.fd);
        } finally {
            Libc.close(server.fd());
        }
    }

    @Test
    void theTicketThatGoesWithTheFirstAnswerCountsAgainstTheClientsWindow() throws Exception {
        TlsServer tls = tlsServer();
        var server = ListeningSocket.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        try (var thread = new SocketThread();
                var client = (SSLSocket) trustingSockets().createSocket()) {
            client.setReceiveBufferSize(8192);
            client.connect(server.address());
            assertThat(thread.openGuard(false)).isPresent();
            var handshake = new FutureTask<>(() -> {
                client.startHandshake();
                return true;
            });
            Thread.ofPlatform().daemon().start(handshake);
            ClientSocket socket = accept(server, tls, thread);
            assertThat(handshake.get()).isTrue();

            int fitting = BID.length;
            while (socket.sendDelayNanos(fitting) == SendWindow.NEVER) {
                fitting -= 10;
            }
            assertThat(socket.sendBefore(System.nanoTime() + TimeUnit.MINUTES.toNanos(1), BID, 0, fitting))
                    .isFalse();
            socket.send(NO_BID, 0, NO_BID.length);
            socket.endOutput();
            assertThat(client.getInputStream().readAllBytes()).isEqualTo(NO_BID);
            Libc.close(socket.fd);
        } finally {
            Libc.close(server.fd());
        }
    }

    private static TlsServer tlsServer() throws Exception {
        var certificate = new CertificateBuilder()
                .subject("CN=localhost")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        return new TlsServer(
                certificate.getCertificatePathList(), certificate.getKeyPair().getPrivate());
    }

    private static SSLSocketFactory trustingSockets() throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        return context.getSocketFactory();
    }

    private static ClientSocket accept(ListeningSocket server, TlsServer tls, SocketThread thread) throws Exception {
        int fd;
        while ((fd = Libc.accept(server.fd())) == -Libc.EAGAIN) {
            Thread.sleep(1);
        }
        var socket = new ClientSocket(fd, new OpenSockets(), new Records(tls), thread, System.nanoTime());
        var input = new byte[ClientSocket.MOST_RECEIVED_BYTES];
        while (socket.isInHandshake()) {
            socket.receive(input, 0, ClientSocket.MOST_READ_BYTES);
            Thread.sleep(1);
        }
        return socket;
    }
}
