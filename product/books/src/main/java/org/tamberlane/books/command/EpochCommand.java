package org.tamberlane.books.command;

import java.util.List;
import org.tamberlane.books.history.CampaignChange.Statement;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Starts a new epoch or a new format, settles what a restore left unpaid, or says where leaders belong. */
public sealed interface EpochCommand extends Command {
    /**
     * Starts a new epoch on books that were read from a backup: ends every lease, stops bidding, and moves lease ids,
     * feed sequences and ledger time past any that the lost entries can have used. The result is {@link
     * Result.Restored}.
     *
     * @param wallMillis the time of the restore
     * @param winLogEnd where the backup's win log ends
     * @param nonce a positive number that the leader draws, which parts two restores of one backup and makes the epoch's tag
     * @param joinsDates false in entries from before {@link Format#LOST_MOVES}
     */
    record Restore(long wallMillis, long winLogEnd, long nonce, boolean joinsDates) implements EpochCommand {
        /** Of a restore that an earlier build logged, whose rules stay in force until the next. */
        public static final long NO_NONCE = 0;

        public Restore(long wallMillis, long winLogEnd, long nonce) {
            this(wallMillis, winLogEnd, nonce, nonce != NO_NONCE);
        }

        public Restore(long wallMillis, long winLogEnd) {
            this(wallMillis, winLogEnd, NO_NONCE);
        }

        @Override
        public CommandType type() {
            return CommandType.RESTORE;
        }

        @Override
        public void write(WireWriter out) {
            out.number(wallMillis).number(winLogEnd);
            out.number(nonce);
            out.flag(joinsDates);
        }

        static Restore read(WireReader in) {
            return new Restore(
                    in.amount(),
                    in.more() ? in.amount() : 0,
                    in.more() ? in.amount() : NO_NONCE,
                    in.more() && in.flag());
        }
    }

    /** Gives books that are still empty their first epoch, by a positive number that the leader draws. */
    record Found(long nonce) implements EpochCommand {
        @Override
        public CommandType type() {
            return CommandType.FOUND;
        }

        @Override
        public void write(WireWriter out) {
            out.number(nonce);
        }

        static Found read(WireReader in) {
            return new Found(in.amount());
        }
    }

    /**
     * Takes an operator's word for the budgets of days that have write-offs of a restore. Other days are passed over.
     *
     * @param closes false before the days' wins are charged, and true after that, which lets them become final
     * @param groups the same for the budgets of those days' groups
     */
    record StateBudgets(String actor, List<Statement> statements, boolean closes, List<GroupCommand.Amounts> groups)
            implements EpochCommand {
        public StateBudgets(String actor, List<Statement> statements, boolean closes) {
            this(actor, statements, closes, List.of());
        }

        @Override
        public CommandType type() {
            return CommandType.STATE_BUDGETS;
        }

        @Override
        public void write(WireWriter out) {
            out.text(actor).records(statements, Statement::write).flag(closes);
            out.records(groups, GroupCommand.Amounts::write);
        }

        static StateBudgets read(WireReader in) {
            return new StateBudgets(
                    in.text(),
                    in.records(Statement::read),
                    in.flag(),
                    in.more() ? in.records(GroupCommand.Amounts::read) : List.of());
        }
    }

    /**
     * Charges those of these wins that a restore wrote off, and that their days' stated budgets have room for.
     *
     * @param heldAtMillis a ledger time after the hold began, and before the ceilings were worked out
     */
    record ChargeWriteOffs(List<Notice> wins, List<GroupCommand.Amounts> ceilings, Step step, long heldAtMillis)
            implements EpochCommand {
        /** What keeps a round from giving the ceilings' money to another shard's deferred wins. The order is part of the format. */
        public enum Step {
            /** Nothing, as in format 7. */
            UNHELD,
            /** No further round of these groups is concluded for a while. */
            HOLD,
            /** For the other shards: nor is one that is under way. */
            END_ROUNDS,
            /** If the hold was broken, it charges nothing and is {@link Result.Late}. With no wins, it ends the hold. */
            CHARGE
        }

        /** With no ceiling for its charged and held money in this shard, a group keeps to its share. */
        public ChargeWriteOffs(List<Notice> wins) {
            this(wins, List.of(), Step.UNHELD, 0);
        }

        @Override
        public CommandType type() {
            return CommandType.CHARGE_WRITE_OFFS;
        }

        @Override
        public void write(WireWriter out) {
            out.records(wins, Notice::write).records(ceilings, GroupCommand.Amounts::write);
            out.choice(step).number(heldAtMillis);
        }

        static ChargeWriteOffs read(WireReader in) {
            return new ChargeWriteOffs(
                    in.records(Notice::read),
                    in.records(GroupCommand.Amounts::read),
                    in.more() ? in.choice(Step.values()) : Step.UNHELD,
                    in.more() ? in.amount() : 0);
        }
    }

    /**
     * Moves the shard to a newer format for good, once every node knows it. A replica that does not must stop.
     *
     * @param mark a positive random number, which gives the ledger an origin if it has none
     */
    record Upgrade(int format, long mark) implements EpochCommand {
        public Upgrade(int format) {
            this(format, 0);
        }

        @Override
        public CommandType type() {
            return CommandType.UPGRADE;
        }

        @Override
        public void write(WireWriter out) {
            out.number(format);
            out.number(mark);
        }

        static Upgrade read(WireReader in) {
            return new Upgrade(in.header("the upgrade's"), in.more() ? in.amount() : 0);
        }
    }

    /** @param region empty for no preference */
    record PreferLeaders(String region, long key) implements EpochCommand {
        @Override
        public CommandType type() {
            return CommandType.PREFER_LEADERS;
        }

        @Override
        public void write(WireWriter out) {
            out.text(region).number(key);
        }
    }
}
