package org.tamberlane.ledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import org.tamberlane.command.UserError;

/** A command that changes the members, and prints its progress meanwhile. */
abstract class MemberCommand extends AdminCommand {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);

    /** @param node the one whose progress is shown */
    void change(AdminClient client, String path, String node) throws IOException, InterruptedException {
        var changing = new FutureTask<Void>(() -> {
            client.post(path, Duration.ofHours(1));
            return null;
        });
        Thread thread = Thread.startVirtualThread(changing);
        long startNanos = System.nanoTime();
        while (!thread.join(PROGRESS_INTERVAL)) {
            out().printf(
                            "%d s: %s%n",
                            Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(), progress(client, node));
            out().flush();
        }
        if (changing.state() == Future.State.FAILED) {
            switch (changing.exceptionNow()) {
                case RuntimeException refusal -> throw refusal;
                case Throwable other -> throw new IOException(other.getMessage(), other);
            }
        }
    }

    private static String progress(AdminClient client, String node) throws InterruptedException {
        JsonNode view;
        try {
            view = client.getRows("/v1/ledger/members").getFirst();
        } catch (UserError e) {
            return "no news, as " + e.getMessage();
        }
        long done = view.path("shards")
                .valueStream()
                .filter(shard -> has(shard.path("members"), node))
                .count();
        boolean answers = view.path("node").asText().equals(node) || has(view.path("reachable"), node);
        return "%s %s, and votes in %d of %d shards."
                .formatted(
                        node,
                        answers ? "answers" : "does not answer",
                        done,
                        view.path("shards").size());
    }

    private static boolean has(JsonNode names, String node) {
        return names.valueStream().anyMatch(name -> name.asText().equals(node));
    }
}
