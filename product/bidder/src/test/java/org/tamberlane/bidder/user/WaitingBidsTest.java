package org.tamberlane.bidder.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.bidder.bid.BidEndpoint;
import org.tamberlane.bidder.bid.BidderParts;
import org.tamberlane.bidder.bid.CampaignIndexer;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.notice.Keeper;
import org.tamberlane.bidder.rehearsal.PlayMoney;
import org.tamberlane.bidder.route.Router;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.escrow.wallet.Permit;
import org.tamberlane.http.Postponed;
import org.tamberlane.http.Responder;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.Gunzip;
import org.tamberlane.http.framing.KnownHeads;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.RequestReader;
import org.tamberlane.node.config.BillingConfig;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.StoreReader;
import org.tamberlane.status.MatchCounts;

/** A bid that is made before its user's profile comes, over a real index and wallet. */
@Timeout(120)
class WaitingBidsTest implements StoreReader, Postponed {
    private static final int TICKET = 5;
    private static final long BID_NANO_USD = 2_500_000;
    private static final String CAMPAIGN = """
            {"id": "c", "advertiser": "a", "daily_budget": "1", "bid_cpm": "2.50",
             "frequency_caps": [{"impressions": 1, "per": "1h"}], "creatives":
             [{"id": "b", "type": "banner", "sizes": ["1x1"], "markup": "m", "domain": "a.example"}]}""";

    private final CampaignIndexer campaigns = new CampaignIndexer(1, Runnable::run);
    private final PlayMoney money =
            new PlayMoney(List.of(CampaignJson.parse(CAMPAIGN).offer()), campaigns.listenerFor(0));
    private final StoreConnection store = new StoreConnection("key", this);
    private Settings settings = settings("key");
    private final Router router = new Router(
            () -> settings,
            new BidEndpoint(
                    new BidderParts(
                            "east", campaigns, List.of(money.wallet()), money.sources(), new MatchCounts(1), store),
                    0),
            List.of(),
            Keeper.NONE,
            (_, _) -> {},
            new Meters(new PrometheusRegistry()));

    private final ScheduledExecutorService thread = new ScheduledThreadPoolExecutor(0) {
        @Override
        public void execute(Runnable task) {
            task.run();
        }
    };

    private byte[] profile = {};
    private boolean isSealed = true;
    private boolean isSilent;
    private IntConsumer onResume = _ -> {};

    /** The funnel takes every request while there are few, and those wait without a bid. */
    @BeforeEach
    void leaveABidWaiting() throws InterruptedException {
        onResume = _ -> {};
        do {
            router.tend(this);
            Thread.sleep(1);
            money.step(Stops.NONE);
            store.heard(seal(), this);
        } while (!hasMoney() || !post("first", Responder.NO_TICKET).isPostponed || hasMoney());
    }

    @Test
    void itIsSentWithoutTheRequestBeingReadAgain() throws InterruptedException {
        String body = resumeAs("other").body;
        // A bid may outlast its permit on a slow machine.
        while (body.isEmpty() && !isPermitted()) {
            leaveABidWaiting();
            body = resumeAs("other").body;
        }
        assertThat(body).contains("first");
    }

    @Test
    void aFullCapTakesItBack() {
        profile = ByteBuffer.allocate(Profile.ENTRY_BYTES)
                .putLong(Profile.head(new FrequencyCap(1, "1h", "").key("c"), 24))
                .putLong(Profile.tail(System.currentTimeMillis(), 0))
                .array();
        assertNoBid(resumeAs("first"));
    }

    @Test
    void soDoesAStoreWithNoSeal() {
        isSealed = false;
        assertNoBid(resumeAs("first"));
    }

    @Test
    void soDoesASilentStore() {
        isSilent = true;
        assertNoBid(resumeAs("first"));
    }

    @Test
    void itsMoneyGoesBackIfItsRequestIsRefusedMeanwhile() {
        settings = settings("new-key");
        assertNoBid(resumeAs("first"));
    }

    @Test
    void theNextRequestOnItsConnectionNeverGetsIt() {
        var next = new Client[1];
        onResume = _ -> next[0] = post("next", TICKET + 1);
        router.tend(this);
        assertNoBid(next[0]);
    }

    private void assertNoBid(Client client) {
        assertThat(client.body).isEmpty();
        assertThat(client.isPostponed).isFalse();
        assertThat(hasMoney()).isTrue();
    }

    private Client resumeAs(String id) {
        var client = new Client[1];
        onResume = ticket -> client[0] = post(id, ticket);
        while (client[0] == null) {
            router.tend(this);
        }
        return client[0];
    }

    private boolean isPermitted() {
        return money.wallet().permit().isValid(System.nanoTime());
    }

    /** Leaves no more than one bid's, so that a waiting bid takes it all. */
    private boolean hasMoney() {
        Permit permit = money.wallet().permit();
        int row = permit.reserve(0, 1, BID_NANO_USD);
        if (row == Permit.REFUSED) {
            return false;
        }
        while (permit.reserve(0, 1, BID_NANO_USD) != Permit.REFUSED) {
            permit.commit(row, BID_NANO_USD, 0, 0);
        }
        permit.cancel(row, BID_NANO_USD);
        return true;
    }

    private Client post(String id, int ticket) {
        String body = """
                {"id": "%s", "tmax": 60000, "device": {"ifa": "ann"}, "imp": [{"id": "1", "banner": {"w": 1, "h": 1}}]}""".formatted(id);
        byte[] bytes = ("POST /bid/x?key=key HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                .getBytes(UTF_8);
        var reader = new RequestReader(1 << 20, new Gunzip(), new KnownHeads());
        reader.feed(bytes, 0, bytes.length);
        var client = new Client(ticket);
        try {
            router.handle(reader.peek(), client);
        } catch (RefusedException e) {
            throw new AssertionError(e);
        }
        return client;
    }

    private static Settings settings(String key) {
        var auction = ExchangeSettings.standard("x", false).withPrivacy(new PrivacyTerms(0, true));
        var exchange = new Exchange(auction, 10_000_000, "X-Api-Key", List.of(key), true, BillingConfig.DEFAULT);
        return new Settings(Map.of("x", exchange), "http://notices.example", Map.of("1", new byte[] {1}), "1");
    }

    private static Seal seal() {
        return new Seal(new UserHasher("key").fingerprint(), Catalog.EMPTY.digest(), 0, false, System.nanoTime());
    }

    @Override
    public void resume(int ticket) {
        onResume.accept(ticket);
    }

    @Override
    public void wake() {}

    @Override
    public ScheduledExecutorService thread() {
        return thread;
    }

    @Override
    public CompletableFuture<?> lookUp(long[] users, int count, Finds finds) {
        for (int place = 0; place < count && !isSilent; place++) {
            finds.found(place, profile, isSealed ? seal() : null);
        }
        return isSilent ? new CompletableFuture<>() : CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<byte[]> catalog() {
        return CompletableFuture.completedFuture(Catalog.EMPTY.encode());
    }

    @Override
    public void close() {}

    private final class Client implements Responder {
        private final int ticket;
        boolean isPostponed;
        String body = "";

        Client(int ticket) {
            this.ticket = ticket;
        }

        @Override
        public int ticket() {
            return ticket;
        }

        @Override
        public int postpone() {
            isPostponed = true;
            return TICKET;
        }

        @Override
        public void sendBefore(long deadline, byte[] json, int length, int tag) {
            body = new String(json, 0, length, UTF_8);
            router.settle(tag, true);
        }

        @Override
        public long arrivalNanos() {
            return System.nanoTime();
        }

        @Override
        public long roundTripNanos() {
            return 0;
        }

        @Override
        public long sendDelayNanos(int bytes) {
            return 0;
        }

        @Override
        public int answerBytes(byte[] json, int length) {
            return length;
        }

        @Override
        public void allow(long nanos) {}

        @Override
        public boolean shedIfOverloaded(long longestWaitNanos, double chance) {
            return false;
        }

        @Override
        public void send(Answer answer) {}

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
