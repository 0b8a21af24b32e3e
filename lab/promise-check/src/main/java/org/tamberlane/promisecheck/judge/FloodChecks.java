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
import org.tamberlane.promisecheck.history.History.LeftWin;
import org.tamberlane.promisecheck.history.History.WinLine;

/** What became of the wins that were sent outside the timed load, and what a flood of them did to cuts. */
final class FloodChecks {
    private FloodChecks() {}

    /** The flooded campaign always has free money, so each win must be charged in full. */
    static Verdict savedOnce(Evidence evidence) {
        var verdict = new Verdict("3 Each win of a flood is charged once");
        Map<String, List<WinLine>> linesByBid = linesByBid(evidence);
        for (FloodWin win : evidence.history.floodWins()) {
            List<WinLine> lines = linesByBid.getOrDefault(win.bid(), List.of());
            linesByBid.remove(win.bid());
            boolean once = chargedOnce(lines, win.cost());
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

    static Verdict leftWins(Evidence evidence) {
        var verdict = new Verdict("3 A win whose sender did not wait is charged once");
        Map<String, List<WinLine>> linesByBid = linesByBid(evidence);
        Map<String, Integer> wrong = new TreeMap<>();
        for (LeftWin win : evidence.history.leftWins()) {
            List<WinLine> lines = linesByBid.getOrDefault(win.bid(), List.of());
            linesByBid.remove(win.bid());
            verdict.expect(chargedOnce(lines, win.cost()), () -> win + " against " + lines);
            if (!chargedOnce(lines, win.cost())) {
                wrong.merge(win.how(), 1, Integer::sum);
            }
        }
        linesByBid.values().forEach(lines -> verdict.expect(false, () -> "never sent: " + lines));
        wrong.forEach((how, count) -> verdict.note(count + " wrong of " + how));
        return verdict;
    }

    private static Map<String, List<WinLine>> linesByBid(Evidence evidence) {
        return evidence.winLog.stream()
                .filter(line -> line.campaign().equals(History.FLOODED))
                .collect(groupingBy(WinLine::bid, HashMap::new, toList()));
    }

    private static boolean chargedOnce(List<WinLine> lines, long cost) {
        return lines.size() == 1
                && lines.getFirst().cost() == cost
                && lines.getFirst().charged() == cost;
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
        long start = evidence.start(cut, cut.attempts().getFirst().sent() + Evidence.CUT_TIME);
        return evidence.history.floodWins().stream()
                .anyMatch(win -> win.sent() < start && win.answered() > start + History.SECOND);
    }
}
