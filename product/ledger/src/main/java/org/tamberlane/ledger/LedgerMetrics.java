package org.tamberlane.ledger;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.tamberlane.books.report.EpochSpan;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.consensus.Replica;
import org.tamberlane.escrow.bidder.Source;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.node.config.ExchangeConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.RegionConfig;

/** A ledger node's metrics. No label grows with campaigns or traffic. */
final class LedgerMetrics {
    private static final String PREFIX = "tamberlane_ledger_";

    private final PrometheusRegistry registry;
    private final Histogram commitSeconds;

    LedgerMetrics(PrometheusRegistry registry) {
        this.registry = registry;
        this.commitSeconds = Histogram.builder()
                .name(PREFIX + "commit_seconds")
                .help("On the leader, from appending an entry to applying it.")
                .labelNames("shard")
                .withoutExemplars()
                .classicOnly()
                .classicUpperBounds(0.01, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1, 2)
                .register(registry);
    }

    DoubleConsumer commitSeconds(int shard) {
        return commitSeconds.labelValues(String.valueOf(shard))::observe;
    }

    void watch(List<HostedShard> shards, Replica<?> replica) {
        gauge(
                shards,
                "leader",
                "1 on the shard's leader.",
                shard -> shard.log().leadingTerm().isPresent() ? 1 : 0);
        gauge(
                shards,
                "term",
                "The Raft term, which rises with each election.",
                shard -> shard.log().status().term());
        gauge(
                shards,
                "format",
                "The format that the shard is at, which `ledger upgrade` raises.",
                shard -> shard.books().format());
        gauge(shards, "newest_format", "The newest format that this node knows.", _ -> Format.NEWEST);
        gauge(
                shards,
                "gate_stage",
                "0 while polling peers after a start, 1 while catching up, then 2.",
                shard -> shard.log().status().stage().ordinal());
        gauge(
                shards,
                "committed_index",
                "The last entry known here to be committed.",
                shard -> shard.log().status().committedIndex());
        gauge(
                shards,
                "applied_index",
                "The last entry applied here.",
                shard -> shard.log().status().appliedIndex());
        gauge(
                shards,
                "closing_delay_seconds",
                "How much later than usual some money returns, because wins that bidders are behind with claim it.",
                shard -> shard.books().withBooks(books -> books.state().closingDelayMillis()) / 1e3);
        gauge(
                shards,
                "awaits_time",
                "1 while the shard can't tell how long it was down, and waits for `ledger confirm-time`.",
                shard -> shard.books().awaitsTime() ? 1 : 0);
        gauge(
                shards,
                "clocks_ahead_seconds",
                "How far a majority's wall clocks are ahead of the shard's time, or behind if negative.",
                shard -> shard.books().withBooks(books -> {
                            Timeline timeline = books.state().timeline();
                            return timeline.wallClock().clocksMillis().orElse(timeline.wallMillis())
                                    - timeline.wallMillis();
                        })
                        / 1e3);
        gauge(shards, "commands_not_applied", "Commands in the log that this process refused or failed at.", shard ->
                (double) shard.books().commandsNotApplied());
        gauge(
                shards,
                "click_room_used",
                "The share of its room for a day's clicks that the shard has used. At 1 it counts no more.",
                shard -> shard.books().withBooks(books -> books.state().events().fullness(Notice.Kind.CLICK)));
        gauge(
                shards,
                "conversion_room_used",
                "The same for 30 days' conversions. At 1 new ones get 503.",
                shard -> shard.books().withBooks(books -> books.state().events().fullness(Notice.Kind.CONVERSION)));
        gauge(
                shards,
                "win_log_bytes",
                "The size of the wins kept here.",
                shard -> shard.books().winLog().endOffset()
                        - shard.books().winLog().segments().firstOffset());
        gauge(
                shards,
                "lacking_bytes",
                "How much this node has yet to fetch. It is at least 1 until the node is shown to be whole.",
                shard -> (double) shard.lackingBytes());
        gauge(
                shards,
                "win_window_seconds",
                "The win window in force, which a majority of the replicas' fleet files sets.",
                shard -> shard.books()
                                .withBooks(books ->
                                        books.state().timeline().settings().winWindowMillis())
                        / 1e3);
        gauge(
                shards,
                "horizon_seconds",
                "The horizon in force.",
                shard -> shard.books()
                                .withBooks(books ->
                                        books.state().timeline().settings().horizonMillis())
                        / 1e3);
        CounterWithCallback.builder()
                .name(PREFIX + "written_off_dollars_total")
                .help("What exchanges have billed and no campaign pays, by reason. Every replica counts the same.")
                .labelNames("shard", "reason", "epoch")
                .callback(counter -> shards.forEach(shard -> reportWrittenOff(shard, counter)))
                .register(registry);
        GaugeWithCallback.builder()
                .name(PREFIX + "held_dollars")
                .help("Money in brokers' leases and in bids that await an outcome, by the brokers' region.")
                .labelNames("shard", "region", "lease")
                .callback(gauge -> shards.forEach(shard -> reportHeld(shard, gauge)))
                .register(registry);
        GaugeWithCallback.builder()
                .name(PREFIX + "reachable_peers")
                .help("How many other ledger nodes answer this one.")
                .callback(gauge -> gauge.call(replica.reachablePeers().size()))
                .register(registry);
    }

    void watchLosses(List<HostedShard> shards, Supplier<FleetConfig> fleet) {
        GaugeWithCallback.builder()
                .name(PREFIX + "losses_doubted")
                .help("1 while an exchange's losses free no money, because wins have been following them.")
                .labelNames("shard", "exchange", "region")
                .callback(gauge -> shards.forEach(shard -> reportDoubted(shard, fleet.get(), gauge)))
                .register(registry);
    }

    private static void reportDoubted(HostedShard shard, FleetConfig fleet, GaugeWithCallback.Callback gauge) {
        List<Integer> doubted = shard.books().withBooks(books -> books.state().doubtedSources());
        for (ExchangeConfig exchange : fleet.exchanges()) {
            for (RegionConfig region : fleet.regions()) {
                gauge.call(
                        doubted.contains(Source.idOf(region.name(), exchange.name())) ? 1 : 0,
                        String.valueOf(shard.books().shard()),
                        exchange.name(),
                        region.name());
            }
        }
    }

    private static void reportWrittenOff(HostedShard shard, CounterWithCallback.Callback counter) {
        String number = String.valueOf(shard.books().shard());
        shard.books().withBooks(books -> {
            List<EpochSpan> epochs = books.state().epochs();
            long tag = epochs.getLast().tag();
            // The count starts from zero at such a restore, so it must be another series.
            String epoch = epochs.size() > 1 && Bid.isRandomEpoch(tag) ? Long.toString(tag, 36) : "";
            Totals writtenOff = books.state().writtenOff();
            counter.call(writtenOff.aboveBidNanoUsd().doubleValue() / 1e9, number, "above_bid", epoch);
            counter.call(writtenOff.afterLossNanoUsd().doubleValue() / 1e9, number, "after_loss", epoch);
            counter.call(writtenOff.afterWindowNanoUsd().doubleValue() / 1e9, number, "after_window", epoch);
            counter.call(writtenOff.restoreNanoUsd().doubleValue() / 1e9, number, "restore", epoch);
            return books;
        });
    }

    private static void reportHeld(HostedShard shard, GaugeWithCallback.Callback gauge) {
        String number = String.valueOf(shard.books().shard());
        shard.books().withBooks(books -> books.reports().leases()).stream()
                .collect(Collectors.groupingBy(
                        lease -> List.of(number, lease.region(), lease.expired() ? "ended" : "live"),
                        Collectors.summingDouble(lease -> lease.heldNanoUsd().doubleValue() / 1e9)))
                .forEach((labels, dollars) -> gauge.call(dollars, labels.toArray(String[]::new)));
    }

    private void gauge(List<HostedShard> shards, String name, String help, ToDoubleFunction<HostedShard> value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames("shard")
                .callback(gauge -> shards.forEach(shard -> gauge.call(
                        value.applyAsDouble(shard), String.valueOf(shard.books().shard()))))
                .register(registry);
    }
}
