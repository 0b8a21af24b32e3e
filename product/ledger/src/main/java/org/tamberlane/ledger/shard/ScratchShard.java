package org.tamberlane.ledger.shard;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.leader.EmbargoPlan;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.quorum.EditScope;
import org.tamberlane.escrow.quorum.PendingEdit;
import org.tamberlane.escrow.quorum.ReplicaEndpoint;
import org.tamberlane.escrow.quorum.ReplicaView;
import org.tamberlane.escrow.wire.Format;

/** Books and embargoes of its own, on a clock of its own, on which a node rehearses edits. One call at a time may use it. */
public final class ScratchShard implements Shard, BlockingEdit.Host {
    private static final String SELF = "self";

    private final Books books = new Books();
    private final ReplicaEndpoint endpoint;
    private volatile List<String> members = List.of(SELF);
    private long nowNanos;

    public ScratchShard() {
        endpoint = new ReplicaEndpoint(
                0,
                SELF,
                () -> new ReplicaView(1, SELF, members, false),
                (_, _) -> {},
                (_, _) -> {},
                new SplittableRandom(),
                0);
        var _ = submit(new TimeCommand.WallTime(SELF, System.currentTimeMillis(), members));
    }

    /** Gives it peers that never answer. */
    public void loseMajority() {
        members = List.of(SELF, "lost", "also lost");
    }

    @Override
    public Result submit(Command command) {
        return books.apply(encode(command), _ -> {}).getFirst();
    }

    @Override
    public @Nullable EditPosition position() {
        return books.state().editPosition();
    }

    @Override
    public int bulkCredit() {
        return BulkWindow.LEAST_BYTES;
    }

    @Override
    public EmbargoedEdit embargo(String campaignId) {
        return new BlockingEdit(books.state().campaignNumbers().scopeOf(campaignId), this);
    }

    @Override
    public EmbargoedEdit embargo(GroupId group) {
        return new BlockingEdit(EmbargoPlan.scopeOf(group), this);
    }

    @Override
    public void catchUpOrRefuse() {}

    @Override
    public boolean hearsLeader() {
        return true;
    }

    @Override
    public void catchUp() {}

    @Override
    public <T> T read(Function<Books, T> query) {
        return query.apply(books);
    }

    @Override
    public void scanWins(long fromRow, WinVisitor visitor) {}

    @Override
    public OptionalLong winsExpiredUntilMillis() {
        return OptionalLong.empty();
    }

    @Override
    public int shard() {
        return 0;
    }

    @Override
    public <T> T withBooks(Function<Books, T> use) {
        return read(use);
    }

    @Override
    public byte[] encode(Command command) {
        return CommandCodec.encode(new LogEntry(Format.NEWEST, List.of(command)));
    }

    @Override
    public PendingEdit begin(EditScope scope, Runnable onProgress, long startNanos) {
        return new PendingEdit(endpoint, scope, onProgress, startNanos);
    }

    @Override
    public void run(LongConsumer step) {
        step.accept(nowNanos);
    }

    @Override
    public void advanceUntil(CompletableFuture<Void> done, BlockingEdit edit) {
        while (!done.isDone()) {
            nowNanos += ReplicaEndpoint.TICK_NANOS;
            endpoint.tick(nowNanos);
            edit.advance(nowNanos);
        }
    }

    @Override
    public CompletableFuture<Committed> submitOnce(Command command, byte[] entry) {
        return CompletableFuture.completedFuture(new Committed(submit(command), FeedPosition.START, bulkCredit()));
    }
}
