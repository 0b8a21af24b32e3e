package org.tamberlane.bidder.notice;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.escrow.spool.SpoolFiles;

/** The machine's own file system, beneath a spool. */
public class DiskFiles implements SpoolFiles {
    private record OpenFile(FileChannel channel) implements Output {
        @Override
        public void write(ByteBuffer bytes, long position) throws IOException {
            for (ByteBuffer left = bytes.slice(); left.hasRemaining(); ) {
                channel.write(left, position + left.position());
            }
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }

    @Override
    public Output open(Path file) throws IOException {
        return new OpenFile(FileChannel.open(file, CREATE, WRITE));
    }

    @Override
    public void read(Path file, ByteBuffer into, long position) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            int start = into.position();
            while (into.hasRemaining() && channel.read(into, position + into.position() - start) >= 0) {}
        }
    }

    @Override
    public long size(Path file) throws IOException {
        return Files.size(file);
    }

    @Override
    public void move(Path file, Path to) throws IOException {
        Files.move(file, to);
    }

    @Override
    public void delete(Path file) throws IOException {
        Files.deleteIfExists(file);
    }

    @Override
    public void createFolder(Path folder) throws IOException {
        Files.createDirectories(folder);
    }

    @Override
    public List<Path> list(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }

    @Override
    public void syncFolder(Path folder) throws IOException {
        try (FileChannel entries = FileChannel.open(folder)) {
            entries.force(true);
        }
    }

    @Override
    public long freeBytes(Path folder) {
        return folder.toFile().getUsableSpace();
    }
}
