package org.tamberlane.ledger.cli;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "settle",
        description = {
            "After a restore, charges the wins that it wrote off, up to the budgets that you state. Safe to repeat.",
            "With no FILE it goes by the budgets in force. It prints the days that still have such write-offs as CSV,"
                    + " which you can edit and give as FILE. None of them becomes final until its budget is stated."
        })
public final class SettleCommand extends AdminCommand {
    private static final Duration LIMIT = Duration.ofHours(2);
    private static final List<String> STATED = List.of("campaign", "day", "budget");
    private static final List<String> ONLY_SHOWN = List.of("charged", "written_off_restore", "limited_by", "settled");
    private static final CsvMapper CSV = CsvMapper.builder()
            .enable(CsvParser.Feature.TRIM_SPACES, CsvParser.Feature.SKIP_EMPTY_LINES)
            .build();

    @Parameters(
            paramLabel = "FILE",
            arity = "0..1",
            description =
                    "CSV with the columns campaign, day and budget, and optionally total_budget: what the"
                            + " advertiser had really allowed. A figure that is too high overcharges, and is on record under your token's name.")
    private @Nullable Path file;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        String body = statements().toString();
        JsonNode answer;
        try (InputStream in = client.send(
                "/v1/ledger/settle",
                request ->
                        request.POST(HttpRequest.BodyPublishers.ofString(body)).timeout(LIMIT))) {
            answer = Json.MAPPER.readTree(in);
        }
        JsonNode days = answer.path("days");
        if (!days.isEmpty()) {
            CsvSchema columns = CsvSchema.builder()
                    .addColumns(STATED, CsvSchema.ColumnType.STRING)
                    .addColumns(ONLY_SHOWN, CsvSchema.ColumnType.STRING)
                    .build();
            out().print(CSV.writer(columns.withHeader()).writeValueAsString(days));
            out().flush();
        }
        err().printf(
                        "$%s was written off by a restore, and $%s still is. Days that await a statement: %d.%n",
                        answer.path("written_off_before").asText(),
                        answer.path("written_off").asText(),
                        days.valueStream()
                                .filter(day -> !day.path("settled").asBoolean())
                                .count());
        if (answer.path("passed_over").asInt() > 0) {
            err().println("Stated days that are final or have no such write-offs: " + answer.path("passed_over") + ".");
        }
    }

    private ObjectNode statements() {
        ObjectNode body = Json.MAPPER.createObjectNode();
        ArrayNode budgets = body.putArray("budgets");
        if (file == null) {
            return body;
        }
        try (MappingIterator<ObjectNode> rows = CSV.readerFor(ObjectNode.class)
                .with(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
                .with(CsvSchema.emptySchema().withHeader())
                .readValues(file.toFile())) {
            for (ObjectNode row : rows.readAll()) {
                if (row.path("total_budget").asText().isEmpty()) {
                    row.remove("total_budget");
                }
                budgets.add(row.remove(ONLY_SHOWN));
            }
        } catch (IOException e) {
            throw new UserError("cannot read " + file + " as CSV headed campaign,day,budget: " + e.getMessage(), e);
        }
        return body;
    }
}
