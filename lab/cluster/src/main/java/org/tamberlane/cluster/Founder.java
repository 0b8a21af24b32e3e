package org.tamberlane.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.setup.Credentials;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** Prepares a folder for a cluster's first start. */
final class Founder {
    private Founder() {}

    /** Writes {@code cluster.json} last, so that an attempt which failed earlier is never taken for a cluster. */
    static void found(Path folder, ClusterSpec spec) {
        try {
            Path dir = Files.createDirectories(folder).toRealPath();
            if (Files.exists(dir.resolve("data"))) {
                throw new UserError(dir + " has a data folder but no " + ClusterFile.NAME + "; choose another --dir");
            }
            if (Files.exists(dir.resolve(Blueprint.FLEET_FILE)) && !Files.exists(dir.resolve("cluster.lock"))) {
                throw new UserError(dir + " has a " + Blueprint.FLEET_FILE + " of its own; choose another --dir");
            }
            Files.write(dir.resolve("cluster.lock"), new byte[0]);
            Path servers = spec.servers();
            ClusterFile file = servers == null ? foundOwn(dir, spec) : new OtherBuild(servers).found(dir, spec);
            (spec.https() ? LocalHttps.enable(dir, file) : file).write(dir);
        } catch (IOException e) {
            throw new UserError("cannot make a cluster in " + folder + ": " + e, e);
        }
    }

    /** A cluster that was made with one certificate for all its nodes gets one for each role, and any gets its keys pinned. */
    static void addMissingCredentials(Path fleetFile) {
        FleetConfig fleet = FleetConfig.read(fleetFile);
        if (!Files.exists(fleet.signing().fingerprints().file())
                || Stream.of(Role.values())
                        .noneMatch(role -> Files.exists(fleet.tls().certFile(role)))) {
            Credentials.createMissing(fleet);
        }
    }

    private static ClusterFile foundOwn(Path dir, ClusterSpec spec) throws IOException {
        ClusterFile file = Blueprint.write(dir, spec);
        for (ClusterFile.Node ledger : file.withRole("ledger")) {
            initLedger(dir.resolve(Blueprint.FLEET_FILE), ledger.name());
        }
        return file;
    }

    private static void initLedger(Path fleetFile, String name) {
        Subcommand ledger = ServiceLoader.load(Subcommand.class).stream()
                .filter(provider ->
                        provider.type().getAnnotation(Command.class).name().equals("ledger"))
                .findFirst()
                .orElseThrow(() -> new UserError("the ledger is not on the class path"))
                .get();
        CommandLine quiet = new CommandLine(ledger).setOut(new PrintWriter(Writer.nullWriter()));
        if (quiet.execute("init", "--config", fleetFile.toString(), "--name", name) != 0) {
            throw new UserError("ledger init failed for " + name);
        }
    }
}
