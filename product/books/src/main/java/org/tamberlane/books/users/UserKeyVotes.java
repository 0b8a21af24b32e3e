package org.tamberlane.books.users;

import java.util.Collections;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Which user key is the fleet's: the last that a majority of the replicas had. Zero stands for having none. */
public final class UserKeyVotes {
    private final SortedMap<String, Long> byReplica = new TreeMap<>();
    private OptionalLong agreed = OptionalLong.empty();

    /** Its fingerprint, or empty if no majority has agreed yet. */
    public OptionalLong agreed() {
        return agreed;
    }

    public void count(TimeCommand.WallTime report) {
        byReplica.put(report.replica(), report.userKey());
        byReplica.keySet().retainAll(report.members());
        if (Collections.frequency(byReplica.values(), report.userKey())
                > report.members().size() / 2) {
            agreed = OptionalLong.of(report.userKey());
        }
    }

    public void write(WireWriter out) {
        out.list(byReplica.entrySet(), (item, vote) -> item.text(vote.getKey()).number(vote.getValue()));
        out.flag(agreed.isPresent());
        agreed.ifPresent(out::number);
    }

    public void read(WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            byReplica.put(in.text(), in.number());
        }
        agreed = in.flag() ? OptionalLong.of(in.number()) : OptionalLong.empty();
    }
}
