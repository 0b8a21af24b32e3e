package org.tamberlane.profiles;

import java.util.concurrent.Callable;
import org.tamberlane.command.Subcommand;
import org.tamberlane.node.Node;
import org.tamberlane.node.NodeOptions;
import org.tamberlane.node.config.FleetConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tamberlane profiles}. */
@Command(
        name = "profiles",
        description = "Runs a profiles node, which feeds a region's store of users from the ledger.")
public final class ProfilesCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private NodeOptions options;

    @Override
    public Integer call() throws Exception {
        Node.run(options, FleetConfig::profilesNode, ProfilesService::new);
        return 0;
    }
}
