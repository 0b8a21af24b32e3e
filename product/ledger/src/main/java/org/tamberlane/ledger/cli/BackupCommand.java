package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import org.tamberlane.command.UserError;
import org.tamberlane.consensus.storage.Durable;
import org.tamberlane.ledger.backup.Backup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** It never overwrites, as an older backup may be the only copy of what the running ledger has lost. */
@Command(name = "backup", description = "Saves the running ledger's campaigns, spend and wins to a new file.")
public final class BackupCommand extends AdminCommand {
    private static final DateTimeFormatter NAME = DateTimeFormatter.ofPattern(
                    "'ledger-'uuuuMMdd'T'HHmmss'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    /** A node whose disk hangs still looks awake. */
    private static final Duration LONGEST_STALL = Duration.ofMinutes(1);

    @Parameters(
            paramLabel = "PATH",
            description = "A file that does not exist yet, or a folder, in which the file is named by its time.")
    private String path;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        Path given = Path.of(path);
        boolean isFolder = Files.isDirectory(given);
        if (!isFolder && Files.exists(given, LinkOption.NOFOLLOW_LINKS)) {
            throw exists(given);
        }
        Path folder = isFolder || path.endsWith("/")
                ? given
                : Objects.requireNonNull(given.toAbsolutePath().getParent());
        if (!Files.isDirectory(folder)) {
            throw new UserError("there is no folder " + folder);
        }
        client.giveUpAfter(LONGEST_STALL);
        try {
            save(client, folder, given, isFolder);
        } catch (IOException e) {
            throw new UserError("the backup failed: " + e, e);
        }
    }

    private void save(AdminClient client, Path folder, Path given, boolean isFolder)
            throws IOException, InterruptedException {
        Path unfinished = Files.createTempFile(folder, ".ledger-", ".unfinished");
        unfinished.toFile().deleteOnExit();
        try (InputStream body = client.get("/v1/ledger/backup")) {
            try (OutputStream out = Files.newOutputStream(unfinished)) {
                body.transferTo(out);
            }
            Instant takenAt = Backup.verify(unfinished).takenAt();
            Durable.sync(unfinished);
            Path file = isFolder ? claimIn(folder, takenAt) : claim(given);
            Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
            Durable.sync(folder);
            out().printf(
                            "%s holds all that was acknowledged before %s (%,d bytes).%n",
                            file, takenAt, Files.size(file));
        } finally {
            Files.deleteIfExists(unfinished);
        }
    }

    /** Takes the name with an empty file, since a move would replace one that another run has made meanwhile. */
    private static Path claim(Path file) throws IOException {
        try {
            return Files.createFile(file);
        } catch (FileAlreadyExistsException _) {
            throw exists(file);
        }
    }

    private static Path claimIn(Path folder, Instant takenAt) throws IOException {
        for (int copy = 1; ; copy++) {
            try {
                return Files.createFile(folder.resolve(NAME.format(takenAt) + (copy == 1 ? "" : "_" + copy) + ".zip"));
            } catch (FileAlreadyExistsException _) {
                // Another backup has this second, as the ledger's time may stand still or be taken back.
            }
        }
    }

    private static UserError exists(Path file) {
        return new UserError(file + " exists, and a backup never overwrites a file. Name a new file, or a folder");
    }
}
