package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.Json;

/**
 * A valid edit, not yet committed.
 *
 * @param pinned the parts that must stay as in {@code before} until it is
 * @param mayCreate its request may have been sent to create the campaign
 */
record Change(
        @Nullable PackedCampaign before,
        PackedCampaign after,
        CampaignWrite write,
        Set<Merge.Part> pinned,
        boolean mayCreate) {
    static final long OUTLINES_BYTES = 800;

    Change(@Nullable PackedCampaign before, PackedCampaign after, CampaignWrite write, boolean mayCreate) {
        this(before, after, write, Set.of(), mayCreate);
    }

    Change pinning(Set<Merge.Part> parts) {
        return new Change(before, after, write, parts, mayCreate);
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

    /** Whether it only creates, or only tightens {@link Limits}. */
    boolean isHarmless() {
        return before == null || (Limits.of(after).looserThan(Limits.of(before)).isEmpty() && keepsTheRest(before));
    }

    /** The parts of the stored campaign that it alters. */
    Set<Merge.Part> parts() {
        Set<Merge.Part> parts = EnumSet.noneOf(Merge.Part.class);
        if (before != null) {
            parts.addAll(Limits.of(after).otherThan(Limits.of(before)));
            if (!keepsTheRest(before)) {
                parts.add(Merge.Part.REST);
            }
        }
        return parts;
    }

    private boolean keepsTheRest(PackedCampaign stored) {
        Campaign wanted = after.outline();
        Campaign limited = stored.outline()
                .withStatus(wanted.status())
                .withDailyBudget(wanted.dailyBudget())
                .withTotalBudget(wanted.totalBudget())
                .withOffer(stored.outline().offer().withBidCpm(wanted.offer().bidCpm()));
        return stored.withOutline(limited).sameSettings(after);
    }

    /** How it treats the writes that come between its plan and its commit. */
    enum Manner {
        /** It loosens nothing that they set. A whole campaign replaces none of them. */
        YIELDS,
        /** For a harmless one: it loosens nothing that they set, and a whole campaign sets only what it tightens. */
        TIGHTENS,
        OVERRIDES
    }

    CampaignWrite write(Manner manner, boolean refusesSteep) {
        if (before == null) {
            return write;
        }
        Limits seen = Limits.of(before);
        CampaignWrite made = write.basedOnVersion() != CampaignWrite.ANY_VERSION
                ? write
                : switch (manner) {
                    case YIELDS -> new CampaignWrite(after, before.version());
                    case TIGHTENS -> Merge.write(Limits.of(after).otherThan(seen), before, after);
                    case OVERRIDES -> write;
                };
        return made.with(new Guard(seen, pinned, manner != Manner.OVERRIDES, refusesSteep));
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
