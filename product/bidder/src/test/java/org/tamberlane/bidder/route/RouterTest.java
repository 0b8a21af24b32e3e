package org.tamberlane.bidder.route;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.bidder.bid.BidEndpoint;
import org.tamberlane.bidder.bid.BidderParts;
import org.tamberlane.bidder.bid.CampaignIndexer;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.notice.Keeper;
import org.tamberlane.bidder.rehearsal.PlayMoney;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.user.StoreConnection;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.http.RequestHandler.Kind;
import org.tamberlane.http.Responder;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.Gunzip;
import org.tamberlane.http.framing.KnownHeads;
import org.tamberlane.http.framing.RefusedLine;
import org.tamberlane.http.framing.Request;
import org.tamberlane.http.framing.RequestReader;
import org.tamberlane.node.config.BillingConfig;
import org.tamberlane.status.MatchCounts;

/** The request path over a real index and wallet, with a client that the test controls. */
@Timeout(60)
class RouterTest {
    private static final long MILLIS = 1_000_000;
    private static final long BID_NANO_USD = 2_500_000;
    private static final String URL = "/bid/x?key=old+key";
    private static final String CAMPAIGN = """
            {"id": "c", "advertiser": "a", "daily_budget": "1", "bid_cpm": "2.50",
             "targeting": {"blocked_segments": ["s"]}, "creatives":
             [{"id": "b", "type": "banner", "sizes": ["1x1"], "markup": "m", "domain": "a.example"}]}""";
    private static final String BODY = """
            {"id": "r", "tmax": 60000, "imp": [{"id": "1", "banner": {"w": 1, "h": 1}}]}""";

    private volatile Executor indexer = Runnable::run;
    private final CampaignIndexer campaigns = new CampaignIndexer(1, task -> indexer.execute(task));
    private final PlayMoney money =
            new PlayMoney(List.of(CampaignJson.parse(CAMPAIGN).offer()), campaigns.listenerFor(0));
    private Settings settings = settings("old+key", "new-key");
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final Router router = new Router(
            () -> settings,
            new BidEndpoint(
                    new BidderParts(
                            "east",
                            campaigns,
                            List.of(money.wallet()),
                            money.sources(),
                            new MatchCounts(1),
                            new StoreConnection()),
                    0),
            List.of(),
            Keeper.NONE,
            (_, _) -> {},
            new Meters(metrics));

    @BeforeEach
    void fund() throws Exception {
        stepUntil(
                Stops.NONE,
                () -> money.wallet().permit().isWorthTrying(0)
                        && campaigns.index().size() == 1);
        // The first request loads classes, which could use up a permit on a slow machine.
        post(URL, "", BODY, new Client().refusingBids());
        renew(Stops.NONE);
    }

    @Test
    void takesAnyCurrentKeyFromTheUrlOrAHeader() throws Exception {
        for (String url : List.of(URL, "/bid/x?key=old%2Bkey", "/bid/x?a=b&key=new-key")) {
            assertThat(post(url, "", "{", new Client()).status).isEqualTo(400);
        }
        for (String header : List.of("x-api-KEY: new-key\r\n", "Authorization: Bearer new-key\r\n")) {
            assertThat(post("/bid/x", header, "{", new Client()).status).isEqualTo(400);
        }
        for (String url : List.of(
                "/bid/x",
                "/bid/x?key=",
                "/bid/x?key=new-ke",
                "/bid/x?monkey=new-key",
                "/bid/x?key=%",
                "/bid/x?key=old+kez")) {
            assertThat(post(url, "", BODY, new Client()).status).isEqualTo(401);
        }
        settings = settings("new-key");
        assertThat(post(URL, "", BODY, new Client()).status).isEqualTo(401);
        assertThat(post("/bid/y?key=new-key", "", BODY, new Client()).status).isEqualTo(404);
    }

    @Test
    void aRequestThatReachesNoExchangeIsCounted() throws Exception {
        post("/bid/y?key=new-key", "", BODY, new Client());
        post("/bid/z", "", BODY, new Client());
        post("/openrtb", "", BODY, new Client());
        post(URL, "", BODY, new Client());
        router.handleRefused(new RefusedLine("TCP4", false), Answer.error(400, "malformed HTTP"), new Client());

        assertThat(metrics.scrape(name -> name.contains("refused_requests"))
                        .get(0)
                        .getDataPoints())
                .map(point -> point.getLabels().get("reason") + " " + ((CounterDataPointSnapshot) point).getValue())
                .containsExactlyInAnyOrder(
                        "unknown_exchange 2.0", "unknown_path 1.0", "wrong_method 0.0", "bad_http 1.0");
    }

    @Test
    void globalPrivacyControlInAHeaderHidesSegments() throws Exception {
        assertThat(post(URL, "Sec-GPC: 1\r\n", BODY, new Client()).status).isEqualTo(204);
        assertThat(post(URL, "Sec-GPC: 0\r\n", BODY, new Client()).status).isEqualTo(200);
        assertThat(post(URL, "Sec-GPC: 0\r\nSec-GPC: 1\r\n", BODY, new Client()).status)
                .isEqualTo(204);
    }

    @Test
    void aBeaconsPreflightIsAllowedAndIsNoNotice() throws Exception {
        for (String path : List.of("/win/T?price=1", "/loss/T", "/report/T", "/conversion/T", "/played/T")) {
            byte[] bytes = ("OPTIONS " + path + " HTTP/1.1\r\nOrigin: https://news.example\r\n"
                            + "Access-Control-Request-Headers: content-type\r\n\r\n")
                    .getBytes(UTF_8);
            var reader = new RequestReader(1 << 20, new Gunzip(), new KnownHeads());
            reader.feed(bytes, 0, bytes.length);
            var client = new Client();

            assertThat(router.handle(reader.peek(), client)).isEqualTo(Kind.KEYLESS);
            assertThat(client.body)
                    .as(path)
                    .startsWith("HTTP/1.1 204 ")
                    .contains("Origin: https://news.example\r", "Credentials: true\r", "Headers: content-type\r");
        }
    }

    @Test
    void tellsWhichUnfinishedRequestsShowAKey() throws Exception {
        JsonNode answer = new ObjectMapper().readTree(post(URL, "", BODY, new Client()).body);
        String burl = answer.at("/seatbid/0/bid/0/burl").asText();
        assertThat(router.kindOf(request(URL, "", ""))).isEqualTo(Kind.URGENT);
        assertThat(router.kindOf(request("/bid/x", "X-Api-Key: new-key\r\n", "")))
                .isEqualTo(Kind.URGENT);
        assertThat(router.kindOf(request(burl, "", ""))).isEqualTo(Kind.PATIENT);
        for (String target : List.of("/", "/bid/x", "/bid/y?key=new-key", burl.replace("/win/", "/win/A"))) {
            assertThat(router.kindOf(request(target, "", ""))).isEqualTo(Kind.KEYLESS);
            assertThat(router.handle(request(target, "", BODY), new Client())).isEqualTo(Kind.KEYLESS);
        }
    }

    @Test
    void aRoundTripLongerThanTheAllowanceComesOffTheDeadline() throws Exception {
        var far = new Client();
        far.roundTripNanos = 60_000 * MILLIS;
        assertThat(post(URL, "", BODY, far).status).isEqualTo(204);
        far.roundTripNanos = 150 * MILLIS;
        assertThat(post(URL, "", BODY, far).status).isEqualTo(200);

        Exchange exchange = settings.exchangesByName().get("x");
        assertThat(exchange.detourNanos(10 * MILLIS)).isZero();
        assertThat(exchange.detourNanos(70 * MILLIS)).isEqualTo(70 * MILLIS);
    }

    @Test
    void bidsNoFurtherThanItsSliceAndReportsWhatItSent() throws Exception {
        int sent = 0;
        while (post(URL, "", BODY, new Client()).status == 200) {
            sent++;
        }
        renew(Stops.NONE);
        assertThat(sent).isPositive();
        assertThat(money.usedNanoUsd()).isEqualTo(sent * BID_NANO_USD);
        assertThat(post(URL, "", BODY, new Client()).status).isEqualTo(200);
    }

    @Test
    void aNewPriceIsBidAndReservedWithoutANewDefinition() throws Exception {
        money.reprice(0, 1_000_000);
        renew(Stops.NONE);

        assertThat(priceOf(post(URL, "", BODY, new Client()))).isEqualTo(1);
        renew(Stops.NONE);
        assertThat(money.usedNanoUsd()).isEqualTo(1_000_000);
    }

    @Test
    void anOldPriceIsNotBidForLongWhileTheIndexIsBehind() throws Exception {
        List<Runnable> stuck = new CopyOnWriteArrayList<>();
        indexer = stuck::add;
        money.reprice(0, 1_000_000);
        renew(Stops.NONE);
        Thread.sleep(200);
        renew(Stops.NONE);
        assertThat(post(URL, "", BODY, new Client()).status).isEqualTo(204);

        stuck.forEach(Runnable::run);

        renew(Stops.NONE);
        assertThat(priceOf(post(URL, "", BODY, new Client()))).isEqualTo(1);
    }

    @Test
    void anOldPriceIsNotBidAtAllByABidderThatHadLostItsPermit() throws Exception {
        indexer = _ -> {};
        while (money.wallet().permit().isValid(System.nanoTime())) {
            Thread.sleep(20);
        }
        money.reprice(0, 1_000_000);
        stepUntil(Stops.NONE, () -> money.wallet().permit().isValid(System.nanoTime()));

        assertThat(post(URL, "", BODY, new Client()).status).isEqualTo(204);
    }

    @Test
    void unsentAndTestBidsUseNoMoney() throws Exception {
        Client tested = null;
        for (int i = 0; i < 50; i++) {
            assertThat(post(URL, "", BODY, new Client().refusingBids()).status).isEqualTo(204);
            tested = post(URL, "", BODY.replace("\"tmax\"", "\"test\": 1, \"tmax\""), new Client());
            assertThat(tested.status).isEqualTo(200);
        }
        renew(Stops.NONE);
        assertThat(money.usedNanoUsd()).isZero();

        JsonNode bid = new ObjectMapper().readTree(tested.body).at("/seatbid/0/bid/0");
        String burl = bid.get("burl").asText().replace("${AUCTION_PRICE}", "1");
        assertThat(post(burl, "", "", new Client()).status).isEqualTo(204);
        assertThat(post(burl.replace("/win/", "/win/A"), "", "", new Client()).status)
                .isEqualTo(403);
    }

    @Test
    void asksAgainForAWinWhoseTokenOnlyALaterVersionCanRead() throws Exception {
        byte[] later = new WireWriter()
                .number(Format.NEWEST + 1)
                .text("1")
                .number(0)
                .text("laid out anew")
                .toBytes();
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(new byte[] {1}, "HmacSHA256"));
        byte[] token = ByteBuffer.allocate(later.length + 16)
                .put(later)
                .put(mac.doFinal(later), 0, 16)
                .array();
        Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();

        assertThat(post("/win/" + base64.encodeToString(token), "", "", new Client()).status)
                .isEqualTo(503);
        token[token.length - 1]++;
        assertThat(post("/win/" + base64.encodeToString(token), "", "", new Client()).status)
                .isEqualTo(403);
    }

    @Test
    void mustSendByTheEarlierOfDeadlineAndPermit() throws Exception {
        assertThat(post(URL, "", BODY, new Client()).deadlineNanos)
                .isEqualTo(money.wallet().permit().untilNanos());

        renew(Stops.NONE);
        var old = new Client();
        old.arrivalNanos = money.wallet().permit().untilNanos() - 60_000 * MILLIS;
        assertThat(post(URL, "", BODY, old).deadlineNanos).isEqualTo(old.arrivalNanos + (60_000 - 10 - 20) * MILLIS);
    }

    @Test
    void stopsShortOfEveryDeadlineAndFurtherWhereThereIsTimeToSpare() {
        Exchange exchange = settings("key").exchangesByName().get("x");
        assertThat(exchange.biddingTimeNanos(5)).isNegative();
        assertThat(exchange.biddingTimeNanos(20)).isEqualTo(9 * MILLIS);
        assertThat(exchange.biddingTimeNanos(60)).isEqualTo(45 * MILLIS);
        assertThat(exchange.biddingTimeNanos(70)).isEqualTo(50 * MILLIS);
        assertThat(exchange.biddingTimeNanos(120)).isEqualTo(90 * MILLIS);
        assertThat(exchange.biddingTimeNanos(1000)).isEqualTo(970 * MILLIS);
    }

    @Test
    void makesNoBidForARequestThatWaitedTooLong() throws Exception {
        var late = new Client();
        late.arrivalNanos -= 60_000 * MILLIS;
        assertThat(post(URL, "", BODY, late).status).isEqualTo(204);
        assertThat(late.missedDeadline).isTrue();
    }

    @Test
    void blamesNoQueueForARequestThatNeverHadTime() throws Exception {
        var far = new Client();
        far.roundTripNanos = 60_000 * MILLIS;
        assertThat(post(URL, "", BODY, far).status).isEqualTo(204);
        assertThat(far.missedDeadline).isFalse();
    }

    @Test
    void shedsAQueuedRequestWithoutParsingIt() throws Exception {
        var queued = new Client();
        queued.backlogNanos = 46 * MILLIS;
        assertThat(post(URL, "", "not JSON", queued).status).isEqualTo(204);
        queued = new Client();
        queued.backlogNanos = 44 * MILLIS;
        assertThat(post(URL, "", "not JSON", queued).status).isEqualTo(400);
    }

    @Test
    void theChanceOfABidFollowsTheExchangesAnswersButNotItsShedRequests() throws Exception {
        double first = post(URL, "", BODY, new Client()).chance;
        var queued = new Client();
        queued.backlogNanos = 46 * MILLIS;
        double afterBid = post(URL, "", BODY, queued).chance;
        double afterShed = post(URL, "", BODY.replace("\"w\": 1", "\"w\": 2"), new Client()).chance;
        double afterNoBid = post(URL, "", BODY, new Client()).chance;

        assertThat(afterBid).isGreaterThan(first).isEqualTo(afterShed).isGreaterThan(afterNoBid);
    }

    @ParameterizedTest
    @CsvSource({"46, 204", "0, 400"})
    void hearsTheFeedbackOfAShedOrMalformedRequest(long backlogMillis, int status) throws Exception {
        var billing = new BillingConfig(List.of(0, 0, 0, 0), 3_600, true);
        settings = settings(billing, "old+key");
        var client = new Client();
        client.backlogNanos = backlogMillis * MILLIS;
        String body = """
                {"ext": {"bid_feedback": [{"creative_status_code": 79, "event_notification_token": {"payload": "%s"}}]}}""".formatted("t".repeat(64));
        assertThat(post(URL, "", body, client).status).isEqualTo(status);
        var counts = (CounterSnapshot)
                metrics.scrape(name -> name.contains("feedback_losses")).get(0);
        assertThat(counts.getDataPoints().stream()
                        .mapToDouble(count -> count.getValue())
                        .sum())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"octet-stream", "x-protobuf", "Protobuf; proto=BidRequest", "vnd.google.protobuf", "x-google-protobuf"})
    void readsProtobufUnderEachOfItsNames(String type) throws Exception {
        String body = new String(HexFormat.of().parseHex("0a017212030a0131"), UTF_8); // An imp with no format
        assertThat(post(URL, "Content-Type: application/" + type + "\r\n", body, new Client()).status)
                .isEqualTo(204);
    }

    @Test
    void obeysTheStopSwitch() throws Exception {
        for (Stops stops : List.of(
                new Stops(true, List.of(), List.of()),
                new Stops(false, List.of("east"), List.of()),
                new Stops(false, List.of(), List.of("x")))) {
            renew(stops);
            assertThat(post(URL, "", BODY, new Client()).status).isEqualTo(204);
        }
        renew(new Stops(false, List.of("west"), List.of("y")));
        assertThat(post(URL, "", BODY, new Client()).status).isEqualTo(200);
    }

    @Test
    void stopsBiddingWhenItsPermitRunsOut() throws Exception {
        while (money.wallet().permit().isValid(System.nanoTime())) {
            Thread.sleep(50);
        }
        assertThat(post(URL, "", BODY, new Client()).status).isEqualTo(204);
    }

    private static double priceOf(Client answered) throws Exception {
        return new ObjectMapper()
                .readTree(answered.body)
                .at("/seatbid/0/bid/0/price")
                .asDouble();
    }

    private void renew(Stops stops) throws InterruptedException {
        long stamp = money.wallet().permit().stampMillis();
        stepUntil(stops, () -> money.wallet().permit().stampMillis() > stamp + 1);
    }

    private void stepUntil(Stops stops, BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            Thread.sleep(5);
            money.step(stops);
        }
    }

    private Client post(String target, String headers, String body, Client client) throws Exception {
        router.handle(request(target, headers, body), client);
        return client;
    }

    private static Request request(String target, String headers, String body) throws Exception {
        byte[] bytes = ("POST " + target + " HTTP/1.1\r\n" + headers + "Content-Length: " + body.length() + "\r\n\r\n"
                        + body)
                .getBytes(UTF_8);
        var reader = new RequestReader(1 << 20, new Gunzip(), new KnownHeads());
        reader.feed(bytes, 0, bytes.length);
        return reader.peek().copy();
    }

    private static Settings settings(String... keys) {
        return settings(BillingConfig.DEFAULT, keys);
    }

    private static Settings settings(BillingConfig billing, String... keys) {
        var exchange = new Exchange(
                ExchangeSettings.standard("x", false), 10 * MILLIS, "X-Api-Key", List.of(keys), true, billing);
        return new Settings(Map.of("x", exchange), "http://notices.example", Map.of("1", new byte[] {1}), "1");
    }

    private final class Client implements Responder {
        long arrivalNanos = System.nanoTime();
        long backlogNanos;
        double chance;
        boolean sent;
        long roundTripNanos;
        boolean takesBids = true;
        long deadlineNanos;
        boolean missedDeadline;
        int status;
        String body;

        Client refusingBids() {
            takesBids = false;
            return this;
        }

        @Override
        public long arrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public long roundTripNanos() {
            return roundTripNanos;
        }

        @Override
        public int answerBytes(byte[] body, int length) {
            return length;
        }

        @Override
        public long sendDelayNanos(int bytes) {
            return 0;
        }

        @Override
        public void allow(long nanos) {}

        @Override
        public void missedDeadline() {
            missedDeadline = true;
        }

        @Override
        public boolean shedIfOverloaded(long longestWaitNanos, double chance) {
            this.chance = chance;
            if (backlogNanos > longestWaitNanos) {
                send(Answer.NO_CONTENT);
            }
            return backlogNanos > longestWaitNanos;
        }

        @Override
        public void send(Answer answer) {
            assertThat(sent).as("an earlier answer").isFalse();
            sent = true;
            status = Integer.parseInt(new String(answer.bytes(false), 9, 3, UTF_8));
            body = new String(answer.bytes(false), UTF_8);
        }

        @Override
        public void sendBefore(long deadline, byte[] json, int length, int tag) {
            deadlineNanos = deadline;
            status = takesBids ? 200 : 204;
            body = new String(json, 0, length, UTF_8);
            router.settle(tag, takesBids);
        }

        @Override
        public int defer() {
            return 0;
        }

        @Override
        public boolean postponeIfBehind() {
            return false;
        }
    }
}
