package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.concurrent.Callable;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.command.AdminOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "vouch",
        description = {
            "Lets a restarted ledger node rejoin although too few of its peers are up to check its log.",
            "You promise that its disk is the one it last ran on, and not an older copy. If that is wrong, acknowledged wins can be lost."
        })
public final class VouchCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The waiting node. With --url, give that node's own.")
    private String name;

    @Mixin
    private AdminOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String path = AdminClient.path("/v1/ledger/vouch", "node", name);
        new AdminClient(options)
                .send(path, request -> request.POST(HttpRequest.BodyPublishers.noBody()))
                .close();
        spec.commandLine().getOut().println(name + " now trusts its own log.");
        return 0;
    }
}
