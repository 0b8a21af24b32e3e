package org.tamberlane.admin.groups;

import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.shares.ShareRound;
import org.tamberlane.books.shares.ShareSurvey;
import org.tamberlane.books.state.GroupTable;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;

/**
 * Keeps the shards' copies of advertisers and orders as one, and runs the rounds that move their budgets to where they can
 * be spent. A ledger of one shard needs none of this.
 */
public final class ShareKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(ShareKeeper.class);
    private static final int MOST_ROUNDS_AT_ONCE = 8;

    private final Shards shards;
    private final ShareSurvey survey;
    private final AtomicBoolean isCopying = new AtomicBoolean();
    private final AtomicBoolean isDividing = new AtomicBoolean();

    public ShareKeeper(Shards shards) {
        this.shards = shards;
        var replicas = new ShareSurvey.Replicas() {
            @Override
            public <T> T read(int shard, Function<GroupTable, T> query) {
                return shards.all()
                        .get(shard)
                        .read(books -> query.apply(books.state().groups()));
            }
        };
        survey = new ShareSurvey(shards.all().size(), replicas, new SecureRandom());
    }

    /** Starts what is due, and waits for none of it. One node on duty is enough, and more do no harm. */
    public void tend(BooleanSupplier isOnDuty) {
        if (shards.all().size() == 1 || !isOnDuty.getAsBoolean()) {
            return;
        }
        if (survey.needsCopies()) {
            start(isCopying, () -> {
                // A replica may only be lagging, or hold a backup that has yet to be restored.
                shards.all().forEach(Shard::catchUp);
                levelAll();
            });
        }

        start(
                isDividing,
                () -> survey.dueRounds().stream()
                        .gather(Gatherers.mapConcurrent(MOST_ROUNDS_AT_ONCE, this::run))
                        .forEach(_ -> {}));
    }

    /** The newest version of a group, once every shard has it, so that no reader sees a cut that is not in force. */
    public Optional<Group> level(GroupId id) {
        Map<Shard, GroupCommand.Copy> held = new HashMap<>();
        for (Shard shard : shards.all()) {
            shard.read(books -> Optional.ofNullable(books.state().groups().get(id))
                            .map(book -> new GroupCommand.Copy(List.of(book.group()), List.of(book.zone()))))
                    .ifPresent(copy -> held.put(shard, copy));
        }
        Optional<GroupCommand.Copy> newest =
                held.values().stream().max(Comparator.comparingLong(ShareKeeper::versionOf));
        newest.ifPresent(copy -> shards.onEvery(
                shard -> versionOf(held.get(shard)) < versionOf(copy) ? shard.submit(copy) : Result.DONE));
        return newest.map(copy -> copy.groups().getFirst());
    }

    /** Gives every shard the newest version of every group. */
    void levelAll() {
        if (survey.copiesDiffer()) {
            List<List<GroupCommand.Copy>> copies = survey.copies();
            shards.onEvery(shard -> copies.get(shards.all().indexOf(shard)).stream()
                    .map(shard::submit)
                    .toList());
        }
    }

    private List<Result> run(ShareRound round) {
        return submit(round.divisions(submit(round.openings())));
    }

    private List<Result> submit(List<? extends Command> byShard) {
        Map<Shard, Result> results =
                shards.onEvery(shard -> shard.submit(byShard.get(shards.all().indexOf(shard))));
        return shards.all().stream().map(results::get).toList();
    }

    private static long versionOf(GroupCommand.@Nullable Copy copy) {
        return copy == null ? CampaignWrite.ABSENT : copy.groups().getFirst().version();
    }

    private static void start(AtomicBoolean isRunning, Runnable job) {
        if (isRunning.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    job.run();
                } catch (UnavailableException | Problem e) {
                    LOG.debug("Some shard did not take its part of the groups", e);
                } finally {
                    isRunning.set(false);
                }
            });
        }
    }
}
