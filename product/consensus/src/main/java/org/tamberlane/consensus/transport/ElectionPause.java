package org.tamberlane.consensus.transport;

import java.io.IOException;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/**
 * Keeps a replica from standing for election while its log does not list it as a member, for which Ratis would close the
 * shard. A replica that is catching up passes through the lists from before it joined. Only a leader's message changes
 * the list, and that also restarts the follower's time-out, so a replica that is listed again does stand.
 */
final class ElectionPause {
    private final RaftServer.Division division;
    private boolean paused;

    ElectionPause(RaftServer.Division division) {
        this.division = division;
    }

    /** Call it after Ratis has taken entries or part of a snapshot. */
    synchronized void update() throws IOException {
        boolean unlisted = division.getRaftConf().getPeer(division.getId()) == null;
        // One that started unlisted has no time-out until it runs.
        if (unlisted != paused && division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING) {
            RaftGroupId group = division.getMemberId().getGroupId();
            ClientId client = ClientId.randomId();
            division.getRaftServer()
                    .leaderElectionManagement(
                            unlisted
                                    ? LeaderElectionManagementRequest.newPause(client, division.getId(), group, 0)
                                    : LeaderElectionManagementRequest.newResume(client, division.getId(), group, 0));
            paused = unlisted;
        }
    }
}
