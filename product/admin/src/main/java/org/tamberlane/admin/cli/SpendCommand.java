package org.tamberlane.admin.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Money;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tamberlane spend}. */
@Command(
        name = "spend",
        description = "Shows spend by campaign, advertiser, exchange, creative, hour, day or month.",
        subcommands = ReconcileCommand.class)
public final class SpendCommand extends AdminCommand implements Subcommand {
    private static final List<String> SHOWN = List.of(
            "campaign",
            "advertiser",
            "order",
            "exchange",
            "creative",
            "day",
            "month",
            "hour",
            "cost",
            "budget",
            "limit",
            "charged",
            "fees",
            "charged_earlier",
            "held",
            "held_long",
            "written_off",
            "refused",
            "refused_earlier",
            "wins",
            "clicks",
            "conversions",
            "conversion_value",
            "final");
    private static final Set<String> MONEY = Set.of(
            "cost",
            "budget",
            "limit",
            "charged",
            "fees",
            "charged_earlier",
            "held",
            "held_long",
            "written_off",
            "refused",
            "refused_earlier",
            "conversion_value");
    private static final Set<String> COUNTS = Set.of("wins", "clicks", "conversions");
    private static final Set<String> RARE = Set.of(
            "fees",
            "charged_earlier",
            "held_long",
            "refused",
            "refused_earlier",
            "clicks",
            "conversions",
            "conversion_value");

    @Option(names = "--from", paramLabel = "DATE", description = "The first day. Default: the current day or month.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "DATE", description = "The last day, included.")
    private @Nullable String to;

    @Option(
            names = "--group-by",
            paramLabel = "GROUP",
            description =
                    "advertiser, order or exchange, day or month, creative, hour, or one of each, as in exchange,month.")
    private @Nullable String groupBy;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "Dates wins by their bids' times in this zone, as exchanges invoice, and not by budget day.")
    private @Nullable String timeZone;

    @Option(names = "--advertiser", paramLabel = "NAME", description = "Only this advertiser's campaigns.")
    private @Nullable String advertiser;

    @Option(names = "--format", paramLabel = "FORMAT", description = "table (the default), csv or jsonl.")
    private String format = "table";

    @Override
    protected void run(AdminClient client) throws InterruptedException {
        switch (format) {
            case "table" -> printTable(client);
            case "csv", "jsonl" -> client.print(path(format));
            default -> throw new UserError("--format must be table, csv or jsonl, not " + format);
        }
    }

    private String path(String wireFormat) {
        return AdminClient.path(
                "/v1/spend",
                "from",
                from,
                "to",
                to,
                "group_by",
                groupBy,
                "time_zone",
                timeZone,
                "advertiser",
                advertiser,
                "format",
                wireFormat);
    }

    private void printTable(AdminClient client) throws InterruptedException {
        List<JsonNode> rows = client.getRows(path("jsonl"));
        PrintWriter out = out();
        out.print(rows.isEmpty() ? "No spend to show.\n" : table(rows));
        if (client.isLimited()) {
            return;
        }
        for (JsonNode refused : client.getRows(AdminClient.path("/v1/refused-notices", "from", from, "to", to))) {
            out.printf(
                    "Refused in the whole fleet, as past the horizon or lost in a restore: %s notices from %s on %s%n",
                    refused.path("notices"),
                    refused.path("exchange").asText(),
                    refused.path("day").asText());
        }
    }

    private static String table(List<JsonNode> rows) {
        var table = new TextTable();
        for (String name : SHOWN.stream().filter(rows.getFirst()::has).toList()) {
            List<String> cells = new ArrayList<>(
                    rows.stream().map(row -> row.path(name).asText("")).toList());
            boolean isWhole = !cells.contains("");
            if (RARE.contains(name) && isWhole && cells.stream().allMatch(cell -> new BigDecimal(cell).signum() == 0)) {
                continue;
            }
            if (!isWhole && (MONEY.contains(name) || COUNTS.contains(name))) {
                cells.add("");
                table.addNumbers(name, cells);
            } else if (MONEY.contains(name)) {
                cells.add(Money.format(sum(cells).movePointRight(9).toBigIntegerExact()));
                table.addNumbers(name, cells);
            } else if (COUNTS.contains(name)) {
                cells.add(sum(cells).toPlainString());
                table.addNumbers(name, cells);
            } else {
                cells.add(table.isEmpty() ? "TOTAL" : "");
                table.addText(name, cells);
            }
        }
        return table.toString();
    }

    private static BigDecimal sum(List<String> numbers) {
        return numbers.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
    }
}
