package org.tamberlane.admin.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.campaigns.UrgentRows;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.campaign.file.CampaignFile;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = "Creates and changes campaigns from a file. If any row is invalid or stale, nothing changes.")
final class ImportCommand extends AdminCommand {
    private static final int LONG_IMPORT_BYTES = 1 << 20;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_SHOWN_LENGTH = 80;

    @Parameters(paramLabel = "FILE", description = "JSON Lines or CSV, in UTF-8; - reads standard input.")
    private Path file;

    @Option(names = "--dry-run", description = "Show what would change, and change nothing.")
    private boolean dryRun;

    @Option(
            names = "--replace",
            description = "Each row is the whole campaign, so an absent field takes its default. "
                    + "Without this, an absent field stays as it is.")
    private boolean replace;

    @Option(
            names = {"-y", "--yes"},
            description =
                    "Raise a budget, a price or a fee more than tenfold, or remove a total budget or a fee, without asking, as a script must.")
    private boolean yes;

    /** Read once, so that it also covers the time in which the user is asked about steep raises. */
    private @Nullable String fence;

    @Override
    protected void run(AdminClient client) throws InterruptedException {
        fence = null;
        byte[] bytes = read(file);
        if (bytes.length > LONG_IMPORT_BYTES) {
            progress("Checking " + (bytes.length >> 20) + " MiB of campaigns");
        }
        try {
            send(client, bytes, !yes);
        } catch (AdminClient.Conflict steepRaises) {
            if (dryRun) {
                err().println(steepRaises.getMessage());
            } else {
                confirm(steepRaises);
            }
            send(client, bytes, false);
        }
    }

    @SuppressWarnings("SystemConsoleNull") // JDK 25 gives null again where there is no terminal.
    private static void confirm(AdminClient.Conflict steepRaises) {
        Console console = System.console();
        if (console == null || !console.isTerminal()) {
            throw new UserError(steepRaises.getMessage() + "\nIf that is meant, add --yes.");
        }
        String answer = console.readLine("%s%nImport all the same? [y/N] ", steepRaises.getMessage());
        if (answer == null || !answer.strip().matches("(?i)y|yes")) {
            throw new UserError("nothing was changed");
        }
    }

    private void send(AdminClient client, byte[] bytes, boolean refuseSteepRaises) throws InterruptedException {
        // A small file counts once at any number of nodes, so its whole answer can be raced for.
        boolean isSmall = bytes.length <= Lane.SMALL_BYTES;
        String path = AdminClient.path(
                "/v1/campaigns", "dry_run", dryRun, "progress", !isSmall, "refuse_steep_raises", refuseSteepRaises);
        Consumer<HttpRequest.Builder> complete = request -> {
            request.header("Content-Type", contentType(bytes))
                    .method(replace ? "POST" : "PATCH", BodyPublishers.ofByteArray(bytes));
            if (fence != null) {
                request.header(Position.FENCE_HEADER, fence);
            }
        };
        Future<?> warning = dryRun ? CompletableFuture.completedFuture(null) : warnUnlessConfirmed("The import");
        try (InputStream answer = open(client, path, complete, bytes.length)) {
            report(outcome(new BufferedReader(new InputStreamReader(answer, UTF_8))));
        } catch (IOException e) {
            throw new UserError("the import broke off midway; it is safe to run it again", e);
        } finally {
            warning.cancel(false);
        }
    }

    private InputStream open(AdminClient client, String path, Consumer<HttpRequest.Builder> complete, int bytes)
            throws InterruptedException {
        boolean urgent = bytes <= UrgentRows.MOST_BYTES && !dryRun;
        if (fence == null && !dryRun) {
            fence = (urgent ? client.recentPosition() : client.position()).orElse(null);
        }
        return bytes <= Lane.SMALL_BYTES
                ? client.sendToAny(path, complete, urgent).body()
                : client.send(path, complete);
    }

    static byte[] read(Path file) {
        try (InputStream in = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
            byte[] bytes = in.readNBytes((CampaignFile.MAX_MIB << 20) + 1);
            if (bytes.length > CampaignFile.MAX_MIB << 20) {
                throw new UserError(file + " is larger than " + CampaignFile.MAX_MIB + " MiB; split it");
            }
            return bytes;
        } catch (NoSuchFileException e) {
            throw new UserError("there is no file " + file, e);
        } catch (IOException e) {
            throw new UserError("cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    /** JSON Lines starts with a brace, perhaps after a byte order mark. */
    private String contentType(byte[] bytes) {
        String start = new String(bytes, 0, Math.min(bytes.length, 1024), ISO_8859_1);
        boolean json = start.matches("(?s)(\\xEF\\xBB\\xBF)?\\s*\\{.*")
                || file.toString().matches("(?i).*\\.(nd)?jsonl?");
        return json ? "application/x-ndjson" : "text/csv";
    }

    private JsonNode outcome(BufferedReader lines) throws IOException {
        long shownNanos = System.nanoTime();
        for (String text = lines.readLine(); text != null; text = lines.readLine()) {
            JsonNode line = Json.MAPPER.readTree(text);
            if (line.has("detail")) {
                throw new UserError("stopped after " + line.path("rows_done") + " rows: " + AdminClient.describe(line));
            }
            if (!line.has("rows")) {
                return line;
            }
            if (System.nanoTime() - shownNanos > PROGRESS_INTERVAL_NANOS) {
                progress("Saved " + line.get("rows_done") + " of " + line.get("rows") + " rows");
                shownNanos = System.nanoTime();
            }
        }
        throw new IOException("the answer has no last line");
    }

    private void report(JsonNode outcome) {
        PrintWriter out = out();
        for (JsonNode change : outcome.path("changes")) {
            out.println(change.path("action").asText() + " " + change.path("id").asText());
            change.path("fields")
                    .forEachEntry((name, field) -> out.println(
                            "  " + name + ": " + shown(field.path("from")) + " -> " + shown(field.path("to"))));
        }
        out.printf(
                dryRun
                        ? "Dry run: %s to create, %s to update, %s unchanged. Nothing was changed.%n"
                        : "%s created, %s updated, %s unchanged.%n",
                outcome.path("created"),
                outcome.path("updated"),
                outcome.path("unchanged"));
    }

    private static String shown(JsonNode value) {
        String text = value.isNull() ? "(none)" : value.isTextual() ? value.textValue() : value.toString();
        return text.length() <= MAX_SHOWN_LENGTH
                ? text
                : text.substring(0, MAX_SHOWN_LENGTH) + "... (" + value.size() + " in all)";
    }

    private void progress(String message) {
        err().println(message);
    }
}
