package org.tamberlane.profiles;

import java.util.concurrent.Callable;
import org.tamberlane.command.Subcommand;
import org.tamberlane.node.Node;
import org.tamberlane.node.NodeOptions;
import org.tamberlane.node.config.FleetConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tamberlane profiles}. */
@Command(
        name = "profiles",
        description = "Runs a profiles node, which feeds a region's store of users from the ledger.")
public final class ProfilesCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private NodeOptions options;

    @Option(
            names = "--accept-loss",
            description =
                    "After a restore of the ledger, gives up the erasures that only this region's earlier data folder had. "
                            + "Campaigns may then target users who were erased since the backup.")
    private boolean acceptsLoss;

    @Override
    public Integer call() throws Exception {
        Node.run(options, FleetConfig::profilesNode, node -> new ProfilesService(node, acceptsLoss));
        return 0;
    }
}
