package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.tamberlane.ledger.Founding;
import org.tamberlane.node.NodeOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "init",
        description = {
            "Prepares a node's empty data folder for a new cluster. Run it once on each ledger node, before its first start.",
            "Never run it for a node of an existing cluster: one that has lost its disk just starts, and catches up."
        })
public final class InitCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Founding.init(options.configFile(), options.name());
        spec.commandLine().getOut().println(options.name() + " is ready to found a new cluster.");
        return 0;
    }
}
