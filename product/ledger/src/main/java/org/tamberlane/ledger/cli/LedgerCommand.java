package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.wire.NewerFormatException;
import org.tamberlane.ledger.Ledger;
import org.tamberlane.node.Node;
import org.tamberlane.node.NodeOptions;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "ledger",
        description = "Runs one ledger node in the foreground, or operates the ledger.",
        subcommands = {
            InitCommand.class,
            MembersCommand.class,
            LeadCommand.class,
            AddCommand.class,
            RemoveCommand.class,
            ReplaceCommand.class,
            VouchCommand.class,
            ConfirmTimeCommand.class,
            UpgradeCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            SettleCommand.class
        })
public final class LedgerCommand implements Subcommand, Callable<Integer> {
    /** Bounds the replay after a restart to a few seconds. */
    private static final long SNAPSHOT_EVERY_BYTES = Long.getLong("tamberlane.snapshot-every-bytes", 128L << 20);

    @Mixin
    private NodeOptions options;

    // It spares a fleet the certificate for its admin API, and is off because tokens then cross the network in clear.
    // Turn it on only behind a TLS proxy or on a network that you trust. See journal/admin-plain-http.md.
    @Option(
            names = "--admin-plain-http",
            description =
                    "Serves the admin API off loopback without admin_https, so that its tokens are sent in clear.")
    private boolean adminPlainHttp;

    @Override
    public Integer call() throws Exception {
        try {
            Node.run(options, this::find, node -> new Ledger(node, SNAPSHOT_EVERY_BYTES, Node::crash));
        } catch (IOException e) {
            for (Throwable cause = e; cause != null; cause = cause.getCause()) {
                if (cause instanceof NewerFormatException) {
                    throw new UserError(String.valueOf(cause.getMessage()), e);
                }
            }
            throw e;
        }
        return 0;
    }

    private LedgerConfig find(FleetConfig fleet, String name) {
        LedgerConfig self = fleet.ledger(name);
        if (!adminPlainHttp && fleet.exposesAdminTokens(self)) {
            throw new UserError(FleetConfig.plainAdminRefusal(self));
        }
        return self;
    }
}
