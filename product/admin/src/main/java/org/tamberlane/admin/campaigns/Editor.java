package org.tamberlane.admin.campaigns;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.Shard;
import org.tamberlane.admin.UnavailableException;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.InvalidFieldException;

/**
 * One call's edit of one campaign, which is held from its arrival. It is checked against this replica's copy, and merged
 * by the books. It is worked out again, from the latest state, only if the books refuse it or this copy can't be relied on.
 */
final class Editor implements Call.Arrival, AutoCloseable {
    private static final Duration RETRY_LIMIT = Duration.ofSeconds(20);

    private final Shard shard;
    private final String id;
    private final String actor;
    private volatile Shard.@Nullable HeldEdit held;

    /** The campaign as stored. */
    record Written(PackedCampaign campaign, boolean created) {}

    Editor(Shard shard, String id, String actor) {
        this.shard = shard;
        this.id = id;
        this.actor = actor;
    }

    @Override
    public void hold() {
        if (held == null) {
            held = shard.hold(id);
        }
    }

    @Override
    public void check() {
        held().checkMajority();
    }

    @Override
    public void release() {
        close();
    }

    @Override
    public void close() {
        Shard.HeldEdit ending = held;
        held = null;
        if (ending != null) {
            ending.close();
        }
    }

    /**
     * @param repeatable the caller chose the key, and may send it again
     * @param plan is given the stored campaign, or null if there is none
     */
    Written write(long key, boolean repeatable, Function<@Nullable PackedCampaign, Change> plan) {
        Change change = planQuickly(plan);
        Written written = change == null ? null : commit(change, key);
        for (long start = System.nanoTime(); written == null; ) {
            checkPatience(start);
            change = plan.apply(submit(CampaignWrite.read(id), Command.NO_KEY).campaign());
            written = change.kind() == Change.Kind.NONE ? unchanged(change, key, repeatable) : commit(change, key);
        }
        held().finish();
        return written;
    }

    static void requireRoom(Shard shard, Usage growth) {
        shard.read(books -> books.reports().usage()).whyNoRoomFor(growth).ifPresent(reason -> {
            throw new Problem(Problem.Status.FULL, reason);
        });
    }

    static void checkPatience(long startNanos) {
        if (System.nanoTime() - startNanos > RETRY_LIMIT.toNanos()) {
            throw new UnavailableException("other writes to the same campaign kept coming between");
        }
    }

    /** The books must learn the key although nothing changes, or a repeat would undo what comes next. */
    private Written unchanged(Change change, long key, boolean repeatable) {
        boolean created = repeatable && submit(CampaignWrite.read(id), key).kind() == WriteOutcome.Kind.CREATED;
        return new Written(change.after(), created);
    }

    /** Null if the books refuse it. */
    private @Nullable Written commit(Change change, long key) {
        requireRoom(shard, change.growth());
        WriteOutcome outcome = submit(change.write(), key);
        if (outcome.kind() == WriteOutcome.Kind.FULL) {
            // So that the next attempt can say which limit was met.
            shard.catchUp();
        }
        if (!outcome.stored()) {
            return null;
        }
        PackedCampaign planned =
                change.after().withOutline(change.after().outline().withVersion(outcome.version()));
        return new Written(
                Objects.requireNonNullElse(outcome.campaign(), planned), outcome.kind() == WriteOutcome.Kind.CREATED);
    }

    private WriteOutcome submit(CampaignWrite write, long key) {
        Result result = held().submit(new Command.Edit(actor, List.of(write)).withKey(key));
        return ((Result.Edited) result).outcomes().getFirst();
    }

    /** Null for a refusal, or an edit that seems to change nothing: those must rest on the latest state. */
    private @Nullable Change planQuickly(Function<@Nullable PackedCampaign, Change> plan) {
        try {
            Change change = plan.apply(
                    shard.read(books -> books.reports().packedCampaign(id)).orElse(null));
            return change.kind() == Change.Kind.NONE ? null : change;
        } catch (Problem | InvalidFieldException e) {
            return null;
        }
    }

    private Shard.HeldEdit held() {
        return Objects.requireNonNull(held);
    }
}
