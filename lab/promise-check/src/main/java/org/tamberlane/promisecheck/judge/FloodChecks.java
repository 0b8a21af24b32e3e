package org.tamberlane.promisecheck.judge;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.FloodWin;
import org.tamberlane.promisecheck.history.History.WinLine;

/** What a flood of wins did to those wins, and to cuts. */
final class FloodChecks {
    private FloodChecks() {}

    /** The flooded campaign always has free money, so each win must be charged in full. */
    static Verdict savedOnce(Evidence evidence) {
        var verdict = new Verdict("3 Each win of a flood is charged once");
        Map<String, List<WinLine>> linesByBid = evidence.winLog.stream()
                .filter(line -> line.campaign().equals(History.FLOODED))
                .collect(groupingBy(WinLine::bid, HashMap::new, toList()));
        for (FloodWin win : evidence.history.floodWins()) {
            List<WinLine> lines = linesByBid.getOrDefault(win.bid(), List.of());
            linesByBid.remove(win.bid());
            boolean once = lines.size() == 1
                    && lines.getFirst().cost() == win.cost()
                    && lines.getFirst().charged() == win.cost();
            verdict.expect(
                    switch (win.status()) {
                        case 204, 503 -> once;
                        case 0 -> once || lines.isEmpty();
                        default -> false;
                    },
                    () -> win + " against " + lines);
        }
        linesByBid.values().forEach(lines -> verdict.expect(false, () -> "never sent: " + lines));
        return verdict.note("by status: "
                + evidence.history.floodWins().stream()
                        .collect(groupingBy(FloodWin::status, TreeMap::new, counting())));
    }

    /** Judges the cuts that arrived behind a second or more of the flood's wins. */
    static Verdict cuts(Evidence evidence) {
        long longest = evidence.history.floodWins().stream()
                .mapToLong(win -> win.answered() - win.sent())
                .max()
                .orElse(0);
        return BudgetChecks.cuts(
                        evidence, new Verdict("5 A flood of wins delays no cut"), cut -> isBehindFlood(evidence, cut))
                .note("the flood's last answer took " + longest / 1000 + " ms");
    }

    private static boolean isBehindFlood(Evidence evidence, Cut cut) {
        long start = evidence.start(cut);
        return evidence.history.floodWins().stream()
                .anyMatch(win -> win.sent() < start && win.answered() > start + History.SECOND);
    }
}
