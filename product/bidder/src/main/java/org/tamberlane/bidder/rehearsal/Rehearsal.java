package org.tamberlane.bidder.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.tamberlane.auction.Auctioneer;
import org.tamberlane.auction.ExchangeSettings;
import org.tamberlane.bidder.bid.BidEndpoint;
import org.tamberlane.bidder.bid.BidderParts;
import org.tamberlane.bidder.bid.Catalog;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.route.Router;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.http.HttpListener;
import org.tamberlane.http.ListenerSettings;

/**
 * Has the request path loaded and compiled before real traffic comes, by bidding on made-up requests over loopback.
 * Its listener, keys, campaigns, money and metrics are all its own, so nothing that it does can reach the ledger.
 */
public final class Rehearsal {
    private static final int CONNECTIONS = 16;
    private static final int CAMPAIGNS = 200;
    private static final int DIFFERENT_REQUESTS = 400;
    private static final int SITES = 150;
    private static final int SEGMENTS = 100;
    private static final List<String> COUNTRIES = List.of("USA", "CAN", "DEU", "IND");
    private static final List<String> EXCHANGES = List.of("plain", "losses");

    private final byte[] answer = new byte[16 * 1024];
    private final Random random = new Random(1);
    private final String key = UUID.randomUUID().toString();

    private Rehearsal() {}

    /** Returns how many of the requests got a bid. It stops early when {@code enough} says so. */
    public static int run(int requests, BooleanSupplier enough, boolean kernelGuard) throws IOException {
        return new Rehearsal().play(requests, enough, kernelGuard);
    }

    private int play(int requests, BooleanSupplier enough, boolean kernelGuard) throws IOException {
        var catalog = new Catalog(1, Runnable::run);
        var money = new PlayMoney(offers(), catalog.listenerFor(0));
        money.step(Stops.NONE);
        List<byte[]> script = requests();
        List<Socket> sockets = new ArrayList<>();
        int bids = 0;
        try (HttpListener listener = listen(catalog, money, kernelGuard)) {
            while (sockets.size() < CONNECTIONS) {
                sockets.add(new Socket(
                        listener.address().getAddress(), listener.address().getPort()));
            }
            while (!money.wallet().permit().isWorthTrying(0) && !enough.getAsBoolean()) {
                LockSupport.parkNanos(1_000_000);
                money.step(Stops.NONE);
            }
            for (int sent = 0; sent < requests && !enough.getAsBoolean(); ) {
                money.step(Stops.NONE);
                for (Socket socket : sockets) {
                    socket.getOutputStream().write(script.get(sent++ % script.size()));
                }
                for (Socket socket : sockets) {
                    bids += readAnswer(socket).equals("HTTP/1.1 200") ? 1 : 0;
                }
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
        return bids;
    }

    /** Returns its protocol and status. Each answer is one small write, so one read takes it. */
    private String readAnswer(Socket socket) throws IOException {
        return new String(answer, 0, Math.clamp(socket.getInputStream().read(answer), 0, 12), UTF_8);
    }

    private HttpListener listen(Catalog catalog, PlayMoney money, boolean kernelGuard) throws IOException {
        var settings = new Settings(
                Map.of("plain", exchange("plain", false), "losses", exchange("losses", true)),
                "http://rehearsal.invalid",
                Map.of("0", key.getBytes(UTF_8)),
                "0");
        var parts = new BidderParts("", Duration.ofMinutes(5), catalog, List.of(money.wallet()), (_, _, _) -> {});
        var meters = new Meters(new PrometheusRegistry());
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return HttpListener.start(
                new ListenerSettings(address, null, 1, Auctioneer.MAX_BODY_BYTES, Duration.ofMinutes(1), kernelGuard),
                _ -> new Router(() -> settings, new BidEndpoint(parts, 0), List.of(), meters));
    }

    private Exchange exchange(String name, boolean finalLosses) {
        return new Exchange(ExchangeSettings.standard(name, finalLosses), 0, "x-api-key", List.of(key));
    }

    private List<Offer> offers() throws IOException {
        List<String> templates = resource("campaigns.jsonl");
        return IntStream.range(0, CAMPAIGNS)
                .mapToObj(i -> CampaignJson.parse(fill(templates, i)).offer())
                .toList();
    }

    private List<byte[]> requests() throws IOException {
        List<String> templates = resource("requests.jsonl");
        return IntStream.range(0, DIFFERENT_REQUESTS)
                .mapToObj(i -> post(EXCHANGES.get(random.nextInt(EXCHANGES.size())), fill(templates, i)))
                .toList();
    }

    private byte[] post(String exchange, String body) {
        return ("POST /bid/" + exchange + "?key=" + key + " HTTP/1.1\r\nHost: localhost\r\n"
                        + "Content-Type: application/json\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                .getBytes(UTF_8);
    }

    private String fill(List<String> templates, int number) {
        return templates
                .get(number % templates.size())
                .replace("#NUMBER", String.valueOf(number))
                .replace("#PRICE", random.nextInt(4) + "." + (10 + random.nextInt(90)))
                .replace("#SITE", "site" + random.nextInt(SITES) + ".example")
                .replace("#SEGMENT", "s" + random.nextInt(SEGMENTS))
                .replace("#COUNTRY", COUNTRIES.get(random.nextInt(COUNTRIES.size())));
    }

    private static List<String> resource(String name) throws IOException {
        try (InputStream in = Objects.requireNonNull(Rehearsal.class.getResourceAsStream(name))) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        }
    }
}
