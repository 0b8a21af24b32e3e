package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;

/**
 * Gives Ratis a leader's snapshot only in the state in which it installs one rightly: the last is loaded, no write is
 * waiting, and the log ends before the snapshot does. Otherwise it would skip the load, drop the writes, or keep
 * entries that the snapshot contradicts.
 */
final class SnapshotIntake {
    private final RaftServer.Division division;
    private final LogWrites writes;
    private final Lock noAppends;
    private final Path incoming;
    private boolean mayBeLoading;

    SnapshotIntake(RaftServer.Division division, LogWrites writes, Lock noAppends, Path incoming) {
        this.incoming = incoming;
        this.division = division;
        this.writes = writes;
        this.noAppends = noAppends;
    }

    synchronized InstallSnapshotReplyProto take(InstallSnapshotRequestProto chunk, RaftServer server)
            throws IOException {
        if (mayBeLoading) {
            writes.await(() -> division.getStateMachine().getLifeCycleState() != LifeCycle.State.PAUSED);
            mayBeLoading = false;
        }
        if (chunk.getSnapshotChunk().getRequestIndex() == 0) {
            // Ratis leaves behind all that broke off or failed its checksum.
            FileUtils.deleteFully(incoming);
        }
        if (!chunk.getSnapshotChunk().getDone()) {
            return server.installSnapshot(chunk);
        }
        // First without the lock, which would hold up the answers to heartbeats for as long as the disk is slow.
        writes.awaitAll();
        noAppends.lock();
        try {
            writes.awaitAll();
            settleLog(TermIndex.valueOf(chunk.getSnapshotChunk().getTermIndex()));
            InstallSnapshotReplyProto reply = server.installSnapshot(chunk);
            mayBeLoading = reply.getResult() == InstallSnapshotResult.SUCCESS;
            return reply;
        } finally {
            noAppends.unlock();
        }
    }

    /** A snapshot's last entry is committed, whoever sends it. A log that has it needs no snapshot. */
    private void settleLog(TermIndex committed) throws IOException {
        RaftLog log = division.getRaftLog();
        TermIndex own = log.getTermIndex(committed.getIndex());
        if (own == null || log.getLastCommittedIndex() >= committed.getIndex()) {
            return;
        }
        if (!own.equals(committed)) {
            log.truncate(committed.getIndex()).join();
        } else if (!log.updateCommitIndex(committed.getIndex(), committed.getTerm(), false)) {
            throw new IOException("Could not commit entry " + committed);
        }
    }
}
