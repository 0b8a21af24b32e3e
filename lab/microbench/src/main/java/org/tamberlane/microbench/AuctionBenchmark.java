package org.tamberlane.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.tamberlane.auction.Auctioneer;
import org.tamberlane.auction.Bid;
import org.tamberlane.auction.Buyer;
import org.tamberlane.auction.MatchOutcome;
import org.tamberlane.auction.Reservation;
import org.tamberlane.auction.codec.JsonEncoder;
import org.tamberlane.auction.codec.OpenRtbDecoder;
import org.tamberlane.auction.index.CampaignIndex;
import org.tamberlane.auction.index.IndexWriter;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.rules.Model;
import org.tamberlane.auction.rules.Models;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.auction.text.Output;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.model.ModelFile;
import org.tamberlane.exchange.campaigns.CampaignLines;
import org.tamberlane.exchange.net.Text;
import org.tamberlane.exchange.openrtb.RequestBody;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** The auction alone, on a standard workload. Campaigns with a total budget are taken to have spent it. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(
        value = 1,
        jvmArgs = {"-Xmx4g", "--add-modules=jdk.incubator.vector"})
@SuppressWarnings("this-escape") // JMH subclasses it, and the auctioneer only stores its buyer
public class AuctionBenchmark implements Buyer, Reservation {
    private static final long SEED = 7;
    private static final long MAX_MATCHING_NANOS = 2_000_000;
    private static final int MODEL_ROWS = 1_000_000;
    private static final int REQUESTS = 1 << 16;

    /** A field request whose number has only higher bits is the first of its session. */
    private static final int SESSION_SHIFT = 14;

    private static final ExchangeSettings EXCHANGE =
            ExchangeSettings.standard("default", false).withPrivacy(new PrivacyTerms(42, true));
    private static final byte[] NOTICE_URL = ("https://notices.example/win/" + "t".repeat(160)).getBytes(UTF_8);

    /** Consents to vendor 42, among 1,200. */
    private static final String TC_STRING =
            "CQwJT0AQwJT0AAHABADECWFgAP_gAAAAAAYgJYJzWnf_1WJnud88t6D38-E7fv9nTN2U6Y93OYlaOHxPrLb1Pb4yfo8__VqO"
                    + "rA5m-_t6fl0kj6dEhLy94_DPUf_l8qb9EIBm9sm3RcxMqPU_2FfuydLeb4I2_QUbfO7H5oT_Pd0Bwm637llKDObuPl9HA1_2"
                    + "ypvSc7w2tzbhzfXfTh_rvZfN_LoJ5__sapXRGtd_BeUemWQSwCgCC8YgoIgBQMgCSBryCoWhFQwTQXhANMKEhGwAAJAUADWB"
                    + "kN3AiIg7wrVYaOBAAAJIARDkSEMLEIC0Cycz7oZpcGneAQwAcTUAxAFmE5gAN0KCZgDMRSAAFQEUCQWhkBDoBSYKKMIMp5gI"
                    + "AAOgAYgYlCBqwsSkKooIHhIAgT2CACNSCkGIAYhAQsQA8aNVFAEMRAIgaAAA.IAVQAQAVAAAA";

    /** Or {@code tcf} or {@code gpp}, which give every request a string that allows its segments. */
    @Param("none")
    public String privacy = "none";

    /** Or {@code field}. */
    @Param("default")
    public String workload = "default";

    /**
     * Or the key columns of a model, such as {@code property+country}, which every campaign then has, with two modifiers of its own
     * and money. Several models, among which the campaigns are dealt, have slashes between them.
     */
    @Param("none")
    public String model = "none";

    /** Or {@code own}: a campaign with a model has up to six modifiers, on countries, devices, hours and segments of its choice. */
    @Param("shared")
    public String modifiers = "shared";

    @Param({"40000", "400000"})
    public int campaigns;

    private final Auctioneer auctioneer = new Auctioneer(this, SEED);
    private final List<Offer> entries = new ArrayList<>();
    private final OpenRtbDecoder decoder = new OpenRtbDecoder();
    private final JsonEncoder encoder = new JsonEncoder();
    private IndexWriter writer = new IndexWriter();
    private final byte[][] bodies = new byte[REQUESTS][];
    private final byte[] received = new byte[Auctioneer.MAX_BODY_BYTES];
    private CampaignIndex index = CampaignIndex.EMPTY;
    private long[] fundedSlots = {};
    private Models models = Models.NONE;
    private final SplittableRandom random = new SplittableRandom(SEED);
    private int turn;
    private long firstLookNanos;
    private final BitSet funded = new BitSet();

    @Setup
    public void draw() {
        WorkloadSpec spec = workload.equals("field") ? WorkloadSpec.field(SEED) : WorkloadSpec.standard(SEED);
        var drawn = new Workload(spec.with("campaigns", campaigns));

        for (Campaign campaign : drawn.campaigns()) {
            funded.set(entries.size(), campaign.totalBudgetNanoUsd().isEmpty() || !model.equals("none"));
            entries.add(CampaignJson.parse(priced(CampaignLines.line(campaign))).offer());
        }
        fundedSlots = funded.toLongArray();
        models = model.equals("none") ? Models.NONE : drawModels(drawn);
        index = build();
        for (int i = 0; i < REQUESTS; i++) {
            Text body = new Text();
            RequestBody.write(SEED, "request-" + i, request(drawn, i), body);
            bodies[i] = withPrivacyString(body.toString()).getBytes(UTF_8);
        }
    }

    private static Request request(Workload drawn, int number) {
        return drawn.request(number % 4, drawn.spec().field() == null ? number : (long) number << SESSION_SHIFT);
    }

    private String priced(String line) {
        return model.equals("none")
                ? line
                : "{\"bid_strategy\": \"lowest_cost\", \"bid_model\": \"m%d\", \"bid_modifiers\": [%s],%s"
                        .formatted(random.nextInt(model.split("/").length), drawModifiers(), line.substring(1));
    }

    private String drawModifiers() {
        if (modifiers.equals("shared")) {
            return modifier("countries", "\"DEU\", \"FRA\"", 50) + "," + modifier("exchanges", "\"default\"", 90);
        }
        return IntStream.rangeClosed(0, random.nextInt(6))
                .mapToObj(_ -> switch (random.nextInt(4)) {
                    case 0 -> modifier("countries", some(List.of("USA", "CAN", "DEU", "FRA", "GBR", "JPN", "BRA")), 50);
                    case 1 -> modifier("device_types", some(List.of("phone", "computer", "tablet", "tv")), 50);
                    case 2 -> modifier("blocked_segments", "\"s" + random.nextInt(100_000) + "\"", 50);
                    default ->
                        modifier(
                                "hours_of_week",
                                random.ints(84, 0, 168)
                                        .distinct()
                                        .mapToObj(Integer::toString)
                                        .collect(Collectors.joining(",")),
                                50);
                })
                .collect(Collectors.joining(","));
    }

    private String modifier(String list, String values, int leastPercent) {
        return "{\"targeting\": {\"%s\": [%s]}, \"factor\": 0.%d}"
                .formatted(list, values, random.nextInt(leastPercent, 100));
    }

    private String some(List<String> names) {
        return random.ints(3, 0, names.size())
                .distinct()
                .mapToObj(names::get)
                .collect(Collectors.joining("\",\"", "\"", "\""));
    }

    private Models drawModels(Workload drawn) {
        String[] columns = model.replace('+', ',').split("/");
        return new Models(IntStream.range(0, columns.length)
                .boxed()
                .collect(Collectors.toMap(i -> "m" + i, i -> drawModel(drawn, columns[i]))));
    }

    /** The requests' sites and countries have factors from 0.6 to 1. Sites that no request has fill the table. */
    private Model drawModel(Workload drawn, String columns) {
        Stream<String> usual = IntStream.range(0, REQUESTS)
                .mapToObj(i -> request(drawn, i))
                .map(request -> columns.replace("country", request.country())
                        .replace("size", request.imps().getFirst().sizes().getFirst())
                        .replace("property", request.property()));
        Stream<String> rare = IntStream.range(0, MODEL_ROWS - REQUESTS)
                .mapToObj(i ->
                        columns.replace("country", "USA").replace("size", "1x1").replace("property", i + ".example"));
        String csv = Stream.concat(usual, rare)
                .distinct()
                .map(key -> key + ",0." + random.nextInt(600, 1_000) + "\n")
                .collect(Collectors.joining("", columns + ",factor\n", ""));
        try {
            return new Model(new ByteArrayInputStream(
                    ModelFile.read(new ByteArrayInputStream(csv.getBytes(UTF_8)), Factor.parse("0.8"))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String withPrivacyString(String body) {
        return switch (privacy) {
            case "tcf" -> body.replace("\"user\":{", "\"user\":{\"consent\":\"" + TC_STRING + "\",");
            case "gpp" -> body.replace("\"regs\":{", "\"regs\":{\"gpp\":\"DBABLA~BVQqAAAAAgA.QA\",\"gpp_sid\":[7],");
            case "none" -> body;
            default -> throw new IllegalArgumentException("privacy must be none, tcf or gpp");
        };
    }

    /** Includes a copy of the body, as from a socket's buffer. */
    @Benchmark
    public int read() {
        return read(nextBody());
    }

    byte[] nextBody() {
        return bodies[turn++ & (REQUESTS - 1)];
    }

    int read(byte[] body) {
        System.arraycopy(body, 0, received, 0, body.length);
        if (!auctioneer.read(decoder, received, 0, body.length)) {
            throw new IllegalStateException(auctioneer.problem());
        }
        return body.length;
    }

    @Benchmark
    public int readAndBid() {
        return read() + bid();
    }

    int bid() {
        firstLookNanos = 0;
        int bids = auctioneer.bid(index, EXCHANGE, System.currentTimeMillis());
        if (bids > 0) {
            auctioneer.writeResponse(encoder, EXCHANGE);
        }
        return bids;
    }

    /** The number of bids, or -1 for a body that is refused. */
    int answer(byte[] body) {
        return auctioneer.read(decoder, body, 0, body.length) ? bid() : -1;
    }

    /** Adds campaigns that have money. */
    void add(List<String> lines) {
        for (String line : lines) {
            funded.set(entries.size());
            entries.add(CampaignJson.parse(line).offer());
        }
        fundedSlots = funded.toLongArray();
        index = build();
    }

    @Benchmark
    public CampaignIndex build() {
        writer = new IndexWriter();
        for (int slot = 0; slot < entries.size(); slot++) {
            writer.put(slot, 1, entries.get(slot));
        }
        writer.setModels(models);
        return writer.tidy();
    }

    @Benchmark
    public CampaignIndex editOne() {
        int slot = turn++ % campaigns;
        writer.put(slot, 1, entries.get(slot));
        return writer.publish();
    }

    @Benchmark
    public CampaignIndex repriceOne() {
        writer.reprice(turn++ % campaigns, 2_000_000_000);
        return writer.publish();
    }

    @Override
    public int winWindowSeconds() {
        return 300;
    }

    /** As in a bidder, but counted from the first look, so that a usual request reads no clock. */
    @Override
    public boolean isOutOfTime() {
        firstLookNanos = firstLookNanos == 0 ? System.nanoTime() : firstLookNanos;
        return System.nanoTime() - firstLookNanos > MAX_MATCHING_NANOS;
    }

    @Override
    public long[] fundedSlots() {
        return fundedSlots;
    }

    @Override
    public Reservation reserve(Bid bid) {
        return this;
    }

    @Override
    public void writeBidId(Output<?> out) {
        out.number(turn & Integer.MAX_VALUE);
    }

    @Override
    public void writeWinUrl(Bid bid, Output<?> out) {
        out.raw(NOTICE_URL);
    }

    @Override
    public void writeLossUrl(Bid bid, Output<?> out) {
        out.raw(NOTICE_URL);
    }

    @Override
    public void countMatches(int slot, MatchOutcome outcome, int impressions) {}
}
