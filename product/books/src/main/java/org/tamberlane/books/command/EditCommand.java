package org.tamberlane.books.command;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** An admin's change to campaigns or to the stop switch. */
public sealed interface EditCommand extends Command {
    /**
     * Writes campaigns, each on its own merits. The result is {@link Result.Edited} or {@link Result.Late}.
     *
     * @param zones the rules of every time zone that the campaigns name
     */
    record Edit(String actor, List<CampaignWrite> writes, List<Zone> zones, long key, Freshness freshness)
            implements EditCommand {
        public Edit(String actor, List<CampaignWrite> writes, List<Zone> zones) {
            this(actor, writes, zones, NO_KEY, Freshness.ANY);
        }

        public Edit with(Freshness newFreshness) {
            return new Edit(actor, writes, zones, key, newFreshness);
        }

        public Edit withKey(long newKey) {
            return new Edit(actor, writes, zones, newKey, freshness);
        }

        /** With the rules of the node that proposes it. The books may have those of a zone that it lacks. */
        public Edit(String actor, List<CampaignWrite> writes) {
            this(
                    actor,
                    writes,
                    writes.stream()
                            .map(write -> write.campaign().outline().offer().zoneName())
                            .distinct()
                            .flatMap(name -> Zone.onThisNode(name).stream())
                            .toList());
        }

        @Override
        public CommandType type() {
            return CommandType.EDIT;
        }

        @Override
        public void write(WireWriter out) {
            out.text(actor).records(writes, Edit::writeCampaign);
            out.records(zones, Zone::write).number(key);
            if (out.has(Format.ORDERED_EDITS)) {
                out.record(freshness, Freshness::write);
            }
        }

        static Edit read(WireReader in) {
            return new Edit(
                    in.text(),
                    in.records(Edit::readCampaign),
                    in.records(Zone::read),
                    readKey(in),
                    in.more() ? in.record(Freshness::read) : Freshness.ANY);
        }

        private static void writeCampaign(WireWriter out, CampaignWrite write) {
            out.bytes(CampaignCodec.encode(write.campaign()))
                    .number(write.basedOnVersion())
                    .optional(write.merge(), Merge::writeTo);
            if (out.has(Format.ORDERED_EDITS)) {
                out.optional(write.guard(), Guard::write);
            }
        }

        private static CampaignWrite readCampaign(WireReader in) {
            return new CampaignWrite(
                    CampaignCodec.decodeCampaign(in.bytes()),
                    in.number(),
                    in.more() ? in.optional(Merge::read) : null,
                    in.more() ? in.optional(Guard::read) : null);
        }
    }

    /**
     * Stops or resumes bidding in one scope, and leaves the others as they are.
     *
     * @param name the region or exchange; ignored for everything
     * @param after a start ends only the {@link Turn} of this number, unless it is {@link #ANY_TURN}
     */
    record Switch(Scope scope, String name, boolean stopped, long key, long after) implements EditCommand {
        public static final long ANY_TURN = -1;

        public Switch(Scope scope, String name, boolean stopped, long key) {
            this(scope, name, stopped, key, ANY_TURN);
        }

        public Switch(Scope scope, String name, boolean stopped) {
            this(scope, name, stopped, NO_KEY);
        }

        public Switch withKey(long newKey) {
            return new Switch(scope, name, stopped, newKey, after);
        }

        public Switch onlyAfter(long number) {
            return new Switch(scope, name, stopped, key, number);
        }

        public Turn.Id id() {
            return new Turn.Id(scope, scope == Scope.REGION || scope == Scope.EXCHANGE ? name : "");
        }

        public enum Scope {
            EVERYTHING,
            REGION,
            EXCHANGE,
            /** Everything in one shard, which stops itself after a failed command. No other shard copies it. */
            SHARD
        }

        public Stops applyTo(Stops stops) {
            return switch (scope) {
                case EVERYTHING, SHARD -> new Stops(stopped, stops.regions(), stops.exchanges());
                case REGION -> new Stops(stops.everything(), applyTo(stops.regions()), stops.exchanges());
                case EXCHANGE -> new Stops(stops.everything(), stops.regions(), applyTo(stops.exchanges()));
            };
        }

        private List<String> applyTo(List<String> names) {
            SortedSet<String> changed = new TreeSet<>(names);
            if (stopped) {
                changed.add(name);
            } else {
                changed.remove(name);
            }
            return List.copyOf(changed);
        }

        @Override
        public CommandType type() {
            return CommandType.SWITCH;
        }

        @Override
        public void write(WireWriter out) {
            out.choice(scope).text(name).flag(stopped).number(key);
            if (out.has(Format.ORDERED_EDITS)) {
                out.number(after);
            }
        }

        static Switch read(WireReader in) {
            return new Switch(
                    in.choice(Scope.values()), in.text(), in.flag(), readKey(in), in.more() ? in.number() : ANY_TURN);
        }
    }

    /** Takes those of another shard's turns that are newer than this one's. The result is {@link Result.Turned}. */
    record CopyTurns(List<Turn> turns) implements EditCommand {
        @Override
        public CommandType type() {
            return CommandType.COPY_TURNS;
        }

        @Override
        public void write(WireWriter out) {
            out.records(turns, Turn::write);
        }

        static CopyTurns read(WireReader in) {
            return new CopyTurns(in.records(Turn::read));
        }
    }

    private static long readKey(WireReader in) {
        return in.more() ? in.number() : Command.NO_KEY;
    }
}
