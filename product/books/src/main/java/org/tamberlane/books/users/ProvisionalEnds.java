package org.tamberlane.books.users;

import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The lists whose ends in wall time are not fixed yet. Just after an outage the books still show its start, and an end that was
 * counted from there would come too early. They are up to date once a majority has reported.
 */
public final class ProvisionalEnds {
    private final Map<Long, SortedSet<String>> reportersByList = new TreeMap<>();

    /** The replicas that have reported since a list's upload. */
    record Item(long list, List<String> reporters) {
        static void write(WireWriter out, Item item) {
            out.number(item.list).list(item.reporters, WireWriter::text);
        }

        static Item read(WireReader in) {
            return new Item(in.number(), in.list(WireReader::text));
        }
    }

    public void add(long list) {
        reportersByList.put(list, new TreeSet<>());
    }

    /** Call it once the ends have followed that report. */
    public void hear(TimeCommand.WallTime report) {
        reportersByList.values().forEach(reporters -> reporters.add(report.replica()));
        reportersByList
                .values()
                .removeIf(reporters -> reporters.size() > report.members().size() / 2);
    }

    boolean has(long list) {
        return reportersByList.containsKey(list);
    }

    List<Item> items() {
        return reportersByList.entrySet().stream()
                .map(each -> new Item(each.getKey(), List.copyOf(each.getValue())))
                .toList();
    }

    void set(List<Item> items) {
        reportersByList.clear();
        items.forEach(item -> reportersByList.put(item.list, new TreeSet<>(item.reporters)));
    }
}
