package org.tamberlane.admin.groups;

import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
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

    private static final int MOST_ROUNDS_AT_ONCE = 8;

    private final Shards shards;
    private final ShareSurvey survey;

    public ShareKeeper(Shards shards, BooleanSupplier isOnDuty) {
        this.shards = shards;
        var replicas = new ShareSurvey.Replicas() {
            @Override
            public <T> T read(int shard, Function<GroupTable, T> query) {
                return shards.all()
                        .get(shard)
                        .read(books -> query.apply(books.state().groups()));
            }
        };
        survey = new ShareSurvey(shards.all().size(), replicas, isOnDuty, new SecureRandom());
    }

    /** Finishes the edits that have stayed half made. One thread at a time may call it. */
    public void copy() {
        if (canKeep() && survey.needsCopies()) {
            // A replica may only be lagging, or hold a backup that has yet to be restored.
            shards.all().forEach(Shard::catchUp);
            levelAll();
        }
    }

    /** Runs the rounds that are due. One thread at a time may call it. */
    public void divide() {
        if (canKeep()) {
            survey.dueRounds().stream()
                    .gather(Gatherers.mapConcurrent(MOST_ROUNDS_AT_ONCE, this::run))
                    .forEach(_ -> {});
        }
    }

    /** A replica that stands still would keep asking for rounds, which would end those of other nodes. */
    private boolean canKeep() {
        return shards.all().size() > 1 && shards.all().stream().allMatch(Shard::hearsLeader);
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
        List<GroupCommand.Conclude> conclusions = round.conclusions(submit(round.divisions(submit(round.openings()))));
        return conclusions.isEmpty() ? List.of() : submit(conclusions);
    }

    private List<Result> submit(List<? extends Command> byShard) {
        Map<Shard, Result> results =
                shards.onEvery(shard -> shard.submit(byShard.get(shards.all().indexOf(shard))));
        return shards.all().stream().map(results::get).toList();
    }

    private static long versionOf(GroupCommand.@Nullable Copy copy) {
        return copy == null ? CampaignWrite.ABSENT : copy.groups().getFirst().version();
    }
}
