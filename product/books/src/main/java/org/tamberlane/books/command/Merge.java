package org.tamberlane.books.command;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The parts of a campaign that a patch sets. The books take those from the write and the others from the campaign as it
 * then stands. They do not validate, so a patch that could break a rule between two parts is never merged.
 *
 * @param restDigest if it sets {@link Part#REST}, of the rest that it was worked out from
 */
public record Merge(Set<Part> parts, long restDigest) {
    /** The order is part of the format. */
    public enum Part {
        STATUS,
        DAILY_BUDGET,
        TOTAL_BUDGET,
        BID_CPM,
        /** All other settings, as one. */
        REST;

        public static final Set<Part> ALL = Set.of(values());

        static void write(WireWriter out, Set<Part> parts) {
            out.list(parts.stream().sorted().toList(), WireWriter::choice);
        }

        static Set<Part> read(WireReader in) {
            return Set.copyOf(in.list(item -> item.choice(values())));
        }

        public static Part ofField(String jsonField) {
            return switch (jsonField) {
                case "status" -> STATUS;
                case "daily_budget" -> DAILY_BUDGET;
                case "total_budget" -> TOTAL_BUDGET;
                case "bid_cpm" -> BID_CPM;
                default -> REST;
            };
        }
    }

    /** Whether {@code after} relies on, or takes away, a part that another patch might be setting: a flight's total budget. */
    private static boolean needsOtherParts(Set<Part> parts, Campaign before, Campaign after) {
        boolean startsFlight = after.pacing() == Campaign.Pacing.FLIGHT && before.pacing() != Campaign.Pacing.FLIGHT;
        return startsFlight || (namesNoTotal(parts, after) && before.totalBudget() != null);
    }

    private static boolean namesNoTotal(Set<Part> parts, Campaign after) {
        return parts.contains(Part.TOTAL_BUDGET) && after.totalBudget() == null;
    }

    /** The write for a patch that makes {@code after} of {@code before}. It has no creatives or names unless it needs them. */
    public static CampaignWrite write(Set<Part> parts, PackedCampaign before, PackedCampaign after) {
        if (needsOtherParts(parts, before.outline(), after.outline())) {
            return new CampaignWrite(after, before.version());
        }
        CampaignWrite write = parts.contains(Part.REST)
                ? new CampaignWrite(after, before.version(), new Merge(parts, restDigestOf(before)))
                : new CampaignWrite(withoutRest(after.outline()), before.version(), new Merge(parts, 0));
        // It takes no flight's total budget away, as long as there is still none.
        return namesNoTotal(parts, after.outline())
                ? write.with(new Guard(Limits.of(before), parts, Set.of(Part.TOTAL_BUDGET), false, false))
                : write;
    }

    private static PackedCampaign withoutRest(Campaign outline) {
        return PackedCampaign.of(new Campaign(
                outline.offer(),
                "",
                outline.status(),
                outline.dailyBudget(),
                outline.totalBudget(),
                outline.pacing(),
                outline.version()));
    }

    /** What {@code stored} becomes, or null if the write sets the rest and another has changed that first. */
    public @Nullable PackedCampaign onto(PackedCampaign stored, CampaignWrite write) {
        boolean setsRest = parts.contains(Part.REST);
        if (setsRest && write.basedOnVersion() != stored.version() && restDigestOf(stored) != restDigest) {
            return null;
        }
        Campaign theirs = stored.outline();
        Campaign ours = write.campaign().outline();
        return withParts(
                setsRest ? write.campaign() : stored,
                (parts.contains(Part.STATUS) ? ours : theirs).status(),
                (parts.contains(Part.DAILY_BUDGET) ? ours : theirs).dailyBudget(),
                (parts.contains(Part.TOTAL_BUDGET) ? ours : theirs).totalBudget(),
                (parts.contains(Part.BID_CPM) ? ours : theirs).offer().bidCpm());
    }

    /** Those of these parts that {@code after} loosens. Any change of the rest counts, since it may let more bids through. */
    public static Set<Part> loosened(Set<Part> among, PackedCampaign before, PackedCampaign after) {
        Set<Part> parts = EnumSet.noneOf(Part.class);
        parts.addAll(Limits.of(after).looserThan(Limits.of(before)));
        if (among.contains(Part.REST) && !restOf(before).sameSettings(restOf(after))) {
            parts.add(Part.REST);
        }
        parts.retainAll(among);
        return parts;
    }

    /** The parts of a group that {@code after} loosens. */
    public static Set<Part> loosened(Group before, Group after) {
        Set<Part> parts = new HashSet<>(Limits.of(after).looserThan(Limits.of(before)));
        if (!before.sameSettings(after.withLimits(before.status(), before.dailyBudget(), before.totalBudget()))) {
            parts.add(Part.REST);
        }
        return parts;
    }

    static void writeTo(WireWriter out, Merge merge) {
        Part.write(out, merge.parts);
        out.number(merge.restDigest);
    }

    static Merge read(WireReader in) {
        return new Merge(Part.read(in), in.number());
    }

    private static PackedCampaign withParts(
            PackedCampaign rest, Campaign.Status status, Money daily, @Nullable Money total, Money bidCpm) {
        Campaign outline = rest.outline();
        return rest.withOutline(outline.withStatus(status)
                .withDailyBudget(daily)
                .withTotalBudget(total)
                .withOffer(outline.offer().withBidCpm(bidCpm))
                .withVersion(Campaign.UNVERSIONED));
    }

    private static PackedCampaign restOf(PackedCampaign campaign) {
        var nothing = new Money(0);
        return withParts(campaign, Campaign.Status.ACTIVE, nothing, null, nothing);
    }

    private static long restDigestOf(PackedCampaign campaign) {
        byte[] rest = CampaignCodec.encode(restOf(campaign));
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(rest))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }
}
