package org.tamberlane.bidder.bid;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tamberlane.auction.Auctioneer;
import org.tamberlane.auction.Bid;
import org.tamberlane.auction.Buyer;
import org.tamberlane.auction.MatchOutcome;
import org.tamberlane.auction.Reservation;
import org.tamberlane.auction.codec.OpenRtbDecoder;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.wallet.Wallet;

/** Each kind of edit reaches the index, whether it changes a row where it lies or makes another. */
class CampaignIndexerTest implements Buyer {
    private static final String NOON = "2027-01-04T12:00:00Z";

    private CampaignIndexer indexer = new CampaignIndexer(1, Runnable::run);
    private final List<String> asked = new ArrayList<>();
    private long revision;

    @Test
    void aLargeCampaignKeepsNoOtherWaitingAndGivesWayToItsNextDefinition() {
        List<Runnable> threads = new CopyOnWriteArrayList<>();
        indexer = new CampaignIndexer(1, threads::add);
        Wallet.Listener listener = indexer.listenerFor(0);
        byte[] large = largeOffer("9", 3_000);

        listener.defined(List.of(new Definition(1, 0, large), new Definition(2, 1, offer("1", "", "300x250"))));
        threads.getFirst().run();
        assertThat(bids()).containsExactly("2 at 1000000000");
        assertThat(indexer.isIndexed()).isFalse();
        threads.get(1).run();
        assertThat(bids()).containsExactly("1 at 9000000000", "2 at 1000000000");

        listener.defined(List.of(new Definition(3, 0, large), new Definition(4, 0, offer("2", "", "300x250"))));
        List.copyOf(threads).subList(2, threads.size()).forEach(Runnable::run);
        assertThat(bids()).containsExactly("4 at 2000000000", "2 at 1000000000");
        assertThat(indexer.isIndexed()).isTrue();
    }

    @Test
    void editsOfALargeCampaignWhileItIsWrittenLeaveAnotherItsTurn() {
        List<Runnable> threads = new CopyOnWriteArrayList<>();
        indexer = new CampaignIndexer(1, threads::add);
        Wallet.Listener listener = indexer.listenerFor(0);
        byte[] edited = largeOffer("9", 100_000);
        listener.defined(List.of(new Definition(1, 0, edited), new Definition(2, 1, largeOffer("1", 3_000))));
        Thread.ofPlatform().daemon().start(threads.get(1));

        long untilNanos = System.nanoTime() + 30_000_000_000L;
        for (long revision = 3; System.nanoTime() - untilNanos < 0; revision++) {
            listener.defined(List.of(new Definition(revision, 0, edited)));
            if (indexer.index() != CampaignIndex.EMPTY && bids().contains("2 at 1000000000")) {
                return;
            }
        }
        fail("the second campaign was never indexed");
    }

    @Test
    void aFullBidderSkipsWhatDoesNotFitAndGoesOnBidding() {
        indexer = new CampaignIndexer(1, Runnable::run, 16 << 20);
        Wallet.Listener listener = indexer.listenerFor(0);
        byte[] large = largeOffer("9", 20_000);
        for (int slot = 20; slot > 0; slot--) {
            listener.defined(List.of(new Definition(slot, slot, large)));
        }
        listener.defined(List.of(new Definition(21, 0, offer("1", "", "300x250"))));

        assertThat(indexer.skipped()).as("2 MiB hold some of 160 KB").isBetween(8, 18);
        assertThat(indexer.index().size()).isEqualTo(21 - indexer.skipped());
        assertThat(indexer.heap().neededBytes()).isGreaterThan(indexer.heap().mostBytes());
        assertThat(bids()).containsExactly("21 at 1000000000");

        int skipped = indexer.skipped();
        listener.defined(List.of(new Definition(22, 20, largeOffer("8", 19_999))));
        assertThat(indexer.skipped()).as("an edit that does not grow").isEqualTo(skipped);
        listener.defined(List.of(new Definition(23, 1, offer("2", "", "300x250"))));
        assertThat(indexer.skipped()).isEqualTo(skipped - 1);
        assertThat(bids()).containsExactly("23 at 2000000000", "21 at 1000000000");
    }

    @Test
    void noMoreAreFetchedWhileManyBytesOfDefinitionsWait() {
        List<Runnable> threads = new CopyOnWriteArrayList<>();
        Wallet.Listener listener = new CampaignIndexer(1, threads::add).listenerFor(0);
        listener.defined(List.of(new Definition(1, 0, new byte[9 << 20]), new Definition(2, 1, new byte[9 << 20])));
        assertThat(listener.takesDefinitions()).isFalse();

        listener.defined(List.of(new Definition(3, 0, offer("1", "", "300x250"))));
        assertThat(listener.takesDefinitions()).isTrue();
    }

    private static byte[] largeOffer(String cpm, int blocked) {
        String sites = IntStream.range(0, blocked)
                .mapToObj("'site-%d.example'"::formatted)
                .collect(Collectors.joining(","));
        return offer(cpm, "'targeting':{'blocked_properties':[%s]},".formatted(sites), "300x250");
    }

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
        return bids();
    }

    private List<String> bids() {
        byte[] request = "{'id':'r','imp':[{'id':'1','banner':{'w':300,'h':250}}]}"
                .replace('\'', '"')
                .getBytes(UTF_8);
        var auctioneer = new Auctioneer(this, 1);
        asked.clear();
        assertThat(auctioneer.read(new OpenRtbDecoder(), request, 0, request.length))
                .isTrue();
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
        return new long[] {3};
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
