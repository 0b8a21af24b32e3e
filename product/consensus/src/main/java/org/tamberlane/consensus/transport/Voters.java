package org.tamberlane.consensus.transport;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.tamberlane.consensus.gate.Position;

/** A shard's voters, by this replica's own log. Safe for any thread. */
public final class Voters {
    private final RaftServer.Division division;

    /** The lists from before this entry may have been superseded within a snapshot. */
    private volatile long oldestListIndex = Position.EMPTY.index();

    Voters(RaftServer.Division division) {
        this.division = division;
    }

    public static List<String> namesOf(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> peer.getId().toString()).sorted().toList();
    }

    /** During a change, by the new list alone. */
    static boolean includes(RaftConfiguration members, RaftPeerId node) {
        return members.getCurrentPeers().stream().anyMatch(peer -> peer.getId().equals(node));
    }

    /** The newest list, and during a change the one before it. */
    List<List<String>> lists() {
        RaftConfiguration now = division.getRaftConf();
        return Stream.of(now.getCurrentPeers(), now.getPreviousPeers())
                .filter(peers -> !peers.isEmpty())
                .map(Voters::namesOf)
                .toList();
    }

    /** Whether either list names only this replica. Ratis may then elect it without any vote. */
    boolean isAlone() {
        return lists().contains(List.of(division.getId().toString()));
    }

    /** A snapshot comes with its sender's present list. If that is from a later entry, Ratis drops it at the next append. */
    void noteSnapshot(InstallSnapshotRequestProto lastChunk) {
        if (lastChunk.hasLastRaftConfigurationLogEntryProto()) {
            oldestListIndex = Math.min(
                    lastChunk.getLastRaftConfigurationLogEntryProto().getIndex(),
                    lastChunk.getSnapshotChunk().getTermIndex().getIndex() + 1);
        }
    }

    /** Whether the list is the one in force at the log's end, and has this replica. */
    boolean isMemberAt(Position last) {
        RaftConfiguration now = division.getRaftConf();
        long index = now.getLogEntryIndex();
        // With no list of its own Ratis takes the fleet file's, which is right only until the first entry.
        boolean isGuessed = index < 0
                && now.getCurrentPeers().size() > 1
                && division.getRaftLog().getLastEntryTermIndex() != null
                && division.getStateMachine().getLatestSnapshot() != null;
        return !isGuessed && index >= oldestListIndex && index <= last.index() && includes(now, division.getId());
    }
}
