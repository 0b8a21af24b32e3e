package org.tamberlane.promisecheck.drive;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.Dollars;
import org.tamberlane.promisecheck.history.History;

/** A bid that was asked for outside the timed load, with the notice of its win at the full price. */
record UnsentWin(String bid, long cost, String url) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String IMPS = IntStream.range(0, 30)
            .mapToObj("{\"id\":\"%d\",\"banner\":{\"w\":300,\"h\":250}}"::formatted)
            .collect(Collectors.joining(","));

    String request() {
        return NoticeLine.request("GET", url);
    }

    /** Asks these bidders in turn, until it has at least that many. */
    static List<UnsentWin> collect(List<Node> bidders, int count) throws IOException, InterruptedException {
        List<UnsentWin> wins = new ArrayList<>();
        long giveUp = History.now() + 40 * History.SECOND;
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            for (int i = 0; wins.size() < count; i++) {
                if (History.now() > giveUp) {
                    throw new IOException("only " + wins.size() + " of " + count + " bids came in 40 s");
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
                    wins.add(new UnsentWin(bid.path("id").asText(), cost, url));
                }
            }
        }
        return wins;
    }
}
