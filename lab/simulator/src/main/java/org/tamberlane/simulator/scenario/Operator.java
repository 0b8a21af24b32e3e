package org.tamberlane.simulator.scenario;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.World;

/**
 * Sends edits to the admin API of any ledger node that answers, and repeats each until one acknowledges it. Edits of one
 * thing go one at a time, and only the newest waits. Each has a key, which its repeats share.
 */
final class Operator implements Observer {
    private static final long RETRY_MILLIS = 100;

    /** Longer than any node keeps trying, so an edit can't commit after the next one. */
    private static final long PATIENCE_MILLIS = 13_500;

    private record Subject(int shard, String name) {}

    private final World world;
    private final Dice dice;
    private final Map<Subject, Command> waiting = new HashMap<>();
    private final Map<Subject, Call> calls = new LinkedHashMap<>();

    private @Nullable Patches patches;
    private UnaryOperator<Campaign> change = UnaryOperator.identity();
    private long lastKey;

    Operator(World world, Dice dice) {
        this.world = world;
        this.dice = dice;
    }

    /** From now on, an edit is a patch where it can be. */
    void patchWith(Patches newPatches) {
        patches = newPatches;
    }

    /** From now on, each campaign is changed so before it is sent. */
    void changeEach(UnaryOperator<Campaign> how) {
        change = how;
    }

    void put(Campaign asked) {
        Campaign campaign = change.apply(asked);
        var subject = new Subject(world.shardOf(campaign.id()).number(), campaign.id());
        // While a call is under way, there is no telling what a patch would have to change.
        Optional<EditCommand.Edit> patch =
                patches == null || calls.containsKey(subject) ? Optional.empty() : patches.toMake(campaign);
        if (patch.isPresent() && patch.get().writes().getFirst().guard() != null) {
            // It pins what it read, so the books must refuse it and all its copies. The whole campaign follows.
            send(subject, patch.get().withKey(++lastKey).withAttempt(lastKey));
            patch = Optional.empty();
        }
        send(subject, patch.orElseGet(() -> World.put(campaign)).withKey(++lastKey));
    }

    void setStopped(boolean stopped) {
        for (ShardLog shard : world.shards()) {
            send(
                    new Subject(shard.number(), ""),
                    new EditCommand.Switch(EditCommand.Switch.Scope.EVERYTHING, "", stopped, ++lastKey));
        }
    }

    boolean isDone() {
        return calls.isEmpty();
    }

    @Override
    public void ended(Node node) {
        List.copyOf(calls.values()).stream()
                .filter(call -> node.equals(call.node))
                .forEach(call -> call.end(false));
    }

    private void send(Subject subject, Command edit) {
        if (calls.containsKey(subject)) {
            waiting.put(subject, edit);
        } else {
            new Call(subject, edit).start();
        }
    }

    private final class Call {
        private final Subject subject;
        private final Command edit;
        private final LedgerNode node = dice.pick(world.ledgers());
        private boolean ended;

        Call(Subject subject, Command edit) {
            this.subject = subject;
            this.edit = edit;
        }

        void start() {
            calls.put(subject, this);
            if (node.isRunning()) {
                node.submit(subject.shard, edit, this::end);
                world.scheduler().after(PATIENCE_MILLIS, () -> end(false));
            } else {
                end(false);
            }
        }

        void end(boolean acknowledged) {
            if (ended) {
                return;
            }
            ended = true;
            world.scheduler().after(acknowledged ? 0 : RETRY_MILLIS, () -> {
                Command newer = waiting.remove(subject);
                calls.remove(subject);
                if (newer != null || !acknowledged) {
                    new Call(subject, newer != null ? newer : edit).start();
                }
            });
        }
    }
}
