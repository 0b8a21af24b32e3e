package org.tamberlane.books.state;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The signing keys' fingerprints in each replica's files. An id keeps the value that a majority first had for it, until
 * a majority no longer lists it, so a bidder with no past of its own can tell a file that was made again from a wrong key.
 */
final class KeyVotes {
    private final SortedMap<String, KeyPins> byReplica = new TreeMap<>();
    private KeyPins pins = KeyPins.NONE;

    KeyPins pins() {
        return pins;
    }

    void count(TimeCommand.WallTime report) {
        KeyPins vote = report.keyPins();
        byReplica.put(report.replica(), vote);
        byReplica.keySet().retainAll(report.members());
        if (!vote.equals(KeyPins.NONE)
                && Collections.frequency(byReplica.values(), vote)
                        > report.members().size() / 2) {
            pins = pins.keptIn(vote);
        }
    }

    void clear() {
        byReplica.clear();
        pins = KeyPins.NONE;
    }

    void write(WireWriter out) {
        pins.write(out);
        out.records(byReplica.entrySet(), (item, vote) -> vote.getValue().write(item.text(vote.getKey())));
    }

    void read(WireReader in) {
        pins = KeyPins.read(in);
        for (int left = in.more() ? in.index() : 0; left > 0; left--) {
            in.recordInto(vote -> byReplica.put(vote.text(), KeyPins.read(vote)));
        }
    }
}
