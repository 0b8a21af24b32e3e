package org.tamberlane.bidder.bid;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tamberlane.auction.Auctioneer;
import org.tamberlane.auction.codec.OpenRtbDecoder;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.bidder.rehearsal.PlayMoney;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.bidder.user.StoreConnection;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wallet.FundingState;
import org.tamberlane.status.MatchCounts;

/** A request keeps the index that it began with, while other threads list, index and fund a new price. */
class ReservationsTest {
    private static final String CAMPAIGN = """
            {"id": "c", "advertiser": "a", "daily_budget": 100, "bid_cpm": 50, "creatives":
             [{"id": "b", "type": "banner", "sizes": ["1x1"], "markup": "m", "domain": "a.example"}]}""";
    private static final byte[] REQUEST = """
            {"id": "r", "imp": [{"id": "1", "banner": {"w": 1, "h": 1}}]}""".getBytes(UTF_8);
    private static final long HOUR_NANOS = 3_600_000_000_000L;
    private static final long DOLLAR = 1_000_000_000;
    private static final long NO_BID = 0;

    private final CampaignIndexer campaigns = new CampaignIndexer(1, Runnable::run);
    private final PlayMoney money =
            new PlayMoney(List.of(CampaignJson.parse(CAMPAIGN).offer()), campaigns.listenerFor(0));
    private final Exchange exchange = new Exchange(ExchangeSettings.standard("x", false), 0, "key", List.of(), true);
    private final NoticeUrls urls =
            new NoticeUrls(new Settings(Map.of("x", exchange), "http://n", Map.of("1", new byte[] {1}), "1"));
    private final Reservations reservations = new Reservations(
            new BidderParts(
                    "east",
                    campaigns,
                    List.of(money.wallet()),
                    money.sources(),
                    new MatchCounts(1),
                    new StoreConnection()),
            0);
    private long arrivalNanos;

    @BeforeEach
    @Timeout(60)
    void fund() throws InterruptedException {
        do {
            Thread.sleep(10);
            money.step(Stops.NONE);
            arrivalNanos = money.wallet().permit().untilNanos() - 1;
        } while (money.wallet().permit().fundingState(0) != FundingState.FUNDED
                || campaigns.index().size() == 0);
    }

    @Test
    void aPriceThatNoPermitCoversIsNotBidFromAnOlderIndex() {
        CampaignIndex taken = arrive();
        listPrice(DOLLAR, -HOUR_NANOS); // as at a resume

        assertThat(priceBid(taken)).isEqualTo(NO_BID);
        assertThat(priceBid(arrive())).isEqualTo(DOLLAR);
    }

    @Test
    void aLaterEditDoesNotGiveThatPriceItsGrace() {
        CampaignIndex taken = arriveBeforeAnyEdit();
        listPrice(DOLLAR, -HOUR_NANOS);
        listPrice(2 * DOLLAR, HOUR_NANOS);

        assertThat(priceBid(taken)).isEqualTo(NO_BID);
    }

    @Test
    void anEditThatItsPermitDidNotHaveCostsTheRequestNoBid() {
        CampaignIndex taken = arriveBeforeAnyEdit();
        listPrice(DOLLAR, HOUR_NANOS);

        assertThat(priceBid(taken)).isEqualTo(50 * DOLLAR);
    }

    private CampaignIndex arriveBeforeAnyEdit() {
        arrivalNanos = Math.min(arrivalNanos, System.nanoTime());
        return arrive();
    }

    private CampaignIndex arrive() {
        assertThat(reservations.open(exchange, urls, arrivalNanos + HOUR_NANOS, arrivalNanos))
                .isEqualTo(Admission.Standing.PERMITTED);
        return campaigns.index();
    }

    private void listPrice(long cpmNanoUsd, long oldForNanos) {
        campaigns.listenerFor(0).priced(0, cpmNanoUsd / 1_000, System.nanoTime() + oldForNanos);
    }

    private long priceBid(CampaignIndex index) {
        var auctioneer = new Auctioneer(reservations, 1);
        assertThat(auctioneer.read(new OpenRtbDecoder(), REQUEST, 0, REQUEST.length))
                .isTrue();
        int bids = auctioneer.bid(index, exchange.auction(), System.currentTimeMillis());
        return bids == 0 ? NO_BID : auctioneer.madeBid(0).cpmNanoUsd();
    }
}
