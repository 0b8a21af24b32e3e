package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.gate.Position;

/**
 * Brings a shard's files to a state that Ratis loads as it is. It gives up only what a {@link ShardSurvey} proves to be
 * damaged, and what can't be used without that. Each loss is noted before it is made, so any step may fail, and the next
 * start goes on from there.
 */
public final class ShardRepair {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRepair.class);

    private final ShardFolder folder;

    public ShardRepair(ShardFolder folder) {
        this.folder = folder;
    }

    /**
     * Puts back a log that was set aside, if that proves to be sound and the shard has fetched no better one since.
     *
     * @param isOwn false if what was set aside may be another ledger's
     */
    public void takeBack(boolean isOwn) throws IOException {
        List<ShardFolder> copies = folder.damaged().witnessedCopiesOf(folder);
        if (!copies.isEmpty() && isOwn && !folder.isWitness()) {
            ShardFolder copy = copies.getFirst();
            ShardSurvey survey = ShardSurvey.of(copy);
            if (survey.loss().isPresent()) {
                return;
            }
            if (survey.last().reaches(ShardSurvey.of(folder).last())) {
                LOG.warn("The log in {} is sound, and is taken back", copy.root());
                copy.markVoteLost();
                folder.damaged().take(List.of(folder.root()));
                Files.move(copy.root(), folder.root(), StandardCopyOption.ATOMIC_MOVE);
                folder.syncNames();
                copies = copies.subList(1, copies.size());
            }
        }
        // From now on they are old copies.
        for (ShardFolder copy : copies) {
            copy.unmarkWitness();
        }
    }

    /**
     * Returns the last entry that Ratis must find.
     *
     * @param hasPeers false if nobody could supply what is lost, so that it is better to stop
     */
    public Position mend(boolean hasPeers) throws IOException {
        putBackSpareLink();
        ShardSurvey survey = ShardSurvey.of(folder);
        Optional<String> loss = survey.loss();
        if (loss.isPresent() && !hasPeers) {
            throw new IOException(loss.get() + ", and this is the only replica. Restore a backup");
        }
        Files.createDirectories(folder.log());
        Files.createDirectories(folder.snapshots());
        List<Path> cut = survey.log().stream()
                .filter(file -> file.tail() != LogFile.Tail.NOTHING || file.isOpen())
                .map(LogFile::file)
                .toList();
        if (loss.isPresent()) {
            Path aside = folder.damaged().copyShard(folder.root(), cut);
            LOG.error(
                    "A shard's files are damaged: {}. {} keeps them; fetching the rest from peers", loss.get(), aside);
            folder.unmarkWitness();
        } else {
            setAsideDamaged(survey);
        }
        Optional<TermIndex> damagedEnd = survey.damagedEnd();
        if (damagedEnd.isPresent()) {
            folder.markLost(damagedEnd.get());
        }
        mendVote(survey);
        mendSnapshots(survey);
        mendLog(survey);
        folder.membersFile().mend();
        return survey.last();
    }

    /** Ratis deletes the open file if it fails to learn its size. So until {@link #loaded}, that has a second name. */
    public void aboutToLoad() throws IOException {
        for (Path open : Lookups.list(folder.log(), LogFile.OPEN_PREFIX + ".*")) {
            var _ = DamagedFiles.link(folder.root().resolve(open.getFileName()), open);
        }
    }

    public void loaded() throws IOException {
        for (Path link : spareLinks()) {
            Files.delete(link);
            Durable.sync(folder.root());
        }
    }

    private void putBackSpareLink() throws IOException {
        for (Path link : spareLinks()) {
            String start = link.getFileName().toString().substring(LogFile.OPEN_PREFIX.length());
            if (Lookups.list(folder.log(), LogFile.OPEN_PREFIX + ".*|log_" + start + "-.*")
                    .isEmpty()) {
                Files.move(link, folder.log().resolve(link.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        loaded();
    }

    private List<Path> spareLinks() throws IOException {
        return Lookups.list(folder.root(), LogFile.OPEN_PREFIX + "[0-9]+");
    }

    private void setAsideDamaged(ShardSurvey survey) throws IOException {
        for (SnapshotFile snapshot : survey.damagedSnapshots()) {
            report(snapshot.file(), folder.damaged().take(snapshot.files()));
        }
        for (LogFile file : survey.spare()) {
            if (!file.isSound()) {
                report(file.file(), folder.damaged().take(List.of(file.file())));
            }
        }
        if (survey.damagedEnd().isPresent()) {
            Path end = survey.log().getLast().file();
            report(end, folder.damaged().copy(end));
        }
    }

    private static void report(Path file, Path aside) {
        LOG.error("{} is damaged, and is kept in {}", file, aside);
    }

    private void mendVote(ShardSurvey survey) throws IOException {
        if (!survey.hasVote()) {
            if (folder.voteFile().exists() || !survey.last().equals(Position.EMPTY)) {
                LOG.error(
                        "{} is damaged. The log stays, and peers tell the term",
                        folder.voteFile().file());
                folder.markVoteLost();
            }
            folder.voteFile().writeWithoutVote(Math.max(0, survey.last().term()));
        }
    }

    private void mendSnapshots(ShardSurvey survey) throws IOException {
        for (SnapshotFile snapshot : survey.damagedSnapshots()) {
            for (Path file : snapshot.files()) {
                Files.deleteIfExists(file);
            }
        }
        Path home = survey.snapshot().map(each -> each.file().getParent()).orElse(folder.snapshots());
        if (!home.equals(folder.snapshots())) {
            FileUtils.deleteFully(folder.snapshots());
            Files.move(home, folder.snapshots(), StandardCopyOption.ATOMIC_MOVE);
            Durable.sync(folder.root());
        }
        for (Path left : folder.unfinishedInstalls()) {
            FileUtils.deleteFully(left);
        }
    }

    private void mendLog(ShardSurvey survey) throws IOException {
        for (List<LogFile> unused : List.of(survey.stranded().reversed(), survey.spare())) {
            for (LogFile file : unused) {
                Files.deleteIfExists(file.file());
            }
        }
        for (LogFile file : survey.log()) {
            file.trim(file.equals(survey.log().getLast()));
        }
    }
}
