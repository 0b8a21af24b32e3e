package org.tamberlane.promisecheck.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.LeftWin;

/** Connections that each pipeline some wins, with or without bid requests between them, and leave without reading. */
final class Senders implements AutoCloseable {
    private static final int LINES_OF_EACH_KIND = 4;
    private static final String NO_BID = "{\"id\":\"1\",\"imp\":[{\"id\":\"1\",\"banner\":{\"w\":1,\"h\":1}}]}";

    /** A close may discard what has not left, so those wins must fit in one segment. Over TLS, the first two send {@code close_notify}. */
    private enum Ending {
        HALF_CLOSE(100),
        CLOSE(20),
        RESET(20);

        final int wins;

        Ending(int wins) {
            this.wins = wins;
        }
    }

    private static final class Line {
        final Socket tcp = new Socket();
        final Ending ending;
        final boolean amongBids;
        final List<UnsentWin> wins;
        Socket socket = tcp;

        Line(Ending ending, boolean amongBids, Iterator<UnsentWin> unsent) {
            this.ending = ending;
            this.amongBids = amongBids;
            wins = Stream.generate(unsent::next).limit(ending.wins).toList();
        }
    }

    private final List<Line> lines = new ArrayList<>();
    private final URI bidUrl;
    private final History history;

    /** Gets its bids from the {@code bidders}, and will send their wins to the {@code taker}. */
    Senders(List<Node> bidders, Node taker, History history) throws IOException, InterruptedException {
        this.history = history;
        bidUrl = taker.bidUrl("default");
        int count = 2
                * LINES_OF_EACH_KIND
                * Stream.of(Ending.values()).mapToInt(ending -> ending.wins).sum();
        Iterator<UnsentWin> unsent = UnsentWin.collect(bidders, count).iterator();
        for (int i = 0; i < 2 * LINES_OF_EACH_KIND; i++) {
            for (Ending ending : Ending.values()) {
                lines.add(new Line(ending, i % 2 == 0, unsent));
            }
        }
    }

    /** Without this, each line connects just before it sends. */
    void shakeHands(SSLSocketFactory tls) throws IOException {
        for (Line line : lines) {
            connect(line);
            var secure = (SSLSocket) tls.createSocket(line.tcp, bidUrl.getHost(), bidUrl.getPort(), true);
            secure.startHandshake();
            secure.setSoTimeout(0); // With a timeout, its close would wait for the bidder.
            line.socket = secure;
        }
    }

    /** One of the wins that will be sent, so that a repeat of it adds nothing to the record. */
    UnsentWin anyWin() {
        return lines.getFirst().wins.getFirst();
    }

    void sendAndLeave(String during) throws IOException {
        String bidRequest = "POST %s?%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(bidUrl.getRawPath(), bidUrl.getRawQuery(), NO_BID.length(), NO_BID);
        for (Line line : lines) {
            connect(line);
            String text = line.wins.stream()
                    .map(UnsentWin::request)
                    .collect(Collectors.joining(line.amongBids ? bidRequest : ""));
            line.socket.getOutputStream().write(text.getBytes(ISO_8859_1));
            switch (line.ending) {
                case HALF_CLOSE -> line.socket.shutdownOutput();
                case CLOSE -> line.socket.close();
                case RESET -> {
                    line.tcp.setSoLinger(true, 0);
                    line.tcp.close();
                }
            }
            String how = during + ", " + line.ending + (line.amongBids ? ", among bid requests" : "");
            line.wins.forEach(win -> history.leftWins().add(new LeftWin(win.bid(), win.cost(), how)));
        }
    }

    private void connect(Line line) throws IOException {
        if (!line.tcp.isConnected()) {
            line.tcp.setTcpNoDelay(true);
            line.tcp.setSoTimeout(10_000);
            line.tcp.connect(new InetSocketAddress(bidUrl.getHost(), bidUrl.getPort()), 10_000);
        }
    }

    @Override
    public void close() throws IOException {
        for (Line line : lines) {
            line.tcp.close();
        }
    }
}
