package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.command.AdminOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "replace",
        description = {
            "Gives one ledger node's vote to a node with another name, once that has caught up. Safe to repeat.",
            "First put NEW in place of OLD in the fleet file, restart the other ledger nodes one by one, and start NEW."
        })
public final class ReplaceCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "OLD", description = "The member that leaves.")
    private String leaving;

    @Parameters(index = "1", paramLabel = "NEW", description = "The node that joins.")
    private String joining;

    @Mixin
    private AdminOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String path = AdminClient.path("/v1/ledger/replace", "old", leaving, "new", joining);
        new AdminClient(options)
                .send(
                        path,
                        request -> request.POST(HttpRequest.BodyPublishers.noBody())
                                .timeout(Duration.ofHours(1)))
                .close();
        spec.commandLine().getOut().println(joining + " has replaced " + leaving + " in every shard.");
        return 0;
    }
}
