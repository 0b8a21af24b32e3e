package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import org.tamberlane.ledger.Founding;
import org.tamberlane.node.NodeOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Prepares a node's empty data folder for a new cluster. Run it once on each ledger node, before its first start.",
            "Never run it for a node of an existing cluster: one that has lost its disk just starts, and catches up."
        })
public final class InitCommand extends FoundingCommand {
    @Option(
            names = "--date",
            paramLabel = "DATE",
            description = "Today's date in UTC, which this machine's clock must show.")
    private @Nullable LocalDate date;

    @Override
    String prepare(NodeOptions node) throws IOException {
        Instant now = Founding.init(node.configFile(), node.name(), date);
        return """
                %s is ready to found a new cluster.
                Its time counts on from %s. If that is wrong, correct the clock, empty the data folder and run this again.""".formatted(node.name(), now.truncatedTo(ChronoUnit.SECONDS));
    }
}
