package org.tamberlane.http.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class AcceptorTest {
    private static final int CLIENTS = 40;

    private final BlockingQueue<Long> arrivals = new LinkedBlockingQueue<>();
    private Acceptor acceptor;

    @Test
    void everyRequestInALongAcceptQueueKeepsItsAge() throws Exception {
        acceptor =
                new Acceptor(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, () -> 100, this::date);
        Thread.sleep(10);
        long emptyNanos = System.nanoTime();
        acceptor.look(emptyNanos);
        List<Socket> clients = new ArrayList<>();
        while (clients.size() < CLIENTS) {
            clients.add(new Socket(
                    acceptor.address().getAddress(), acceptor.address().getPort()));
            clients.getLast().getOutputStream().write(1);
        }
        Thread.sleep(50);
        acceptor.look(System.nanoTime());

        Thread accepting = Thread.ofPlatform().start(acceptor::run);
        try {
            for (Socket client : clients) {
                assertThat(arrivals.take()).isEqualTo(emptyNanos);
                client.close();
            }
        } finally {
            acceptor.stop();
            accepting.join();
        }
    }

    /** A worker goes on looking at the queue meanwhile. */
    private void date(ClientSocket socket) {
        acceptor.look(System.nanoTime());
        while (socket.receive(new byte[1], 0, 1) == 0) {
            Thread.onSpinWait();
        }
        arrivals.add(socket.arrivalNanos());
        socket.close();
    }
}
