package org.tamberlane.ledger.cli;

import java.io.IOException;
import org.tamberlane.ledger.Founding;
import org.tamberlane.node.NodeOptions;
import picocli.CommandLine.Command;

@Command(
        name = "init",
        description = {
            "Prepares a node's empty data folder for a new cluster. Run it once on each ledger node, before its first start.",
            "Never run it for a node of an existing cluster: one that has lost its disk just starts, and catches up."
        })
public final class InitCommand extends FoundingCommand {
    @Override
    String prepare(NodeOptions node) throws IOException {
        Founding.init(node.configFile(), node.name());
        return node.name() + " is ready to found a new cluster.";
    }
}
