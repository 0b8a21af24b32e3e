package org.tamberlane.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.leader.EmbargoPlan;
import org.tamberlane.books.shares.ShareSurvey;
import org.tamberlane.books.state.GroupTable;

/** Runs the real {@link ShareSurvey} and its rounds at one ledger process. */
final class ShareRounds implements ShareSurvey.Replicas {
    private final LedgerNode node;
    private final Scheduler scheduler;

    /** Dice of its own, which leave the world's alone. */
    private final SplittableRandom random;

    private final ShareSurvey survey;
    private long nextMillis;

    private int copying;
    private int dividing;

    ShareRounds(LedgerNode node) {
        this.node = node;
        scheduler = node.world.scheduler();
        random = new SplittableRandom(scheduler.nanos() + node.name().hashCode());
        survey = new ShareSurvey(
                node.world.layout().shards(),
                this,
                () -> node.rivalsSlowestMillis > 0
                        || node.equals(node.replica(0).leaderInReach()),
                random);
    }

    @Override
    public <T> T read(int shard, Function<GroupTable, T> query) {
        return query.apply(node.world.shards().get(shard).books().state().groups());
    }

    void tick() {
        if (scheduler.millis() < nextMillis) {
            return;
        }
        nextMillis = scheduler.millis() + ShareSurvey.EVERY_MILLIS;

        if (survey.needsCopies() && copying == 0) {
            List<List<GroupCommand.Copy>> copies = survey.copies();
            for (int shard = 0; shard < copies.size(); shard++) {
                for (GroupCommand.Copy copy : copies.get(shard)) {
                    copying++;
                    submit(shard, copy, _ -> copying--);
                }
            }
        }
        if (dividing == 0) {
            survey.dueRounds()
                    .forEach(round -> submit(
                            round.openings(),
                            opened -> submit(
                                    round.divisions(opened), divided -> submit(round.conclusions(divided), _ -> {}))));
        }
    }

    /** Goes on only if every shard has answered. */
    private void submit(List<? extends Command> byShard, Consumer<List<Result>> next) {
        SortedMap<Integer, Result> results = new TreeMap<>();
        dividing += byShard.size();
        IntStream.range(0, byShard.size())
                .forEach(shard -> node.runAfter(
                        random.nextLong(node.rivalsSlowestMillis + 1),
                        () -> submit(shard, byShard.get(shard), answer -> {
                            dividing--;
                            answer.ifPresent(result -> results.put(shard, result));
                            if (results.size() == byShard.size()) {
                                next.accept(List.copyOf(results.values()));
                            }
                        })));
    }

    private void submit(int shard, Command command, Consumer<Optional<Result>> caller) {
        List<Result> result = new ArrayList<>();
        Replica replica = node.replica(shard);
        var call = new EditCall(
                replica,
                node,
                EmbargoPlan.scopeOf(command, replica.log.books().state().campaignNumbers()),
                result::add,
                acknowledged ->
                        caller.accept(result.stream().filter(_ -> acknowledged).findAny()));
        call.give(command);
        call.poll();
    }
}
