package org.tamberlane.bench;

import static org.tamberlane.exchange.summary.Tally.Count.BIDS;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.WINS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.witness.Event.Fault;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.cluster.ClusterSpec;
import org.tamberlane.exchange.play.Exchange;
import org.tamberlane.exchange.play.Phase;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.summary.Tally;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.CampaignClass;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tamberlane demo}. */
@Command(
        name = "demo",
        description =
                "Starts four regions on this machine, plays the exchanges, kills a bidder, cuts a budget and prints the audit. Exits 0 only if the audit passes.")
public final class DemoCommand extends ConsoleCommand {
    private static final Duration WIN_WINDOW = Duration.ofSeconds(5);
    private static final Duration MONEY_RETURN_LIMIT = Duration.ofSeconds(60);
    private static final long DOLLAR_NANO_USD = 1_000_000_000;
    private static final long CUT_BUDGET_NANO_USD = DOLLAR_NANO_USD / 100;

    /** It outbids all others, so that its cut shows in the bids. */
    private static final Campaign SALE = new Campaign(
            "spring-sale",
            "acme",
            CampaignClass.BROAD_SMALL,
            5_000 * DOLLAR_NANO_USD,
            OptionalLong.empty(),
            Optional.empty(),
            false,
            20_000_000,
            List.of(),
            List.of(),
            List.of(),
            List.of("s2"),
            List.of("300x250", "728x90"),
            "acme.example",
            "IAB1");

    @Option(
            names = "--duration",
            paramLabel = "D",
            defaultValue = "30s",
            description = "How long the exchanges play. Default: ${DEFAULT-VALUE}")
    private Duration duration;

    @Option(names = "--keep", description = "Leaves the cluster running, to be explored.")
    private boolean keep;

    @Override
    boolean run(Console console) throws IOException, InterruptedException {
        var load = Phase.of(Math.min(150 * Runtime.getRuntime().availableProcessors(), 4_000), duration);
        WorkloadSpec spec = WorkloadSpec.standard(1)
                .with("max_notice_delay_seconds", WIN_WINDOW.toSeconds() - 1)
                .with("click_share", 0.2);
        Rig rig = Rig.up(
                "demo", ClusterSpec.builder().statesGdpr().winWindow(WIN_WINDOW).build(), console);
        var campaigns = new ArrayList<>(new Workload(spec).campaigns());
        campaigns.set(campaigns.size() - 1, SALE);
        rig.load(campaigns, spec);
        String webConsole = "The web console is at %s/ (sign in with admin_token from %s)"
                .formatted(
                        rig.cluster().file().withRole("ledger").getFirst().adminUrl(),
                        rig.cluster().dir().resolve("cluster.json"));
        console.step("%s", webConsole);

        console.step("Playing the exchanges at %,.0f requests a second for %d s", load.rate(), duration.toSeconds());
        Trial trial;
        try (Witness witness = rig.witness()) {
            Plan plan = new Plan(spec, Target.of(rig.cluster().file()), rig.record(), List.of(load)).connections(64);
            trial = rig.play(plan, exchange -> disturb(rig, exchange, witness, console));
            awaitMoney(witness, console);
        }
        Report report = rig.audit(true);
        print(trial.series().total(), report, console);
        if (keep) {
            rig.keep();
            console.out()
                    .printf(
                            "%nThe cluster is still running. Try:%n  tamberlane cluster status --dir %1$s%n  tamberlane spend --dir %1$s%n  tamberlane cluster down --dir %1$s%n",
                            rig.cluster().dir());
            console.out().printf("%s%n", webConsole);
        } else if (report.passed()) {
            rig.discard();
        }
        return report.passed() && trial.series().total().get(BIDS) > 0;
    }

    private void disturb(Rig rig, Exchange exchange, Witness witness, Console console)
            throws IOException, InterruptedException {
        String bidder = rig.cluster().file().withRole("bidder").getFirst().name();
        exchange.sleepUntil(duration.dividedBy(3));
        console.step("Killing %s, which holds leased money", bidder);
        Runnable mended = witness.fault(Fault.Kind.KILL, Fault.Scope.BIDDER, bidder);
        rig.cluster().kill(bidder);
        console.step("Cutting the budget of %s from $5,000 to one cent", SALE.id());
        witness.setBudget(SALE.id(), CUT_BUDGET_NANO_USD);
        exchange.sleepUntil(duration.dividedBy(2));
        console.step("Starting %s again", bidder);
        rig.cluster().start(bidder);
        mended.run();
    }

    private static void awaitMoney(Witness witness, Console console) throws InterruptedException {
        console.step("Waiting for the dead bidder's money to return");
        Instant limit = Instant.now().plus(MONEY_RETURN_LIMIT);
        while (Instant.now().isBefore(limit)
                && witness.latest(SALE.id())
                        .filter(spend -> spend.held() <= Math.max(0, CUT_BUDGET_NANO_USD - spend.charged()))
                        .isEmpty()) {
            Thread.sleep(200);
        }
    }

    private static void print(Tally total, Report report, Console console) {
        console.gap();
        console.figure(
                "Traffic", "%,d requests, %,d bids, %,d wins", total.get(REQUESTS), total.get(BIDS), total.get(WINS));
        console.figure("Latency", "%s", total.latencies());
        console.gap();
        report.print(console.out());
        console.gap();
        String verdict = total.get(BIDS) == 0 ? "Nothing was bid, so nothing was shown." : "No promise was violated.";
        String failure =
                report.violated() ? "A promise was VIOLATED." : "The exchange stalled too often to judge lateness.";
        console.out().println(report.passed() ? verdict : failure);
    }
}
