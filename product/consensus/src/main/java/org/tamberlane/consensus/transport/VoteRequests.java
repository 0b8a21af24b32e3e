package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.tamberlane.consensus.gate.Position;

/** Asks for votes, and answers pre-votes, so that an election which needs every surviving replica ends soon. */
final class VoteRequests {
    /** A round trip to the furthest replica, and well under the time between a candidate's rounds. */
    private static final long CROSSING_NANOS = Duration.ofMillis(200).toNanos();

    private static final long CHECK_MILLIS = 50;

    private final RaftServer.Division division;
    private volatile long askedNanos = System.nanoTime() - CROSSING_NANOS;

    VoteRequests(RaftServer.Division division) {
        this.division = division;
    }

    Future<RequestVoteReplyProto> ask(RequestVoteRequestProto request, Peer peer) {
        if (request.getPreVote()) {
            askedNanos = System.nanoTime();
        }
        return peer.requestVote(request, Duration.ofMillis(division.properties().minRpcTimeoutMs()));
    }

    /**
     * Empty if the candidacy ends first. Ratis holds up the vote or the append that ends it until its election thread
     * wakes, which a silent peer would leave to the round's time-out.
     */
    <T> Optional<T> await(Future<T> answer) throws IOException {
        try {
            while (division.getInfo().isCandidate()) {
                try {
                    return Optional.of(answer.get(CHECK_MILLIS, TimeUnit.MILLISECONDS));
                } catch (TimeoutException _) {
                    // Look again.
                }
            }
            return Optional.empty();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            answer.cancel(true);
        }
    }

    /** Whether Ratis would refuse a vote only by its list of members. That may be older than the candidate's. */
    boolean isBetweenStrangers(RequestVoteRequestProto request) {
        RaftConfiguration members = division.getRaftConf();
        return !Voters.includes(members, division.getId()) || !Voters.includes(members, candidate(request));
    }

    /**
     * Changes nothing. Ratis would take a pre-vote that it grants for word from the leader, and so refuse the next
     * candidate for as long as a hopeless one keeps asking.
     */
    RequestVoteReplyProto answerPreVote(RequestVoteRequestProto request, Position own, Duration leaderSilence) {
        DivisionInfo info = division.getInfo();
        RaftPeerId candidate = candidate(request);
        RaftPeerId leader = info.getLeaderId();
        boolean hasLeader = leader != null
                && !leader.equals(candidate)
                && leaderSilence.toMillis() < division.properties().minRpcTimeoutMs();
        Position theirs = Messages.position(request.getCandidateLastEntry());
        // Two equals whose requests cross would both pass, and then split the vote. The first by name goes on.
        boolean goesFirst = info.isCandidate()
                && theirs.equals(own)
                && System.nanoTime() - askedNanos < CROSSING_NANOS
                && division.getId().toString().compareTo(candidate.toString()) < 0;
        return Messages.preVote(request, !hasLeader && !goesFirst && theirs.reaches(own), info.getCurrentTerm(), own);
    }

    private static RaftPeerId candidate(RequestVoteRequestProto request) {
        return RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    }
}
