package org.tamberlane.books.state;

import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The settings in each replica's fleet file. It takes a majority to change a shard's, so no one leader can. */
final class SettingsVotes {
    private final SortedMap<String, BooksSettings> byReplica = new TreeMap<>();

    /** Returns the reported settings if a majority of the members now has them. */
    Optional<BooksSettings> count(TimeCommand.WallTime report) {
        BooksSettings settings = report.settings();
        if (settings == null) {
            return Optional.empty();
        }
        byReplica.put(report.replica(), settings);
        byReplica.keySet().retainAll(report.members());
        int agreeing = Collections.frequency(byReplica.values(), settings);
        return agreeing > report.members().size() / 2 ? Optional.of(settings) : Optional.empty();
    }

    void write(WireWriter out) {
        out.records(
                byReplica.entrySet(),
                (item, vote) -> item.text(vote.getKey()).record(vote.getValue(), BooksSettings::write));
    }

    void read(WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            in.recordInto(vote -> byReplica.put(vote.text(), vote.record(BooksSettings::read)));
        }
    }
}
