package org.tamberlane.admin.campaigns;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Attempt;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.ConditionalWrite;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Urgency;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.FileRows;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.InvalidFieldException;

/**
 * One call's edit of one campaign, which is embargoed from its arrival. It is checked against this replica's copy, and merged
 * by the books. It is worked out again, from the latest state, only if the books refuse it or this copy can't be relied on.
 */
final class Editor implements Call.Arrival, AutoCloseable {

    private final Shard shard;
    private final String id;
    private final Writer writer;
    private final BidderRoom bidders;
    private volatile Shard.@Nullable EmbargoedEdit embargoed;

    record Written(PackedCampaign campaign, boolean created) {}

    Editor(Shard shard, String id, Writer writer, BidderRoom bidders) {
        this.shard = shard;
        this.id = id;
        this.writer = writer;
        this.bidders = bidders;
    }

    @Override
    public Urgency.@Nullable Standing standing() {
        return standing(shard, id);
    }

    static Urgency.@Nullable Standing standing(Shard shard, String id) {
        return shard.read(books -> Optional.ofNullable(
                                books.state().campaignsById().get(id))
                        .map(book -> new Urgency.Standing(
                                Limits.of(book.packed()),
                                book.terms().endMillis(),
                                book.today().committedNanoUsd(),
                                book.budget().lifetimeCommittedNanoUsd())))
                .orElse(null);
    }

    @Override
    public void embargo() {
        if (embargoed == null) {
            embargoed = shard.embargo(id);
        }
    }

    @Override
    public void check() {
        embargoed().checkMajority();
    }

    @Override
    public void release() {
        close();
    }

    @Override
    public void close() {
        Shard.EmbargoedEdit ending = embargoed;
        embargoed = null;
        if (ending != null) {
            ending.close();
        }
    }

    /** @param plan is given the stored campaign, or null if there is none */
    Written write(long key, Function<@Nullable PackedCampaign, Change> plan) {
        ConditionalWrite write = writer.call().write();
        Written written;
        try {
            written = write.commit(new Attempts(key, plan));
        } catch (Problem | InvalidFieldException refusal) {
            if (!write.isKeyed() || Problem.of(refusal).status() == Problem.Status.UNAVAILABLE) {
                throw refusal;
            }
            // It may be the edit itself, or what came after it, that stands in the way of its repeat.
            WriteOutcome earlier = ask(CampaignWrite.probe(id), key);
            if (!earlier.stored()) {
                throw refusal;
            }
            written = new Written(
                    Objects.requireNonNull(earlier.campaign()), earlier.kind() == WriteOutcome.Kind.CREATED);
        }
        embargoed().finish();
        return written;
    }

    private final class Attempts implements Supplier<Attempt<Written>> {
        private final long key;
        private final Function<@Nullable PackedCampaign, Change> plan;
        private @Nullable WriteOutcome refusal;
        private int staleTimes;

        Attempts(long key, Function<@Nullable PackedCampaign, Change> plan) {
            this.key = key;
            this.plan = plan;
        }

        @Override
        public Attempt<Written> get() {
            Change change = nextChange().afterStale(staleTimes);
            requireRoom(shard, bidders, requireUnusedId(shard, change));
            if (change.before() == null) {
                embargoed().checkMajority();
                new AdvertiserNames(writer.shards())
                        .claim(change.after().outline().advertiser(), "advertiser");
            }
            EditPosition fence = writer.call().write().fenceAt(shard);
            WriteOutcome outcome = writer.commit(
                            shard,
                            embargoed()::submit,
                            List.of(change),
                            key,
                            FileRows.NONE,
                            writer.needsPieces(shard, change.bytes()))
                    .getFirst();
            if (outcome.stored()) {
                return Attempt.made(written(change, outcome));
            }
            switch (outcome.kind()) {
                case STALE -> staleTimes++;
                // This replica must have the entry that caused the refusal, or the next attempt can't name the reason.
                case FULL, DELETED -> shard.catchUpOrRefuse();
                case AGAINST_GROUP -> {
                    shard.catchUpOrRefuse();
                    Joinings.requireAllowed(shard, change);
                }
                default -> {}
            }
            refusal = outcome;
            return new Attempt.Refused<>(
                    outcome.kind() == WriteOutcome.Kind.FENCED,
                    () -> writer.contestedField(change, fence),
                    problem -> outcome.campaign() == null ? problem : Edit.withCurrent(problem, outcome.campaign()));
        }

        private Change nextChange() {
            Change change = refusal == null
                    ? planQuickly(plan)
                    : refusal.campaign() == null ? null : plan.apply(refusal.campaign());
            return change != null
                    ? change
                    : plan.apply(ask(CampaignWrite.read(id), Command.NO_KEY).campaign());
        }
    }

    static Change requireUnusedId(Shard shard, Change change) {
        String id = change.after().id();
        if (change.before() == null && shard.read(books -> books.reports().isDeleted(id))) {
            throw deletedId();
        }
        return change;
    }

    static Problem deletedId() {
        return new Problem(Problem.Status.CONFLICT, "id is that of a deleted campaign, and can't be used again")
                .about("id");
    }

    static void requireRoom(Shard shard, Usage growth) {
        shard.read(books -> books.reports().usage()).whyNoRoomFor(growth).ifPresent(reason -> {
            throw new Problem(Problem.Status.FULL, reason);
        });
    }

    /** For a single campaign's edit. */
    static void requireRoom(Shard shard, BidderRoom bidders, Change change) {
        requireRoom(shard, change.growth());
        if (change.kind() != Change.Kind.RECALL) { // A cut waits for no other shard.
            bidders.require(change.growthAtBidders());
        }
    }

    private static Written written(Change change, WriteOutcome outcome) {
        PackedCampaign planned =
                change.after().withOutline(change.after().outline().withVersion(outcome.version()));
        return new Written(
                Objects.requireNonNullElse(outcome.campaign(), planned), outcome.kind() == WriteOutcome.Kind.CREATED);
    }

    /** For a write that changes nothing. */
    private WriteOutcome ask(CampaignWrite write, long key) {
        var edit = new EditCommand.Edit(writer.call().actor(), List.of(write)).withKey(key);
        return writer.outcomes(shard, embargoed().submit(edit)).getFirst();
    }

    /** Null for a refusal, which must rest on the latest state. */
    private @Nullable Change planQuickly(Function<@Nullable PackedCampaign, Change> plan) {
        try {
            return plan.apply(
                    shard.read(books -> books.reports().packedCampaign(id)).orElse(null));
        } catch (Problem | InvalidFieldException e) {
            return null;
        }
    }

    private Shard.EmbargoedEdit embargoed() {
        return Objects.requireNonNull(embargoed);
    }
}
