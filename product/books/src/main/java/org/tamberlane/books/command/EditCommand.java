package org.tamberlane.books.command;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.message.RateTable;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** An admin's change to campaigns or to the stop switch. */
public sealed interface EditCommand extends Command {
    /**
     * Writes campaigns, each on its own merits. The result is {@link Result.Edited}.
     *
     * @param zones the rules of every time zone that the campaigns name
     * @param fence a write is refused if it loosens a part that was set after this
     * @param lateAfterMillis unless it is {@link #NEVER}, the fence counts only after this ledger time. With no fence, the
     *     result is then {@link Result.Late}. Only logs of format 8 and earlier set it
     * @param attempt a random number that a node's copies of one proposal share, or {@link Command#NO_KEY}
     */
    record Edit(
            String actor,
            List<CampaignWrite> writes,
            List<Zone> zones,
            long key,
            @Nullable EditPosition fence,
            long lateAfterMillis,
            long attempt,
            FileRows rows)
            implements EditCommand {
        public static final long NEVER = Long.MAX_VALUE;

        private static final Tag<FileRows> ROWS = FileRows.tag(1);

        public Edit(String actor, List<CampaignWrite> writes, List<Zone> zones) {
            this(actor, writes, zones, NO_KEY, null, NEVER, NO_KEY, FileRows.NONE);
        }

        /** It stores nothing, and the books remember such an edit by its attempt. */
        public static Edit noteOf(String actor, long key) {
            return new Edit(actor, List.of()).withAttempt(key);
        }

        public Edit lateAfter(long ledgerMillis) {
            return new Edit(actor, writes, zones, key, fence, ledgerMillis, attempt, rows);
        }

        /** The fence that counts at this ledger time. */
        public @Nullable EditPosition fenceAt(long ledgerMillis) {
            return lateAfterMillis == NEVER || ledgerMillis > lateAfterMillis ? fence : null;
        }

        public Edit withFence(@Nullable EditPosition newFence) {
            return new Edit(actor, writes, zones, key, newFence, lateAfterMillis, attempt, rows);
        }

        public Edit withWrites(List<CampaignWrite> newWrites) {
            return new Edit(actor, newWrites, zones, key, fence, lateAfterMillis, attempt, rows);
        }

        public Edit withKey(long newKey) {
            return new Edit(actor, writes, zones, newKey, fence, lateAfterMillis, attempt, rows);
        }

        public Edit withAttempt(long newAttempt) {
            return new Edit(actor, writes, zones, key, fence, lateAfterMillis, newAttempt, rows);
        }

        public Edit withRows(FileRows newRows) {
            return new Edit(actor, writes, zones, key, fence, lateAfterMillis, attempt, newRows);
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
            out.optional(fence, EditPosition::write).number(attempt);
            out.number(lateAfterMillis == NEVER ? 0 : lateAfterMillis + 1);
            out.tagged(ROWS, rows);
        }

        static Edit read(WireReader in, int format) {
            Edit edit =
                    new Edit(in.text(), in.records(Edit::readCampaign), in.records(Zone::read)).withKey(readKey(in));
            if (format >= Format.FENCED_EDITS) {
                edit = edit.withFence(in.optional(EditPosition::read)).withAttempt(readKey(in));
                long lateFromMillis = in.amount();
                return (lateFromMillis == 0 ? edit : edit.lateAfter(lateFromMillis - 1)).withRows(in.tagged(ROWS));
            }
            return in.more() ? edit.lateAfter(in.record(WireReader::amount)) : edit;
        }

        /** What a write adds to an edit in the log, to within a few bytes. It copies no offer. */
        public static int bytesOf(CampaignWrite write) {
            var withoutOffer = new PackedCampaign(write.campaign().outline(), new byte[0]);
            var out = new WireWriter();
            out.record(
                    new CampaignWrite(
                            withoutOffer, write.basedOnVersion(), write.merge(), write.guard(), write.upload()),
                    Edit::writeCampaign);
            return out.size() + write.campaign().offer().length;
        }

        private static void writeCampaign(WireWriter out, CampaignWrite write) {
            out.bytes(CampaignCodec.encode(write.campaign()))
                    .number(write.basedOnVersion())
                    .optional(write.merge(), Merge::writeTo);
            out.optional(write.guard(), Guard::write);
            out.optional(write.upload(), Upload::write);
        }

        private static CampaignWrite readCampaign(WireReader in) {
            return new CampaignWrite(
                    CampaignCodec.decodeCampaign(in.bytes()),
                    in.number(),
                    in.more() ? in.optional(Merge::read) : null,
                    in.more() ? in.optional(Guard::read) : null,
                    in.more() ? in.optional(Upload::read) : null);
        }
    }

    /**
     * Deletes a campaign for good. The result is {@link Result.Edited}, and stale if it may not be deleted now.
     *
     * @param version the one that it must have, or {@link CampaignWrite#ANY_VERSION}
     */
    record Delete(String actor, String id, long version, long key, long attempt) implements EditCommand {
        @Override
        public CommandType type() {
            return CommandType.DELETE_CAMPAIGN;
        }

        @Override
        public void write(WireWriter out) {
            out.text(actor).text(id).number(version).number(key).number(attempt);
        }

        static Delete read(WireReader in) {
            return new Delete(in.text(), in.text(), in.number(), in.number(), in.number());
        }
    }

    /** Some bytes of a campaign that would keep the log's links from all else if it went in one entry. See {@link Upload}. */
    record Piece(long upload, int offset, byte[] bytes) implements EditCommand {
        @Override
        public CommandType type() {
            return CommandType.PIECE;
        }

        @Override
        public void write(WireWriter out) {
            out.number(upload).number(offset).bytes(bytes);
        }

        public static Piece read(WireReader in) {
            return new Piece(in.number(), in.index(), in.bytes());
        }
    }

    /**
     * Sets some parts of campaigns to the values that they had at a position, as the unchanged rows of an import do. The
     * result is {@link Result.Edited}, in which a campaign that has changed since is stale.
     *
     * @param campaigns their numbers
     */
    record Reaffirm(EditPosition seen, Set<Merge.Part> parts, List<Integer> campaigns, FileRows rows)
            implements EditCommand {
        private static final Tag<FileRows> ROWS = FileRows.tag(1);

        @Override
        public CommandType type() {
            return CommandType.REAFFIRM;
        }

        @Override
        public void write(WireWriter out) {
            Merge.Part.write(out.record(seen, EditPosition::write), parts);
            RisingNumbers.write(out, campaigns);
            out.tagged(ROWS, rows);
        }

        static Reaffirm read(WireReader in) {
            return new Reaffirm(
                    in.record(EditPosition::read), Merge.Part.read(in), RisingNumbers.read(in), in.tagged(ROWS));
        }
    }

    /**
     * Stops or resumes bidding in one scope, and leaves the others as they are.
     *
     * @param name the region or exchange; ignored for everything
     * @param after a start ends only the {@link Turn} of this number, unless it is {@link #ANY_TURN}
     * @param fence a start is {@link Result.Fenced} if the switch was stopped after this
     * @param actor as for a {@link Turn}
     * @param drainAfter see {@link #endingDrain}
     */
    record Switch(
            Scope scope,
            String name,
            boolean stopped,
            long key,
            long after,
            @Nullable EditPosition fence,
            String actor,
            long drainAfter)
            implements EditCommand {
        public static final long ANY_TURN = -1;

        private static final long KEEPS_DRAIN = -1;
        private static final Tag<Long> DRAIN_AFTER = new Tag<>(1, KEEPS_DRAIN, WireWriter::number, WireReader::number);

        public Switch(Scope scope, String name, boolean stopped, long key) {
            this(scope, name, stopped, key, ANY_TURN, null, "", KEEPS_DRAIN);
        }

        public Switch(Scope scope, String name, boolean stopped) {
            this(scope, name, stopped, NO_KEY);
        }

        public Switch withKey(long newKey) {
            return new Switch(scope, name, stopped, newKey, after, fence, actor, drainAfter);
        }

        public Switch onlyAfter(long number) {
            return new Switch(scope, name, stopped, key, number, fence, actor, drainAfter);
        }

        public Switch withFence(@Nullable EditPosition newFence) {
            return new Switch(scope, name, stopped, key, after, newFence, actor, drainAfter);
        }

        public Switch by(String newActor) {
            return new Switch(scope, name, stopped, key, after, fence, newActor, drainAfter);
        }

        /** A region's start that also ends its drain, if that is the {@link Turn} of this number. */
        public Switch endingDrain(long number) {
            return new Switch(scope, name, stopped, key, after, fence, actor, number);
        }

        /** One for each switch that it turns. */
        public List<Switch> flips() {
            return drainAfter == KEEPS_DRAIN
                    ? List.of(this)
                    : List.of(this, new Switch(Scope.DRAIN, name, false, key, drainAfter, fence, actor, KEEPS_DRAIN));
        }

        public Turn.Id id() {
            return new Turn.Id(scope, scope == Scope.EVERYTHING || scope == Scope.SHARD ? "" : name);
        }

        public enum Scope {
            EVERYTHING,
            REGION,
            EXCHANGE,
            /** Everything in one shard, which stops itself after a failed command. No other shard copies it. */
            SHARD,
            /** A region whose bidders send their clients away, and still bid. */
            DRAIN
        }

        public Stops applyTo(Stops stops) {
            return switch (scope) {
                case EVERYTHING, SHARD -> stops.withEverything(stopped);
                case REGION ->
                    new Stops(stops.everything(), applyTo(stops.regions()), stops.exchanges(), stops.drained());
                case EXCHANGE ->
                    new Stops(stops.everything(), stops.regions(), applyTo(stops.exchanges()), stops.drained());
                case DRAIN ->
                    new Stops(stops.everything(), stops.regions(), stops.exchanges(), applyTo(stops.drained()));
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
            out.number(after);
            out.optional(fence, EditPosition::write);
            out.text(actor);
            out.tagged(DRAIN_AFTER, drainAfter);
        }

        static Switch read(WireReader in) {
            return new Switch(
                    in.choice(Scope.values()),
                    in.text(),
                    in.flag(),
                    readKey(in),
                    in.more() ? in.number() : ANY_TURN,
                    in.more() ? in.optional(EditPosition::read) : null,
                    in.more() ? in.text() : "",
                    in.tagged(DRAIN_AFTER));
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

    /**
     * Replaces the rates, if they are still at the version against which these were checked.
     *
     * @param fence a change is refused if they were set after this
     */
    record SetRates(
            SortedMap<Integer, Long> picoUsdByCurrency,
            long basedOnVersion,
            long key,
            @Nullable EditPosition fence) implements EditCommand {
        public SetRates(SortedMap<Integer, Long> picoUsdByCurrency, long basedOnVersion, long key) {
            this(picoUsdByCurrency, basedOnVersion, key, null);
        }

        @Override
        public CommandType type() {
            return CommandType.SET_RATES;
        }

        @Override
        public void write(WireWriter out) {
            RateTable.writeRates(out, picoUsdByCurrency);
            out.number(basedOnVersion).number(key);
            out.optional(fence, EditPosition::write);
        }

        static SetRates read(WireReader in) {
            return new SetRates(
                    RateTable.readRates(in),
                    in.amount(),
                    in.number(),
                    in.more() ? in.optional(EditPosition::read) : null);
        }
    }

    private static long readKey(WireReader in) {
        return in.more() ? in.number() : Command.NO_KEY;
    }

    /**
     * Replaces a model with one that went ahead in pieces. The result is {@link Result.Edited}, with one outcome. If a piece is missing,
     * that is stale at the very version that the command names.
     *
     * @param upload null to delete the model
     * @param basedOnVersion as for a {@link CampaignWrite}
     * @param fence it is refused if the model was set after this, since any change may raise a price
     */
    record PutModel(
            String name,
            @Nullable Upload upload,
            long basedOnVersion,
            long key,
            @Nullable EditPosition fence) implements EditCommand {
        @Override
        public CommandType type() {
            return CommandType.PUT_MODEL;
        }

        @Override
        public void write(WireWriter out) {
            out.text(name)
                    .optional(upload, Upload::write)
                    .number(basedOnVersion)
                    .number(key)
                    .optional(fence, EditPosition::write);
        }

        static PutModel read(WireReader in) {
            return new PutModel(
                    in.text(), in.optional(Upload::read), in.number(), in.number(), in.optional(EditPosition::read));
        }
    }

    /**
     * A step in agreeing across shards whether a model is deleted or newly named. A deletion bars the name in every shard
     * before it looks for users. Whoever meets a bar first keeps the model, which fences that deletion, and then lifts the bar.
     *
     * @param bar the mark of the bar to lift
     */
    record GuardModel(String name, Step step, long bar) implements EditCommand {
        /** The order is part of the format. */
        public enum Step {
            BAR,
            KEEP,
            LIFT
        }

        @Override
        public CommandType type() {
            return CommandType.GUARD_MODEL;
        }

        @Override
        public void write(WireWriter out) {
            out.text(name).choice(step).number(bar);
        }

        static GuardModel read(WireReader in) {
            return new GuardModel(in.text(), in.choice(Step.values()), in.number());
        }
    }
}
