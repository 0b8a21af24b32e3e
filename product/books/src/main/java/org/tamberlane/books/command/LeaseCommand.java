package org.tamberlane.books.command;

import java.util.List;
import org.tamberlane.escrow.message.LeaseMessage.Open;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Opens and renews brokers' leases. */
public sealed interface LeaseCommand extends Command {
    /** Opens a lease. The answer goes to {@code peer}. */
    record OpenLease(String peer, Open open) implements LeaseCommand {
        @Override
        public CommandType type() {
            return CommandType.OPEN_LEASE;
        }

        @Override
        public void write(WireWriter out) {
            Wire.write(out.text(peer), open);
        }

        static OpenLease read(WireReader in) {
            return new OpenLease(in.text(), CommandCodec.readMessage(in, Open.class));
        }
    }

    /** Renews a lease, with the grants that the pacer proposes for it. The answer goes to {@code peer}. */
    record Renew(String peer, Renewal renewal, List<Allotment> allotments) implements LeaseCommand {
        @Override
        public CommandType type() {
            return CommandType.RENEW;
        }

        @Override
        public void write(WireWriter out) {
            writeAllotments(Wire.write(out.text(peer), renewal, out.format()), allotments);
        }

        static Renew read(WireReader in, int format) {
            return new Renew(in.text(), CommandCodec.readMessage(in, Renewal.class), readAllotments(in, format));
        }

        private static void writeAllotments(WireWriter out, List<Allotment> allotments) {
            out.list(
                    allotments,
                    (item, each) -> item.number(each.campaign())
                            .number(each.generation())
                            .money(each.grantedNanoUsd())
                            .money(each.ceilingNanoUsd()));
        }

        private static List<Allotment> readAllotments(WireReader in, int format) {
            return format >= Format.PACKED_ROWS
                    ? in.list(item -> new Allotment(item.index(), item.index(), item.money(), item.money()))
                    : in.records(Renew::readAllotment);
        }

        private static Allotment readAllotment(WireReader in) {
            return new Allotment(in.index(), in.index(), in.number(), in.number());
        }
    }
}
