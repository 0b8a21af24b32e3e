package org.tamberlane.consensus.transport;

import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;

/** Goes back for a follower that has lost entries it once acknowledged. Ratis's own appender never does. */
final class RewindingAppender extends GrpcLogAppender {
    RewindingAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        super(server, leader, follower);
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return ((GuardedTransport) getServer().getRaftServer().getFactory()).grpc();
    }

    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        if (replyNextIndex <= getFollower().getMatchIndex()) {
            // The only public way to lower the match index. Nothing is known to match: an old disk may also diverge.
            getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
            return replyNextIndex;
        }
        return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }
}
