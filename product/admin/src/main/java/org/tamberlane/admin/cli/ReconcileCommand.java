package org.tamberlane.admin.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Table;
import org.tamberlane.books.command.Zone;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tamberlane spend reconcile}. */
@Command(
        name = "reconcile",
        description =
                "Compares an exchange's bill with the win log. Lists each difference as CSV, and exits 1 if there is any.")
final class ReconcileCommand extends AdminCommand {
    /** A node sends nothing while it reads past the wins of other exchanges and dates. */
    private static final Duration LONGEST_STALL = Duration.ofHours(12);

    @Spec
    private CommandSpec command;

    @Parameters(
            paramLabel = "FILE",
            description = "CSV with the columns bid_id and cost, in the exchange's currency for that win.")
    private Path file;

    @Option(names = "--exchange", paramLabel = "NAME", required = true, description = "Whose bill it is.")
    private String exchange;

    @Option(
            names = "--from",
            paramLabel = "DATE",
            description = "The first date of bids that it covers. Default: all that are kept.")
    private @Nullable LocalDate from;

    @Option(names = "--to", paramLabel = "DATE", description = "The last date, included.")
    private @Nullable LocalDate to;

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "The zone of those dates. Default: UTC.")
    private String zoneName = "UTC";

    private final Map<String, BigInteger> logged = new HashMap<>();
    private final NavigableSet<String> currencies = new TreeSet<>();

    /** The bids whose notices came too late to be told from repeats. */
    private final Set<String> unverified = new HashSet<>();

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        if (!command.parent().commandLine().getParseResult().matchedOptions().isEmpty()) {
            throw new UserError("put the options after the word reconcile");
        }
        if (exchange.isEmpty()) {
            throw new UserError("--exchange needs a name");
        }
        String path = winsPath();
        Bill bill = Bill.read(file);
        Map<String, BigInteger> billed = bill.costs();
        client.giveUpAfter(LONGEST_STALL);
        readWins(client, path, bill);

        NavigableSet<String> differing = new TreeSet<>();
        billed.forEach((id, cost) -> {
            if (!cost.equals(logged.get(id))) {
                differing.add(id);
            }
        });
        logged.keySet().stream().filter(id -> !billed.containsKey(id)).forEach(differing::add);
        print(differing, billed);
        if (bill.remarks() > 0) {
            err().println("Rows of text under the table that hold no amount, and were passed over: " + bill.remarks());
        }
        err().printf(
                        "The bill has %d bids for %s, and the win log %d for %s.%n",
                        billed.size(), total(billed), logged.size(), total(logged));
        if (!differing.isEmpty()) {
            throw new UserError("bids that differ: " + differing.size());
        }
    }

    private String winsPath() {
        Zone zone = Zone.onThisNode(zoneName)
                .orElseThrow(
                        () -> new UserError("--time-zone must be a zone such as America/New_York, not " + zoneName));
        if (from != null && to != null && to.isBefore(from)) {
            throw new UserError("--to must not be before --from");
        }
        Instant start = from == null ? null : Instant.ofEpochMilli(zone.startMillis(from));
        Instant end = to == null ? null : Instant.ofEpochMilli(zone.startMillis(to.plusDays(1)));
        return AdminClient.path("/v1/wins", "exchange", exchange, "from", start, "to", end);
    }

    /** A correction's cost is a difference, so the lines of one bid add up too. */
    private void readWins(AdminClient client, String path, Bill bill) throws InterruptedException {
        try (InputStream body = client.get(path);
                MappingIterator<JsonNode> wins =
                        Json.MAPPER.readerFor(JsonNode.class).readValues(body)) {
            while (wins.hasNextValue()) {
                JsonNode win = wins.nextValue();
                if (!win.has("cost")) {
                    throw new UserError(
                            "this token is limited to some advertisers, so it can't see what exchanges bill");
                }
                String id = win.path("bid_id").asText();
                String currency = win.path("exchange_currency").asText("USD");
                bill.requireCurrency(id, currency);
                currencies.add(currency);
                if (win.path("flags")
                        .valueStream()
                        .anyMatch(flag -> flag.asText().equals("unverified"))) {
                    unverified.add(id);
                } else {
                    logged.merge(
                            id,
                            BigInteger.valueOf(Money.parse(win.path(win.has("exchange_cost") ? "exchange_cost" : "cost")
                                            .asText())
                                    .nanoUsd()),
                            BigInteger::add);
                }
            }
        } catch (IOException e) {
            throw AdminClient.brokeOff(e);
        }
    }

    private void print(NavigableSet<String> ids, Map<String, BigInteger> billed) throws IOException {
        var text = new ByteArrayOutputStream();
        var table = new Table(Table.Format.CSV, List.of("bid_id", "difference", "billed", "logged"), text).headings();
        for (String id : ids) {
            String lack = unverified.contains(id) ? "unverified" : "not_logged";
            table.text(id).text(!billed.containsKey(id) ? "not_billed" : logged.containsKey(id) ? "cost" : lack);
            printCost(table, billed.get(id));
            printCost(table, logged.get(id));
        }
        table.finish();
        out().print(text.toString(StandardCharsets.UTF_8));
        out().flush();
    }

    private static void printCost(Table table, @Nullable BigInteger nanoUsd) throws IOException {
        var _ = nanoUsd == null ? table.text(null) : table.money(nanoUsd);
    }

    private String total(Map<String, BigInteger> costs) {
        if (currencies.size() > 1) {
            return "amounts in " + String.join(" and ", currencies);
        }
        String sum = Money.format(costs.values().stream().reduce(BigInteger.ZERO, BigInteger::add));
        return currencies.isEmpty() || currencies.contains("USD") ? "$" + sum : sum + " " + currencies.first();
    }
}
