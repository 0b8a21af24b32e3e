package org.tamberlane.books.command;

import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Starts a new epoch or a new format. */
public sealed interface EpochCommand extends Command {
    /**
     * Starts a new epoch on books that were read from a backup: ends every lease, stops bidding, and moves lease ids,
     * feed sequences and ledger time past any that the lost entries can have used. The result is {@link
     * Result.Restored}.
     *
     * @param wallMillis the time of the restore, and the new epoch's tag
     * @param winLogEnd where the backup's win log ends
     * @param nonce a positive number that the leader draws, which parts two restores of one backup
     */
    record Restore(long wallMillis, long winLogEnd, long nonce) implements EpochCommand {
        /** Of a restore that an earlier build logged, whose rules stay in force until the next. */
        public static final long NO_NONCE = 0;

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
            if (out.has(Format.RESTORE_WAITS) && nonce != NO_NONCE) {
                out.number(nonce);
            }
        }

        static Restore read(WireReader in) {
            return new Restore(in.amount(), in.more() ? in.amount() : 0, in.more() ? in.amount() : NO_NONCE);
        }
    }

    /** Moves the shard to a newer format for good, once every node knows it. A replica that does not must stop. */
    record Upgrade(int format) implements EpochCommand {
        @Override
        public CommandType type() {
            return CommandType.UPGRADE;
        }

        @Override
        public void write(WireWriter out) {
            out.number(format);
        }

        static Upgrade read(WireReader in) {
            return new Upgrade(in.header("the upgrade's"));
        }
    }
}
