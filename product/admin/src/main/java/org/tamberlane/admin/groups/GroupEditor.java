package org.tamberlane.admin.groups;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.campaigns.CapLengths;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.http.Fence;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.report.Usage;
import org.tamberlane.books.state.GroupTable;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.json.GroupJson;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.escrow.wire.Format;

/**
 * One call's edit of an advertiser or an order. The first shard decides it, and the others then get a copy. Its members
 * are embargoed in every shard from its arrival, so a cut takes hold in time however long those steps take.
 */
final class GroupEditor implements Call.Arrival, AutoCloseable {
    private static final int MOST_ATTEMPTS = 50;
    private static final int REFUSALS_BEFORE_GRACE = 2;
    private static final long GRACE_MILLIS_PER_REFUSAL = 125;

    private final Shards shards;
    private final Shard first;
    private final GroupId id;
    private final Call call;
    private final Fence fence;
    private final Map<Shard, Shard.EmbargoedEdit> embargoed = new ConcurrentHashMap<>();

    GroupEditor(Shards shards, GroupId id, Call call, Fence fence) {
        this.shards = shards;
        this.first = shards.all().getFirst();
        this.id = id;
        this.call = call;
        this.fence = fence;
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
        Result.GroupWritten written = decide(edit, key);
        var copy = new GroupCommand.Copy(List.of(Objects.requireNonNull(written.group())), written.zones());
        shards.onEvery(shard -> {
            Result result = shard.equals(first) ? written : at(shard).submit(copy);
            at(shard).finish();
            return result;
        });
        return written;
    }

    private Result.GroupWritten decide(GroupEdit edit, long key) {
        Group stored = first.read(books -> books.reports().group(id)).orElse(null);
        for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
            GroupCommand.Write write;
            boolean isRead = false;
            try {
                write = edit.against(stored, shards.all().size() > 1);
                isRead = write.parts().isEmpty();
                GroupJson.requireReadable(
                        texts(write.group()), texts(stored), () -> shards.haveFormat(Format.LONG_NAMES));
                CapLengths.requireRetained(
                        stored == null ? List.of() : stored.caps(),
                        write.group().caps(),
                        shards);
                requireRoom(stored, write.group(), attempt > 0);
                requireMembersInZone(stored, write, attempt > 0);
            } catch (Problem | InvalidFieldException refusal) {
                if (attempt > 0) {
                    throw refusal;
                }
                // A refusal must rest on the latest state, and must not meet the repeat of a write that was stored.
                write = new GroupCommand.Write(
                        Group.unlimited(id, id.name()), Set.of(), CampaignWrite.ANY_VERSION, true);
            }
            var written = (Result.GroupWritten) submit(write.with(key, fence.at(first), EditKeys.fresh()));
            call.seen().note(first, written.position());
            stored = written.group();
            if (written.kind().isStored() || isRead) {
                return written;
            }
            if (written.kind() == WriteOutcome.Kind.FULL) {
                requireRoom(stored, write.group(), true);
                throw new Problem(
                        Problem.Status.FULL,
                        "the ledger has room for " + GroupTable.MOST_GROUPS + " advertisers and orders");
            }
            if (written.kind() == WriteOutcome.Kind.FENCED) {
                if (fence.isNamed()) {
                    throw GroupEdit.withCurrent(Fence.refusal(), stored);
                }
                fence.moveOn();
            }
        }
        throw new UnavailableException("other writes to the " + id + " kept coming between");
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

    /** A write that its fence keeps refusing overrides the others, if it commits soon after its caller was seen to wait. */
    private Result submit(GroupCommand.Write write) {
        if (fence.refusals() < REFUSALS_BEFORE_GRACE) {
            return at(first).submit(write.by(call.actor(), GroupCommand.Write.NO_GRACE));
        }
        long seenMillis = first.read(books -> books.state().timeline().ledgerMillis());
        fence.requireWaiting();
        return at(first)
                .submit(
                        write.by(call.actor(), seenMillis + GRACE_MILLIS_PER_REFUSAL * fence.refusals()),
                        fence::requireWaiting);
    }

    /** The first shard's books judge only their own members. */
    private void requireMembersInZone(@Nullable Group stored, GroupCommand.Write write, boolean wasRefused) {
        Group wanted = write.group();
        if (wanted.dailyBudget() == null
                || (stored != null && stored.dailyBudget() != null && stored.admitsZone(wanted.zoneName()))) {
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

    /** An advertiser's own id is no new text, as its campaigns have it. */
    private static Stream<String> texts(@Nullable Group group) {
        return Stream.ofNullable(group)
                .flatMap(each -> GroupJson.texts(
                        each.id().kind() == GroupId.Kind.ORDER ? each.advertiser() : "", each.naming()));
    }
}
