package org.tamberlane.ledger.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import org.tamberlane.command.UserError;
import org.tamberlane.consensus.storage.Durable;
import org.tamberlane.ledger.backup.Backup;
import org.tamberlane.ledger.backup.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Saves the running ledger's campaigns, spend and wins to one file.")
public final class BackupCommand extends AdminCommand {
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    /** A node whose disk hangs still looks awake, and this run's lock would keep out all later ones. */
    private static final Duration LONGEST_STALL = Duration.ofMinutes(1);

    @Parameters(
            paramLabel = "FILE",
            description =
                    "Where to save it. A file already there is replaced only on success, and never if it is another ledger's backup.")
    private Path file;

    @Override
    protected void run(AdminClient client) throws IOException, InterruptedException {
        try (FileChannel lock = FileChannel.open(lockFile(), StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
            if (!tryLock(lock)) {
                throw new UserError("another backup is being saved to " + file + ", so this one was not begun");
            }
            client.giveUpAfter(LONGEST_STALL);
            save(client);
        } catch (IOException e) {
            throw new UserError("the backup failed: " + e, e);
        }
    }

    /** It stays, since a run that had opened a deleted one would lock nobody out. So those who may write in its folder get it. */
    private Path lockFile() throws IOException {
        Path lock = Path.of(file + ".lock").toAbsolutePath();
        try {
            Files.createFile(lock, OWNER_ONLY);
        } catch (FileAlreadyExistsException _) {
            return lock;
        }
        PosixFileAttributes folder = Files.readAttributes(lock.resolveSibling("."), PosixFileAttributes.class);
        var view = Files.getFileAttributeView(lock, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        boolean isRoots = Files.getAttribute(lock, "unix:uid").equals(0);
        try {
            view.setGroup(folder.group());
            if (folder.permissions().contains(PosixFilePermission.GROUP_WRITE)) {
                view.setPermissions(PosixFilePermissions.fromString("rw--w----"));
            }
        } catch (FileSystemException _) {
            // This user is not of the folder's group.
        }
        if (isRoots) {
            view.setOwner(folder.owner());
        }
        return lock;
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private void save(AdminClient client) throws IOException, InterruptedException {
        Path unfinished = Path.of(file + ".unfinished");
        try (InputStream body = client.get("/v1/ledger/backup")) {
            Files.deleteIfExists(unfinished);
            try (OutputStream out = Files.newOutputStream(Files.createFile(unfinished, OWNER_ONLY))) {
                body.transferTo(out);
            }
            Manifest manifest = Backup.verify(unfinished);
            Backup.requireReplaceable(file, unfinished);
            Durable.sync(unfinished);
            Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
            Durable.sync(file.toAbsolutePath().resolveSibling("."));
            out().printf(
                            "%s holds all that was acknowledged before %s (%,d bytes).%n",
                            file, manifest.takenAt(), Files.size(file));
        } finally {
            Files.deleteIfExists(unfinished);
        }
    }
}
