package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.tamberlane.node.NodeOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that prepares one node's empty data folder to found a cluster. */
abstract class FoundingCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public final Integer call() throws IOException {
        String done;
        try (var _ = new Handover(options.readConfig().ledger(options.name()).dataDir())) {
            done = prepare(options);
        }
        spec.commandLine().getOut().println(done);
        return 0;
    }

    /** Returns what to tell the operator. */
    abstract String prepare(NodeOptions node) throws IOException;
}
