package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;

/**
 * A valid edit, not yet committed.
 *
 * @param named the parts that its request sets
 * @param pinned the parts that must stay as in {@code before} until it is
 * @param format the one that it was planned for
 */
record Change(
        @Nullable PackedCampaign before,
        PackedCampaign after,
        CampaignWrite write,
        Set<Merge.Part> named,
        Set<Merge.Part> pinned,
        int format) {
    static final long OUTLINES_BYTES = 800;

    /** A first end time takes no more than this. */
    private static final int END_TIME_BYTES = 16;

    /** The first stale outcome may only show that this replica lagged. The second shows a write that came during the call. */
    private static final int STALE_BY_A_RIVAL = 2;

    /** What a dry run shows of a new campaign. With its lists and creatives, the answer would be as large as the file. */
    private static final Set<String> TERMS = Set.of(
            "advertiser",
            "order",
            "status",
            "daily_budget",
            "total_budget",
            "bid_cpm",
            "fee_percent",
            "fee_cpm",
            "pacing",
            "time_zone",
            "start_time",
            "end_time");

    /** One that sets these parts to the values that they have, which the books must still mark. */
    static Change none(PackedCampaign stored, Set<Merge.Part> named, int format) {
        // Most are never logged, so the digest of the rest waits until one is.
        CampaignWrite write = named.contains(Merge.Part.REST)
                ? new CampaignWrite(stored, stored.version())
                : Merge.write(named, stored, stored, format);
        return new Change(stored, stored, write, named, named, format);
    }

    Change pinning(Set<Merge.Part> parts) {
        return new Change(before, after, write, named, parts, format);
    }

    /**
     * What to send after so many stale outcomes. A pause or cut that leaves the rest as it is stops naming it, or a stream of
     * changes to the rest would keep it out. That stream has marked the rest against late writes already. Any other write goes on
     * naming it, since the stream may change the very fields that it sets.
     */
    Change afterStale(int times) {
        if (times < STALE_BY_A_RIVAL || before == null || write.merge() == null || !named.contains(Merge.Part.REST)) {
            return this;
        }
        Set<Merge.Part> others = Merge.withoutRest(named, format);
        boolean isCut = Limits.of(after).stopsBy(others)
                || !Merge.loosened(others, after, before, format).isEmpty();
        return !isCut || !Merge.haveSameRest(before, after, format)
                ? this
                : new Change(before, after, Merge.write(others, before, after, format), others, pinned, format);
    }

    /** In the order in which a bulk edit commits them. */
    enum Kind {
        /** Stops the campaign or lowers a budget, so money may have to be recalled. */
        RECALL,
        UPDATE,
        CREATE,
        NONE
    }

    Kind kind() {
        if (before == null) {
            return Kind.CREATE;
        }
        if (before.equals(after)) {
            return Kind.NONE;
        }
        return Limits.of(after).recalls(Limits.of(before)) ? Kind.RECALL : Kind.UPDATE;
    }

    boolean loosensAnyOf(Set<Merge.Part> parts) {
        return before != null
                && !parts.isEmpty()
                && !Merge.loosened(parts, before, after, format).isEmpty();
    }

    CampaignWrite guarded(boolean refusesSteep) {
        if (before == null) {
            return write;
        }
        CampaignWrite made = kind() == Kind.NONE ? Merge.write(named, before, before, format) : write;
        Set<Merge.Part> kept = new HashSet<>(pinned);
        if (made.guard() != null) {
            kept.addAll(made.guard().pinned());
        }
        return made.with(new Guard(Limits.of(before), named, kept, refusesSteep, false));
    }

    /** Its size in the log, to within a few bytes. */
    int bytes() {
        return EditCommand.Edit.bytesOf(
                before == null ? write : write.with(new Guard(Limits.of(before), named, pinned, false, false)));
    }

    /** How much of its campaign it logs, beside the outline. */
    int rewrittenBytes() {
        return write.merge() == null || named.contains(Merge.Part.REST)
                ? after.bytes()
                : write.campaign().outline().naming().bytes();
    }

    Usage growth() {
        return before == null ? new Usage(1, after.bytes()) : new Usage(0, after.bytes() - before.bytes());
    }

    /** What is held against the bidders' heaps. A cut or an earlier end is free, unless it brings longer ads or lists. */
    Usage growthAtBidders() {
        if (before == null || after.offer().length - before.offer().length > END_TIME_BYTES) {
            return growth();
        }
        Instant oldEnd = before.outline().offer().endTime();
        Instant newEnd = after.outline().offer().endTime();
        boolean endsEarlier = newEnd != null && (oldEnd == null || newEnd.isBefore(oldEnd));
        return endsEarlier || kind() == Kind.RECALL ? Usage.NONE : growth();
    }

    /** The heap that its result takes beside what the books hold. */
    long copiedBytes() {
        return ownBytes(after);
    }

    /** What committing it costs, here and in the books, whose history gets both versions. */
    long touchedBytes() {
        return Math.max(ownBytes(after), before == null ? 0 : ownBytes(before));
    }

    @SuppressWarnings("ReferenceEquality")
    private int ownBytes(PackedCampaign version) {
        if (before == after) {
            return 0;
        }
        return before != null && before.offer() == after.offer()
                ? version.outline().naming().bytes()
                : version.bytes();
    }

    /** The size of the versions that {@link #describe} unpacks. */
    long bothBytes() {
        return before == null ? 0 : (long) before.offer().length + after.offer().length;
    }

    /** For a dry run: the campaign's id, and each changed field's old and new value, or a new campaign's terms. */
    ObjectNode describe() {
        ObjectNode json = Json.MAPPER.createObjectNode().put("id", after.id());
        if (before == null) {
            return json.put("action", "create")
                    .set("terms", CampaignJson.write(after.outline()).retain(TERMS));
        }
        ObjectNode fields = json.put("action", "update").putObject("fields");
        for (Difference difference : Difference.between(before.unpack(), after.unpack())) {
            ObjectNode field = fields.putObject(difference.field());
            field.set("from", difference.from());
            field.set("to", difference.to());
        }
        return json;
    }
}
