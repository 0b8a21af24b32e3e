package org.tamberlane.system.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.tamberlane.system.operations.Balancer.Bidder;

/** Plays a bidder behind a balancer, and notes what reaches it. A request is known by its query. */
final class StandIn implements AutoCloseable {
    /** How long it holds a request named {@code slow}. */
    static final int SLOW_MILLIS = 500;

    final Set<String> wins = ConcurrentHashMap.newKeySet();
    final Map<String, Long> stamps = new ConcurrentHashMap<>();
    final Set<String> failingChecks = ConcurrentHashMap.newKeySet();

    /** A request named {@code due-N} gets a bid that is due in N ms. Any other gets 204. */
    private static final String DUE = "due-";

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpServer server;

    StandIn() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4000, "/", this::answer);
        server.setExecutor(threads);
        server.start();
    }

    Bidder bidder() {
        return new Bidder(server.getAddress().getPort(), server.getAddress().getPort());
    }

    static String win(Object name) {
        return "GET /win/t?" + name + " HTTP/1.1\r\nHost: a\r\n\r\n";
    }

    static String bidRequest(Object name) {
        return "POST /bid/a?" + name + " HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n{}";
    }

    static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(US_ASCII));
    }

    /** The next answer's head, or as much as came before the connection ended. */
    static String head(Socket socket) throws IOException {
        var head = new StringBuilder();
        for (int next;
                head.indexOf("\r\n\r\n") < 0 && (next = socket.getInputStream().read()) >= 0; ) {
            head.append((char) next);
        }
        return head.toString();
    }

    private void answer(HttpExchange call) throws IOException {
        try (call) {
            String path = call.getRequestURI().getPath();
            String name = String.valueOf(call.getRequestURI().getQuery());
            if (path.equals("/win/t")) {
                wins.add(name);
            } else if (path.equals("/bid/a")) {
                String stamp = call.getRequestHeaders().getFirst("Tamberlane-Received");
                stamps.put(name, Long.parseLong(stamp.replace(".", "")));
            }
            call.getRequestBody().readAllBytes();
            Thread.sleep(name.equals("slow") ? SLOW_MILLIS : 0);
            if (name.startsWith(DUE)) {
                long deadline = System.currentTimeMillis() + Long.parseLong(name.substring(DUE.length()));
                call.getResponseHeaders().set("Tamberlane-Deadline", Long.toString(deadline));
                call.sendResponseHeaders(200, 2);
                call.getResponseBody().write("{}".getBytes(US_ASCII));
            } else {
                call.sendResponseHeaders(failingChecks.contains(path) ? 503 : 204, -1);
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
