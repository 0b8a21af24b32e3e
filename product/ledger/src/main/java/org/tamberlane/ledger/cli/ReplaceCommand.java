package org.tamberlane.ledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import org.tamberlane.command.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "replace",
        description = {
            "Gives one ledger node's vote to a node with another name, once that has caught up. Safe to repeat.",
            "First put NEW in place of OLD in the fleet file, restart the other ledger nodes one by one, and start NEW."
        })
public final class ReplaceCommand extends AdminCommand {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);

    @Parameters(index = "0", paramLabel = "OLD", description = "The member that leaves.")
    private String leaving;

    @Parameters(index = "1", paramLabel = "NEW", description = "The node that joins.")
    private String joining;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        var replacing = new FutureTask<Void>(() -> {
            client.post(AdminClient.path("/v1/ledger/replace", "old", leaving, "new", joining), Duration.ofHours(1));
            return null;
        });
        Thread thread = Thread.startVirtualThread(replacing);
        long startNanos = System.nanoTime();
        while (!thread.join(PROGRESS_INTERVAL)) {
            out().printf(
                            "%d s: %s%n",
                            Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(), progress(client));
            out().flush();
        }
        if (replacing.state() == Future.State.FAILED) {
            switch (replacing.exceptionNow()) {
                case RuntimeException refusal -> throw refusal;
                case Throwable other -> throw new IOException(other.getMessage(), other);
            }
        }
        out().println(joining + " has replaced " + leaving + " in every shard.");
    }

    private String progress(AdminClient client) throws InterruptedException {
        JsonNode view;
        try {
            view = client.getRows("/v1/ledger/members").getFirst();
        } catch (UserError e) {
            return "no news, as " + e.getMessage();
        }
        long done = view.path("shards")
                .valueStream()
                .filter(shard -> namesJoining(shard.path("members")))
                .count();
        boolean answers = view.path("node").asText().equals(joining) || namesJoining(view.path("reachable"));
        return "%s %s, and votes in %d of %d shards."
                .formatted(
                        joining,
                        answers ? "is catching up" : "does not answer",
                        done,
                        view.path("shards").size());
    }

    private boolean namesJoining(JsonNode names) {
        return names.valueStream().anyMatch(name -> name.asText().equals(joining));
    }
}
