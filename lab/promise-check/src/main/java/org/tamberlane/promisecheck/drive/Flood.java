package org.tamberlane.promisecheck.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.Dollars;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.FloodWin;

/** Collects many bids of one campaign, and then sends all their wins at once, each only once. */
final class Flood {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int CONNECTIONS = 400;
    private static final int WINS_PER_CONNECTION = 500;
    private static final String IMPS = IntStream.range(0, 30)
            .mapToObj("{\"id\":\"%d\",\"banner\":{\"w\":300,\"h\":250}}"::formatted)
            .collect(Collectors.joining(","));
    private final List<Unsent> wins = new ArrayList<>();
    private final CountDownLatch unanswered = new CountDownLatch(CONNECTIONS);
    private final List<Node> bidders;
    private final History history;
    private final Tasks tasks;

    private record Unsent(String bid, long cost, String request) {}

    Flood(List<Node> bidders, History history, Tasks tasks) {
        this.bidders = bidders;
        this.history = history;
        this.tasks = tasks;
    }

    void collectBids() throws IOException, InterruptedException {
        long giveUp = History.now() + 40 * History.SECOND;
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            for (int i = 0; wins.size() < CONNECTIONS * WINS_PER_CONNECTION; i++) {
                if (History.now() > giveUp) {
                    throw new IOException("only " + wins.size() + " bids for the flood came in 40 s");
                }
                String body = "{\"id\":\"flood-%d\",\"tmax\":500,\"imp\":[%s],\"site\":{\"domain\":\"%s.example\"}}"
                        .formatted(i, IMPS, History.FLOODED);
                var request = HttpRequest.newBuilder(
                                bidders.get(i % bidders.size()).bidUrl("default"))
                        .timeout(Duration.ofSeconds(10))
                        .POST(BodyPublishers.ofString(body));
                String answer =
                        http.send(request.build(), BodyHandlers.ofString()).body();
                for (JsonNode bid : JSON.readTree(answer).at("/seatbid/0/bid")) {
                    long cost = Dollars.costOfCpm(bid.path("price"));
                    String url = bid.path("burl").asText().replace("${AUCTION_PRICE}", Dollars.cpmOfCost(cost));
                    wins.add(new Unsent(bid.path("id").asText(), cost, NoticeLine.request("GET", url)));
                }
            }
        }
    }

    void sendWins() {
        for (int i = 0; i < CONNECTIONS; i++) {
            URI url = bidders.get(i % bidders.size()).bidUrl("default");
            List<Unsent> share = wins.subList(i * WINS_PER_CONNECTION, (i + 1) * WINS_PER_CONNECTION);
            tasks.start(() -> {
                try {
                    pipeline(url, share);
                } finally {
                    unanswered.countDown();
                }
            });
        }
    }

    /** Also returns if the connections have failed. */
    void awaitHalfOfTheAnswers() throws InterruptedException {
        while (history.floodWins().size() < wins.size() / 2 && unanswered.getCount() > 0) {
            Thread.sleep(100);
        }
    }

    void awaitAnswers() throws InterruptedException {
        unanswered.await();
    }

    private void pipeline(URI url, List<Unsent> share) throws IOException {
        try (var socket = new Socket(url.getHost(), url.getPort())) {
            socket.setSoTimeout(60_000);
            long sent = History.now();
            socket.getOutputStream()
                    .write(share.stream()
                            .map(Unsent::request)
                            .collect(Collectors.joining())
                            .getBytes(ISO_8859_1));
            var answers = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            for (Unsent win : share) {
                int status = nextStatus(answers);
                history.floodWins().add(new FloodWin(win.bid(), win.cost(), sent, History.now(), status));
            }
        }
    }

    /** 0 once the bidder has closed the connection. */
    private static int nextStatus(BufferedReader answers) throws IOException {
        for (String line = answers.readLine(); line != null; line = answers.readLine()) {
            if (line.startsWith("HTTP/1.1 ")) {
                return Integer.parseInt(line.substring(9, 12));
            }
        }
        return 0;
    }
}
