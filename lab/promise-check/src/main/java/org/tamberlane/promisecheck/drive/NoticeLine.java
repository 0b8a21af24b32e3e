package org.tamberlane.promisecheck.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.Notice;

/** A bounded pool of connections to one bidder. The JDK's client has no bound, and repeats requests unasked. */
final class NoticeLine {
    private static final int PATIENCE_MILLIS = 4000;
    private final ConcurrentLinkedDeque<Socket> idle = new ConcurrentLinkedDeque<>();
    private final Semaphore room = new Semaphore(800);
    private final String region;
    private final InetSocketAddress address;

    NoticeLine(Node bidder) {
        URI url = bidder.bidUrl("default");
        region = bidder.region();
        address = new InetSocketAddress(url.getHost(), url.getPort());
    }

    /** Sends the URL's path and query to this bidder, whichever it names. */
    Notice send(String request, Kind kind, long cost, String url) throws IOException, InterruptedException {
        String text = request(cost % 2 == 0 ? "GET" : "POST", url);
        room.acquire();
        try {
            long sent = History.now();
            int status = exchange(text);
            return new Notice(
                    request, kind, cost, !url.matches(".*price=(%24.*|;.*)?"), region, sent, History.now(), status);
        } finally {
            room.release();
        }
    }

    String region() {
        return region;
    }

    /** Pipelines repeats of a notice, and reads their answers without recording them. */
    void repeat(String url, int times) {
        try (var socket = new Socket()) {
            socket.connect(address, PATIENCE_MILLIS);
            socket.setSoTimeout(PATIENCE_MILLIS);
            String last = request("GET", url).replace("Host:", "Connection: close\r\nHost:");
            socket.getOutputStream().write((request("GET", url).repeat(times - 1) + last).getBytes(ISO_8859_1));
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException overloaded) {
            // The repeats only make work for the bidder.
        }
    }

    static String request(String method, String url) {
        URI given = URI.create(url);
        return method + " " + given.getRawPath() + "?" + given.getRawQuery()
                + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
    }

    private int exchange(String text) throws IOException {
        Socket pooled = idle.pollFirst();
        Socket socket = pooled == null ? new Socket() : pooled;
        try {
            if (pooled == null) {
                socket.connect(address, PATIENCE_MILLIS);
                socket.setSoTimeout(PATIENCE_MILLIS);
            }
            socket.getOutputStream().write(text.getBytes(ISO_8859_1));
            var head = new StringBuilder();
            byte[] bytes = new byte[512];
            while (head.indexOf("\r\n\r\n") < 0) {
                int count = socket.getInputStream().read(bytes);
                if (count < 0) {
                    throw new IOException("closed");
                }
                head.append(new String(bytes, 0, count, ISO_8859_1));
            }
            if (head.indexOf("\r\nConnection: close\r\n") < 0) {
                idle.addFirst(socket);
            } else {
                socket.close();
            }
            return Integer.parseInt(head.substring(9, 12));
        } catch (IOException unanswered) {
            for (Socket stale = socket; stale != null; stale = idle.pollFirst()) {
                stale.close();
            }
            return 0;
        }
    }
}
