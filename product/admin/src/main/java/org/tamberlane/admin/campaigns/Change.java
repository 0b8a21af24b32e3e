package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.NamedFields;
import org.tamberlane.escrow.wire.Format;

/**
 * A valid edit, not yet committed.
 *
 * @param named the parts that its request sets
 * @param restFields the settings of the rest that it names
 * @param merged the parts that the books take from it, which are the named ones but {@link #afterStale}
 * @param format the one that it was planned for
 */
record Change(
        @Nullable PackedCampaign before,
        PackedCampaign after,
        Set<Merge.Part> named,
        NamedFields restFields,
        Set<Merge.Part> merged,
        Basis basis,
        int format) {
    static final long OUTLINES_BYTES = 800;

    /** A first end time takes no more than this. */
    private static final int END_TIME_BYTES = 16;

    /** The first stale outcome may only show that this replica lagged. The second shows a write that came during the call. */
    private static final int STALE_BY_A_RIVAL = 2;

    /** The parts that are neither limits nor the rest. */
    private static final NamedFields OWN_PARTS = NamedFields.of("name", "labels", "end_time");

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

    Change relyingOn(Basis newBasis) {
        return new Change(before, after, named, restFields, merged, newBasis, format);
    }

    /**
     * For one that changes nothing, and is allowed only for that reason. It must then change nothing at its commit either. The
     * books check its limits and its rest in any case.
     */
    Change onlyIfIdle() {
        return relyingOn(basis.keeping(OWN_PARTS.where(field -> named.contains(Merge.Part.ofField(field)))));
    }

    /**
     * What to send after so many stale outcomes. A pause or cut that leaves the rest as it is then relies only on the settings
     * that it names, or a stream of changes to the others would keep it out. Earlier formats can't check those, and leave them out.
     */
    Change afterStale(int times) {
        if (times < STALE_BY_A_RIVAL || before == null || basis.isWhole() || !named.contains(Merge.Part.REST)) {
            return this;
        }
        Set<Merge.Part> others = Merge.withoutRest(named, format);
        boolean isCut = Limits.of(after).stopsBy(others)
                || !Merge.loosened(others, after, before, format).isEmpty();
        if (!isCut || !Merge.haveSameRest(before, after, format)) {
            return this;
        }
        return format < Format.PLANNED_VERSIONS
                ? new Change(before, after, others, NamedFields.NONE, others, basis, format)
                : new Change(before, after, named, restFields, others, basis.keeping(restFields), format);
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
            return new CampaignWrite(after, CampaignWrite.ABSENT);
        }
        CampaignWrite write = needsVersion()
                ? new CampaignWrite(after, before.version())
                : Merge.write(merged, before, after, format);
        Guard guard = guard(before, refusesSteep);
        return new CampaignWrite(
                named.contains(Merge.Part.REST) ? after : write.campaign(),
                write.basedOnVersion(),
                write.merge(),
                write.guard() == null ? guard : guard.pinning(write.guard().pinned()),
                null);
    }

    /** Earlier formats have no other way to check more than the limits and the rest. */
    private boolean needsVersion() {
        boolean guardsOwnPart = basis.refusesOvertaken()
                && !OWN_PARTS
                        .where(field -> named.contains(Merge.Part.ofField(field)))
                        .isEmpty();
        return basis.isWhole()
                || (format < Format.PLANNED_VERSIONS && (!basis.kept().isEmpty() || guardsOwnPart));
    }

    private Guard guard(PackedCampaign seen, boolean refusesSteep) {
        Set<Merge.Part> pinned = kind() == Kind.NONE ? named : basis.pinned();
        return format < Format.PLANNED_VERSIONS
                ? new Guard(Limits.of(seen), named, pinned, refusesSteep, false)
                : new Guard(
                        Limits.of(seen), named, pinned, refusesSteep, false, basis.kept(), basis.refusesOvertaken());
    }

    /** Its size in the log, to within a few bytes. It spares the digest of the rest, since many rows are never logged. */
    int bytes() {
        return EditCommand.Edit.bytesOf(
                before != null && named.contains(Merge.Part.REST)
                        ? new CampaignWrite(
                                after, before.version(), new Merge(merged, Long.MAX_VALUE), guard(before, false), null)
                        : guarded(false));
    }

    /** How much of its campaign it logs, beside the outline. */
    int rewrittenBytes() {
        boolean isWhole = before == null
                || named.contains(Merge.Part.REST)
                || needsVersion()
                || Merge.needsOtherParts(merged, before.outline(), after.outline());
        return isWhole
                ? after.bytes()
                : Merge.naming(merged, after.outline().naming(), Naming.NONE).bytes();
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
