package org.tamberlane.ledger.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.List;
import java.util.stream.Stream;

/**
 * On closing, gives what root has added to a data folder to that folder's owner, whom the node runs as. If the folder is
 * yet to be made, that is the owner of the nearest one above it.
 */
final class Handover implements AutoCloseable {
    private final Path existing;
    private final Path dataDir;
    private final List<Path> before;

    Handover(Path folder) throws IOException {
        dataDir = folder.toAbsolutePath();
        Path nearest = dataDir;
        while (!Files.exists(nearest) && nearest.getParent() != null) {
            nearest = nearest.getParent();
        }
        existing = nearest;
        before = entries();
    }

    @Override
    public void close() throws IOException {
        if (isRoots(existing.toRealPath())) {
            return;
        }
        PosixFileAttributes folder = Files.readAttributes(existing, PosixFileAttributes.class);
        for (Path entry : entries()) {
            if (!before.contains(entry) && isRoots(entry)) {
                give(entry, folder);
            }
        }
    }

    /** The data folder's entries, or the outermost folder that has been made on the way to it. */
    private List<Path> entries() throws IOException {
        if (!existing.equals(dataDir)) {
            Path outermost = existing.resolve(dataDir.getName(existing.getNameCount()));
            return Files.exists(outermost) ? List.of(outermost) : List.of();
        }
        try (Stream<Path> entries = Files.list(dataDir)) {
            return entries.toList();
        }
    }

    /** Each folder goes after its contents, so that its new owner can't swap them meanwhile. */
    private static void give(Path tree, PosixFileAttributes to) throws IOException {
        try (Stream<Path> files = Files.walk(tree)) {
            for (Path file : files.toList().reversed()) {
                var view = Files.getFileAttributeView(file, PosixFileAttributeView.class, NOFOLLOW_LINKS);
                view.setGroup(to.group());
                view.setOwner(to.owner());
            }
        }
    }

    private static boolean isRoots(Path file) throws IOException {
        return Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS).equals(0);
    }
}
