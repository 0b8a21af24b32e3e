package org.tamberlane.bidder;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.tamberlane.bidder.rehearsal.WarmUp;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import org.tamberlane.http.NativeLibraries;
import org.tamberlane.http.linux.MemoryHolder;
import org.tamberlane.node.BidderOptions;
import org.tamberlane.node.Node;
import org.tamberlane.node.NodeOptions;
import org.tamberlane.node.config.FleetConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "bidder", description = "Runs a bidder in the foreground.")
public final class BidderCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private NodeOptions node;

    @Mixin
    private BidderOptions bidder;

    @Override
    public Integer call() throws Exception {
        MemoryHolder.start();
        var warmUp = new WarmUp();
        Node.run(
                node,
                (fleet, name) -> {
                    var self = bidder.resolve(fleet, name);
                    loadLibraries(fleet);
                    // Opening the node takes a second, on one thread.
                    warmUp.start(fleet);
                    return self;
                },
                opened -> new Bidder(opened, warmUp));
        return 0;
    }

    private static void loadLibraries(FleetConfig fleet) {
        try {
            NativeLibraries.load(fleet.bidHttps() != null);
        } catch (IOException e) {
            throw new UserError(
                    e.getMessage() + ". Name another folder with TAMBERLANE_JAVA_OPTS=-Djava.io.tmpdir=FOLDER", e);
        }
    }
}
