package org.tamberlane.bidder;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tamberlane.bidder.fleet.Uplink;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.rehearsal.WarmUp;
import org.tamberlane.bidder.settings.KeyCheck;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.http.HttpListener;
import org.tamberlane.node.Node;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.job.Job;
import org.tamberlane.status.NodeReport;

/**
 * A bidder's checks. A load balancer may refuse connections once every bidder fails one, so {@code bids} and {@code
 * notices} fail only where another bidder may do better, and not for what befalls the whole fleet.
 */
record BidderReadiness(
        Supplier<FleetConfig> fleet,
        String region,
        Uplink uplink,
        KeyCheck keys,
        BooleanSupplier isLoaded,
        WarmUp warmUp,
        HttpListener listener) {
    /** Wins go straight to the disk well before this, so it is not keeping up. */
    private static final int DISK_IS_BEHIND_AT = NoticeCommitter.SPOOL_WINS_AT * 3 / 2;

    private static final long LOOK_MILLIS = 200;

    /** Of a drained region's connections, each second. The rest end with their age. */
    private static final double DRAINED_SHARE = 0.1;

    void addTo(Node<?> node, AtomicBoolean isReady, Meters meters) {
        node.readiness().add("bids", () -> whyNoAnswers().or(this::whyNoBids).or(this::whyDrained));
        meters.gauge(
                "drained",
                "1 while it fails /readyz/bids only because its region is drained.",
                () -> node.readiness().problems().stream().anyMatch(NodeReport::isPlanned) ? 1 : 0);
        node.readiness().add("ledger", () -> whyNoAnswers().or(this::whyNoCommits));
        node.readiness().add("notices", () -> whyNoAnswers().or(this::whyNoNotices));
        node.readiness().speakFor(new BidderWeight(listener, fleet.get().bidders()));
        Runnable tellListener = () -> {
            boolean isSound = node.readiness().passes("notices") && whyNoBids().isEmpty();
            boolean isDrained = whyDrained().isPresent();
            isReady.set(isSound && !isDrained);
            listener.setReady(isSound);
            if (isDrained) {
                listener.giveUpConnections(DRAINED_SHARE);
            }
        };
        // Not on the thread of the links, since the checks fail when that is stuck.
        var thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("readiness").factory());
        new Job("readiness", thread, Duration.ofMillis(LOOK_MILLIS), tellListener).start();
    }

    private Optional<String> whyNoAnswers() {
        return listener.isStuck() ? Optional.of("a thread that serves the bid port is stuck") : Optional.empty();
    }

    private Optional<String> whyNoBids() {
        if (listener.guard().isEmpty()) {
            return Optional.of("the kernel allows neither io_uring nor AIO, so nothing could stop a late bid");
        }
        boolean loaded = isLoaded.getAsBoolean();
        if (uplink.shardsWithPermit() == 0 && !(loaded && isFleetPaused())) {
            return Optional.of("no permit from the ledger");
        }
        if (!loaded) {
            return Optional.of("loading campaigns");
        }
        return warmUp.isOver() ? keys.whyNoBids() : Optional.of("warming up");
    }

    private Optional<String> whyDrained() {
        return uplink.wallets().stream()
                        .anyMatch(each -> each.permit().stops().drained().contains(region))
                ? Optional.of(NodeReport.REGION_IS_DRAINED)
                : Optional.empty();
    }

    /** With no permit from brokers that stand beside a majority of the ledger, nobody else has one either. */
    private boolean isFleetPaused() {
        FleetConfig now = fleet.get();
        long withinReach = now.ledgers().stream()
                .filter(ledger ->
                        now.brokersIn(ledger.region()).stream().anyMatch(broker -> uplink.reaches(broker.name())))
                .count();
        return 2 * withinReach > now.ledgers().size();
    }

    private Optional<String> whyNoCommits() {
        List<Integer> shards = IntStream.range(0, uplink.wallets().size())
                .filter(shard -> !uplink.hasPermit(shard))
                .boxed()
                .toList();
        if (!shards.isEmpty()) {
            return Optional.of("out of touch with the ledger for shards " + shards);
        }
        return uplink.committers().stream().anyMatch(NoticeCommitter::isOverloaded)
                ? Optional.of("too many notices await the ledger")
                : Optional.empty();
    }

    private Optional<String> whyNoNotices() {
        boolean diskFails = uplink.isSpoolFailing()
                || uplink.committers().stream().anyMatch(each -> each.noticesInMemory() >= DISK_IS_BEHIND_AT);
        return diskFails
                ? whyNoCommits().map(reason -> reason + ", and the spool is not taking wins")
                : Optional.empty();
    }
}
