package org.tamberlane.consensus.transport;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * On slow disks a vote would lapse before it is saved. So the candidate first gathers votes that it does not count, and
 * asks again once a majority has saved theirs. Safe for any thread.
 */
final class VoteRehearsal {
    private final RaftServer.Division division;
    private final Set<RaftPeerId> voters = new HashSet<>();
    private CompletableFuture<Boolean> majority = new CompletableFuture<>();
    private long term;

    VoteRehearsal(RaftServer.Division division) {
        this.division = division;
    }

    /** Notes a saved vote. The result is true once a majority has one, and false if a later term's comes first. */
    synchronized Future<Boolean> add(long electionTerm, RaftPeerId voter) {
        if (electionTerm < term) {
            return CompletableFuture.completedFuture(false);
        }
        if (electionTerm > term) {
            majority.complete(false);
            majority = new CompletableFuture<>();
            term = electionTerm;
            voters.clear();
            voters.add(division.getId());
        }
        voters.add(voter);
        if (Leadership.isMajority(voters, division.getRaftConf())) {
            majority.complete(true);
        }
        return majority.copy();
    }
}
