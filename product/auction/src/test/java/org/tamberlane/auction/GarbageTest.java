package org.tamberlane.auction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.management.ManagementFactory;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.auction.codec.JsonEncoder;
import org.tamberlane.auction.codec.OpenRtbDecoder;
import org.tamberlane.auction.codec.ProtobufEncoder;
import org.tamberlane.auction.protobuf.ProtobufValues;
import org.tamberlane.auction.protobuf.Shape;
import org.tamberlane.auction.protobuf.Transcoder;
import org.tamberlane.auction.text.Output;

/** Matching, pricing and writing the answer make no garbage, even before they are compiled. */
class GarbageTest implements Buyer, Reservation {
    private static final int REQUESTS = 2_000;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final long[] funded = {-1};

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'banner':{'w':300,'h':250},'exp':30,'qty':{'multiplier':2.5}",
                "'banner':{'w':300,'h':250},'pmp':{'private_auction':1,'deals':[{'id':'d','bidfloor':1}]}",
                "'video':{'mimes':['video/mp4']}",
                "'native':{'request':{'assets':[{'id':1,'title':{'len':90}},{'id':2,'img':{'type':3}}]}}"
            })
    void aBidMakesNone(String imp) {
        String hours =
                "'time_zone':'Europe/Berlin','targeting':{'hours_of_week':[13],'blocked_categories':['Alcohol']}";
        String category = ",'categories':['IAB3']";
        Market market = new Market()
                .add("tied", "2", hours, Market.BANNER + category)
                .add("too", "2", hours, Market.BANNER + category)
                .add("blocked", "3", "", Market.BANNER + ",'categories':['IAB1']")
                .add("deal", "2", "'targeting':{'deals':['d']}", Market.BANNER + category)
                .add("video", "2", "", Market.VIDEO + category)
                .add("native", "2", "", Market.NATIVE + category);
        byte[] body = Market.request(imp, "'bcat':['IAB1','BSW1'],'site':{'cat':['483'],'cattax':7}")
                .replace('\'', '"')
                .getBytes(UTF_8);
        assertNoGarbage(market, body, false);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "https://play.google.com/store/apps/details?id=com.g#",
                "https://apps.apple.com/us/app/some-game/id12345#?uo=4",
                "https://channelstore.roku.com/details/#/foo",
                "https://www.amazon.com/dp/B00AAA#",
                "https://m.store.example/app/#"
            })
    void aStoresPageThatCameBeforeMakesNone(String page) {
        Market market = Market.withTargeting("'blocked_properties':['bad.example']");
        String pages = IntStream.range(1_000, 1_010)
                .mapToObj(number -> "'" + page.replace("#", "" + number) + "'")
                .collect(Collectors.joining(","));
        String app = "'app':{'bundle':'com.game','storeurl':'" + page.replace("#", "1000") + "'}";
        byte[] body = Market.request(Market.BANNER_IMP, app + ",'bapp':[" + pages + "],'badv':[" + pages + "]")
                .replace('\'', '"')
                .getBytes(UTF_8);
        assertNoGarbage(market, body, true);
    }

    private void assertNoGarbage(Market market, byte[] body, boolean withReading) {
        assertNoGarbage(market, body, withReading, new OpenRtbDecoder(), new JsonEncoder());
        var values = new ProtobufValues();
        byte[] json = new String(body, UTF_8)
                .replace("\"request\"", "\"request_native\"")
                .getBytes(UTF_8);
        byte[] protobuf = new Transcoder()
                .transcode(Shape.BID_REQUEST, json, 0, json.length)
                .toByteArray();
        assertNoGarbage(market, protobuf, withReading, new OpenRtbDecoder(values), new ProtobufEncoder(values));
    }

    private void assertNoGarbage(
            Market market, byte[] body, boolean withReading, OpenRtbDecoder decoder, ResponseEncoder encoder) {
        var auctioneer = new Auctioneer(this, 1);
        LongList garbage = new LongArrayList();
        int bids = 0;
        for (int i = -REQUESTS; i < REQUESTS; i++) {
            long start = THREADS.getCurrentThreadAllocatedBytes();
            auctioneer.read(decoder, body, 0, body.length);
            long before = withReading ? start : THREADS.getCurrentThreadAllocatedBytes();
            bids += auctioneer.bid(market.index, market.exchange, market.now.toEpochMilli());
            auctioneer.writeResponse(encoder, market.exchange);
            long bytes = THREADS.getCurrentThreadAllocatedBytes() - before;
            if (i >= 0 && bytes > 0) {
                garbage.add(bytes);
            }
        }

        assertThat(bids).isEqualTo(2 * REQUESTS);
        // The JVM itself allocates on this thread once or twice, as when it has a method compiled.
        assertThat(garbage.size()).isLessThan(REQUESTS / 100);
        assertThat(garbage.longStream()
                        .sorted()
                        .limit(Math.max(0, garbage.size() - 2))
                        .sum())
                .isLessThan(8L * REQUESTS);
    }

    @Override
    public long[] fundedSlots() {
        return funded;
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
    public Reservation reserve(Bid bid) {
        return this;
    }

    @Override
    public void countMatches(int slot, MatchOutcome outcome, int impressions) {}

    @Override
    public void writeBidId(Output<?> out) {
        out.base36(1_000);
    }

    @Override
    public void writeWinUrl(Bid bid, Output<?> out) {
        out.number(bid.creativeId().length());
    }

    @Override
    public void writeLossUrl(Bid bid, Output<?> out) {}
}
