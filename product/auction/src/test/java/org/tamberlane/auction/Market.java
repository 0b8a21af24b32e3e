package org.tamberlane.auction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tamberlane.auction.codec.JsonEncoder;
import org.tamberlane.auction.codec.OpenRtbDecoder;
import org.tamberlane.auction.codec.ProtobufEncoder;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.auction.index.IndexWriter;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.protobuf.ProtobufValues;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.auction.text.Output;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Rates;
import org.tamberlane.campaign.json.CampaignJson;

/** An auctioneer with campaigns and a buyer that has money unless told otherwise. JSON here may use ' for ". */
final class Market implements Buyer, Reservation {
    static final ObjectMapper JSON = new ObjectMapper()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    static final String BANNER = "'type':'banner','sizes':['300x250'],'markup':'<img src=x>'";
    static final String VIDEO = """
            'type':'video','mimes':['video/mp4','video/webm'],'duration':15,'protocol':3,'markup':'<VAST/>'""";
    static final String AUDIO = """
            'type':'audio','mimes':['audio/mp4'],'duration':30,'protocol':9,'markup':'<VAST/>'""";
    static final String NATIVE = """
            'type':'native','link':'https://acme.example/?a&b','impression_trackers':['https://acme.example/seen'],
            'assets':[{'type':'title','text':'Say \\'hé\\''},{'type':'data','data_type':1,'text':'Acme'},
             {'type':'image','image_type':3,'url':'https://acme.example/a.png?v=1','width':1200,'height':627}]""";
    static final String BID = "bid";
    static final String BANNER_IMP = "'banner':{'w':300,'h':250}";

    final Auctioneer auctioneer = new Auctioneer(this, 1);
    final Set<String> refusing = new HashSet<>();

    final List<String> asked = new ArrayList<>();
    final List<Long> askedCpmNanoUsd = new ArrayList<>();
    final List<Long> reservedNanoUsd = new ArrayList<>();
    final Map<String, Integer> funnel = new TreeMap<>();
    int deliverableBytes = Integer.MAX_VALUE;
    int compression = 1;
    ExchangeSettings exchange = ExchangeSettings.standard("default", false);
    long leastCpmNanoUsd;
    /** By format. */
    final int[] billingWindowSeconds = new int[4];

    int longestWindowSeconds = 300;
    /** In place of the usual hints. */
    final Map<Integer, long[]> fundedByWindowSeconds = new HashMap<>();

    final Set<Integer> refusedWindowSeconds = new HashSet<>();
    Rates rates = Rates.NONE;
    long looksLeft = Long.MAX_VALUE;
    Instant now = Instant.parse("2027-01-04T12:00:00Z");
    final IndexWriter writer = new IndexWriter();
    CampaignIndex index = CampaignIndex.EMPTY;

    private final Map<String, Integer> slots = new HashMap<>();
    private final List<String> ids = new ArrayList<>();
    private final OpenRtbDecoder decoder = new OpenRtbDecoder();
    private final JsonEncoder encoder = new JsonEncoder();
    private final ProtobufValues protobuf = new ProtobufValues();
    private final OpenRtbDecoder protobufDecoder = new OpenRtbDecoder(protobuf);
    private final ProtobufEncoder protobufEncoder = new ProtobufEncoder(protobuf);
    Output<?> response = new Output.Plain();
    private int written;
    private final BitSet funded = new BitSet();
    private long[] fundedWords = {};

    /** One campaign, "c", at $2.50 with the given creative. */
    static Market withCreative(String creativeFields) {
        return new Market().add("c", "2.50", "", creativeFields);
    }

    /** One campaign, "c", at $2.50 with a 300x250 banner. */
    static Market withTargeting(String targetingFields) {
        return new Market().add("c", "2.50", "'targeting':{" + targetingFields + "}", BANNER);
    }

    static String request(String impFields, String requestFields) {
        return "{'id':'r','imp':[{'id':'1'," + impFields + "}]" + (requestFields.isEmpty() ? "" : ",") + requestFields
                + "}";
    }

    static Offer offer(String id, String cpm, String campaignFields, String creativeFields) {
        String json =
                "{'id':'%s','advertiser':'acme','daily_budget':'100','bid_cpm':'%s',%s'creatives':[{'id':'cr','domain':'ads.acme.example',%s}]}"
                        .formatted(id, cpm, campaignFields.isEmpty() ? "" : campaignFields + ",", creativeFields);
        return CampaignJson.parse(json.replace('\'', '"')).offer();
    }

    Market add(String id, String cpm, String campaignFields, String creativeFields) {
        return put(List.of(offer(id, cpm, campaignFields, creativeFields)));
    }

    Market put(List<Offer> offers) {
        for (Offer offer : offers) {
            if (slots.putIfAbsent(offer.id(), slots.size()) == null) {
                ids.add(offer.id());
            }
            writer.put(slots.get(offer.id()), 1, offer);
            fund(offer.id(), true);
        }
        index = writer.publish();
        return this;
    }

    Market asVendor(int tcfVendorId) {
        exchange = exchange.withPrivacy(new PrivacyTerms(tcfVendorId, false));
        return this;
    }

    Market withFreshAuctioneer() {
        Market fresh = new Market();
        fresh.exchange = exchange;
        fresh.index = index;
        fresh.ids.addAll(ids);
        fresh.fundedWords = fundedWords;
        return fresh;
    }

    void reprice(List<Offer> offers) {
        offers.forEach(
                offer -> writer.reprice(slots.get(offer.id()), offer.bidCpm().nanoUsd()));
        index = writer.publish();
    }

    Market pace(String id, String cpm) {
        writer.pace(slots.get(id), Money.parse(cpm).nanoUsd());
        index = writer.publish();
        return this;
    }

    void remove(String id) {
        writer.remove(slots.get(id));
        index = writer.publish();
    }

    void fund(String id, boolean hasMoney) {
        funded.set(slots.get(id), hasMoney);
        fundedWords = funded.toLongArray();
    }

    /** The bidding campaigns' ids, or the reason for a no-bid, or "400: " and the problem. */
    String answer(String request) {
        return answer(request.replace('\'', '"').getBytes(UTF_8));
    }

    String answer(byte[] body) {
        String answer = answer(body, decoder, encoder);
        return answer.equals(BID) ? String.join(" ", response().findValuesAsText("cid")) : answer;
    }

    /** As {@link #answer}, with {@link #BID} for any bids. */
    String answerProtobuf(byte[] body) {
        return answer(body, protobufDecoder, protobufEncoder);
    }

    private String answer(byte[] body, OpenRtbDecoder decoder, ResponseEncoder encoder) {
        if (!auctioneer.read(decoder, body, 0, body.length)) {
            return "400: " + auctioneer.problem();
        }
        if (auctioneer.bid(index, exchange, now.toEpochMilli()) == 0) {
            return auctioneer.noBidReason().name();
        }
        written = 0;
        response = auctioneer.writeResponse(encoder, exchange);
        return BID;
    }

    String answer(String impFields, String requestFields) {
        return answer(request(impFields, requestFields));
    }

    boolean bids(String impFields, String requestFields) {
        String answer = answer(impFields, requestFields);
        assertThat(answer).doesNotStartWith("400");
        return answer.equals("c");
    }

    JsonNode response() {
        return parse(response.toString());
    }

    JsonNode firstBid() {
        return response().at("/seatbid/0/bid/0");
    }

    static JsonNode parse(String json) {
        try {
            return JSON.readTree(json);
        } catch (JsonProcessingException e) {
            throw new AssertionError("not JSON: " + json, e);
        }
    }

    static JsonNode json(String singleQuoted) {
        return parse(singleQuoted.replace('\'', '"'));
    }

    @Override
    public int winWindowSeconds() {
        return 300;
    }

    @Override
    public Rates rates() {
        return rates;
    }

    @Override
    public boolean canDeliver(int answerBytes) {
        return answerBytes <= deliverableBytes;
    }

    @Override
    public boolean canDeliver(Bid[] bids, int count) {
        return canDeliver(encoder.encode(bids, count, exchange).length() / compression);
    }

    @Override
    public void cancelLast() {
        reservedNanoUsd.removeLast();
    }

    @Override
    public boolean isOutOfTime() {
        return looksLeft-- <= 0;
    }

    @Override
    public long[] fundedSlots() {
        return fundedWords;
    }

    @Override
    public long[] fundedSlots(int windowSeconds) {
        return fundedByWindowSeconds.getOrDefault(windowSeconds, fundedWords);
    }

    @Override
    public int longestWindowSeconds() {
        return longestWindowSeconds;
    }

    @Override
    public int billingWindowSeconds(int format) {
        return billingWindowSeconds[format];
    }

    @Override
    public Reservation reserve(Bid bid) {
        asked.add(ids.get(bid.slot()));
        askedCpmNanoUsd.add(bid.cpmNanoUsd());
        leastCpmNanoUsd = bid.leastCpmNanoUsd();
        boolean refused = refusing.contains(ids.get(bid.slot())) || refusedWindowSeconds.contains(bid.windowSeconds());
        return !refused && reservedNanoUsd.add(bid.costNanoUsd()) ? this : null;
    }

    @Override
    public void writeBidId(Output<?> out) {
        // A macro repeats the id of the bid that has begun.
        boolean beginsBid = out.length() > 0 && out.bytes()[out.length() - 1] == '"';
        out.raw('b').number(beginsBid ? written++ : written - 1);
    }

    @Override
    public void writeWinUrl(Bid bid, Output<?> out) {
        out.raw("https://n.example/win/1?p=").raw(exchange.price().macro());
    }

    @Override
    public void writeLossUrl(Bid bid, Output<?> out) {
        out.raw("https://n.example/loss");
    }

    @Override
    public void countMatches(int slot, MatchOutcome outcome, int impressions) {
        funnel.merge(ids.get(slot) + " " + outcome, impressions, Integer::sum);
    }
}
