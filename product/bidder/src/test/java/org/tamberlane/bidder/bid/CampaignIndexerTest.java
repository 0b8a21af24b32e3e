package org.tamberlane.bidder.bid;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tamberlane.auction.Auctioneer;
import org.tamberlane.auction.Bid;
import org.tamberlane.auction.Buyer;
import org.tamberlane.auction.ExchangeSettings;
import org.tamberlane.auction.MatchOutcome;
import org.tamberlane.auction.Reservation;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.Definition;

/** Each kind of edit reaches the index, whether it changes a row where it lies or makes another. */
class CampaignIndexerTest implements Buyer {
    private static final String NOON = "2027-01-04T12:00:00Z";

    private final CampaignIndexer indexer = new CampaignIndexer(1, Runnable::run);
    private final List<String> asked = new ArrayList<>();
    private long revision;

    @Test
    void aNewFlightOrPriceHoldsUnderItsRevision() {
        assertThat(bidsAfter(offer("1", "", "300x250"))).containsExactly("1 at 1000000000");
        assertThat(bidsAfter(offer("1", "'end_time':'" + NOON + "',", "300x250")))
                .isEmpty();
        assertThat(bidsAfter(offer("2", "'start_time':'" + NOON + "',", "300x250")))
                .containsExactly("3 at 2000000000");
        assertThat(bidsAfter(offer("2", "'start_time':'2027-01-05T00:00:00Z',", "300x250")))
                .isEmpty();
    }

    @Test
    void soDoesANewCreativeOrZone() {
        String hours = "'targeting':{'hours_of_week':[12]},";
        assertThat(bidsAfter(offer("1", hours, "728x90"))).isEmpty();
        assertThat(bidsAfter(offer("1", hours, "300x250"))).containsExactly("2 at 1000000000");
        assertThat(bidsAfter(offer("1", hours + "'time_zone':'Asia/Tokyo',", "300x250")))
                .isEmpty();
    }

    @Test
    void aCampaignThatCouldNotBeReadComesBack() {
        byte[] sound = offer("1", "", "300x250");
        byte[] damaged = Arrays.copyOf(sound, sound.length - 1);
        assertThat(bidsAfter(sound)).hasSize(1);
        assertThat(bidsAfter(damaged)).isEmpty();
        assertThat(bidsAfter(damaged)).isEmpty();
        assertThat(bidsAfter(new byte[1])).isEmpty();
        assertThat(bidsAfter(sound)).containsExactly("5 at 1000000000");
        assertThat(bidsAfter(new byte[1])).isEmpty();
        assertThat(bidsAfter(sound)).containsExactly("7 at 1000000000");
    }

    private List<String> bidsAfter(byte[] offer) {
        indexer.listenerFor(0).defined(List.of(new Definition(++revision, 0, offer)));
        byte[] request = "{'id':'r','imp':[{'id':'1','banner':{'w':300,'h':250}}]}"
                .replace('\'', '"')
                .getBytes(UTF_8);
        var auctioneer = new Auctioneer(this, 1);
        asked.clear();
        assertThat(auctioneer.read(request, 0, request.length)).isTrue();
        auctioneer.bid(
                indexer.index(),
                ExchangeSettings.standard("x", false),
                Instant.parse(NOON).toEpochMilli());
        return asked;
    }

    private static byte[] offer(String cpm, String fields, String size) {
        String json = """
                {'id':'c','advertiser':'a','daily_budget':1,'bid_cpm':%s,%s'creatives':[
                 {'id':'b','domain':'a.example','type':'banner','markup':'m','sizes':['%s']}]}""".formatted(cpm, fields, size);
        return CampaignCodec.encode(CampaignJson.parse(json.replace('\'', '"')).offer());
    }

    @Override
    public @Nullable Reservation reserve(Bid bid) {
        asked.add(bid.revision() + " at " + bid.cpmNanoUsd());
        return null;
    }

    @Override
    public long[] fundedSlots() {
        return new long[] {1};
    }

    @Override
    public int winWindowSeconds() {
        return 300;
    }

    @Override
    public boolean isOutOfTime() {
        return false;
    }

    @Override
    public void countMatches(int slot, MatchOutcome outcome, int impressions) {}
}
