package org.tamberlane.bidder.rehearsal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Sends bid requests on several connections at once, and a win or loss notice for each bid on one more. */
final class PlayExchange implements AutoCloseable {
    static final int CONNECTIONS = 80;

    private final List<PlayConnection> connections = new ArrayList<>();
    private final PlayConnection notices;
    private int bids;

    PlayExchange(InetSocketAddress bidder, Supplier<@Nullable SSLEngine> tls) throws IOException {
        notices = new PlayConnection(bidder, tls.get());
        notices.stopBlocking();
        while (connections.size() < CONNECTIONS) {
            connections.add(new PlayConnection(bidder, tls.get()));
        }
    }

    /** How many requests have got a bid. */
    int bids() {
        return bids;
    }

    /** Sends a request on each of the first {@code count} connections, and waits for the answers. */
    void playRound(int count, Supplier<byte[]> requests) throws IOException {
        List<PlayConnection> busy = connections.subList(0, count);
        for (PlayConnection connection : busy) {
            connection.send(requests.get());
        }
        var newNotices = new StringBuilder();
        for (PlayConnection connection : busy) {
            addNotice(connection.receive(), newNotices);
        }
        notices.send(newNotices.toString().getBytes(ISO_8859_1));
        var _ = notices.receive();
    }

    private void addNotice(String response, StringBuilder out) {
        int win = response.indexOf("/win/");
        if (win < 0) {
            return;
        }
        int loss = ++bids % 4 == 0 ? -1 : response.indexOf("/loss/");
        int from = loss < 0 ? win : loss;
        out.append("GET ").append(response, from, response.indexOf('=', from) + 1);
        out.append(loss < 0 ? "0.85" : "102").append(" HTTP/1.1\r\nHost: localhost\r\n\r\n");
    }

    @Override
    public void close() throws IOException {
        notices.close();
        for (PlayConnection connection : connections) {
            connection.close();
        }
    }
}
