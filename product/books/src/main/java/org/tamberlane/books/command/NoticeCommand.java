package org.tamberlane.books.command;

import java.util.List;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Tells the books what became of bids. */
public sealed interface NoticeCommand extends Command {
    /**
     * Records wins and final losses. The receipts go to {@code peer}.
     *
     * @param findings before {@link Format#UNVERIFIED_WINS}, a batch with a win that the books could not judge needed one
     */
    record Settle(String peer, Notices notices, List<Finding> findings) implements NoticeCommand {
        public Settle(String peer, Notices notices) {
            this(peer, notices, List.of());
        }

        @Override
        public CommandType type() {
            return CommandType.SETTLE;
        }

        @Override
        public void write(WireWriter out) {
            Wire.write(out.text(peer), notices, out.format()).records(findings, Finding::write);
        }

        static Settle read(WireReader in) {
            return new Settle(
                    in.text(),
                    CommandCodec.readMessage(in, Notices.class),
                    in.more() ? in.records(Finding::read) : List.of());
        }
    }

    /** Keeps money held for a bidder's uncommitted wins. */
    record Keep(Claims claims) implements NoticeCommand {
        @Override
        public CommandType type() {
            return CommandType.KEEP;
        }

        @Override
        public void write(WireWriter out) {
            Wire.write(out, claims);
        }

        static Keep read(WireReader in) {
            return new Keep(CommandCodec.readMessage(in, Claims.class));
        }
    }

    /** Counts a bidder's bids, to find the exchanges whose notices have stopped. */
    record CountBids(NoticeMessage.BidsSent sent) implements NoticeCommand {
        @Override
        public CommandType type() {
            return CommandType.COUNT_BIDS;
        }

        @Override
        public void write(WireWriter out) {
            Wire.write(out, sent);
        }

        static CountBids read(WireReader in) {
            return new CountBids(CommandCodec.readMessage(in, NoticeMessage.BidsSent.class));
        }
    }
}
