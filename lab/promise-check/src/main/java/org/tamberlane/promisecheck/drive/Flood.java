package org.tamberlane.promisecheck.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.FloodWin;

/** Collects many bids of one campaign, and then sends all their wins at once, each only once. */
final class Flood {
    private static final int CONNECTIONS = 400;
    private static final int WINS_PER_CONNECTION = 500;
    private final List<UnsentWin> wins = new ArrayList<>();
    private final CountDownLatch unanswered = new CountDownLatch(CONNECTIONS);
    private final List<Node> bidders;
    private final History history;
    private final Tasks tasks;

    Flood(List<Node> bidders, History history, Tasks tasks) {
        this.bidders = bidders;
        this.history = history;
        this.tasks = tasks;
    }

    void collectBids() throws IOException, InterruptedException {
        wins.addAll(UnsentWin.collect(bidders, CONNECTIONS * WINS_PER_CONNECTION));
    }

    void sendWins() {
        for (int i = 0; i < CONNECTIONS; i++) {
            URI url = bidders.get(i % bidders.size()).bidUrl("default");
            List<UnsentWin> share = wins.subList(i * WINS_PER_CONNECTION, (i + 1) * WINS_PER_CONNECTION);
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

    private void pipeline(URI url, List<UnsentWin> share) throws IOException {
        try (var socket = new Socket(url.getHost(), url.getPort())) {
            socket.setSoTimeout(60_000);
            long sent = History.now();
            socket.getOutputStream()
                    .write(share.stream()
                            .map(UnsentWin::request)
                            .collect(Collectors.joining())
                            .getBytes(ISO_8859_1));
            var answers = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            for (UnsentWin win : share) {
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
