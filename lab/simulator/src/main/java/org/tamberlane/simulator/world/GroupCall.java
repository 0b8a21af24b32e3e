package org.tamberlane.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.leader.EmbargoPlan;

/** A write of an advertiser or an order: embargoed in every shard, decided by the first, and copied to the others. */
final class GroupCall {
    private final LedgerNode node;
    private final GroupCommand.Write write;
    private final Consumer<Boolean> caller;
    private final List<EditCall> calls = new ArrayList<>();
    private int acknowledged;
    private boolean refused;

    GroupCall(LedgerNode node, GroupCommand.Write write, Consumer<Boolean> caller) {
        this.node = node;
        this.write = write;
        this.caller = caller;
    }

    void start() {
        for (ShardLog shard : node.world.shards()) {
            calls.add(new EditCall(
                    node.replica(shard.number()),
                    node,
                    EmbargoPlan.scopeOf(write.group().id()),
                    this::committed,
                    this::ended));
        }
        calls.getFirst().give(write);
        calls.forEach(EditCall::poll);
    }

    private void committed(Result result) {
        if (!(result instanceof Result.GroupWritten written)) {
            return;
        }
        if (written.kind().isStored()) {
            var copy = new GroupCommand.Copy(List.of(Objects.requireNonNull(written.group())), written.zones());
            calls.stream().skip(1).forEach(call -> call.give(copy));
        } else {
            ended(false);
        }
    }

    private void ended(boolean isAcknowledged) {
        if (isAcknowledged && ++acknowledged == calls.size()) {
            caller.accept(true);
        } else if (!isAcknowledged && !refused) {
            refused = true;
            calls.forEach(EditCall::giveUp);
            caller.accept(false);
        }
    }
}
