package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.quorum.EditScope;
import org.tamberlane.escrow.quorum.PendingEdit;
import org.tamberlane.escrow.quorum.ReplicaEndpoint;
import org.tamberlane.escrow.quorum.ReplicaView;
import org.tamberlane.escrow.wire.Format;

/** An edit at replica a, whose books have missed a raise from $10 to $900 that the leader has. */
@Timeout(30)
class BlockingEditTest implements BlockingEdit.Host {
    private static final List<String> MEMBERS = List.of("a", "b", "c");
    private static final long MILLI = Terms.NANOS_PER_MILLI;

    private final Books leader = new Books();
    private final Books lagging = new Books();
    private final Map<String, ReplicaEndpoint> replicas = new HashMap<>();
    private final NavigableMap<Long, Runnable> deliveriesByNanos = new TreeMap<>();
    private long nowNanos = 10_000 * MILLI;
    private long answerMillis;

    /** A budget of $200 looks like a raise here, and is a cut there. So it may be made only under a prompt embargo. */
    @ParameterizedTest
    @CsvSource({"false, 0, 200", "true, 0, 200", "false, 1500, 900", "true, 1500, 900"})
    void aCutThatSeemsARaiseIsNotMadeUnderALateEmbargo(boolean isPatch, long answerMillis, long dollars) {
        assertThat(edit(isPatch, 200, answerMillis).outcomes().getFirst().stored())
                .isEqualTo(dollars == 200);
        assertThat(budget()).isEqualTo(campaign(dollars).outline().dailyBudget());
    }

    @Test
    void aKnownCutIsRefusedInstead() {
        assertThatThrownBy(() -> edit(true, 5, 1_500)).isInstanceOf(UnavailableException.class);
        assertThat(budget()).isEqualTo(Money.parse("900"));
    }

    private Result.Edited edit(boolean isPatch, long dollars, long answerMillis) {
        List.of(leader, lagging).forEach(books -> books.apply(encode(put(10)), _ -> {}));
        leader.apply(encode(put(900)), _ -> {});
        MEMBERS.forEach(this::start);
        this.answerMillis = answerMillis;
        // An earlier edit has shown that the others do answer, however late.
        PendingEdit earlier = begin(EditScope.campaign(0), () -> {}, nowNanos);
        pass(answerMillis + 500, new CompletableFuture<>(), () -> {});
        earlier.close(nowNanos);
        PackedCampaign read = lagging.reports().packedCampaign("c").orElseThrow();
        Command command = isPatch
                ? new EditCommand.Edit(
                        "dana", List.of(Merge.write(Set.of(Merge.Part.DAILY_BUDGET), read, campaign(dollars))))
                : put(dollars);
        try (var edit = new BlockingEdit(EditScope.campaign(0), this)) {
            return (Result.Edited) edit.submit(command);
        }
    }

    private void start(String name) {
        replicas.put(
                name,
                new ReplicaEndpoint(
                        0,
                        name,
                        () -> new ReplicaView(1, "b", MEMBERS, false, null),
                        (peer, message) -> {
                            long dueNanos = nowNanos + (name.equals("a") ? 0 : answerMillis * MILLI);
                            while (deliveriesByNanos.containsKey(dueNanos)) {
                                dueNanos++;
                            }
                            deliveriesByNanos.put(
                                    dueNanos, () -> replicas.get(peer).receive(name, message, nowNanos));
                        },
                        (_, _) -> {},
                        new SplittableRandom(1),
                        0));
    }

    private void pass(long mostMillis, CompletableFuture<Void> done, Runnable each) {
        for (long end = nowNanos + mostMillis * MILLI; nowNanos < end && !done.isDone(); ) {
            nowNanos += 5 * MILLI;
            if (nowNanos % ReplicaEndpoint.TICK_NANOS == 0) {
                replicas.values().forEach(replica -> replica.tick(nowNanos));
            }
            while (deliveriesByNanos.floorKey(nowNanos) != null) {
                deliveriesByNanos.pollFirstEntry().getValue().run();
            }
            each.run();
        }
    }

    private Money budget() {
        return leader.reports().campaign("c").orElseThrow().dailyBudget();
    }

    private static Command put(long dollars) {
        return new EditCommand.Edit("dana", List.of(new CampaignWrite(campaign(dollars), CampaignWrite.ANY_VERSION)));
    }

    private static PackedCampaign campaign(long dollars) {
        Campaign blank = CampaignWrite.read("c").campaign().outline();
        return PackedCampaign.of(blank.withDailyBudget(Money.parse(Long.toString(dollars))));
    }

    @Override
    public int shard() {
        return 0;
    }

    @Override
    public <T> T withBooks(Function<Books, T> use) {
        return use.apply(lagging);
    }

    @Override
    public byte[] encode(Command command) {
        return CommandCodec.encode(new LogEntry(Format.NEWEST, List.of(command)));
    }

    @Override
    public PendingEdit begin(EditScope scope, Runnable onProgress, long startNanos) {
        return new PendingEdit(replicas.get("a"), scope, onProgress, startNanos);
    }

    @Override
    public void run(LongConsumer step) {
        step.accept(nowNanos);
    }

    @Override
    public void advanceUntil(CompletableFuture<Void> done, BlockingEdit edit) {
        pass(20_000, done, () -> edit.advance(nowNanos));
    }

    @Override
    public CompletableFuture<Committed> submitOnce(Command command, byte[] entry) {
        return CompletableFuture.completedFuture(
                new Committed(leader.apply(entry, _ -> {}).getFirst(), FeedPosition.START, 0));
    }
}
