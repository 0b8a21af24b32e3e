package org.tamberlane.audit.check;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tamberlane.audit.admin.EventLine;
import org.tamberlane.audit.admin.Ledger;
import org.tamberlane.audit.summary.Tally;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.record.Visit;

/**
 * Holds the ledger's clicks and conversions to what the visitors sent. An acknowledged conversion must be listed, a click may
 * have been dropped, and nothing may be listed twice or unsent. The events of bids that no visitor saw are another run's.
 */
public final class EventCheck {
    interface Listing {
        void forEach(Consumer<EventLine> reader) throws IOException;
    }

    private EventCheck() {}

    /** The report, with this rule's finding if there were any visits. */
    public static Report addTo(Report report, List<Visit> visits, Ledger ledger) throws IOException {
        if (visits.isEmpty()) {
            return report;
        }
        List<Finding> findings = Stream.concat(
                        report.findings().stream(), Stream.of(finding(visits, ledger::forEachEvent)))
                .sorted(Comparator.comparing(Finding::rule))
                .toList();
        return new Report(findings, report.worstCut(), report.worstMoneyReturn(), report.delivery());
    }

    static Finding finding(List<Visit> visits, Listing listing) throws IOException {
        var offences = new Tally();
        Set<String> bids = new HashSet<>();
        Set<EventLine> sent = new HashSet<>();
        Set<EventLine> answered = new HashSet<>();
        for (Visit visit : visits) {
            var event = new EventLine(
                    visit.ref().isEmpty(), visit.bidId(), visit.campaign(), visit.creative(), visit.valueNanoUsd());
            bids.add(visit.bidId());
            if (visit.status() != Event.NOT_SENT) {
                sent.add(event);
            }
            if (visit.status() == (event.isClick() ? 302 : 204)) {
                answered.add(event);
            } else if (visit.status() >= 200 && visit.status() != 503) {
                offences.add(() -> event + " got " + visit.status());
            }
        }
        Set<EventLine> listed = new HashSet<>();
        listing.forEach(event -> {
            if (bids.contains(event.bidId()) && !(listed.add(event) && sent.contains(event))) {
                offences.add(() -> event + (sent.contains(event) ? " is listed twice" : " was never sent"));
            }
        });
        answered.stream()
                .filter(event -> !event.isClick() && !listed.contains(event))
                .forEach(event -> offences.add(() -> event + " was acknowledged, and is not listed"));
        return Finding.of(
                Rule.EVENTS_COUNT_ONCE,
                offences,
                count(answered, false) > 0,
                String.format(
                        Locale.ROOT,
                        "%,d conversions acknowledged, %,d listed; %,d clicks redirected, %,d listed",
                        count(answered, false),
                        count(listed, false),
                        count(answered, true),
                        count(listed, true)));
    }

    private static long count(Set<EventLine> events, boolean clicks) {
        return events.stream().filter(event -> event.isClick() == clicks).count();
    }
}
