package org.tamberlane.node.setup;

import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.SigningKey;
import org.tamberlane.node.config.TlsFiles;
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

    @Command(name = "check", description = "Loads a fleet file, and the files that it names, as the nodes would.")
    void check(
            @Parameters(paramLabel = "FILE", description = "The fleet file.") Path file,
            @Option(
                            names = "--role",
                            paramLabel = "ROLE",
                            description =
                                    "Checks only what a ledger, broker, bidder or profiles node reads. Default: all, or on a machine without the authority's key, the roles whose certificates it has.")
                    @Nullable
                    Role role,
            @Option(
                            names = "--name",
                            paramLabel = "NAME",
                            description = "Checks only what this ledger node reads, if it has its own certificate.")
                    @Nullable
                    String name) {
        FleetConfig fleet = FleetConfig.read(file);
        boolean canIssue = Credentials.canIssue(fleet.tls());
        List<Role> roles = name != null ? List.of(Role.LEDGER) : role != null ? List.of(role) : rolesToCheck(fleet);
        var check = new FleetCheck(fleet, roles, name != null ? List.of(fleet.ledger(name)) : fleet.ledgers());
        if (!check.errors().isEmpty()) {
            String advice = canIssue
                    ? "\nTo make missing secrets and mend the nodes' certificates: tamberlane config keygen " + file
                    : "\nCopy what is missing from the machine that has the authority's key. Run config keygen only there.";
            throw new UserError("nodes could not run from " + file + ":\n  " + String.join("\n  ", check.errors())
                    + (check.lacksCredentials() ? advice : ""));
        }
        PrintWriter out = spec.commandLine().getOut();
        if (roles.size() < fleet.roles().size()) {
            out.println(
                    "Checked only for: " + roles.stream().map(Role::toString).collect(joining(", ")) + ".");
        }
        check.warnings().forEach(warning -> out.println("warning: " + warning));
        out.printf(
                "%s is valid. Regions: %d, ledger nodes: %d, brokers: %d, exchanges: %d.%n",
                file,
                fleet.regions().size(),
                fleet.ledgers().size(),
                fleet.brokers().size(),
                fleet.exchanges().size());
    }

    /** A node's machine has only its own roles' files, and the authority's machine has those of all. */
    private static List<Role> rolesToCheck(FleetConfig fleet) {
        TlsFiles tls = fleet.tls();
        List<Role> here = Credentials.rolesHere(tls);
        return Credentials.canIssue(tls) || here.isEmpty() ? fleet.roles() : here;
    }

    @Command(
            name = "keygen",
            description =
                    "Makes each certificate, key and token that a fleet file names and that does not exist yet,"
                            + " pins the signing keys and the user key by their fingerprints, and replaces a node certificate that lacks its role or a host, or is about to expire.")
    void keygen(
            @Parameters(paramLabel = "FILE", description = "The fleet file.") Path file,
            @Option(
                            names = "--revoke",
                            paramLabel = "KEY",
                            description =
                                    "Gives up a key that is lost or has leaked. For a signing key's id, the wins and conversions of its bids are refused."
                                            + " For user-key, every frequency cap starts from zero, and each list must be uploaded again.")
                    @Nullable
                    Set<String> revoked) {
        FleetConfig fleet = FleetConfig.read(file);
        List<String> done = Credentials.createMissing(fleet, revoked == null ? Set.of() : revoked);
        (done.isEmpty() ? List.of("Nothing was missing.") : done)
                .forEach(spec.commandLine().getOut()::println);
        if (Stream.concat(fleet.signing().keys().stream().map(SigningKey::secret), Stream.ofNullable(fleet.userKey()))
                .anyMatch(key -> !Files.exists(key.file()))) {
            throw new UserError("a key that the fleet uses is still missing");
        }
    }
}
