package org.tamberlane.promisecheck.drive;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Event;
import org.tamberlane.promisecheck.history.History.Visit;

/** Clicks on ads and converts throughout a run, at any bidder. Each bid's first conversion is sent once, and its second twice. */
record Visitors(List<Node> bidders, History history, Tasks tasks, HttpClient http) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final long GAP = History.SECOND / 20;
    private static final long CENT = 10_000_000;

    static void start(List<Node> bidders, History history, Tasks tasks, SplittableRandom random) {
        var visitors = new Visitors(
                bidders,
                history,
                tasks,
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
        tasks.start(() -> {
            while (tasks.sleep(GAP)) {
                SplittableRandom own = random.split();
                tasks.start(() -> visitors.visit(own));
            }
        });
    }

    private void visit(RandomGenerator random) throws IOException, InterruptedException {
        String campaign = History.VISITED + random.nextInt(Campaigns.NEW_PER_FAULT);
        String request =
                "{\"id\":\"visit\",\"tmax\":500,\"imp\":[{\"id\":\"1\",\"banner\":{\"w\":300,\"h\":250}}],\"site\":{\"domain\":\"%s.example\"}}"
                        .formatted(campaign);
        Optional<HttpResponse<String>> answer =
                send(HttpRequest.newBuilder(anyBidder(random)).POST(BodyPublishers.ofString(request)));
        JsonNode bid = JSON.readTree(answer.map(HttpResponse::body).orElse("")).at("/seatbid/0/bid/0");
        if (bid.isMissingNode()) {
            return;
        }
        String id = bid.path("id").asText();
        Optional<String> page = report(
                        new Event(id, campaign, 0),
                        URI.create(bid.path("adm").asText()).getPath(),
                        random)
                .flatMap(redirect -> redirect.headers().firstValue("Location"));
        for (int cents = 1; page.isPresent() && cents <= 3; cents++) {
            // Long enough for a fault to begin between a bid and its conversion.
            tasks.sleep(random.nextLong(5 * History.SECOND));
            int ref = Math.min(cents, 2);
            String path = "/conversion" + URI.create(page.get()).getPath() + "?ref=" + ref + "&value=0.0" + ref;
            var _ = report(new Event(id, campaign, ref * CENT), path, random);
        }
    }

    private Optional<HttpResponse<String>> report(Event event, String path, RandomGenerator random)
            throws InterruptedException {
        Optional<HttpResponse<String>> answer =
                send(HttpRequest.newBuilder(anyBidder(random).resolve(path)));
        history.visits()
                .add(new Visit(event, answer.map(HttpResponse::statusCode).orElse(0)));
        return answer;
    }

    private URI anyBidder(RandomGenerator random) {
        return bidders.get(random.nextInt(bidders.size())).bidUrl("default");
    }

    private Optional<HttpResponse<String>> send(HttpRequest.Builder request) throws InterruptedException {
        try {
            return Optional.of(http.send(request.timeout(Duration.ofSeconds(10)).build(), BodyHandlers.ofString()));
        } catch (IOException down) {
            return Optional.empty();
        }
    }
}
