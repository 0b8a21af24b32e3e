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
 * @param listed the ledger nodes of its fleet file, if there is only one name
 */
public record LoggedMembers(long epoch, long index, List<String> names, boolean isFinal, List<String> listed) {
    /** A sole member asks the nodes that it lists whether its disk is old, so it can't answer for any other. */
    public boolean answersFor(List<String> nodes) {
        return names.size() > 1 || listed.containsAll(nodes);
    }

    static void write(WireWriter out, LoggedMembers members) {
        out.number(members.epoch).number(members.index);
        out.list(members.names, WireWriter::text).flag(members.isFinal).list(members.listed, WireWriter::text);
    }

    static LoggedMembers read(WireReader in) {
        return new LoggedMembers(
                in.number(), in.number(), in.list(WireReader::text), in.flag(), in.list(WireReader::text));
    }
}
