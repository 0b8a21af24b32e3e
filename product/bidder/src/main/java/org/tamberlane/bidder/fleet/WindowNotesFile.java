package org.tamberlane.bidder.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.wallet.WindowNotes;
import org.tamberlane.escrow.wallet.WindowNotes.Note;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** One shard's {@link WindowNotes} in the bidder's data folder. Gzip gives each of two copies its checksum. */
final class WindowNotesFile implements WindowNotes.Disk {
    private static final Logger LOG = LoggerFactory.getLogger(WindowNotesFile.class);
    private static final Executor WRITER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("window-notes").factory());

    private final Path dataDir;
    private final Path file;
    private final List<Path> copies;
    private final Executor control;
    private boolean isFailing;

    WindowNotesFile(int shard, Path dataDir, Executor control) {
        this.dataDir = dataDir;
        this.file = dataDir.resolve("shard-" + shard + ".windows");
        this.copies = List.of(file, dataDir.resolve(file.getFileName() + ".copy"));
        this.control = control;
    }

    @Override
    public List<Note> inherited() {
        for (Path copy : copies) {
            try (var raw = Files.newInputStream(copy);
                    var in = new GZIPInputStream(raw)) {
                return new WireReader(in.readAllBytes())
                        .records(note ->
                                new Note(note.number(), note.index(), note.amount(), BitSet.valueOf(note.bytes())));
            } catch (NoSuchFileException _) {
                // No campaign has bid in a long window.
            } catch (IOException | MalformedException e) {
                LOG.error("Cannot read {}, one of two copies that tell a restore of long bids: {}", copy, e.toString());
            }
        }
        return List.of();
    }

    @Override
    public CompletableFuture<Void> save(List<Note> notes) {
        byte[] bytes = new WireWriter()
                .records(
                        notes,
                        (out, note) -> out.number(note.epoch())
                                .number(note.window())
                                .number(note.lastStampMillis())
                                .bytes(note.campaigns().toByteArray()))
                .toBytes();
        return CompletableFuture.runAsync(() -> copies.forEach(copy -> write(copy, bytes)), WRITER)
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null && !isFailing) {
                                LOG.error(
                                        "Cannot write {}, so no campaign starts to bid in a long billing window",
                                        file,
                                        failure);
                            }
                            isFailing = failure != null;
                        },
                        control);
    }

    private void write(Path copy, byte[] bytes) {
        Path draft = dataDir.resolve(file.getFileName() + ".new");
        try {
            try (var raw = Files.newOutputStream(draft);
                    var out = new GZIPOutputStream(raw)) {
                out.write(bytes);
            }
            sync(draft);
            Files.move(draft, copy, StandardCopyOption.ATOMIC_MOVE);
            sync(dataDir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
