package org.tamberlane.consensus.transport;

import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/**
 * Goes back for a follower that has lost entries it once acknowledged, which Ratis's own appender never does. And after
 * going back for any reason, it lets its {@link Pipeline} empty before it sends entries again.
 */
final class RewindingAppender extends GrpcLogAppender {
    private final Pipeline pipeline;

    /** {@code leader} must show {@code pipeline} each reply. */
    RewindingAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower, Pipeline pipeline) {
        super(server, leader, follower);
        this.pipeline = pipeline;
    }

    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        if (pipeline.isEmptying(System.nanoTime())) {
            return getHeartbeatWaitTimeMs() > 0 ? null : super.newAppendEntriesRequest(callId, true);
        }
        AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
        if (request != null && request.getEntriesCount() > 0) {
            pipeline.onSent(callId, System.nanoTime());
        }
        return request;
    }

    @Override
    public long getWaitTimeMs() {
        return pipeline.isEmptying(System.nanoTime()) ? getHeartbeatWaitTimeMs() : super.getWaitTimeMs();
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return ((GuardedTransport) getServer().getRaftServer().getFactory()).grpc();
    }

    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        pipeline.onRefused();
        if (replyNextIndex <= getFollower().getMatchIndex()) {
            // The only public way to lower the match index. Nothing is known to match: an old disk may also diverge.
            getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
            return replyNextIndex;
        }
        return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }
}
