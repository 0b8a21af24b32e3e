package org.tamberlane.bidder.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.Auctioneer;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.protobuf.Shape;
import org.tamberlane.auction.protobuf.Transcoder;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.bidder.bid.BidEndpoint;
import org.tamberlane.bidder.bid.BidderParts;
import org.tamberlane.bidder.bid.CampaignIndexer;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.notice.Keeper;
import org.tamberlane.bidder.route.Router;
import org.tamberlane.bidder.settings.CurrentSettings;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.user.StoreConnection;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.http.HttpListener;
import org.tamberlane.http.ListenerSettings;
import org.tamberlane.http.tls.TlsServer;
import org.tamberlane.node.config.HttpsFiles;
import org.tamberlane.status.MatchCounts;

/**
 * Has the request path loaded and compiled before real traffic comes, by bidding on made-up requests over loopback,
 * through TLS if the bidder serves HTTPS.
 * Its listener, keys, campaigns, money and metrics are all its own, so nothing that it does can reach the ledger.
 *
 * <p>The compiler leaves out each branch that it has not seen taken, and starts again when one is. So the requests and
 * campaigns vary widely, campaigns are edited, repriced and run dry, the index lags, and the play has several acts,
 * each on a new listener: what a thread or connection does only on its first request is then seen too.
 */
public final class Rehearsal {
    private static final int CAMPAIGNS = 600;
    private static final int DIFFERENT_REQUESTS = 500;
    private static final int FIRST_ACT_REQUESTS = 300;

    private static final int ROUNDS_PER_EDIT = 20;
    private static final int ROUNDS_PER_GENERATION = 80;
    private static final int CAMPAIGNS_PER_EDIT = 20;
    private static final int REQUESTS_PER_HURRIED = 20;
    private static final int REQUESTS_PER_LARGE = 50;
    private static final int LARGE_BYTES = 8_000;
    private static final int REQUESTS_PER_GZIPPED = 3;
    private static final int REQUESTS_PER_PROTOBUF = 4;

    /** More than the shortest tmax in the requests, which then miss their deadlines. */
    private static final Duration ALLOWANCE = Duration.ofMillis(2);

    /** More than the default tmax, so that most requests are too late. */
    private static final Duration HURRIED_ALLOWANCE = Duration.ofSeconds(1);

    /** Longer than the index may bid at an old price. */
    private static final Duration INDEX_LAG = Duration.ofMillis(200);

    /** How many requests got a bid, and how many notices a receipt. */
    public record Result(int bids, int receipts) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final String key = UUID.randomUUID().toString();
    /** Put off until a round has been played, as if on another thread. */
    private final Queue<Runnable> indexing = new ConcurrentLinkedQueue<>();

    private final CampaignIndexer campaigns = new CampaignIndexer(1, indexing::add);
    private final BooleanSupplier enough;
    private final boolean kernelGuard;
    private final @Nullable TlsServer serverTls;
    private final @Nullable SslContext clientTls;
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final Meters meters = new Meters(metrics);
    private final PlayMoney money;
    private final List<byte[]> script = new ArrayList<>();
    private final PlayLedger ledger = new PlayLedger();
    private int sent;
    private long indexAtNanos = System.nanoTime();

    Rehearsal(Template request, BooleanSupplier enough, boolean kernelGuard, @Nullable HttpsFiles https)
            throws IOException {
        this.enough = enough;
        this.kernelGuard = kernelGuard;
        serverTls = https == null ? null : new TlsServer(https.chain(), https.key());
        // The client reaches only this process's own listener, and has nothing to hide.
        clientTls = https == null
                ? null
                : SslContextBuilder.forClient()
                        .trustManager(InsecureTrustManagerFactory.INSTANCE)
                        .build();
        Template campaign = Template.load("campaign.txt");
        List<Offer> offers = Stream.generate(
                        () -> CampaignJson.parse(campaign.draw(random)).offer())
                .limit(CAMPAIGNS)
                .toList();
        money = new PlayMoney(offers, campaigns.listenerFor(0));
        while (script.size() < DIFFERENT_REQUESTS) {
            script.add(
                    post(request.draw(random) + " ".repeat(random.nextInt(REQUESTS_PER_LARGE) == 0 ? LARGE_BYTES : 0)));
        }
    }

    /** Sends about this many requests. Once {@code leastBids} of them have got a bid, it stops early if {@code enough} says so. */
    public static Result run(
            int requests, int leastBids, BooleanSupplier enough, boolean kernelGuard, @Nullable HttpsFiles https)
            throws IOException {
        return new Rehearsal(Template.load("request.txt"), enough, kernelGuard, https).play(requests, leastBids);
    }

    /** Waits for the first permit. */
    void prepare() {
        money.step(Stops.NONE);
        index();
        while (!money.wallet().permit().isWorthTrying(0) && !enough.getAsBoolean()) {
            LockSupport.parkNanos(1_000_000);
            money.step(Stops.NONE);
        }
    }

    private Result play(int requests, int leastBids) throws IOException {
        prepare();
        int bids = 0;
        while (sent < requests && (bids < leastBids || !enough.getAsBoolean())) {
            bids += playAct(Math.min(requests, FIRST_ACT_REQUESTS + 3 * sent), leastBids - bids);
        }
        return new Result(bids, ledger.receipts());
    }

    private int playAct(int untilSent, int leastBids) throws IOException {
        try (HttpListener listener = listen();
                var exchange = connect(listener)) {
            // The first act is for loading the campaigns.
            if (sent > 0) {
                index();
                money.editPrices();
                indexAtNanos = System.nanoTime() + INDEX_LAG.toNanos();
            }
            while (sent < untilSent && (exchange.bids() < leastBids || !enough.getAsBoolean())) {
                if (random.nextInt(ROUNDS_PER_EDIT) == 0) {
                    random.ints(CAMPAIGNS_PER_EDIT, 0, CAMPAIGNS).forEach(money::edit);
                    var _ = metrics.scrape();
                }
                if (random.nextInt(ROUNDS_PER_GENERATION) == 0) {
                    money.startGeneration();
                }
                playRound(exchange);
            }
            return exchange.bids();
        }
    }

    PlayExchange connect(HttpListener listener) throws IOException {
        return new PlayExchange(listener.address(), this::newClientEngine);
    }

    /** Returns how many requests have been sent so far. */
    int playRound(PlayExchange exchange) throws IOException {
        money.step(Stops.NONE);
        exchange.playRound(1 + random.nextInt(PlayExchange.CONNECTIONS), () -> script.get(sent++ % script.size()));
        ledger.step();
        if (System.nanoTime() - indexAtNanos >= 0) {
            index();
        }
        return sent;
    }

    private @Nullable SSLEngine newClientEngine() {
        return clientTls == null ? null : clientTls.newEngine(ByteBufAllocator.DEFAULT);
    }

    private void index() {
        for (Runnable task = indexing.poll(); task != null; task = indexing.poll()) {
            task.run();
        }
    }

    HttpListener listen() throws IOException {
        var settings = new Settings(
                Map.of(
                        "plain",
                        exchange("plain", false, ALLOWANCE),
                        "losses",
                        exchange("losses", true, ALLOWANCE),
                        "hurried",
                        exchange("hurried", false, HURRIED_ALLOWANCE)),
                "http://rehearsal.invalid",
                Map.of("0", key.getBytes(UTF_8)),
                "0");
        var parts = new BidderParts(
                "rehearsal",
                campaigns,
                List.of(money.wallet()),
                money.sources(),
                new MatchCounts(1),
                new StoreConnection());
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return HttpListener.start(
                new ListenerSettings(
                        address,
                        serverTls,
                        1,
                        HttpListener.MAX_CONNECTIONS,
                        Auctioneer.MAX_BODY_BYTES,
                        Duration.ofMinutes(1),
                        Duration.ofDays(1),
                        kernelGuard),
                answers -> new Router(
                                new CurrentSettings(settings),
                                new BidEndpoint(parts, 0),
                                List.of(ledger.committer()),
                                Keeper.NONE,
                                answers,
                                meters)
                        .forRehearsal());
    }

    private Exchange exchange(String name, boolean finalLosses, Duration allowance) {
        return new Exchange(
                ExchangeSettings.standard(name, finalLosses)
                        .withPrivacy(new PrivacyTerms(finalLosses ? 1 : 0, finalLosses)),
                allowance.toNanos(),
                "x-api-key",
                List.of(key),
                true);
    }

    private byte[] post(String body) throws IOException {
        String exchange =
                random.nextInt(REQUESTS_PER_HURRIED) == 0 ? "hurried" : random.nextBoolean() ? "plain" : "losses";
        boolean gzip = random.nextInt(REQUESTS_PER_GZIPPED) == 0;
        boolean protobuf = random.nextInt(REQUESTS_PER_PROTOBUF) == 0;
        byte[] json = body.getBytes(UTF_8);
        byte[] plain = protobuf
                ? new Transcoder()
                        .transcode(Shape.BID_REQUEST, json, 0, json.length)
                        .toByteArray()
                : json;
        byte[] content = gzip ? gzip(plain) : plain;
        String head = "POST /bid/" + exchange + "?key=" + key + " HTTP/1.1\r\nHost: localhost\r\n"
                + (random.nextBoolean() ? "x-openrtb-version: 2.6\r\nConnection: keep-alive\r\nAccept: */*\r\n" : "")
                + (gzip ? "Content-Encoding: gzip\r\nAccept-Encoding: gzip\r\n" : "")
                + "Content-Type: application/" + (protobuf ? "octet-stream" : "json") + "\r\nContent-Length: "
                + content.length + "\r\n\r\n";
        return ByteBuffer.allocate(head.length() + content.length)
                .put(head.getBytes(UTF_8))
                .put(content)
                .array();
    }

    private static byte[] gzip(byte[] plain) throws IOException {
        var compressed = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(compressed)) {
            out.write(plain);
        }
        return compressed.toByteArray();
    }
}
