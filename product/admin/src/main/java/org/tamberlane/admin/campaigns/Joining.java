package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.Result;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.codec.PackedCampaign;

/**
 * One call's write of a campaign, as far as it concerns the order that it names. A joining may use that order up, so its
 * members are embargoed in every shard, as for a cut, until all shards allow for it.
 */
final class Joining implements AutoCloseable {
    private final Shards shards;
    private final Map<Shard, Shard.EmbargoedEdit> embargoed = new HashMap<>();
    private @Nullable String order;

    /** As this replica had it. */
    private @Nullable Campaign before;

    private boolean mayJoin;

    Joining(Shards shards) {
        this.shards = shards;
    }

    /** Must come before the write. */
    void begin(Call call, ObjectNode json) {
        order = json.path("order").textValue();
        Shard shard = shards.of(call.id());
        before = order == null
                ? null
                : shard.read(books -> books.reports().packedCampaign(call.id()))
                        .map(PackedCampaign::outline)
                        .orElse(null);
        List<GroupId> joined = Joinings.of(shards, before, order).toList();
        // This replica may not know the campaign yet.
        mayJoin = before == null || !joined.isEmpty();
        joined.stream()
                .filter(id -> shard.read(books -> books.reports().group(id))
                        .map(group -> (group.dailyBudget() != null || group.totalBudget() != null)
                                && call.advertisers().includes(group.advertiser()))
                        .orElse(!call.advertisers().isLimited()))
                .forEach(id -> {
                    try {
                        embargo(id);
                    } catch (UnavailableException e) {
                        // A member's PUT names its order too, and may be a pause.
                        if (Objects.requireNonNull(before).order() == null) {
                            throw e;
                        }
                    }
                });
    }

    /** Returns once the write may be answered as done. */
    void finish(Editor.Written written) {
        if (order == null || written.created() || !mayJoin) {
            return;
        }
        if (embargoed.size() < shards.all().size()) {
            Joinings.awaitInForce(shards, List.of(GroupId.order(order)));
            return;
        }
        Joinings.awaitShares(shards, List.of(GroupId.order(order)));
        shards.onEvery(shard -> {
            Shard.EmbargoedEdit edit = Objects.requireNonNull(embargoed.get(shard));
            Result result = edit.submit(Joinings.BARRIER);
            edit.finish();
            return result;
        });
    }

    @Override
    public void close() {
        embargoed.values().forEach(Shard.EmbargoedEdit::close);
    }

    private void embargo(GroupId id) {
        shards.all().forEach(shard -> embargoed.computeIfAbsent(shard, _ -> shard.embargo(id)));
    }
}
