package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Callable;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.command.AdminOptions;
import org.tamberlane.command.UserError;
import org.tamberlane.consensus.storage.Durable;
import org.tamberlane.ledger.backup.Backup;
import org.tamberlane.ledger.backup.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "backup", description = "Saves the running ledger's campaigns, spend and wins to one file.")
public final class BackupCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            description = "Where to save it. A file already there is replaced only on success.")
    private Path file;

    @Mixin
    private AdminOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path unfinished = Path.of(file + ".unfinished");
        try (InputStream body = new AdminClient(options).get("/v1/ledger/backup")) {
            Files.copy(body, unfinished, StandardCopyOption.REPLACE_EXISTING);
            Manifest manifest = Backup.verify(unfinished);
            Durable.sync(unfinished);
            Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
            Durable.sync(file.toAbsolutePath().resolveSibling("."));
            spec.commandLine()
                    .getOut()
                    .printf(
                            "%s holds all that was acknowledged before %s (%,d bytes).%n",
                            file, manifest.takenAt(), Files.size(file));
            return 0;
        } catch (IOException e) {
            throw new UserError("the backup failed: " + e, e);
        } finally {
            Files.deleteIfExists(unfinished);
        }
    }
}
