package org.tamberlane.escrow.message;

import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The last list of members in a replica's log.
 *
 * @param epoch tags the ledger's history. Indexes mean nothing between two.
 * @param index of the list's entry
 * @param isFinal whether that entry is committed, and is not the middle of a change
 */
public record LoggedMembers(long epoch, long index, List<String> names, boolean isFinal) {
    static void write(WireWriter out, LoggedMembers members) {
        out.number(members.epoch).number(members.index);
        out.list(members.names, WireWriter::text).flag(members.isFinal);
    }

    static LoggedMembers read(WireReader in) {
        return new LoggedMembers(in.number(), in.number(), in.list(WireReader::text), in.flag());
    }
}
