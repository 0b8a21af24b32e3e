package org.tamberlane.books.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Moves a shard's clocks, and agrees on the settings and zones that they are read by. */
public sealed interface TimeCommand extends Command {
    /**
     * Advances ledger time, unless another step has moved it from {@code fromMillis} first.
     *
     * @param afterGap time has passed that no step covers, as in an election
     * @param awaitsBrokers periods close later while any broker is silent, as from {@link Format#AWAITED_BROKERS}
     * @param revision its leader's {@link Format#REVISION}, whose rules apply from here on
     */
    record Step(long fromMillis, long byMillis, boolean afterGap, boolean awaitsBrokers, int revision)
            implements TimeCommand {
        public static final long LONGEST_MILLIS = 1_000;

        public Step(long fromMillis, long byMillis) {
            this(fromMillis, byMillis, false);
        }

        public Step(long fromMillis, long byMillis, boolean afterGap) {
            this(fromMillis, byMillis, afterGap, false);
        }

        public Step(long fromMillis, long byMillis, boolean afterGap, boolean awaitsBrokers) {
            this(fromMillis, byMillis, afterGap, awaitsBrokers, 0);
        }

        @Override
        public CommandType type() {
            return CommandType.STEP;
        }

        @Override
        public void write(WireWriter out) {
            out.number(fromMillis).number(byMillis);
            out.flag(afterGap);
            out.flag(awaitsBrokers);
            out.number(revision);
        }

        static Step read(WireReader in) {
            return new Step(
                    in.amount(),
                    in.amount(),
                    in.more() && in.flag(),
                    in.more() && in.flag(),
                    in.more() ? Format.knownRevision(in.index()) : 0);
        }
    }

    /**
     * One replica's clocks, which each logs every second.
     *
     * @param seenMillis the wall time of its books, from before it read the clocks
     * @param members the names of all the shard's replicas, a majority of which must pass a midnight
     * @param settings those in the replica's fleet file, which apply once a majority has them
     * @param keyPins likewise
     * @param userKey the fingerprint of its user key, or zero, likewise
     */
    record WallTime(
            String replica,
            ClockReading clocks,
            long seenMillis,
            List<String> members,
            @Nullable BooksSettings settings,
            KeyPins keyPins,
            long userKey,
            Taken taken)
            implements TimeCommand {
        /** When the clocks were read. The order is part of the format. */
        public enum Taken {
            /** In entries from before {@link Format#FRESH_COUNTS}, which replay by their own rules. */
            UNSTATED,
            NOW,
            /** At {@code ledger init} or {@code ledger restore}, and the machine has booted since. */
            BEFORE_BOOT
        }

        public WallTime(
                String replica,
                ClockReading clocks,
                long seenMillis,
                List<String> members,
                @Nullable BooksSettings settings,
                KeyPins keyPins,
                long userKey) {
            this(replica, clocks, seenMillis, members, settings, keyPins, userKey, Taken.NOW);
        }

        public WallTime(
                String replica,
                ClockReading clocks,
                long seenMillis,
                List<String> members,
                @Nullable BooksSettings settings,
                KeyPins keyPins) {
            this(replica, clocks, seenMillis, members, settings, keyPins, 0);
        }

        public WallTime(
                String replica,
                ClockReading clocks,
                long seenMillis,
                List<String> members,
                @Nullable BooksSettings settings) {
            this(replica, clocks, seenMillis, members, settings, KeyPins.NONE);
        }

        /** Of a replica whose two clocks keep in step. */
        public WallTime(String replica, long wallMillis, List<String> members, @Nullable BooksSettings settings) {
            this(replica, new ClockReading(wallMillis, 1, wallMillis), 0, members, settings);
        }

        public WallTime(String replica, long wallMillis, List<String> members) {
            this(replica, wallMillis, members, null);
        }

        public long wallMillis() {
            return clocks.wallMillis();
        }

        @Override
        public CommandType type() {
            return CommandType.WALL_TIME;
        }

        @Override
        public void write(WireWriter out) {
            out.text(replica).number(wallMillis()).list(members, WireWriter::text);
            out.optional(settings, BooksSettings::write);
            out.number(clocks.boot()).number(clocks.monotonicMillis()).number(seenMillis);
            keyPins.write(out);
            out.number(userKey);
            out.choice(taken);
        }

        static WallTime read(WireReader in) {
            String replica = in.text();
            long wallMillis = in.number();
            List<String> members = in.list(WireReader::text);
            BooksSettings settings = in.more() ? in.optional(BooksSettings::read) : null;
            return in.more()
                    ? new WallTime(
                            replica,
                            new ClockReading(wallMillis, in.number(), in.number()),
                            in.amount(),
                            members,
                            settings,
                            KeyPins.read(in),
                            in.more() ? in.number() : 0,
                            in.more() ? in.choice(Taken.values()) : Taken.UNSTATED)
                    : new WallTime(
                            replica, new ClockReading(wallMillis, ClockReading.NO_BOOT, 0), 0, members, settings);
        }
    }

    /** An operator's word that the replicas' wall clocks, which showed about this time, are right. */
    record ConfirmTime(long wallMillis) implements TimeCommand {
        @Override
        public CommandType type() {
            return CommandType.CONFIRM_TIME;
        }

        @Override
        public void write(WireWriter out) {
            out.number(wallMillis);
        }

        static ConfirmTime read(WireReader in) {
            return new ConfirmTime(in.amount());
        }
    }

    /** Its leader knows that the books' time lags, so the rest of its entry goes on record as made no earlier than this. */
    record DateEdits(long wallMillis) implements TimeCommand {
        @Override
        public CommandType type() {
            return CommandType.DATE_EDITS;
        }

        @Override
        public void write(WireWriter out) {
            out.number(wallMillis);
        }
    }

    /** Sets the settings without a vote. Stored logs have it, from when the leader's file decided. */
    record Configure(BooksSettings settings) implements TimeCommand {
        @Override
        public CommandType type() {
            return CommandType.CONFIGURE;
        }

        @Override
        public void write(WireWriter out) {
            out.record(settings, BooksSettings::write);
        }

        static Configure read(WireReader in) {
            return new Configure(in.record(BooksSettings::read));
        }
    }

    /** Replaces time zones' rules with newer ones. A day that has begun keeps its end. */
    record LearnZones(List<Zone> zones) implements TimeCommand {
        @Override
        public CommandType type() {
            return CommandType.LEARN_ZONES;
        }

        @Override
        public void write(WireWriter out) {
            out.records(zones, Zone::write);
        }

        static LearnZones read(WireReader in) {
            return new LearnZones(in.records(Zone::read));
        }
    }
}
