package org.tamberlane.consensus.storage;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** Forces files, and the folders that name them, to disk. */
public final class Durable {
    private Durable() {}

    public static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    public static void syncTree(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.toList().reversed()) {
                sync(path);
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** The file changes only once all its new bytes are on disk. The caller syncs its folder. */
    static void replace(Path file, Path draft, byte[] bytes) throws IOException {
        // Unlike a channel, a stream is not closed when the end of an election's round interrupts its thread.
        try (var out = new FileOutputStream(draft.toFile())) {
            out.write(bytes);
            out.getFD().sync();
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
