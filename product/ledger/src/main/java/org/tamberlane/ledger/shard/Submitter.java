package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.Result;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.ledger.link.PeerCall;
import org.tamberlane.ledger.link.Peers;

/** Takes a command to the shard's leader, whether that is this replica, one in reach, or one that another can reach. */
record Submitter(
        String self,
        ShardBooks books,
        ReplicatedLog<List<Result>> log,
        ShardLeader leader,
        Peers peers,
        ShardEndpoint endpoint) {
    static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(8);
    /** Tries once, through another follower if need be. After an exception the command may still commit. */
    Committed submitOnce(Command command, byte[] entry) throws IOException, InterruptedException {
        String leaderName = endpoint.leaderInReach();
        if (self.equals(leaderName)) {
            return commitHere(command);
        }
        return Committed.decode(
                leaderName != null
                        ? peers.call(leaderName, PeerCall.Kind.SUBMIT, books.shard(), entry, COMMIT_TIMEOUT)
                        : peers.call(anyPeer(), PeerCall.Kind.PASS_ON, books.shard(), entry, COMMIT_TIMEOUT));
    }

    private String anyPeer() throws IOException {
        List<String> others = peers.connected().stream()
                .filter(peer -> !peer.equals(log.leader()))
                .toList();
        if (others.isEmpty()) {
            throw new IOException("no link to any other replica");
        }
        return others.get(ThreadLocalRandom.current().nextInt(others.size()));
    }

    byte[] passOn(byte[] command) throws IOException, InterruptedException {
        String leaderName = endpoint.leaderInReach();
        if (leaderName == null) {
            throw new IOException("there is no leader");
        }
        return leaderName.equals(self)
                ? commitHere(command)
                : peers.call(leaderName, PeerCall.Kind.SUBMIT, books.shard(), command, COMMIT_TIMEOUT);
    }

    byte[] commitHere(byte[] command) throws IOException, InterruptedException {
        return commitHere(CommandCodec.decode(command).commands().getFirst()).encode();
    }

    private Committed commitHere(Command command) throws IOException, InterruptedException {
        if (command instanceof Command.WallTime time) {
            leader.report(time);
            return new Committed(Result.DONE, books.feedPosition());
        }
        try {
            Result result = leader.submit(command).get(COMMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            return new Committed(result, books.feedPosition());
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the leader did not confirm the write", e);
        }
    }
}
