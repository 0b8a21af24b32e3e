package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Restrictions;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.Json;

/** A valid edit, not yet committed. */
record Change(@Nullable PackedCampaign before, PackedCampaign after, CampaignWrite write) {
    static final long OUTLINES_BYTES = 800;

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
        return Restrictions.recall(before, after) ? Kind.RECALL : Kind.UPDATE;
    }

    /** Whether it could undo no cut, pause or other restriction, however late it came. */
    boolean isHarmless() {
        return before == null || Restrictions.onlyTightened(before, after);
    }

    /** Its write. One that yields replaces no version but the one that it was worked out from. */
    CampaignWrite write(boolean yields) {
        return yields && before != null && write.basedOnVersion() == CampaignWrite.ANY_VERSION
                ? new CampaignWrite(after, before.version())
                : write;
    }

    /** Nearly its size in the log. */
    int bytes() {
        return write.campaign().offer().length;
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
