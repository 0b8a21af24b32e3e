package org.tamberlane.exchange.play;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.openrtb.ExchangeRates;
import org.tamberlane.exchange.record.Recording;
import org.tamberlane.exchange.workload.Market;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** What an {@link Exchange} is to play. Set it up before the start, and leave it alone after. */
public final class Plan {
    public static final int DEFAULT_CONNECTIONS = 256;
    public static final int DEFAULT_NOTICE_CONNECTIONS = 2000;

    static final int MAX_LANES = 256;

    private static final int MAX_PIPELINE = 128;
    private static final int MAX_GENERATORS = 1_000_000;
    private static final int RATE_PER_LANE = 20_000;

    final WorkloadSpec workload;
    final List<Target> targets;
    final Path record;
    final List<Phase> phases;
    int generator;
    boolean gzip;
    ExchangeRates rates = ExchangeRates.NONE;
    boolean protobuf;
    int requestBytes;
    int lanes;
    int connections = DEFAULT_CONNECTIONS;
    int noticeConnections = DEFAULT_NOTICE_CONNECTIONS;
    int noticePipeline = 1;
    int lossPipeline = 1;
    Duration drain = Duration.ofSeconds(30);
    OptionalInt origin = OptionalInt.empty();

    /** The run becomes a new part of {@code record}, with traffic that no other part there has. */
    public Plan(WorkloadSpec workload, List<Target> targets, Path record, List<Phase> phases) {
        this.workload = workload;
        this.targets = List.copyOf(targets);
        this.record = record;
        this.phases = List.copyOf(phases);
        this.generator = Recording.freeGenerator(record);
        this.lanes = lanesNeeded();
    }

    /** Generators whose records will be merged need different numbers. */
    public Plan generator(int number) {
        generator = within("the generator's number", number, 0, MAX_GENERATORS);
        return this;
    }

    public Plan threads(int count) {
        lanes = within("threads", count, 1, MAX_LANES);
        return this;
    }

    /** For requests, to each bidder. */
    public Plan connections(int count) {
        connections = within("connections", count, 1, 60_000);
        return this;
    }

    /** At most, for win notices, to each bidder; and how many notices each carries at a time. */
    public Plan noticeConnections(int count, int pipeline) {
        noticeConnections = within("notice connections", count, 1, 60_000);
        noticePipeline = within("the notice pipeline", pipeline, 1, MAX_PIPELINE);
        lossPipeline = Math.max(lossPipeline, pipeline);
        return this;
    }

    /** Pipelines loss notices, which are too many for a connection each, whatever is set for wins. */
    public Plan pipelineLosses() {
        lossPipeline = MAX_PIPELINE;
        return this;
    }

    /**
     * Also chooses the number of threads anew.
     *
     * @param gzip whether to compress requests, and accept compressed answers
     * @param requestBytes the size to which each body is padded before that, or 0 for the usual sizes
     */
    public Plan bodies(boolean gzip, int requestBytes) {
        this.gzip = gzip;
        this.requestBytes = requestBytes;
        lanes = lanesNeeded();
        return this;
    }

    /** Whether requests and answers are in protobuf. Also chooses the number of threads anew. */
    public Plan protobuf(boolean protobuf) {
        this.protobuf = protobuf;
        lanes = lanesNeeded();
        return this;
    }

    /** How long answers are awaited and notices retried after the last notice was first due. */
    public Plan drain(Duration longest) {
        drain = longest;
        return this;
    }

    /** Plays only the traffic of one part of the world, for a generator that sits beside one region's bidders. */
    public Plan origin(int number) {
        origin = OptionalInt.of(within("the origin", number, 0, Market.ORIGIN_SHARES.size() - 1));
        return this;
    }

    public Path record() {
        return record;
    }

    public Duration duration() {
        return phases.stream().map(Phase::duration).reduce(Duration.ZERO, Duration::plus);
    }

    private int lanesNeeded() {
        double peak = phases.stream()
                .mapToDouble(phase -> phase.rate() + phase.replayRate())
                .max()
                .orElse(0);
        // In plain requests: TLS costs the generator half of one, and compressing or encoding 2 KB a whole one.
        // A request of the field workload brings three times the bids, and ten times the notices.
        double cost = (workload.field() == null ? 1 : 3)
                + (protobuf ? 1 : 0)
                + (targets.stream().anyMatch(target -> target.tls() != null) ? 0.5 : 0)
                + (gzip ? Math.max(1, requestBytes / 2000.0) : 0);
        return Math.clamp(
                (long) Math.ceil(peak * cost / RATE_PER_LANE),
                1,
                Math.max(1, Runtime.getRuntime().availableProcessors() * 2 / 3));
    }

    private static int within(String name, int value, int least, int most) {
        if (value < least || value > most) {
            throw new UserError(name + " must be from " + least + " to " + most + ", not " + value);
        }
        return value;
    }

    public Plan rates(ExchangeRates rates) {
        this.rates = rates;
        return this;
    }
}
