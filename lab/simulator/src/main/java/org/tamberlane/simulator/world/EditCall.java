package org.tamberlane.simulator.world;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.leader.EmbargoPlan;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.quorum.EditScope;
import org.tamberlane.escrow.quorum.PendingEdit;

/** Runs the real {@link PendingEdit} for an admin's call, and carries its commands. */
final class EditCall {
    private static final long POLL_MILLIS = 10;
    private static final long LONGEST_QUEUE_MILLIS = 2_500;

    /** After a stall this long, the admin API gives an edit that has no fence the position from before it. Here it is refused. */
    private static final long STALL_MILLIS = 1_000;

    private final Replica replica;
    private final LedgerNode node;
    private final Consumer<Result> onResult;
    private final Consumer<Boolean> caller;
    private final PendingEdit edit;
    private final long plannedMillis;
    private @Nullable Command command;
    private boolean proposed;
    private int copiesSent;
    private boolean committed;
    private boolean answered;

    EditCall(Replica replica, LedgerNode node, Command command, Consumer<Boolean> caller) {
        this.replica = replica;
        this.node = node;
        this.command = command;
        this.caller = caller;
        this.onResult = _ -> {};
        // Dice of its own, which leave the world's alone.
        var troubles = new SplittableRandom(node.world.scheduler().nanos());
        boolean troubled = node.isBusy();
        EditScope scope =
                EmbargoPlan.scopeOf(command, replica.log.books().state().campaignNumbers());
        if (troubled && scope.kind() == EditScope.Kind.CAMPAIGN && troubles.nextInt(4) == 0) {
            // The replica is too far behind to know the campaign.
            scope = EditScope.unknownCampaign(troubles.nextInt(scope.campaign() + 1));
        }
        long queueMillis = troubled && troubles.nextInt(4) == 0 ? troubles.nextLong(LONGEST_QUEUE_MILLIS) : 0;
        plannedMillis = node.world.scheduler().millis() + queueMillis;
        edit = new PendingEdit(replica.endpoint, scope, () -> {}, node.clockNanos());
    }

    /** One whose embargo goes out now, and whose command is {@link #give given} later. */
    EditCall(Replica replica, LedgerNode node, EditScope scope, Consumer<Result> onResult, Consumer<Boolean> caller) {
        this.replica = replica;
        this.node = node;
        this.caller = caller;
        this.onResult = onResult;
        plannedMillis = node.world.scheduler().millis();
        edit = new PendingEdit(replica.endpoint, scope, () -> {}, node.clockNanos());
    }

    void give(Command given) {
        command = given;
    }

    void giveUp() {
        if (!answered) {
            answer(false);
        }
    }

    void poll() {
        if (answered) {
            return;
        }
        if (!proposed && node.world.scheduler().millis() - plannedMillis >= STALL_MILLIS && mayUndoACut()) {
            answer(false);
            return;
        }
        if (!proposed && command != null && node.world.scheduler().millis() >= plannedMillis) {
            proposed = true;
            edit.allowLateEmbargo(
                    !EmbargoPlan.mayCut(command, replica.log.books().state()));
            edit.propose(0, EmbargoPlan.recalls(command, replica.log.books().state()), node.clockNanos());
        }
        switch (edit.next(node.clockNanos())) {
            case SEND -> send(Objects.requireNonNull(command));
            case NO_MAJORITY, NO_COMMIT -> answer(false);
            case PROCEED -> {
                if (committed) {
                    answer(true);
                }
            }
            case WAIT -> {}
        }
        if (!answered) {
            node.runAfter(POLL_MILLIS, this::poll);
        }
    }

    /** One that seems to change nothing counts too, as the admin API would pin it to what it saw. */
    private boolean mayUndoACut() {
        if (!(command instanceof EditCommand.Edit change)) {
            return command instanceof EditCommand.Switch turn && !turn.stopped() && turn.fence() == null;
        }
        return change.fence() == null
                && change.writes().stream().anyMatch(write -> {
                    CampaignBook book = replica.log
                            .books()
                            .state()
                            .campaignsById()
                            .get(write.campaign().id());
                    if (book == null) {
                        return false;
                    }
                    Limits sent = Limits.of(write.campaign());
                    Limits stored = Limits.of(book.packed());
                    Merge merge = write.merge();
                    Set<Merge.Part> parts = merge == null ? EnumSet.allOf(Merge.Part.class) : merge.parts();
                    return !Collections.disjoint(sent.looserThan(stored), parts)
                            || Collections.disjoint(sent.otherThan(stored), parts);
                });
    }

    /** Without a leader in reach, it tries the other replicas in turn. */
    private void send(Command command) {
        List<LedgerNode> all = node.world.ledgers();
        LedgerNode via = replica.leaderInReach() != null ? node : all.get(copiesSent++ % all.size());
        if (!via.isRunning() || !node.world.network().connects(node, via)) {
            return;
        }
        Replica passing = via.replica(replica.log.number());
        LedgerNode leader = passing.leaderInReach();
        if (leader == null) {
            edit.failed(node.clockNanos());
        } else if (via.equals(node)) {
            replica.log.forward(node, leader, replica.term(), command, this::onCommit);
        } else {
            long hopMillis = node.world.network().oneWayMillis(node, via);
            via.runAfter(
                    hopMillis,
                    () -> replica.log.forward(via, leader, passing.term(), command, (result, position) -> {
                        if (node.replica(replica.log.number()).equals(replica)
                                && node.world.network().carries(via, node)) {
                            node.runAfter(hopMillis, () -> onCommit(result, position));
                        }
                    }));
        }
    }

    private void onCommit(Result result, FeedPosition position) {
        if (!committed && !answered) {
            committed = true;
            edit.committed(position);
            edit.close(node.clockNanos());
            onResult.accept(result);
        }
    }

    private void answer(boolean acknowledged) {
        answered = true;
        edit.close(node.clockNanos());

        caller.accept(acknowledged);
    }
}
