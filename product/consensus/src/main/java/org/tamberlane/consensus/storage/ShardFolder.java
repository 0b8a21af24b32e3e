package org.tamberlane.consensus.storage;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.SizeInBytes;
import org.tamberlane.consensus.gate.Gate;

/**
 * Where one shard's log, votes and snapshots lie. Its witness mark says that the log is this member's own, and not the
 * emptiness of a replaced disk. Only founding and catching up set the mark, and only marked peers count in a poll.
 */
public final class ShardFolder implements Gate.Disk {
    private static final String FENCE = "fence-";
    private static final String OPEN_SEGMENT = "log_inprogress_";
    private static final long GROUP_ID_PREFIX = 0x74616d6265726c61L;
    private static final int TRIAL_BYTES = 16 << 20;

    private final Path parent;
    private final RaftGroupId groupId;
    private final Path root;
    private final FolderSync log;
    private final MembersFile members;

    public ShardFolder(Path parent, int shard) {
        this.parent = parent;
        this.groupId = RaftGroupId.valueOf(new UUID(GROUP_ID_PREFIX, shard));
        this.root = parent.resolve(groupId.getUuid().toString());
        this.log = new FolderSync(root.resolve("current"));
        this.members = new MembersFile(root.resolve("current").resolve("raft-meta.conf"), root.resolve("members"));
    }

    public RaftGroupId groupId() {
        return groupId;
    }

    boolean exists() {
        return Files.exists(root);
    }

    public Path snapshots() {
        return root.resolve("sm");
    }

    /** Whether the log begins with entry 0, and so needs no snapshot. */
    boolean logIsUntrimmed() {
        String[] first =
                root.resolve("current").toFile().list((_, name) -> name.matches(OPEN_SEGMENT + "0|log_0-\\d+"));
        return first != null && first.length > 0;
    }

    /** Where Ratis gathers a snapshot that it receives. */
    public Path incoming() {
        return root.resolve("tmp");
    }

    /** Where damaged files are kept for the operator. */
    Path damaged() {
        return parent.resolveSibling("damaged");
    }

    public CommitMark commitMark() {
        return new CommitMark(root.resolve("committed"));
    }

    /** The furthest entry that may be committed, and that a start has found the log to be short of. */
    public CommitMark lostMark() {
        return new CommitMark(root.resolve("lost"));
    }

    /** Sets the {@link #lostMark} if damage has hit the newest entries, which no commit mark may cover. Ratis will cut them off. */
    public void markDamagedEnd() throws IOException {
        File[] open = root.resolve("current").toFile().listFiles((_, name) -> name.matches(OPEN_SEGMENT + "\\d{1,18}"));
        for (File file : open == null ? new File[0] : open) {
            OptionalInt sound = new OpenSegment(Files.readAllBytes(file.toPath())).entriesBeforeDamage();
            long damaged = Long.parseLong(file.getName().substring(OPEN_SEGMENT.length())) + sound.orElse(0);
            if (sound.isPresent()
                    && damaged > lostMark().read().map(TermIndex::getIndex).orElse(-1L)) {
                lostMark().write(TermIndex.valueOf(0, damaged));
                Durable.sync(lostMark().file());
                syncNames();
            }
        }
    }

    /** The voters that Ratis last noted here, by name. None before the first leader. It takes no lock, so the node may be running. */
    public List<String> members() throws IOException {
        return members.names();
    }

    public MembersFile membersFile() {
        return members;
    }

    public Replacements replacements() {
        return new Replacements(root.resolve("replaced"));
    }

    public Path unfinishedSnapshot() {
        return root.resolve("snapshot.unfinished");
    }

    /**
     * Lays out an empty log whose elections start after {@code term}. Ratis would otherwise lay one out at the first
     * start, from term 0, and delete any snapshot.
     */
    public void format(long term) throws IOException {
        try (RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(root.toFile())
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build()) {
            storage.initialize();
            storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(term, null));
        }
        Durable.syncTree(root);
    }

    @Override
    public boolean isWitness() {
        return Files.exists(witnessMark());
    }

    @Override
    public void markWitness() throws IOException {
        Files.createDirectories(root);
        Files.write(witnessMark(), new byte[0]);
        Durable.sync(witnessMark());
        syncNames();
    }

    public void unmarkWitness() throws IOException {
        Files.deleteIfExists(witnessMark());
        syncNames();
    }

    @Override
    public long fenceTerm() throws IOException {
        return fences().stream()
                .mapToLong(file -> Long.parseLong(file.getFileName().toString().substring(FENCE.length())))
                .max()
                .orElse(0);
    }

    /** The term is the name of an empty file, which can't be half written. */
    @Override
    public void saveFenceTerm(long term) throws IOException {
        Path fence = root.resolve(FENCE + term);
        Durable.sync(Files.write(fence, new byte[0]));
        syncNames();
        for (Path file : fences()) {
            if (!file.equals(fence)) {
                Files.delete(file);
            }
        }
    }

    /** Makes new log segments and the last vote durable. */
    public void syncLogNames() throws IOException {
        log.syncIfChanged();
    }

    /** How long {@link #syncLogNames} took when it last had work, as it has for each vote. This never waits. */
    public Duration lastSync() {
        return log.lastSync();
    }

    public void syncNames() throws IOException {
        Durable.sync(root);
        Durable.sync(parent);
    }

    /** Tells a shard that won't load because it is damaged from one on a disk that is full or read-only. */
    public boolean diskWorks() throws IOException {
        Path trial = root.resolve("trial");
        try {
            Durable.sync(Files.write(trial, new byte[TRIAL_BYTES]));
            return true;
        } catch (IOException e) {
            return false;
        } finally {
            Files.deleteIfExists(trial);
        }
    }

    /** Keeps damaged files for the operator, and leaves the shard as on an empty disk. */
    public Path setAside() throws IOException {
        Path aside = Files.createTempDirectory(Files.createDirectories(damaged()), "log-");
        Files.move(root, aside.resolve(root.getFileName()));
        Durable.sync(parent);
        return aside;
    }

    private List<Path> fences() throws IOException {
        try (Stream<Path> files = Files.list(root)) {
            return files.filter(file -> file.getFileName().toString().matches(FENCE + "\\d{1,18}"))
                    .toList();
        }
    }

    private Path witnessMark() {
        return root.resolve("witness");
    }
}
