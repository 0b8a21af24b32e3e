package org.tamberlane.promisecheck.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.promisecheck.history.Dollars;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Attempt;
import org.tamberlane.promisecheck.history.History.Spend;
import org.tamberlane.promisecheck.history.History.WinLine;

/** The admin API. */
public final class Admin {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String MERGE_PATCH = "Content-Type: application/merge-patch+json";
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String token;

    public Admin(String token) {
        this.token = token;
    }

    /** Tries the nodes in turn until one acknowledges. A bare socket tells when the request had left. */
    public List<Attempt> write(List<Node> nodes, String method, String path, String type, String body)
            throws IOException, InterruptedException {
        return send(nodes, method, path, "Content-Type: " + type, body);
    }

    public List<Attempt> patch(List<Node> nodes, String campaign, String patch)
            throws IOException, InterruptedException {
        return send(nodes, "PATCH", "/v1/campaigns/" + campaign, MERGE_PATCH, patch);
    }

    /** For an edit that loosens what others are editing too. It alone may get 409. */
    public void patchUnlessOvertaken(List<Node> nodes, String campaign, String patch)
            throws IOException, InterruptedException {
        try {
            patch(nodes, campaign, patch);
        } catch (Refused refused) {
            if (refused.status != 409) {
                throw refused;
            }
        }
    }

    public void patchOnce(List<Node> nodes, String campaign, String patch, String key)
            throws IOException, InterruptedException {
        send(nodes, "PATCH", "/v1/campaigns/" + campaign, MERGE_PATCH + "\r\nIdempotency-Key: " + key, patch);
    }

    private List<Attempt> send(List<Node> nodes, String method, String path, String headers, String body)
            throws IOException, InterruptedException {
        byte[] request = String.join(
                        "\r\n",
                        method + " " + path + " HTTP/1.1",
                        "Host: localhost",
                        "Authorization: Bearer " + token,
                        headers,
                        "Content-Length: " + body.getBytes(UTF_8).length,
                        "Connection: close",
                        "",
                        body)
                .getBytes(UTF_8);
        List<Attempt> attempts = new ArrayList<>();
        String last = "";
        long giveUp = History.now() + 120 * History.SECOND;
        for (int turn = 0; History.now() < giveUp; turn++) {
            Node node = nodes.get(turn % nodes.size());
            URI url = URI.create(node.adminUrl());
            try (var socket = new Socket(url.getHost(), url.getPort())) {
                socket.getOutputStream().write(request);
                attempts.add(await(node, socket));
                last = node.name() + " " + outcome(attempts.getLast().status(), socket);
            } catch (IOException down) {
                last = node.name() + " failed: " + down.getMessage();
                Thread.sleep(20);
                continue;
            }
            int status = attempts.getLast().status();
            if (status / 100 == 2) {
                return attempts;
            }
            if (status > 0 && status != 503) {
                throw new Refused(method + " " + path + ": " + last, status);
            }
            Thread.sleep(100);
        }
        throw new IOException(method + " " + path + " was not acknowledged in 120 s; at last " + last);
    }

    /** Reads the rest of a refusal, which the node sends with its status. */
    private static String outcome(int status, Socket socket) {
        if (status <= 0) {
            return status == Attempt.DIED ? "closed the connection" : "was silent";
        }
        try {
            socket.setSoTimeout(100);
            String rest =
                    status / 100 == 2 ? "" : new String(socket.getInputStream().readAllBytes(), UTF_8);
            return "answered " + status + " " + reason(rest.substring(Math.max(0, rest.indexOf("\r\n\r\n"))));
        } catch (IOException cutShort) {
            return "answered " + status;
        }
    }

    private static String reason(String body) {
        try {
            return JSON.readTree(body).path("detail").asText(body.strip());
        } catch (IOException notJson) {
            return body.strip();
        }
    }

    /** Polls, so that a pause of this process can't make an answer look slow. */
    private static Attempt await(Node node, Socket socket) throws IOException {
        long sent = History.now();
        long lastSilent = sent;
        socket.setSoTimeout(5);
        while (lastSilent - sent < 5 * History.SECOND) {
            long before = History.now();
            try {
                if (socket.getInputStream().read() < 0) {
                    throw new IOException("closed");
                }
            } catch (SocketTimeoutException silent) {
                lastSilent = before;
                continue;
            } catch (IOException closed) {
                return new Attempt(node.name(), sent, lastSilent, History.now(), Attempt.DIED);
            }
            socket.setSoTimeout(5000);
            String rest = new String(socket.getInputStream().readNBytes(11), UTF_8);
            return new Attempt(node.name(), sent, lastSilent, History.now(), Integer.parseInt(rest.substring(8)));
        }
        return new Attempt(node.name(), sent, lastSilent, History.now(), 0);
    }

    /** Each campaign's current day. */
    public List<Spend> spend(Node node) throws IOException, InterruptedException {
        return spendAt(node, "/v1/spend");
    }

    public List<Spend> spend(Node node, String day) throws IOException, InterruptedException {
        return spendAt(node, "/v1/spend?from=" + day + "&to=" + day);
    }

    private List<Spend> spendAt(Node node, String path) throws IOException, InterruptedException {
        long asked = History.now();
        return read(node, path).stream()
                .map(line -> new Spend(
                        line.path("campaign").asText(),
                        line.path("day").asText(),
                        asked,
                        Dollars.read(line.path("budget")),
                        Dollars.read(line.path("limit")),
                        Dollars.read(line.path("charged")),
                        Dollars.read(line.path("held")),
                        Dollars.read(line.path("written_off")),
                        line.path("wins").asLong(),
                        line.has("held_long") ? Dollars.read(line.path("held_long")) : 0,
                        fees(line)))
                .toList();
    }

    /** Each correction is added to the line of its win. */
    public History.Counted counted(Node node) throws IOException, InterruptedException {
        List<JsonNode> days = read(node, "/v1/spend?group_by=day&from=2000-01-01");
        return new History.Counted(
                read(node, "/v1/events").stream()
                        .map(line -> new History.Event(
                                line.path("bid_id").asText(),
                                line.path("campaign").asText(),
                                Dollars.read(line.path("value"))))
                        .toList(),
                days.stream().mapToLong(day -> day.path("clicks").asLong()).sum(),
                days.stream().mapToLong(day -> day.path("conversions").asLong()).sum(),
                days.stream()
                        .mapToLong(day -> Dollars.read(day.path("conversion_value")))
                        .sum());
    }

    public List<WinLine> wins(Node node) throws IOException, InterruptedException {
        List<WinLine> wins = new ArrayList<>();
        Map<String, Integer> placeByBid = new HashMap<>();
        for (JsonNode line : read(node, "/v1/wins")) {
            String bid = line.path("bid_id").asText();
            boolean corrects = line.path("flags").toString().contains("correction") && placeByBid.containsKey(bid);
            if (!corrects) {
                placeByBid.put(bid, wins.size());
                wins.add(new WinLine(
                        bid,
                        line.path("request_id").asText(),
                        line.path("campaign").asText(),
                        line.path("day").asText(),
                        0,
                        0,
                        0,
                        0));
            }
            int place = placeByBid.getOrDefault(bid, 0);
            WinLine sum = wins.get(place);
            wins.set(
                    place,
                    new WinLine(
                            bid,
                            sum.request(),
                            sum.campaign(),
                            sum.day(),
                            sum.cost() + Dollars.read(line.path("cost")),
                            sum.charged() + Dollars.read(line.path("charged")),
                            sum.writtenOff() + Dollars.read(line.path("written_off")),
                            sum.repricings() + (corrects && Dollars.read(line.path("cost")) != 0 ? 1 : 0),
                            sum.fees() + fees(line)));
        }
        return wins;
    }

    private static long fees(JsonNode line) {
        return line.has("fees") ? Dollars.read(line.path("fees")) : 0;
    }

    /** The name of the first shard's leader, as this node sees it. */
    public String leader(Node node) throws IOException, InterruptedException {
        return shards(node).path(0).path("leader").asText();
    }

    JsonNode shards(Node node) throws IOException, InterruptedException {
        return read(node, "/v1/ledger/members").getFirst().path("shards");
    }

    private List<JsonNode> read(Node node, String path) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(node.adminUrl() + path))
                .header("Authorization", "Bearer " + token)
                .timeout(Duration.ofSeconds(20));
        var response = http.send(request.build(), BodyHandlers.ofByteArray());
        if (response.statusCode() != 200) {
            throw new IOException(node.name() + path + " got " + response.statusCode() + " "
                    + reason(new String(response.body(), UTF_8)));
        }
        return JSON.readerFor(JsonNode.class)
                .<JsonNode>readValues(response.body())
                .readAll();
    }

    private static final class Refused extends IOException {
        private final int status;

        Refused(String message, int status) {
            super(message);
            this.status = status;
        }
    }
}
