package org.tamberlane.books.state;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.command.Zone;

/** For each time zone that a campaign has had, the newest rules that have come through the log. */
final class Zones {
    private final SortedMap<String, Zone> byName = new TreeMap<>();

    void learn(List<Zone> zones) {
        for (Zone zone : zones) {
            byName.merge(zone.name(), zone, (known, offered) -> offered.isNewerThan(known) ? offered : known);
        }
    }

    Zone get(String name) {
        return Objects.requireNonNull(byName.get(name), name);
    }

    Collection<Zone> all() {
        return Collections.unmodifiableCollection(byName.values());
    }
}
