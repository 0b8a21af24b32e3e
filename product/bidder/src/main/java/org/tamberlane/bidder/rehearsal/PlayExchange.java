package org.tamberlane.bidder.rehearsal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Sends bid requests on several connections at once, and a win or loss notice for each bid on one more. */
final class PlayExchange implements AutoCloseable {
    static final int CONNECTIONS = 80;

    private final List<SocketChannel> connections = new ArrayList<>();
    private final SocketChannel notices;
    private final ByteBuffer answer = ByteBuffer.allocate(16 * 1024);
    private ByteBuffer unsentNotices = ByteBuffer.allocate(0);
    private int bids;

    PlayExchange(InetSocketAddress bidder) throws IOException {
        notices = SocketChannel.open(bidder);
        notices.configureBlocking(false);
        while (connections.size() < CONNECTIONS) {
            connections.add(SocketChannel.open(bidder));
        }
    }

    /** How many requests have got a bid. */
    int bids() {
        return bids;
    }

    /** Sends a request on each of the first {@code count} connections, and waits for the answers. */
    void playRound(int count, Supplier<byte[]> requests) throws IOException {
        List<SocketChannel> busy = connections.subList(0, count);
        for (SocketChannel connection : busy) {
            connection.write(ByteBuffer.wrap(requests.get()));
        }
        var newNotices = new StringBuilder();
        for (SocketChannel connection : busy) {
            // Each answer is one small write, so one read takes it.
            connection.read(answer.clear());
            addNotice(new String(answer.array(), 0, answer.position(), ISO_8859_1), newNotices);
        }
        if (!unsentNotices.hasRemaining()) {
            unsentNotices = ByteBuffer.wrap(newNotices.toString().getBytes(ISO_8859_1));
        }
        notices.write(unsentNotices);
        notices.read(answer.clear());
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
        for (SocketChannel connection : connections) {
            connection.close();
        }
    }
}
