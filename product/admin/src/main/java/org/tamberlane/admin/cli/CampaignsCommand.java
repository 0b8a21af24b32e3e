package org.tamberlane.admin.cli;

import org.tamberlane.command.Subcommand;
import picocli.CommandLine.Command;

/** {@code tamberlane campaigns}. */
@Command(
        name = "campaigns",
        description = "Imports and exports campaigns, as JSON Lines or CSV.",
        subcommands = {ImportCommand.class, ExportCommand.class})
public final class CampaignsCommand implements Subcommand {}
