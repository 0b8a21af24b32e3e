package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.tamberlane.consensus.gate.Gate;

/**
 * Where one shard's log, votes and snapshots lie. Its witness mark says that the log is this member's own, and not the
 * emptiness of a replaced disk. Only founding and catching up set the mark, and only marked peers count in a poll.
 */
public final class ShardFolder implements Gate.Disk {
    private static final String FENCE = "fence-";
    private static final long GROUP_ID_PREFIX = 0x74616d6265726c61L;
    private static final int TRIAL_BYTES = 16 << 20;

    private final Path parent;
    private final RaftGroupId groupId;
    private final Path root;
    private final FolderSync log;
    private final MembersFile members;

    public ShardFolder(Path parent, int shard) {
        this(parent, RaftGroupId.valueOf(new UUID(GROUP_ID_PREFIX, shard)));
    }

    private ShardFolder(Path parent, RaftGroupId groupId) {
        this.parent = parent;
        this.groupId = groupId;
        this.root = parent.resolve(groupId.getUuid().toString());
        this.log = new FolderSync(log());
        this.members = new MembersFile(log().resolve("raft-meta.conf"), root.resolve("members"));
    }

    public RaftGroupId groupId() {
        return groupId;
    }

    /** The same shard under another parent. */
    ShardFolder in(Path otherParent) {
        return new ShardFolder(otherParent, groupId);
    }

    Path root() {
        return root;
    }

    Path log() {
        return root.resolve("current");
    }

    VoteFile voteFile() {
        return new VoteFile(log().resolve("raft-meta"));
    }

    public Path snapshots() {
        return root.resolve("sm");
    }

    /** Where Ratis gathers a snapshot that it receives. */
    public Path incoming() {
        return root.resolve("tmp");
    }

    /** Ratis installs a snapshot by two renames of folders. Between them, the new one and the old are in these. */
    List<Path> unfinishedInstalls() throws IOException {
        return Stream.of(Lookups.list(incoming(), "snapshot-.*"), Lookups.list(root, "sm\\.tmp.*"))
                .flatMap(List::stream)
                .toList();
    }

    DamagedFiles damaged() {
        return new DamagedFiles(parent.resolveSibling("damaged"));
    }

    public CommitMark commitMark() {
        return new CommitMark(root.resolve("committed"));
    }

    /** The furthest entry that may be committed, and that a start has found the log to be short of. */
    public CommitMark lostMark() {
        return new CommitMark(root.resolve("lost"));
    }

    /** Raises the {@link #lostMark} to this entry. */
    public void markLost(TermIndex entry) throws IOException {
        TermIndex known = lostMark().read().orElse(TermIndex.valueOf(0, -1));
        if (entry.getIndex() > known.getIndex()
                || (entry.getIndex() == known.getIndex() && entry.getTerm() > known.getTerm())) {
            lostMark().write(entry);
            Durable.sync(lostMark().file());
            syncNames();
        }
    }

    /** Whether the replica may have cast a vote that its files no longer show. */
    public boolean hasLostVote() throws IOException {
        return Lookups.exists(voteLostMark());
    }

    void markVoteLost() throws IOException {
        Durable.sync(Files.write(voteLostMark(), new byte[0]));
        syncNames();
    }

    /** A fence covers that vote. If a crash undoes this, it is only fenced again. */
    public void unmarkVoteLost() throws IOException {
        Files.deleteIfExists(voteLostMark());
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

    /** Lays out an empty log whose elections start after {@code term}. */
    public void format(long term) throws IOException {
        Files.createDirectories(log());
        Files.createDirectories(snapshots());
        voteFile().writeWithoutVote(term);
        Durable.syncTree(root);
    }

    @Override
    public boolean isWitness() throws IOException {
        return Lookups.exists(witnessMark());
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

    /** False if the disk is full or read-only. */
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

    private List<Path> fences() throws IOException {
        return Lookups.list(root, FENCE + "\\d{1,18}");
    }

    private Path voteLostMark() {
        return root.resolve("vote-lost");
    }

    Path witnessMark() {
        return root.resolve("witness");
    }
}
