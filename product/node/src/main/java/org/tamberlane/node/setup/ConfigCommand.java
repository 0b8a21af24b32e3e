package org.tamberlane.node.setup;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tamberlane config}. */
@Command(name = "config", description = "Checks a fleet file, or makes the keys that it names.")
public final class ConfigCommand implements Subcommand {
    @Spec
    private CommandSpec spec;

    @Command(name = "check", description = "Validates a fleet file and the secrets and certificates that it names.")
    void check(
            @Parameters(paramLabel = "FILE", description = "The fleet file.") Path file,
            @Option(
                            names = "--role",
                            paramLabel = "ROLE",
                            description = "Checks only the secrets that a ledger, broker or bidder reads.")
                    @Nullable
                    Role role) {
        FleetConfig fleet = FleetConfig.read(file);
        List<String> errors = FleetCheck.errors(fleet, role == null ? List.of(Role.values()) : List.of(role));
        if (!errors.isEmpty()) {
            throw new UserError(file + " names files that cannot be used:\n  " + String.join("\n  ", errors)
                    + "\nTo make the missing ones: tamberlane config keygen " + file);
        }
        PrintWriter out = spec.commandLine().getOut();
        FleetCheck.warnings(fleet).forEach(warning -> out.println("warning: " + warning));
        out.printf(
                "%s is valid. Regions: %d, ledger nodes: %d, brokers: %d, exchanges: %d.%n",
                file,
                fleet.regions().size(),
                fleet.ledgers().size(),
                fleet.brokers().size(),
                fleet.exchanges().size());
    }

    @Command(
            name = "keygen",
            description = "Makes each certificate, key and token that a fleet file names and that does not exist yet.")
    void keygen(@Parameters(paramLabel = "FILE", description = "The fleet file.") Path file) {
        FleetConfig fleet = FleetConfig.read(file);
        List<Path> created = Credentials.createMissing(fleet);
        PrintWriter out = spec.commandLine().getOut();
        created.forEach(each -> out.println("Made " + each));
        Path authorityKey = Credentials.authorityKeyFile(fleet.tls());
        if (created.contains(authorityKey)) {
            out.println("Keep " + authorityKey + " off the nodes: it admits new ones, and none of them reads it.");
        } else if (created.isEmpty()) {
            out.println("Nothing was missing.");
        }
    }
}
