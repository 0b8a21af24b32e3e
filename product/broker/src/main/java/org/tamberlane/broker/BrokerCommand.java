package org.tamberlane.broker;

import java.util.concurrent.Callable;
import org.tamberlane.command.Subcommand;
import org.tamberlane.node.Node;
import org.tamberlane.node.NodeOptions;
import org.tamberlane.node.config.FleetConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tamberlane broker}. */
@Command(
        name = "broker",
        description = "Runs a broker, which leases budget from the ledger and shares it among bidders.")
public final class BrokerCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private NodeOptions options;

    @Override
    public Integer call() throws Exception {
        Node.run(options, FleetConfig::broker, BrokerService::start);
        return 0;
    }
}
