package org.tamberlane.promisecheck.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.Dollars;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Request;

/**
 * Sends one bidder its requests, from one thread, one at a time on each connection.
 *
 * <p>It polls about every millisecond and notes when each answer was last known not to have come. So a pause of this
 * process widens an answer's interval, and never shifts it. If a bid is read after its deadline, the kernel's time of
 * its arrival narrows the interval again. It never gives up on an answer.
 */
public final class BidLoop {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)content-length: *(\\d+)");
    private static final long REQUEST_GAP_MICROS = 2666;
    private static final int MOST_IN_FLIGHT = 128;
    private static final int[] TMAX_MILLIS = {25, 40, 80, 80, 150};
    private final ArrayDeque<SocketChannel> idle = new ArrayDeque<>();
    private final List<InFlight> inFlight = new ArrayList<>();
    private final Node bidder;
    private final Campaigns campaigns;
    private final Notices notices;
    private final History history;
    private final RandomGenerator random;
    private long count;

    private static final class InFlight {
        final ByteBuffer answer = ByteBuffer.allocate(4096);
        final SocketChannel channel;
        final String id;
        final Campaign campaign;
        final String exchange;
        final boolean test;
        final int tmaxMillis;
        long writeBegan;
        long writeEnded;
        long lastSilent;

        InFlight(SocketChannel channel, String id, Campaign campaign, String exchange, boolean test, int tmaxMillis) {
            this.channel = channel;
            this.id = id;
            this.campaign = campaign;
            this.exchange = exchange;
            this.test = test;
            this.tmaxMillis = tmaxMillis;
        }
    }

    public BidLoop(Node bidder, Campaigns campaigns, Notices notices, History history, RandomGenerator random) {
        this.bidder = bidder;
        this.campaigns = campaigns;
        this.notices = notices;
        this.history = history;
        this.random = random;
    }

    public void runWhile(BooleanSupplier running) throws IOException {
        try (Selector selector = Selector.open()) {
            long due = History.now();
            while (running.getAsBoolean()) {
                due = Math.max(due, History.now() - 20 * REQUEST_GAP_MICROS);
                for (; due <= History.now(); due += REQUEST_GAP_MICROS) {
                    if (inFlight.size() < MOST_IN_FLIGHT && !send(selector)) {
                        due = History.now() + 50_000;
                    }
                }
                selector.select(1);
                selector.selectedKeys().clear();
                for (InFlight call : List.copyOf(inFlight)) {
                    poll(call);
                }
            }
        }
    }

    /** False if the bidder can't be reached. */
    private boolean send(Selector selector) throws IOException {
        SocketChannel channel = idle.isEmpty() ? SocketChannel.open() : idle.removeFirst();
        String exchange = random.nextBoolean() ? "default" : "final-losses";
        URI url = bidder.bidUrl(exchange);
        var call = new InFlight(
                channel,
                bidder.region() + "-" + count++,
                campaigns.draw(random),
                exchange,
                random.nextInt(200) == 0,
                TMAX_MILLIS[random.nextInt(TMAX_MILLIS.length)]);
        long window = History.statedWindow(call.id, call.campaign.id());
        String body = """
                {"id":"%s","tmax":%d,"test":%d,"imp":[{"id":"1","banner":{"w":300,"h":250}%s}],\
                "site":{"domain":"%s.example"}}""".formatted(
                        call.id,
                        call.tmaxMillis,
                        call.test ? 1 : 0,
                        window == 0 ? "" : ",\"exp\":" + window / History.SECOND,
                        call.campaign.id());
        String text = "POST " + url.getRawPath() + "?" + url.getRawQuery() + " HTTP/1.1\r\nHost: localhost\r\n"
                + "Content-Type: application/json\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        try {
            if (!channel.isConnected()) {
                channel.socket().connect(new InetSocketAddress(url.getHost(), url.getPort()), 100);
                channel.socket().setTcpNoDelay(true);
                channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
            }
            ByteBuffer bytes = ISO_8859_1.encode(text);
            call.writeBegan = History.now();
            call.lastSilent = call.writeBegan;
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
            call.writeEnded = History.now();
            inFlight.add(call);
            return true;
        } catch (IOException down) {
            channel.close();
            while (!idle.isEmpty()) {
                idle.removeFirst().close();
            }
            return false;
        }
    }

    private void poll(InFlight call) throws IOException {
        long before = History.now();
        int read;
        try {
            read = call.channel.read(call.answer);
        } catch (IOException reset) {
            read = -1;
        }
        long after = History.now();
        if (read < 0) {
            record(call, after, 0, null);
            call.channel.close();
            return;
        }
        String text = new String(call.answer.array(), 0, call.answer.position(), ISO_8859_1);
        int bodyStart = text.indexOf("\r\n\r\n") + 4;
        Matcher length = CONTENT_LENGTH.matcher(text);
        if (bodyStart < 4 || text.length() < bodyStart + (length.find() ? Integer.parseInt(length.group(1)) : 0)) {
            call.lastSilent = before;
            return;
        }
        int status = Integer.parseInt(text.substring(9, 12));
        if (status == 200) {
            if (after - call.writeBegan > call.tmaxMillis * 1000L) {
                after = Math.clamp(Arrivals.latest(call.channel), call.lastSilent, after);
            }
            JsonNode bid = JSON.readTree(text.substring(bodyStart)).at("/seatbid/0/bid/0");
            var seen = new Bid(
                    bid.path("id").asText(),
                    bid.path("cid").asText(),
                    Dollars.costOfCpm(bid.path("price")),
                    bid.path("exp").asLong() * History.SECOND);
            notices.follow(record(call, after, status, seen), call.campaign, bid, random.nextLong());
        } else {
            record(call, after, status, null);
        }
        // Some are closed unasked, so that requests wait in the accept queue.
        if (random.nextInt(200) == 0 || text.contains("\r\nConnection: close\r\n")) {
            call.channel.close();
        } else {
            idle.addLast(call.channel);
        }
    }

    private Request record(InFlight call, long answeredBy, int status, @Nullable Bid bid) {
        var request = new Request(
                call.id,
                call.campaign.id(),
                bidder.region(),
                call.exchange,
                call.test,
                call.tmaxMillis * 1000L,
                call.writeBegan,
                call.writeEnded,
                call.lastSilent,
                answeredBy,
                status,
                bid);
        inFlight.remove(call);
        history.requests().add(request);
        return request;
    }
}
