package org.tamberlane.promisecheck.drive;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.tamberlane.promisecheck.cluster.Admin;
import org.tamberlane.promisecheck.cluster.Commands;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.Dollars;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Attempt;
import org.tamberlane.promisecheck.history.History.Command;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.PriceEdit;
import org.tamberlane.promisecheck.history.History.Spend;
import org.tamberlane.promisecheck.history.Scenario;

/** The budget cuts of one fault. They are drawn before it, to fall either side of the money then committed. */
final class Cuts {
    private static final String PAUSE = "{\"status\":\"paused\"}";
    private final Map<String, Long> budgets = new LinkedHashMap<>();
    private final Admin admin;
    private final History history;
    private final Tasks tasks;
    private final Campaigns campaigns;
    private final Fault fault;

    Cuts(
            Admin admin,
            History history,
            Tasks tasks,
            Campaigns campaigns,
            Fault fault,
            Node ledger,
            RandomGenerator random)
            throws IOException, InterruptedException {
        this.admin = admin;
        this.history = history;
        this.tasks = tasks;
        this.campaigns = campaigns;
        this.fault = fault;
        for (Spend spend : admin.spend(ledger)) {
            budgets.put(spend.campaign(), spend.charged() + spend.held() * random.nextInt(0, 150) / 100);
        }
    }

    /** Sends a pause, a daily cut, a total cut and a new price, each on its own, to these ledger nodes. */
    void singly(List<Node> ledgers) {
        single(ledgers, "pause-" + fault.ordinal(), 0, PAUSE);
        if (history.scenario() == Scenario.CRASHES) {
            single(ledgers, History.MIXED_WINDOWS + fault.ordinal(), 0, PAUSE);
        }
        for (String kind : List.of("daily", "total")) {
            String id = "cut-" + kind + "-" + fault.ordinal();
            long budget = budgets.getOrDefault(id, 0L);
            single(ledgers, id, budget, "{\"%s_budget\":\"%s\"}".formatted(kind, Dollars.write(budget)));
        }
        tasks.start(() -> reprice(ledgers));
    }

    private void reprice(List<Node> ledgers) throws IOException, InterruptedException {
        String id = "price-" + fault.ordinal();
        long old = Objects.requireNonNull(history.campaigns().get(id)).bidCost();
        long cost = fault.ordinal() % 3 == 0 ? old * 2 : old / 2;
        var written = admin.patch(ledgers, id, "{\"bid_cpm\":\"" + Dollars.cpmOfCost(cost) + "\"}");
        history.priceEdits().add(new PriceEdit(id, fault.name(), cost, written));
    }

    void inBulk(List<Node> ledgers, int group) {
        Map<String, Long> rows = new LinkedHashMap<>();
        for (int i = 0; i < Campaigns.BULK_GROUP_SIZE; i++) {
            String id = "bulk-" + (group * Campaigns.BULK_GROUP_SIZE + i);
            rows.put(id, i % 3 == 0 ? 0 : budgets.getOrDefault(id, 0L));
        }
        String csv = rows.entrySet().stream()
                .map(row -> row.getKey() + "," + Dollars.write(row.getValue()))
                .collect(Collectors.joining("\n", "id,daily_budget\n", "\n"));
        tasks.start(() -> {
            var written = admin.write(ledgers, "PATCH", "/v1/campaigns", "text/csv", csv);
            rows.forEach((id, budget) -> history.cuts().add(new Cut(id, fault.name(), budget, true, written)));
        });
    }

    /** Pauses a campaign of the bulk group with the command line. */
    void importPause(Commands commands) throws IOException, InterruptedException {
        String id = "bulk-0";
        Command command = commands.run("id,status\n" + id + ",paused\n", "campaigns", "import", "-");
        long ended = History.now();
        history.commands().add(command);
        if (command.status() == 0) {
            var confirmed = new Attempt("the command", command.askedFirst(), command.lastSilent(), ended, 200);
            history.cuts().add(new Cut(id, fault.name(), 0, true, List.of(confirmed)));
        }
    }

    private void single(List<Node> ledgers, String id, long budget, String patch) {
        tasks.start(() -> {
            var written = admin.patch(ledgers, id, patch);
            history.cuts().add(new Cut(id, fault.name(), budget, false, written));
        });
    }

    /** Edits other fields of the three campaigns, up to ten times a second each, until that time. */
    void compete(Node ledger, long until) {
        for (String kind : List.of("pause-", "cut-daily-", "cut-total-")) {
            String otherBudget = kind.equals("cut-total-") ? "daily_budget" : "total_budget";
            for (String patch : List.of(
                    "{\"" + otherBudget + "\":20000#}", "{\"targeting\":{\"blocked_properties\":[\"x#.example\"]}}")) {
                tasks.start(() -> {
                    for (int i = 0; History.now() < until; i++) {
                        admin.patch(List.of(ledger), kind + fault.ordinal(), patch.replace("#", "" + i % 10));
                        Thread.sleep(200);
                    }
                });
            }
        }
    }

    /** Has sixty clients, spread over the nodes, edit the targeting of the campaign to be paused, without rest. */
    void storm(List<Node> ledgers, long until) {
        for (int client = 0; client < 60; client++) {
            List<Node> ledger = List.of(ledgers.get(client % ledgers.size()));
            String patch = "{\"targeting\":{\"blocked_properties\":[\"c" + client + "-%d.example\"]}}";
            tasks.start(() -> {
                for (int i = 0; History.now() < until; i++) {
                    admin.patchUnlessOvertaken(ledger, "pause-" + fault.ordinal(), patch.formatted(i));
                }
            });
        }
    }

    /** Sends edits that would undo the cuts, under the same keys each time. */
    void keyedUndoing(Node ledger) throws IOException, InterruptedException {
        admin.patchOnce(List.of(ledger), "pause-" + fault.ordinal(), "{\"status\":\"active\"}", "resume");
        admin.patchOnce(List.of(ledger), "cut-daily-" + fault.ordinal(), "{\"daily_budget\":\"90000\"}", "daily");
        admin.patchOnce(List.of(ledger), "cut-total-" + fault.ordinal(), "{\"total_budget\":\"90000\"}", "total");
    }

    /** Waits for the three cuts of {@link #singly}. */
    void awaitAcknowledged() throws IOException, InterruptedException {
        await(
                "the cuts' acknowledgement",
                () -> history.cuts().stream()
                                .filter(cut -> cut.during().equals(fault.name()))
                                .count()
                        >= 3);
    }

    /** Creates this fault's new campaigns, and waits until each has bid. */
    void createNew(List<Node> ledgers) throws IOException, InterruptedException {
        List<String> ids = Campaigns.newDuring(fault);
        admin.write(ledgers, "POST", "/v1/campaigns", "application/x-ndjson", campaigns.jsonLines(ids));
        for (String id : ids) {
            await(
                    "a bid of " + id,
                    () -> history.requests().stream()
                            .anyMatch(request ->
                                    request.bid() != null && request.campaign().equals(id)));
        }
    }

    void pauseNew(List<Node> ledgers) {
        Campaigns.newDuring(fault).forEach(id -> single(ledgers, id, 0, PAUSE));
    }

    private void await(String what, BooleanSupplier happened) throws IOException, InterruptedException {
        long giveUp = History.now() + 30 * History.SECOND;
        while (!happened.getAsBoolean()) {
            if (History.now() > giveUp) {
                throw new IOException(what + " did not come in 30 s, during " + fault);
            }
            Thread.sleep(200);
        }
    }
}
