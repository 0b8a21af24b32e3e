package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.Json;

/**
 * A valid edit, not yet committed.
 *
 * @param named the parts that its request sets
 * @param pinned the parts that must stay as in {@code before} until it is
 */
record Change(
        @Nullable PackedCampaign before,
        PackedCampaign after,
        CampaignWrite write,
        Set<Merge.Part> named,
        Set<Merge.Part> pinned) {
    static final long OUTLINES_BYTES = 800;

    private static final int LOGGED_OUTLINE_BYTES = 100;

    /** One that sets these parts to the values that they have, which the books must still mark. */
    static Change none(PackedCampaign stored, Set<Merge.Part> named) {
        return new Change(stored, stored, new CampaignWrite(stored, stored.version()), named, named);
    }

    Change pinning(Set<Merge.Part> parts) {
        return new Change(before, after, write, named, parts);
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
                && !Merge.loosened(parts, before, after).isEmpty();
    }

    /** @param yields as for a {@link Guard} */
    CampaignWrite guarded(boolean refusesSteep, boolean yields) {
        if (before == null) {
            return write;
        }
        CampaignWrite made = write;
        if (kind() == Kind.NONE) {
            made = Merge.write(named, before, before);
        } else if (yields && write.basedOnVersion() == CampaignWrite.ANY_VERSION) {
            made = new CampaignWrite(after, before.version());
        }
        return made.with(new Guard(Limits.of(before), named, pinned, refusesSteep, yields));
    }

    /** Nearly its size in the log. */
    int bytes() {
        boolean isOutline = kind() == Kind.NONE && !named.contains(Merge.Part.REST);
        return isOutline ? LOGGED_OUTLINE_BYTES : write.campaign().offer().length;
    }

    Usage growth() {
        return before == null ? new Usage(1, bytes()) : new Usage(0, after.offer().length - before.offer().length);
    }

    /** The size of its offer, unless it shares that with the books. */
    @SuppressWarnings("ReferenceEquality")
    long copiedBytes() {
        boolean sharesOffer = before != null && before.offer() == after.offer();
        return sharesOffer ? 0 : after.offer().length;
    }

    /** The size of the versions that {@link #describe} unpacks. */
    long bothBytes() {
        return before == null ? 0 : (long) before.offer().length + after.offer().length;
    }

    /** For a dry run: the campaign's id, and each changed field's old and new value. */
    ObjectNode describe() {
        ObjectNode json = Json.MAPPER.createObjectNode().put("id", after.id());
        if (before == null) {
            return json.put("action", "create");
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
