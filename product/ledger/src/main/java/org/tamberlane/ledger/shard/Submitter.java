package org.tamberlane.ledger.shard;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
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
        ShardEndpoint endpoint,
        BulkCredit credit) {
    static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(8);
    /**
     * Tries once, through another follower if need be, and never waits. After a failure the command may still commit.
     * Cancelling the result gives up on the answer.
     */
    CompletableFuture<Committed> submitOnce(Command command, byte[] entry) {
        CompletableFuture<Committed> committed = send(command, entry);
        var _ = committed.thenAccept(answer -> credit.grant(answer.bulkCredit(), System.nanoTime()));
        return committed;
    }

    private CompletableFuture<Committed> send(Command command, byte[] entry) {
        String leaderName = endpoint.leaderInReach();
        if (self.equals(leaderName)) {
            return commitHere(command, entry.length);
        }
        String peer = leaderName != null ? leaderName : anyPeer();
        if (peer == null) {
            return CompletableFuture.failedFuture(new IOException("no link to any other replica"));
        }
        CompletableFuture<byte[]> answer = peers.ask(
                peer, leaderName != null ? PeerCall.Kind.SUBMIT : PeerCall.Kind.PASS_ON, books.shard(), entry);
        CompletableFuture<Committed> committed = answer.thenApply(Committed::decode);
        var _ = committed.whenComplete((_, _) -> answer.cancel(false));
        return committed;
    }

    private @Nullable String anyPeer() {
        List<String> others = peers.connected().stream()
                .filter(peer -> !peer.equals(log.leader()))
                .toList();
        return others.isEmpty() ? null : others.get(ThreadLocalRandom.current().nextInt(others.size()));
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
        try {
            return commitHere(CommandCodec.decode(command).commands().getFirst(), command.length)
                    .get(COMMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .encode();
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the leader did not confirm the write", e);
        }
    }

    private CompletableFuture<Committed> commitHere(Command command, int bytes) {
        if (command instanceof TimeCommand.WallTime time) {
            leader.report(time);
            return CompletableFuture.completedFuture(
                    new Committed(Result.DONE, books.feedPosition(), leader.bulkCredit()));
        }
        return leader.submit(command, bytes)
                .thenApply(result -> new Committed(result, books.feedPosition(), leader.bulkCredit()));
    }
}
