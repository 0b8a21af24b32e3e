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
        subcommands = {AudiencesCommand.Import.class, AudiencesCommand.Add.class})
public final class AudiencesCommand implements Subcommand {
    abstract static class OfFile extends AdminCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = "The audience's id.")
        String name;

        @Parameters(index = "1", paramLabel = "FILE", description = "One id a line.")
        private Path file;

        @Option(
                names = "--id-type",
                paramLabel = "device|user",
                description = "What the ids are, as only a device's letter case is ignored. "
                        + "Needed if an id has a capital letter and is no UUID or hex number.")
        @Nullable
        String idType;

        String membersPath() {
            if (!Value.isId(name)) {
                throw new UserError("'" + name + "' is no id: use up to 64 letters, digits and . _ ~ : -");
            }
            return "/v1/audiences/" + name + "/members";
        }

        HttpRequest.BodyPublisher body() throws IOException {
            if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
                throw new UserError("cannot read the file " + file);
            }
            return HttpRequest.BodyPublishers.ofFile(file);
        }
    }

    @Command(name = "import", description = "Replaces an audience's members with the ids in a file.")
    static final class Import extends OfFile {
        @Option(
                names = "--ttl",
                paramLabel = "DURATION",
                description = "Empties it after this long, such as 30d. Default: never.")
        private @Nullable String ttl;

        @Option(
                names = {"-y", "--yes"},
                description = "Go on even if the audience shrinks to a quarter of its size or less.")
        private boolean yes;

        @Override
        protected void run(AdminClient client) throws IOException, InterruptedException {
            String path = AdminClient.path(membersPath(), "ttl", ttl, "id_type", idType, "force", yes ? true : null);
            try (InputStream answer = client.put(path, "text/plain", body())) {
                out().printf(
                                "%s has %,d members. GET /v1/audiences/%s shows when it is in force in every region.%n",
                                name,
                                Json.MAPPER.readTree(answer).path("members").asLong(),
                                name);
            }
        }
    }

    @Command(name = "add", description = "Adds up to 100,000 ids to a live audience, or renews them.")
    static final class Add extends OfFile {
        @Override
        protected void run(AdminClient client) throws IOException, InterruptedException {
            try (InputStream answer =
                    client.post(AdminClient.path(membersPath(), "id_type", idType), "text/plain", body())) {
                out().printf(
                                "The ids are saved, and %s has about %,d members.%n",
                                name,
                                Json.MAPPER.readTree(answer).path("members").asLong());
            }
        }
    }
}
