package org.tamberlane.ledger.backup;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.ratis.thirdparty.com.google.common.hash.Hashing;
import org.apache.ratis.thirdparty.com.google.common.io.MoreFiles;
import org.tamberlane.books.Books;
import org.tamberlane.books.history.History;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.command.UserError;
import org.tamberlane.consensus.Replica;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.ledger.blocks.Block;
import org.tamberlane.ledger.blocks.Segments;
import org.tamberlane.ledger.folder.DataDir;
import org.tamberlane.ledger.shard.MachineClock;
import org.tamberlane.ledger.shard.ShardBooks;

/**
 * A zip file of the whole ledger: for each shard {@code N/books}, {@code N/wins} and {@code N/history}, then {@code manifest}. The manifest
 * comes last, so a file that broke off has none.
 */
public final class Backup {
    private static final String MANIFEST = "manifest";
    private static final String BOOKS = "books";
    private static final String WINS = "wins";
    private static final String HISTORY = "history";
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int DIGEST_DIGITS = 16;
    /** More elections than the lost cluster can have held, so that brokers prefer the restored one's leaders. */
    private static final long TERMS_SKIPPED = 1_000_000;

    private Backup() {}

    /** Leaves the stream open. */
    public static void write(Moment moment, OutputStream out) throws IOException, InterruptedException {
        ZipOutputStream zip = new ZipOutputStream(new BufferedOutputStream(out, BUFFER_BYTES));
        zip.setLevel(Deflater.BEST_SPEED);
        try (ExecutorService saver = Executors.newSingleThreadExecutor()) {
            List<Future<ShardCopy>> saved = moment.shards().stream()
                    .map(shard -> saver.submit(shard::saveBooks))
                    .toList();
            try {
                for (int shard = 0; shard < saved.size(); shard++) {
                    write(saved.get(shard).get(), shard + "/", zip);
                }
            } catch (ExecutionException e) {
                throw new IOException("Can't copy the books: " + e.getCause(), e);
            } finally {
                saver.shutdownNow();
            }
        }
        zip.putNextEntry(new ZipEntry(MANIFEST));
        zip.write(new Manifest(
                        moment.time(),
                        moment.shards().stream().map(ShardCopy::summary).toList())
                .encode());
        zip.finish();
        zip.flush();
    }

    private static void write(ShardCopy shard, String folder, ZipOutputStream zip)
            throws IOException, InterruptedException {
        try (shard) {
            zip.putNextEntry(new ZipEntry(folder + BOOKS));
            shard.writeBooks(zip);
            zip.putNextEntry(new ZipEntry(folder + WINS));
            shard.writeWins(zip);
            zip.putNextEntry(new ZipEntry(folder + HISTORY));
            shard.writeHistory(zip);
        }
    }

    /** Reads all of a backup as a ledger would, a page or a block at a time. */
    public static Manifest verify(Path file) {
        Map<String, Long> ends = new HashMap<>();
        Map<String, Long> endsDue = new HashMap<>();
        try (ZipInputStream zip = open(file)) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                String name = entry.getName();
                InputStream in = new BufferedInputStream(zip, BUFFER_BYTES);
                if (name.endsWith(BOOKS)) {
                    History history = Books.check(in);
                    if (history.end() > history.firstStored()) {
                        endsDue.put(name.replace(BOOKS, HISTORY), history.end());
                    }
                } else if (name.equals(MANIFEST)) {
                    Manifest manifest = Manifest.decode(in.readAllBytes());
                    for (int shard = 0; shard < manifest.shards().size(); shard++) {
                        endsDue.put(
                                shard + "/" + WINS, manifest.shards().get(shard).winLogEnd());
                    }
                    endsDue.forEach((part, end) -> {
                        if (!end.equals(ends.get(part))) {
                            throw new UserError(file + " can't be read as a backup: " + part + " breaks off");
                        }
                    });
                    return manifest;
                } else {
                    ends.put(name, verifyBlocks(in, name.endsWith(WINS)));
                }
            }
            throw new UserError(file + " is not a whole backup of a ledger");
        } catch (IOException | MalformedException | IllegalArgumentException e) {
            throw new UserError(file + " can't be read as a backup: " + e, e);
        }
    }

    /** Prepares an unused data folder to found a cluster that starts from the backup. */
    public static Manifest restore(Path file, String node, DataDir dataDir, int shards) throws IOException {
        dataDir.requireUnused();
        Manifest manifest = verify(file);
        if (manifest.shards().size() != shards) {
            throw new UserError(
                    "shards: the backup has " + manifest.shards().size() + ", and the fleet file " + shards);
        }
        dataDir.claim(shards);
        dataDir.saveInitClocks(new MachineClock().read());
        Replica.prepare(dataDir.log(), node, "the backup of " + manifest.takenAt() + " (SHA-256 " + digest(file) + ")");
        try (ZipInputStream zip = open(file)) {
            for (ZipEntry entry = zip.getNextEntry(); !entry.getName().equals(MANIFEST); entry = zip.getNextEntry()) {
                String name = entry.getName();
                int shard = Integer.parseInt(name.substring(0, name.indexOf('/')));
                Manifest.Shard saved = manifest.shards().get(shard);
                if (name.endsWith(BOOKS)) {
                    Replica.seed(dataDir.log(), shard, saved.term() + TERMS_SKIPPED, out -> {
                        ShardBooks.writeHeader(out, saved.winLogEnd(), true);
                        zip.transferTo(out);
                    });
                } else if (name.endsWith(WINS)) {
                    restoreBlocks(zip, dataDir.wins(shard), Segments.WINS);
                } else {
                    restoreBlocks(zip, dataDir.history(shard), Segments.HISTORY);
                }
            }
        }
        Replica.found(dataDir.log(), shards);
        return manifest;
    }

    /** Returns the offset at which the blocks end. */
    private static long verifyBlocks(InputStream in, boolean holdWins) throws IOException {
        long end = 0;
        for (Block block = Block.readFrom(in); block != null; block = Block.readFrom(in)) {
            if (end > 0 && block.offset() != end) {
                throw new IOException("blocks are missing at offset " + end);
            }
            end = block.endOffset();
            if (holdWins) {
                var _ = WinRows.read(block.rows());
            }
        }
        return end;
    }

    private static void restoreBlocks(ZipInputStream zip, Path folder, String suffix) throws IOException {
        InputStream in = new BufferedInputStream(zip, BUFFER_BYTES);
        try (Segments segments = new Segments(folder, suffix)) {
            Block first = Block.readFrom(in);
            segments.dropBefore(first == null ? 0 : first.offset());
            for (Block block = first; block != null; block = Block.readFrom(in)) {
                segments.write(List.of(block));
            }
            segments.sync();
        }
    }

    private static String digest(Path file) throws IOException {
        return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString().substring(0, DIGEST_DIGITS);
    }

    private static ZipInputStream open(Path file) throws IOException {
        return new ZipInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
    }
}
