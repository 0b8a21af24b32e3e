package org.apache.ratis.server.impl;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;

/**
 * Tamberlane's say in one shard's elections: whether the replica stands, and its vote where Ratis would go by a list of
 * members that may be old. Ratis has no public call for either, so this class lives in its package.
 */
public final class Elections {
    private final RaftServerImpl server;
    private volatile BooleanSupplier mayStand = () -> false;

    /** Call it while Ratis initializes the state machine, before the shard has a role or a time-out. */
    public Elections(RaftServer.Division division) throws IOException {
        server = (RaftServerImpl) division;
        try {
            field("role").set(server, new GuardedRole(division.getId()));
        } catch (ReflectiveOperationException e) {
            throw new IOException("This version of Ratis keeps its role elsewhere", e);
        }
    }

    /**
     * Lets the loaded shard vote, and stand whenever a rule allows it. One that started unlisted, or while it was joining,
     * would otherwise do neither until it heard a leader, whose election may need it.
     *
     * @param rule is asked under Ratis's lock, so the log's list of members can't change meanwhile
     */
    public void begin(BooleanSupplier rule) throws IOException {
        mayStand = rule;
        try {
            LifeCycle life = (LifeCycle) field("lifeCycle").get(server);
            synchronized (server) {
                if (life.compareAndTransition(LifeCycle.State.STARTING, LifeCycle.State.RUNNING)) {
                    server.getRole().startFollowerState(server, "loaded");
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new IOException("This version of Ratis keeps its life cycle elsewhere", e);
        }
    }

    /** Raft's vote, by term and log alone. A candidate with a shorter log changes nothing, so one that has left deposes nobody. */
    public RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
        RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        long term = request.getCandidateTerm();
        synchronized (server) {
            ServerState state = server.getState();
            boolean isFree = term > state.getCurrentTerm()
                    || (term == state.getCurrentTerm()
                            && state.getLeaderId() == null
                            && (state.getVotedFor() == null || candidate.equals(state.getVotedFor())));
            boolean granted = isFree
                    && server.isRunning()
                    && ServerState.compareLog(state.getLastEntry(), TermIndex.valueOf(request.getCandidateLastEntry()))
                            <= 0;
            if (granted) {
                var _ = server.changeToFollowerAndPersistMetadata(term, false, "candidate:" + candidate);
                state.grantVote(candidate);
                state.persistMetadata();
                server.getRole()
                        .getFollowerState()
                        .ifPresent(timer -> timer.updateLastRpcTime(FollowerState.UpdateType.REQUEST_VOTE));
            }
            return ServerProtoUtils.toRequestVoteReplyProto(
                    candidate,
                    server.getMemberId(),
                    granted,
                    state.getCurrentTerm(),
                    false,
                    state.getLastEntry(),
                    request.getServerRequest().getCallId());
        }
    }

    private static Field field(String name) throws NoSuchFieldException {
        Field field = RaftServerImpl.class.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    /** Every candidacy starts here, whether from a time-out or a hand-over. */
    private final class GuardedRole extends RoleInfo {
        GuardedRole(RaftPeerId id) {
            super(id);
        }

        @Override
        void startLeaderElection(RaftServerImpl candidate, boolean force) {
            if (mayStand.getAsBoolean()) {
                super.startLeaderElection(candidate, force);
                return;
            }
            try {
                // As after a lost pre-vote: no leader, the same term, and a new time-out.
                ServerState state = candidate.getState();
                state.setLeader(null, "may not stand");
                var _ = candidate.changeToFollowerAndPersistMetadata(state.getCurrentTerm(), false, "may not stand");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
