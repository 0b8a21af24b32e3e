package org.tamberlane.admin.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tamberlane models}. */
@Command(
        name = "models",
        description = "Imports tables of factors, which campaigns name in bid_model.",
        subcommands = ModelsCommand.Import.class)
public final class ModelsCommand implements Subcommand {
    @Command(
            name = "import",
            description = "Creates a model, or replaces it whole. If any row is invalid, nothing changes.")
    static final class Import extends AdminCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = "What campaigns call it.")
        private String name;

        @Parameters(
                index = "1",
                paramLabel = "FILE",
                description =
                        "CSV with a factor column, and key columns from property, country, device_type, format, size, exchange, deal and hour_of_week; - reads standard input.")
        private Path file;

        @Option(names = "--default", paramLabel = "FACTOR", description = "For an imp that has no row. Default: 1.")
        private String byDefault = "1";

        @Option(
                names = {"-y", "--yes"},
                description = "Empty the model if the file has no rows.")
        private boolean yes;

        @Override
        protected void run(AdminClient client) throws InterruptedException {
            if (!Value.isId(name)) {
                throw new UserError(
                        "NAME must be 1 to 64 letters, digits or . _ ~ : -, starting with a letter or digit");
            }
            byte[] bytes = ImportCommand.read(file);
            try (InputStream answer = client.put(
                    AdminClient.path("/v1/models/" + name, "default", byDefault, "force", yes ? true : null),
                    "text/csv",
                    BodyPublishers.ofByteArray(bytes))) {
                JsonNode model = Json.MAPPER.readTree(answer);
                out().println("The model " + name + " has " + model.path("rows") + " rows, at version "
                        + model.path("version") + ".");
            } catch (IOException e) {
                throw AdminClient.brokeOff(e);
            }
        }
    }
}
