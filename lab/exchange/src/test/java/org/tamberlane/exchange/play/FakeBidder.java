package org.tamberlane.exchange.play;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.record.Bidder;

/** Bids $2 on the first slot of every request, under the request's id, and lists the notices that it gets. */
final class FakeBidder implements AutoCloseable {
    final List<String> notices = new CopyOnWriteArrayList<>();

    /** The port that each request came from, by its id. */
    final Map<String, Integer> callers = new ConcurrentHashMap<>();

    volatile int noticeStatus = 204;
    volatile long bidDelayMillis;

    private final String region;
    private final HttpServer server;

    FakeBidder(String region) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        this.region = region;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 512);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/bid", this::bid);
        server.createContext("/", call -> {
            notices.add(call.getRequestURI().toString());
            call.sendResponseHeaders(noticeStatus, -1);
            call.close();
        });
        server.start();
    }

    Target target() {
        return new Target(
                new Bidder(region + "-1", region),
                server.getAddress(),
                null,
                Map.of("default", "/bid/default", "final-losses", "/bid/final-losses"));
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void bid(HttpExchange call) throws IOException {
        String id = Json.MAPPER
                .readTree(call.getRequestBody().readAllBytes())
                .path("id")
                .asText();
        callers.put(id, call.getRemoteAddress().getPort());
        String lurl = call.getRequestURI().getPath().endsWith("final-losses")
                ? ",\"lurl\":\"http://h/loss/" + id + "?reason=${AUCTION_LOSS}\""
                : "";
        byte[] body = """
                {"id":"%1$s","seatbid":[{"bid":[{"id":"%1$s","impid":"1","price":2,"cid":"c","crid":"k","adm":"<a>",\
                "adomain":["a.example"],"mtype":1,"exp":9,"burl":"http://h/win/%1$s?price=${AUCTION_PRICE}"%2$s}]}]}""".formatted(id, lurl).getBytes(UTF_8);
        try (call) {
            Thread.sleep(bidDelayMillis);
            call.sendResponseHeaders(200, body.length);
            call.getResponseBody().write(body);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
