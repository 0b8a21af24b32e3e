package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import org.tamberlane.consensus.gate.Position;

/**
 * What a shard's files hold. It changes nothing. Only bytes that were read, or a file that the disk says is missing, prove
 * damage: a call that fails proves nothing, and is thrown.
 *
 * @param snapshot the newest that is sound
 * @param log the files that go on from it, or lead up to it, without a gap
 * @param spare the files that the snapshot stands in for, and that don't join those
 * @param stranded the files after a gap
 */
record ShardSurvey(
        Optional<SnapshotFile> snapshot,
        List<SnapshotFile> damagedSnapshots,
        List<LogFile> log,
        List<LogFile> spare,
        List<LogFile> stranded,
        boolean hasVote,
        boolean hasDamagedMembers) {

    static ShardSurvey of(ShardFolder folder) throws IOException {
        List<SnapshotFile> damaged = new ArrayList<>();
        Optional<SnapshotFile> snapshot = newestSound(folder.snapshots(), damaged);
        for (Path other : snapshot.isEmpty() ? folder.unfinishedInstalls() : List.<Path>of()) {
            snapshot = snapshot.isEmpty() ? newestSound(other, new ArrayList<>()) : snapshot;
        }
        long saved = snapshot.map(each -> each.through().getIndex()).orElse(-1L);

        List<LogFile> files = LogFile.readAll(folder.log());
        int after =
                (int) files.stream().filter(file -> file.start() <= saved + 1).count();
        int first = after;
        if (after > 0 && files.get(after - 1).end() >= saved) {
            do {
                first--;
            } while (first > 0 && joins(files.get(first - 1), files.get(first)));
            while (after < files.size() && joins(files.get(after - 1), files.get(after))) {
                after++;
            }
        }
        return new ShardSurvey(
                snapshot,
                damaged,
                files.subList(first, after),
                files.subList(0, first),
                files.subList(after, files.size()),
                folder.voteFile().isSound(),
                folder.membersFile().isDamaged());
    }

    /** The last entry that is left. */
    Position last() {
        return log.reversed().stream()
                .filter(file -> !file.isEmpty())
                .map(LogFile::last)
                .findFirst()
                .or(() -> snapshot.map(SnapshotFile::through))
                .map(entry -> new Position(entry.getTerm(), entry.getIndex()))
                .orElse(Position.EMPTY);
    }

    /** The first entry that damage has cut off the log's open end, which no commit mark may cover. */
    Optional<TermIndex> damagedEnd() {
        return log.isEmpty() || log.getLast().tail() != LogFile.Tail.DAMAGED
                ? Optional.empty()
                : Optional.of(TermIndex.valueOf(0, log.getLast().end() + 1));
    }

    /** Why this no longer counts as the member's own log, if so. One that lacks only its open end counts as an older log. */
    Optional<String> loss() {
        long last = last().index();
        if (!stranded.isEmpty()) {
            return Optional.of("the log does not go on from entry " + last);
        }
        if (damagedSnapshots.stream().anyMatch(each -> each.through().getIndex() > last)) {
            return Optional.of(damagedSnapshots.getFirst().file() + " does not match its checksum");
        }
        if (log.isEmpty() && !spare.isEmpty() && mayHaveGoneOn(spare.getLast(), last)) {
            return Optional.of(spare.getLast().file() + " breaks off before the snapshot");
        }
        if (damagedEnd().isPresent() && !log.getLast().isOpen()) {
            return Optional.of(log.getLast().file() + " is damaged");
        }
        if (snapshot.isPresent() && log.isEmpty() && spare.isEmpty() && !hasVote) {
            return Optional.of("the log and the vote are missing");
        }
        boolean isTrimmed =
                snapshot.isPresent() && (log.isEmpty() || log.getFirst().start() > 0);
        return hasDamagedMembers && isTrimmed ? Optional.of("the list of members is damaged") : Optional.empty();
    }

    private static boolean mayHaveGoneOn(LogFile file, long index) {
        return file.isOpen() ? file.tail() != LogFile.Tail.NOTHING : file.namedEnd() > index;
    }

    private static boolean joins(LogFile earlier, LogFile later) {
        return earlier.isSound() && !earlier.isEmpty() && earlier.end() + 1 == later.start();
    }

    /** Older ones are not read, but one whose checksum makes no sense would fail Ratis. */
    private static Optional<SnapshotFile> newestSound(Path folder, List<SnapshotFile> damaged) throws IOException {
        Optional<SnapshotFile> sound = Optional.empty();
        for (SnapshotFile each : SnapshotFile.list(folder)) {
            if (sound.isEmpty() && each.isSound()) {
                sound = Optional.of(each);
            } else if (sound.isEmpty() || each.checksum().isEmpty()) {
                damaged.add(each);
            }
        }
        return sound;
    }
}
