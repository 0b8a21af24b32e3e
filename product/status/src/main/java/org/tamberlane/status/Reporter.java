package org.tamberlane.status;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.node.Node;
import org.tamberlane.node.job.Job;

/** Sends a node's status upwards each second, with whatever it has heard from below. It runs on the links' thread. */
public final class Reporter implements Consumer<StatusFrame> {

    /** The more campaigns have matches, the less often they are sent: about this many a second. */
    private static final int CAMPAIGNS_A_SECOND = 2_000;

    private static final int LONGEST_WAIT_SECONDS = 10;

    private final Supplier<NodeReport> self;
    private final MatchCounts matches;
    private final Consumer<byte[]> up;
    private final Map<String, NodeReport> heardByName = new HashMap<>();
    private int secondsUntilMatches;

    Reporter(Supplier<NodeReport> self, MatchCounts matches, Consumer<byte[]> up) {
        this.self = self;
        this.matches = matches;
        this.up = up;
    }

    /** @param format the one that the ledger is at */
    public static void startForBidder(
            Node<?> node, MatchCounts matches, IntSupplier format, Supplier<Heap> heap, Consumer<byte[]> toBroker) {
        var meter = new TrafficMeter(node.metrics());
        Supplier<NodeReport> self = () -> NodeReport.of(node, meter.get())
                .withHeap(format.getAsInt() >= Format.REPORTED_HEAPS ? heap.get() : Heap.UNKNOWN);
        new Reporter(self, matches, toBroker).start(node);
    }

    public static Reporter startForBroker(Node<?> node, Consumer<byte[]> toEveryLedgerNode) {
        var matches = new MatchCounts(node.fleet().shards());
        var reporter = new Reporter(() -> NodeReport.of(node, Traffic.NONE), matches, toEveryLedgerNode);
        reporter.start(node);
        return reporter;
    }

    /** How long a node waits after it has reported the matches of this many campaigns. */
    public static int secondsBetweenReports(int campaigns) {
        return Math.min(Math.ceilDiv(campaigns, CAMPAIGNS_A_SECOND), LONGEST_WAIT_SECONDS);
    }

    @Override
    public void accept(StatusFrame fromBelow) {
        fromBelow.nodes().forEach(report -> heardByName.put(report.name(), report));
        fromBelow.matches().forEach(matches::add);
    }

    void report() {
        NodeReport own = self.get();
        heardByName.put(own.name(), own);
        List<Matches> due = List.of();
        if (--secondsUntilMatches <= 0) {
            due = matches.drain();
            secondsUntilMatches = secondsBetweenReports(due.size());
        }
        up.accept(new StatusFrame(List.copyOf(heardByName.values()), due).encode());
        heardByName.clear();
    }

    private void start(Node<?> node) {
        var _ = new Job("status", node.links().thread(), Duration.ofSeconds(1), this::report).startLater();
    }
}
