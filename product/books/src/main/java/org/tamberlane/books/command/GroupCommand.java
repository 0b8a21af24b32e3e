package org.tamberlane.books.command;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.codec.GroupCodec;
import org.tamberlane.campaign.json.NamedFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Changes advertisers and orders. Every shard has a copy of each, and a share of its budgets. The first shard takes the
 * writes, and the shares move in rounds of {@link Yield}  and {@link Divide}. One for deferred wins ends with {@link Conclude}.
 */
public sealed interface GroupCommand extends Command {
    /**
     * Sets some parts of a group, or creates it from all of them. The result is {@link Result.GroupWritten}.
     *
     * @param basedOnVersion as in a {@link CampaignWrite}
     * @param shared whether the ledger has other shards
     * @param zones the rules of the group's time zone
     * @param attempt with the key and the fence, as in {@link EditCommand.Edit}
     * @param graceUntilMillis up to this ledger time the fence does not apply. Only logs of format 8 and earlier set it
     * @param keepsDates a change of zone follows {@link Format#ENDED_DATES}
     * @param pins it is stale unless the stored group meets them
     */
    record Write(
            Group group,
            Set<Merge.Part> parts,
            long basedOnVersion,
            boolean shared,
            List<Zone> zones,
            long key,
            @Nullable EditPosition fence,
            long attempt,
            String actor,
            long graceUntilMillis,
            boolean keepsDates,
            List<Pin> pins)
            implements GroupCommand {
        private static final long NO_GRACE = -1;
        private static final Tag<List<Pin>> PINS = Tag.ofList(1, Pin::write, Pin::read);

        /** With the rules of the node that proposes it. */
        public Write(Group group, Set<Merge.Part> parts, long basedOnVersion, boolean shared) {
            this(
                    group,
                    parts,
                    basedOnVersion,
                    shared,
                    Zone.onThisNode(group.zoneName()).stream().toList(),
                    NO_KEY,
                    null,
                    NO_KEY,
                    "",
                    NO_GRACE,
                    true,
                    List.of());
        }

        public Write with(long newKey, @Nullable EditPosition newFence, long newAttempt) {
            return new Write(
                    group,
                    parts,
                    basedOnVersion,
                    shared,
                    zones,
                    newKey,
                    newFence,
                    newAttempt,
                    actor,
                    graceUntilMillis,
                    keepsDates,
                    pins);
        }

        public Write by(String newActor) {
            return new Write(
                    group,
                    parts,
                    basedOnVersion,
                    shared,
                    zones,
                    key,
                    fence,
                    attempt,
                    newActor,
                    graceUntilMillis,
                    keepsDates,
                    pins);
        }

        /** These parts and fields must still be as in the group that it was worked out from. */
        public Write plannedOn(Group seen, Set<Merge.Part> pinned, NamedFields kept) {
            List<Pin> newPins = List.of(new Pin(pinned, seen.withNaming(Naming.NONE), kept));
            return new Write(
                    group,
                    parts,
                    basedOnVersion,
                    shared,
                    zones,
                    key,
                    fence,
                    attempt,
                    actor,
                    graceUntilMillis,
                    keepsDates,
                    newPins);
        }

        public Write basedOn(long version) {
            return new Write(
                    group,
                    parts,
                    version,
                    shared,
                    zones,
                    key,
                    fence,
                    attempt,
                    actor,
                    graceUntilMillis,
                    keepsDates,
                    pins);
        }

        /** What it makes of the stored group. */
        public Group onto(Group stored) {
            return Merge.onto(stored, group, parts);
        }

        /** The parts that it sets, even if to the values that they have. Kept fields are of the rest. */
        public Set<Merge.Part> named() {
            return pins.stream().allMatch(pin -> pin.kept.isEmpty())
                    ? parts
                    : Stream.concat(parts.stream(), Stream.of(Merge.Part.REST)).collect(Collectors.toSet());
        }

        /** Whether it is the write that its sender would have made of the stored group, but for the pinned parts. */
        public boolean hasItsBasis(Group stored) {
            Group merged = onto(stored);
            // Each shard judges only its own members, so its sender must have asked the others.
            boolean needsOthers = shared && bindsZoneAnew(stored, merged);
            return pins.stream()
                    .allMatch(pin -> pin.kept.agreeIn(stored, pin.seen)
                            && (!needsOthers
                                    || (bindsZoneAnew(pin.seen, group) && group.admitsZone(merged.zoneName()))));
        }

        /** Whether a daily budget now needs the members in a time zone that none did before. */
        public static boolean bindsZoneAnew(@Nullable Group before, Group after) {
            return after.dailyBudget() != null
                    && (before == null || before.dailyBudget() == null || !before.admitsZone(after.zoneName()));
        }

        /** Whether no other write has changed what this one relies on. */
        public boolean fits(Group stored) {
            Group merged = onto(stored);
            return (basedOnVersion == CampaignWrite.ANY_VERSION || basedOnVersion == stored.version())
                    && pins.stream().allMatch(pin -> Merge.agreeIn(pin.parts, stored, pin.seen))
                    && (parts.contains(Merge.Part.REST) == parts.contains(Merge.Part.END_TIME)
                            || Merge.endsAfterStart(merged.startTime(), merged.endTime()));
        }

        @Override
        public CommandType type() {
            return CommandType.WRITE_GROUP;
        }

        @Override
        public void write(WireWriter out) {
            writeGroup(out, group);
            Merge.Part.write(out, parts);
            out.number(basedOnVersion).flag(shared).records(zones, Zone::write);
            out.number(key)
                    .optional(fence, EditPosition::write)
                    .number(attempt)
                    .text(actor)
                    .number(graceUntilMillis);
            out.flag(keepsDates);
            out.tagged(PINS, pins);
        }

        static Write read(WireReader in) {
            return new Write(
                    readGroup(in),
                    Merge.Part.read(in),
                    in.number(),
                    in.flag(),
                    in.records(Zone::read),
                    in.number(),
                    in.optional(EditPosition::read),
                    in.number(),
                    in.text(),
                    in.number(),
                    in.more() && in.flag(),
                    in.tagged(PINS));
        }
    }

    /** Some parts and fields of a group, other than its names, as a write's sender saw them. */
    record Pin(Set<Merge.Part> parts, Group seen, NamedFields kept) {
        static void write(WireWriter out, Pin pin) {
            Merge.Part.write(out, pin.parts);
            writeGroup(out, pin.seen);
            out.tagged(Guard.KEPT, pin.kept);
        }

        static Pin read(WireReader in) {
            return new Pin(Merge.Part.read(in), readGroup(in), in.tagged(Guard.KEPT));
        }
    }

    /** Takes those of another shard's groups that are newer than this one's. */
    record Copy(List<Group> groups, List<Zone> zones, boolean keepsDates) implements GroupCommand {
        public Copy(List<Group> groups, List<Zone> zones) {
            this(groups, zones, true);
        }

        @Override
        public CommandType type() {
            return CommandType.COPY_GROUPS;
        }

        @Override
        public void write(WireWriter out) {
            out.list(groups, GroupCommand::writeGroup).records(zones, Zone::write);
            out.flag(keepsDates);
        }

        static Copy read(WireReader in) {
            return new Copy(in.list(GroupCommand::readGroup), in.records(Zone::read), in.more() && in.flag());
        }
    }

    /**
     * Opens a round for each group that has had none as high, and gives up all its free money but these amounts. The
     * result is {@link Result.Balances}.
     *
     * @param nonce tells two nodes' rounds of one number apart, and is never zero
     */
    record Yield(long round, long nonce, List<Amounts> kept) implements GroupCommand {
        @Override
        public CommandType type() {
            return CommandType.YIELD_SHARES;
        }

        @Override
        public void write(WireWriter out) {
            out.number(round).number(nonce).records(kept, Amounts::write);
        }

        static Yield read(WireReader in) {
            return new Yield(in.amount(), in.number(), in.records(Amounts::read));
        }
    }

    /** Sets the shares of each group for which the round of this nonce is still open, and ends that. Those that are waiting grant none of theirs yet. The result is their {@link Result.Balances}. */
    record Divide(long nonce, List<Amounts> shares, List<GroupId> waiting) implements GroupCommand {
        @Override
        public CommandType type() {
            return CommandType.DIVIDE_SHARES;
        }

        @Override
        public void write(WireWriter out) {
            out.number(nonce).records(shares, Amounts::write).list(waiting, GroupCommand::writeId);
        }

        static Divide read(WireReader in) {
            return new Divide(in.number(), in.records(Amounts::read), in.list(GroupCommand::readId));
        }
    }

    /** Records the deferred wins of these groups, once every shard has had its share from a round that allowed for them. */
    record Conclude(long round, List<Ceilings> groups) implements GroupCommand {
        @Override
        public CommandType type() {
            return CommandType.CONCLUDE_ROUND;
        }

        @Override
        public void write(WireWriter out) {
            out.number(round).records(groups, Ceilings::write);
        }

        static Conclude read(WireReader in) {
            return new Conclude(in.amount(), in.records(Ceilings::read));
        }
    }

    /**
     * How high deferred wins may take one shard's charged and held money, by span.
     *
     * @param own if the shards before it in turn charge all of theirs
     * @param utmost if they charge none
     */
    record Ceilings(GroupId group, SortedMap<Integer, Long> own, SortedMap<Integer, Long> utmost) {
        static void write(WireWriter out, Ceilings ceilings) {
            Amounts.writeBySpan(writeId(out, ceilings.group), ceilings.own);
            Amounts.writeBySpan(out, ceilings.utmost);
        }

        static Ceilings read(WireReader in) {
            return new Ceilings(readId(in), Amounts.readBySpan(in), Amounts.readBySpan(in));
        }
    }

    /**
     * Asks the first shard for new advertisers' names, before anything is written under them. It gives all or none. The result is
     * {@link Result.Edited}, in which each that has lately been given in another spelling is stale.
     */
    record ClaimNames(List<Name> names) implements GroupCommand {
        /** Hashes, so that no replica's tables of Unicode matter. All spellings of a name have the same {@code caseless}. */
        public record Name(long caseless, long spelling) {}

        @Override
        public CommandType type() {
            return CommandType.CLAIM_NAMES;
        }

        @Override
        public void write(WireWriter out) {
            out.list(names, (item, name) -> item.number(name.caseless).number(name.spelling));
        }

        static ClaimNames read(WireReader in) {
            return new ClaimNames(in.list(item -> new Name(item.number(), item.number())));
        }
    }

    /** An amount for some of a group's {@link GroupBalance.Line spans}. */
    record Amounts(GroupId group, SortedMap<Integer, Long> nanoUsdBySpan) {
        public static void write(WireWriter out, Amounts amounts) {
            writeBySpan(writeId(out, amounts.group), amounts.nanoUsdBySpan);
        }

        public static Amounts read(WireReader in) {
            return new Amounts(readId(in), readBySpan(in));
        }

        public static void writeBySpan(WireWriter out, SortedMap<Integer, Long> amounts) {
            out.list(
                    amounts.entrySet(),
                    (item, each) -> item.number(each.getKey()).number(each.getValue()));
        }

        public static SortedMap<Integer, Long> readBySpan(WireReader in) {
            SortedMap<Integer, Long> amounts = new TreeMap<>();
            in.list(item -> Map.entry(item.index(), item.amount()))
                    .forEach(each -> amounts.put(each.getKey(), each.getValue()));
            return amounts;
        }
    }

    static void writeGroup(WireWriter out, Group group) {
        out.bytes(GroupCodec.encode(group));
    }

    static Group readGroup(WireReader in) {
        return GroupCodec.decode(in.bytes());
    }

    static WireWriter writeId(WireWriter out, GroupId id) {
        return out.choice(id.kind()).text(id.name());
    }

    static GroupId readId(WireReader in) {
        return new GroupId(in.choice(GroupId.Kind.values()), in.text());
    }
}
