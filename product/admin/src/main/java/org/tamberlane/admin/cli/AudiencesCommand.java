package org.tamberlane.admin.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tamberlane audiences}. */
@Command(
        name = "audiences",
        description = "Uploads lists of users for campaigns to target or block.",
        subcommands = AudiencesCommand.Import.class)
public final class AudiencesCommand implements Subcommand {
    @Command(name = "import", description = "Replaces an audience's members with the ids in a file.")
    static final class Import extends AdminCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = "The audience's id.")
        private String name;

        @Parameters(index = "1", paramLabel = "FILE", description = "One id a line.")
        private Path file;

        @Option(
                names = "--ttl",
                paramLabel = "DURATION",
                description = "Empties it after this long, such as 30d. Default: never.")
        private @Nullable String ttl;

        @Option(
                names = "--id-type",
                paramLabel = "device|user",
                description = "What the ids are, as only a device's letter case is ignored. "
                        + "Needed if an id has a capital letter and is no UUID or hex number.")
        private @Nullable String idType;

        @Option(
                names = {"-y", "--yes"},
                description = "Empty the audience if the file has no ids.")
        private boolean yes;

        @Override
        protected void run(AdminClient client) throws IOException, InterruptedException {
            if (!Value.isId(name)) {
                throw new UserError("'" + name + "' is no id: use up to 64 letters, digits and . _ ~ : -");
            }
            if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
                throw new UserError("cannot read the file " + file);
            }
            HttpRequest.BodyPublisher body = HttpRequest.BodyPublishers.ofFile(file);
            try (InputStream answer = client.put(
                    AdminClient.path(
                            "/v1/audiences/" + name + "/members",
                            "ttl",
                            ttl,
                            "id_type",
                            idType,
                            "force",
                            yes ? true : null),
                    "text/plain",
                    body)) {
                out().printf(
                                "%s has %,d members. GET /v1/audiences/%s shows when it is in force in every region.%n",
                                name,
                                Json.MAPPER.readTree(answer).path("members").asLong(),
                                name);
            }
        }
    }
}
