package org.tamberlane.promisecheck.judge;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Counted;
import org.tamberlane.promisecheck.history.History.Event;
import org.tamberlane.promisecheck.history.History.Visit;

/** Clicks and conversions, as docs/conversions.md promises them. */
final class EventChecks {
    private EventChecks() {}

    static Verdict countedOnce(History history) {
        var verdict = new Verdict("An acknowledged conversion is saved, and no event counts twice or unsent");
        Set<Event> sent = history.visits().stream().map(Visit::event).collect(toSet());
        history.countedByReplica().forEach((replica, counted) -> {
            Set<Event> listed = new HashSet<>();
            for (Event event : counted.events()) {
                verdict.expect(
                        listed.add(event) && sent.contains(event),
                        () -> replica + " lists " + event + " twice, or unsent");
            }
            for (Visit visit : history.visits()) {
                boolean isClick = visit.event().value() == 0;
                boolean isKept = isClick
                        ? visit.status() == 302
                        : visit.status() == 503 || (visit.status() == 204 && listed.contains(visit.event()));
                verdict.expect(isKept || visit.status() == 0, () -> visit + " is refused, or " + replica + " lacks it");
            }
            long clicks = listed.stream().filter(event -> event.value() == 0).count();
            var sums = new Counted(
                    counted.events(),
                    clicks,
                    listed.size() - clicks,
                    listed.stream().mapToLong(Event::value).sum());
            verdict.expect(counted.equals(sums), () -> replica + "'s spend is not the sum of its events");
        });
        verdict.expect(
                history.visits().stream().anyMatch(visit -> visit.status() == 204),
                () -> "no conversion was acknowledged");
        return verdict.note("calls by status: "
                + history.visits().stream().collect(groupingBy(Visit::status, TreeMap::new, counting())));
    }
}
