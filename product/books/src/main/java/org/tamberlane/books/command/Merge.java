package org.tamberlane.books.command;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The parts of a campaign that a patch sets. The books take those from the write and the others from the campaign as it
 * then stands. A patch that could break a rule between two parts is not merged, and its sender works it out again.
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
        /** All settings that have no part of their own, as one. */
        REST,
        NAME,
        LABELS,
        END_TIME;

        public static final Set<Part> ALL = Set.of(values());

        /** Before {@link Format#SPLIT_REST}, a write sets all of these or none. */
        public static final Set<Part> WHOLE_REST = Set.of(REST, NAME, LABELS, END_TIME);

        /** The parts that a patch of these JSON fields sets, in a shard of this format. */
        public static Set<Part> ofFields(Stream<String> fields, int format) {
            Set<Part> parts = fields.map(Part::ofField).collect(toCollection(() -> EnumSet.noneOf(Part.class)));
            if (format < Format.SPLIT_REST && !Collections.disjoint(parts, WHOLE_REST)) {
                parts.addAll(WHOLE_REST);
            }
            return parts;
        }

        public static Set<Part> rest(int format) {
            return format < Format.SPLIT_REST ? WHOLE_REST : Set.of(REST);
        }

        public static Part ofField(String jsonField) {
            return switch (jsonField) {
                case "status" -> STATUS;
                case "daily_budget" -> DAILY_BUDGET;
                case "total_budget" -> TOTAL_BUDGET;
                case "bid_cpm" -> BID_CPM;
                case "name" -> NAME;
                case "labels" -> LABELS;
                case "end_time" -> END_TIME;
                default -> REST;
            };
        }

        /** The number of {@link #REST} stands for the {@link #WHOLE_REST}, whose parts alone have the next four. */
        static void write(WireWriter out, Set<Part> parts) {
            boolean isWhole = parts.containsAll(WHOLE_REST);
            if (!isWhole && !out.has(Format.SPLIT_REST) && !Collections.disjoint(parts, WHOLE_REST)) {
                throw new IllegalStateException("this format can't set only " + parts);
            }
            out.list(
                    parts.stream()
                            .map(part -> !WHOLE_REST.contains(part)
                                    ? part.ordinal()
                                    : isWhole ? REST.ordinal() : part.ordinal() + 1)
                            .distinct()
                            .sorted()
                            .toList(),
                    (item, number) -> item.number(number));
        }

        static Set<Part> read(WireReader in) {
            return in.list(WireReader::index).stream()
                    .flatMap(number -> ofNumber(number).stream())
                    .collect(toUnmodifiableSet());
        }

        private static Set<Part> ofNumber(int number) {
            if (number > values().length) {
                throw new MalformedException("no part has the number " + number);
            }
            return number == REST.ordinal()
                    ? WHOLE_REST
                    : Set.of(values()[number < REST.ordinal() ? number : number - 1]);
        }
    }

    /** Whether {@code after} relies on, or takes away, a part that another patch might be setting: a flight's total budget. */
    public static boolean needsOtherParts(Set<Part> parts, Campaign before, Campaign after) {
        boolean startsFlight = after.pacing() == Campaign.Pacing.FLIGHT && before.pacing() != Campaign.Pacing.FLIGHT;
        return startsFlight || (namesNoTotal(parts, after) && before.totalBudget() != null);
    }

    private static boolean namesNoTotal(Set<Part> parts, Campaign after) {
        return parts.contains(Part.TOTAL_BUDGET) && after.totalBudget() == null;
    }

    public static CampaignWrite write(Set<Part> parts, PackedCampaign before, PackedCampaign after) {
        return write(parts, before, after, Format.NEWEST);
    }

    /** The write for a patch that makes {@code after} of {@code before}. It has no creatives or names unless it needs them. */
    public static CampaignWrite write(Set<Part> parts, PackedCampaign before, PackedCampaign after, int format) {
        boolean leavesParts = !parts.containsAll(Part.ALL);
        if (leavesParts && needsOtherParts(parts, before.outline(), after.outline())) {
            return new CampaignWrite(after, before.version());
        }
        CampaignWrite write = parts.contains(Part.REST)
                ? new CampaignWrite(
                        after,
                        before.version(),
                        new Merge(parts, format < Format.SPLIT_REST ? wholeRestDigestOf(before) : restDigestOf(before)))
                : new CampaignWrite(outlineOf(after.outline(), parts), before.version(), new Merge(parts, 0));
        // It takes no flight's total budget away, as long as there is still none.
        return leavesParts && namesNoTotal(parts, after.outline())
                ? write.with(new Guard(Limits.of(before), parts, Set.of(Part.TOTAL_BUDGET), false, false))
                : write;
    }

    private static PackedCampaign outlineOf(Campaign outline, Set<Part> parts) {
        return PackedCampaign.of(new Campaign(
                        outline.offer(),
                        "",
                        outline.status(),
                        outline.dailyBudget(),
                        outline.totalBudget(),
                        outline.pacing(),
                        outline.version())
                .withNaming(naming(parts, outline.naming(), Naming.NONE)));
    }

    /** What {@code stored} becomes, or null if another write has changed what this one relies on. */
    public @Nullable PackedCampaign onto(PackedCampaign stored, CampaignWrite write) {
        boolean setsRest = parts.contains(Part.REST);
        if (setsRest && write.basedOnVersion() != stored.version() && !hasPlannedRest(stored)) {
            return null;
        }
        Campaign ours = write.campaign().outline();
        Campaign theirs = stored.outline();
        Function<Part, Campaign> source = part -> parts.contains(part) ? ours : theirs;
        Campaign rest = source.apply(Part.REST);
        Campaign merged = rest.withStatus(source.apply(Part.STATUS).status())
                .withDailyBudget(source.apply(Part.DAILY_BUDGET).dailyBudget())
                .withTotalBudget(source.apply(Part.TOTAL_BUDGET).totalBudget())
                .withOffer(rest.offer()
                        .withBidCpm(source.apply(Part.BID_CPM).offer().bidCpm())
                        .withEndTime(source.apply(Part.END_TIME).offer().endTime()))
                .withNaming(naming(parts, ours.naming(), theirs.naming()))
                .withVersion(Campaign.UNVERSIONED);
        if (setsRest != parts.contains(Part.END_TIME) && !fitsItsEnd(merged)) {
            return null;
        }
        return (setsRest ? write.campaign() : stored).withOutline(merged);
    }

    /** Whether its new lowest price is above a {@code bid_cpm} that another write has set. */
    public boolean passesTheirPrice(PackedCampaign stored, PackedCampaign merged) {
        Offer offer = merged.outline().offer();
        Money lowest = offer.pricing().minCpm();
        return !parts.contains(Part.BID_CPM)
                && lowest.compareTo(offer.bidCpm()) > 0
                && !lowest.equals(stored.outline().offer().pricing().minCpm());
    }

    /** What a group becomes if these parts of it are taken from {@code ours}. */
    static Group onto(Group stored, Group ours, Set<Part> parts) {
        Function<Part, Group> source = part -> parts.contains(part) ? ours : stored;
        Group rest = source.apply(Part.REST);
        return rest.withLimits(
                        source.apply(Part.STATUS).status(),
                        source.apply(Part.DAILY_BUDGET).dailyBudget(),
                        source.apply(Part.TOTAL_BUDGET).totalBudget())
                .withTimes(
                        rest.zoneName(),
                        rest.startTime(),
                        source.apply(Part.END_TIME).endTime())
                .withNaming(naming(parts, ours.naming(), stored.naming()));
    }

    /** Each of the name and the labels is ours if these parts have it. */
    public static Naming naming(Set<Part> parts, Naming ours, Naming theirs) {
        Naming ofName = parts.contains(Part.NAME) ? ours : theirs;
        return parts.contains(Part.NAME) == parts.contains(Part.LABELS)
                ? ofName
                : new Naming(ofName.name(), (parts.contains(Part.LABELS) ? ours : theirs).labels());
    }

    /** The end and the rest came from two writes, of which neither was checked against the other. */
    private static boolean fitsItsEnd(Campaign merged) {
        Offer offer = merged.offer();
        return endsAfterStart(offer.startTime(), offer.endTime())
                && (offer.endTime() != null || merged.pacing() != Campaign.Pacing.FLIGHT);
    }

    static boolean endsAfterStart(@Nullable Instant start, @Nullable Instant end) {
        return start == null || end == null || start.isBefore(end);
    }

    /**
     * Those of these parts that {@code after} loosens. Any change of the rest counts, since it may let more bids through.
     * So did any change of the {@link Part#WHOLE_REST}, before it was split.
     */
    public static Set<Part> loosened(Set<Part> among, PackedCampaign before, PackedCampaign after, int format) {
        Set<Part> parts = EnumSet.noneOf(Part.class);
        parts.addAll(Limits.of(after).looserThan(Limits.of(before)));
        if (isLater(after.outline().offer().endTime(), before.outline().offer().endTime())) {
            parts.add(Part.END_TIME);
        }
        if (among.contains(Part.REST) && !haveSameRest(before, after, format)) {
            parts.add(Part.REST);
        }
        parts.retainAll(among);
        return parts;
    }

    /** The same for all parts of a group. */
    public static Set<Part> loosened(Group before, Group after, int format) {
        Set<Part> parts = new HashSet<>(Limits.of(after).looserThan(Limits.of(before)));
        if (isLater(after.endTime(), before.endTime())) {
            parts.add(Part.END_TIME);
        }
        if (!agreeIn(Part.rest(format), before, after)) {
            parts.add(Part.REST);
        }
        return parts;
    }

    public static boolean agreeIn(Set<Part> parts, Group one, Group other) {
        return onto(one, other, parts).sameSettings(one);
    }

    public static boolean haveSameRest(PackedCampaign one, PackedCampaign other, int format) {
        return format < Format.SPLIT_REST
                ? wholeRestOf(one).sameSettings(wholeRestOf(other))
                : restOf(one).sameSettings(restOf(other));
    }

    /** These parts without {@link Part#REST}, and without those that go with it in this format. */
    public static Set<Part> withoutRest(Set<Part> parts, int format) {
        return parts.stream().filter(part -> !Part.rest(format).contains(part)).collect(toUnmodifiableSet());
    }

    /** No end is the latest. */
    private static boolean isLater(@Nullable Instant end, @Nullable Instant other) {
        return other != null && (end == null || end.isAfter(other));
    }

    static void writeTo(WireWriter out, Merge merge) {
        Part.write(out, merge.parts);
        out.number(merge.restDigest);
    }

    static Merge read(WireReader in) {
        return new Merge(Part.read(in), in.number());
    }

    /** A write that was planned before {@link Format#SPLIT_REST} may be logged after it, so its digest tells which it is. */
    private boolean hasPlannedRest(PackedCampaign stored) {
        return restDigest == restDigestOf(stored)
                || (parts.containsAll(Part.WHOLE_REST) && restDigest == wholeRestDigestOf(stored));
    }

    private static Campaign withoutLimits(Campaign outline) {
        var nothing = new Money(0);
        return outline.withStatus(Campaign.Status.ACTIVE)
                .withDailyBudget(nothing)
                .withTotalBudget(null)
                .withOffer(outline.offer().withBidCpm(nothing))
                .withVersion(Campaign.UNVERSIONED);
    }

    private static PackedCampaign wholeRestOf(PackedCampaign campaign) {
        return campaign.withOutline(withoutLimits(campaign.outline()));
    }

    private static PackedCampaign restOf(PackedCampaign campaign) {
        Campaign outline = withoutLimits(campaign.outline());
        return campaign.withOutline(
                outline.withNaming(Naming.NONE).withOffer(outline.offer().withEndTime(null)));
    }

    /** Inverted, so that it is never the digest of a whole rest that has no names and no end. */
    private static long restDigestOf(PackedCampaign campaign) {
        return ~digestOf(restOf(campaign));
    }

    private static long wholeRestDigestOf(PackedCampaign campaign) {
        return digestOf(wholeRestOf(campaign));
    }

    private static long digestOf(PackedCampaign campaign) {
        byte[] rest = CampaignCodec.encode(campaign);
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(rest))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }
}
