package org.tamberlane.admin.groups;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.campaigns.AdvertiserNames;
import org.tamberlane.admin.campaigns.CapLengths;
import org.tamberlane.admin.campaigns.Difference;
import org.tamberlane.admin.http.Attempt;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.ConditionalWrite;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Urgency;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.report.Usage;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.books.state.GroupTable;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.escrow.wire.Format;

/**
 * One call's edit of an advertiser or an order. The first shard decides it, and the others then get a copy. Its members
 * are embargoed in every shard from its arrival, so a cut takes hold in time however long those steps take.
 */
final class GroupEditor implements Call.Arrival, AutoCloseable {
    private final Shards shards;
    private final Shard first;
    private final GroupId id;
    private final Call call;

    private final Map<Shard, Shard.EmbargoedEdit> embargoed = new ConcurrentHashMap<>();

    GroupEditor(Shards shards, GroupId id, Call call) {
        this.shards = shards;
        this.first = shards.all().getFirst();
        this.id = id;
        this.call = call;
    }

    @Override
    public Urgency.@Nullable Standing standing() {
        return first.read(books -> books.reports().group(id))
                // An advertiser's campaigns bid before it has a record, so its first one can be a cut.
                .or(() -> id.kind() == GroupId.Kind.ADVERTISER
                        ? Optional.of(Group.unlimited(id, id.name()))
                        : Optional.empty())
                .map(group -> new Urgency.Standing(
                        Limits.of(group),
                        group.endTime() == null
                                ? Limits.UNLIMITED
                                : group.endTime().toEpochMilli(),
                        committed(GroupBook::today),
                        committed(_ -> GroupBalance.LIFETIME)))
                .orElse(null);
    }

    private long committed(ToIntFunction<GroupBook> span) {
        return shards.all().stream()
                .mapToLong(shard -> shard.read(books -> {
                    GroupBook book = books.state().groups().get(id);
                    return book == null ? 0 : book.committedNanoUsd(span.applyAsInt(book));
                }))
                .sum();
    }

    @Override
    public void embargo() {
        shards.all().forEach(shard -> embargoed.computeIfAbsent(shard, _ -> shard.embargo(id)));
    }

    @Override
    public void check() {
        embargoed.values().forEach(Shard.EmbargoedEdit::checkMajority);
    }

    @Override
    public void release() {
        close();
    }

    @Override
    public void close() {
        shards.all().stream().map(embargoed::remove).filter(Objects::nonNull).forEach(Shard.EmbargoedEdit::close);
    }

    /** Returns once every shard has the group as written, or a later version. */
    Result.GroupWritten write(GroupEdit edit, long key) {
        Result.GroupWritten written = call.write().commit(new Attempts(edit, key));
        var copy = new GroupCommand.Copy(List.of(Objects.requireNonNull(written.group())), written.zones());
        shards.onEvery(shard -> {
            Result result = shard.equals(first) ? written : at(shard).submit(copy);
            at(shard).finish();
            return result;
        });
        return written;
    }

    private final class Attempts implements Supplier<Attempt<Result.GroupWritten>> {
        private final GroupEdit edit;
        private final long key;
        private @Nullable Group stored =
                first.read(books -> books.reports().group(id)).orElse(null);
        private boolean wasRefused;
        private int staleTimes;

        Attempts(GroupEdit edit, long key) {
            this.edit = edit;
            this.key = key;
        }

        @Override
        public Attempt<Result.GroupWritten> get() {
            GroupCommand.Write planned = plan();
            GroupCommand.Write write = planned != null
                    ? planned
                    : new GroupCommand.Write(Group.unlimited(id, id.name()), Set.of(), CampaignWrite.ANY_VERSION, true);
            EditPosition fence = call.write().fenceAt(first);
            boolean hasEmptyFence = edit.needsEmptyFence(write);
            var written = (Result.GroupWritten) at(first)
                    .submit(write.with(key, hasEmptyFence ? EditPosition.UNKNOWN : fence, EditKeys.fresh())
                            .by(call.actor()));
            call.seen().note(first, written.position());
            if (written.kind().isStored() || (planned != null && planned.parts().isEmpty())) {
                return Attempt.made(written);
            }
            Group current = written.group();
            if (written.kind() == WriteOutcome.Kind.FULL) {
                requireRoom(current, write.group(), true);
                throw new Problem(
                        Problem.Status.FULL,
                        "the ledger has room for " + GroupTable.MOST_GROUPS + " advertisers and orders");
            }
            stored = current;
            wasRefused = true;
            staleTimes += planned != null && written.kind() == WriteOutcome.Kind.STALE ? 1 : 0;
            return new Attempt.Refused<>(
                    written.kind() == WriteOutcome.Kind.FENCED && !hasEmptyFence,
                    () -> contestedField(write, current, fence),
                    problem -> GroupEdit.withCurrent(problem, current));
        }

        /** Null for a first refusal. It must rest on the latest state, and must not meet the repeat of a write that was stored. */
        private GroupCommand.@Nullable Write plan() {
            try {
                int format = first.read(books -> books.state().timeline().formatToWrite());
                GroupCommand.Write write = edit.against(stored, shards.all().size() > 1, format, staleTimes > 1);
                CapLengths.requireRetained(
                        stored == null ? List.of() : stored.caps(),
                        write.group().caps(),
                        shards);
                var names = new AdvertiserNames(shards);
                String nameField = id.kind() == GroupId.Kind.ORDER ? "advertiser" : "id";
                if (stored == null) {
                    names.require(write.group().advertiser(), nameField);
                }
                if (edit.refusesOvertaken() && stored != null) {
                    requireNotOvertaken(stored, write, key);
                }
                requireRoom(stored, write.group(), wasRefused);
                requireMembersInZone(stored, write, wasRefused);
                if (stored == null) {
                    names.claim(write.group().advertiser(), nameField);
                }
                return write;
            } catch (Problem | InvalidFieldException refusal) {
                if (wasRefused) {
                    throw refusal;
                }
                return null;
            }
        }
    }

    /** The write's pins cover the time from here to its commit. A copy of it at another node is no rival. */
    private void requireNotOvertaken(Group stored, GroupCommand.Write write, long key) {
        first.catchUpOrRefuse();
        boolean passes = write.onto(stored).sameSettings(stored)
                || call.write()
                        .passesFence(
                                first,
                                (state, fence) -> state.knowsKey(key)
                                        || Collections.disjoint(write.named(), state.setSince(id, fence)));
        if (!passes) {
            throw GroupEdit.withCurrent(ConditionalWrite.overtaken(), stored);
        }
    }

    private String contestedField(GroupCommand.Write write, @Nullable Group stored, EditPosition fence) {
        Group before = Objects.requireNonNullElse(stored, write.group());
        first.catchUpOrRefuse();
        return Difference.contestedField(
                Difference.between(before, write.onto(before)),
                Merge.loosened(before, write.onto(before), Format.NEWEST),
                first.read(books -> books.state().setSince(id, fence)));
    }

    private void requireRoom(@Nullable Group stored, Group wanted, boolean wasRefused) {
        Usage growth = Usage.growth(stored, wanted);
        if (growth.bytes() > 0) {
            if (wasRefused) {
                first.catchUpOrRefuse();
            }
            first.read(books -> books.reports().usage()).whyNoRoomFor(growth).ifPresent(reason -> {
                throw new Problem(Problem.Status.FULL, reason);
            });
        }
    }

    /** The first shard's books judge only their own members. */
    private void requireMembersInZone(@Nullable Group stored, GroupCommand.Write write, boolean wasRefused) {
        Group wanted = write.group();
        if (!GroupCommand.Write.bindsZoneAnew(stored, wanted)) {
            return;
        }
        if (wasRefused || shards.all().size() > 1) {
            shards.catchUpOrRefuse(call.seen());
        }
        for (Shard shard : shards.all()) {
            shard.read(books -> books.state().groups().whyRefused(wanted, write.zones()))
                    .ifPresent(refusal -> {
                        throw refusal;
                    });
        }
    }

    private Shard.EmbargoedEdit at(Shard shard) {
        return Objects.requireNonNull(embargoed.get(shard));
    }
}
