package org.tamberlane.promisecheck.judge;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Spend;
import org.tamberlane.promisecheck.history.History.WinLine;

/** Whether the ledger's reports tell the truth. */
final class LogChecks {
    private LogChecks() {}

    static Verdict onlyRealWins(Evidence evidence) {
        var verdict = new Verdict("3 Each logged win was sent, at that price, and is logged once");
        Map<String, Story> byRequest = new HashMap<>();
        evidence.stories.forEach(story -> byRequest.put(story.request().id(), story));
        for (WinLine line : evidence.winLog) {
            if (line.campaign().equals(History.FLOODED)) {
                continue; // see FloodChecks
            }
            Story story = byRequest.get(line.request());
            verdict.expect(
                    story != null
                            && story.lines().size() == 1
                            && story.wins().anyMatch(notice -> notice.status() != 410)
                            && line.bid().equals(story.bid().id())
                            && line.campaign().equals(story.bid().campaign())
                            && line.cost() == story.billed()
                            && line.cost() == line.charged() - line.fees() + line.writtenOff()
                            && (line.charged() == 0
                                    ? line.fees() == 0
                                    : line.charged() == story.withFees().applyAsLong(line.charged() - line.fees())),
                    () -> line + " against " + story);
        }
        return verdict;
    }

    static Verdict agreement(Evidence evidence) {
        var verdict = new Verdict("3 Every replica has the same wins, and they sum to the spend");
        Set<WinLine> expected = Set.copyOf(evidence.winLog);
        evidence.history
                .winLogByReplica()
                .forEach((replica, log) -> verdict.expect(
                        log.size() == evidence.winLog.size() && Set.copyOf(log).equals(expected),
                        () -> replica + " has " + log.size() + " wins, which differ from " + expected.size()));
        Map<String, List<WinLine>> byDay =
                evidence.winLog.stream().collect(groupingBy(line -> line.campaign() + " " + line.day()));
        Set<String> unreported = new HashSet<>(byDay.keySet());
        for (Spend spend : evidence.history.finalSpend()) {
            String key = spend.campaign() + " " + spend.day();
            unreported.remove(key);
            List<WinLine> lines = byDay.getOrDefault(key, List.of());
            long charged = lines.stream().mapToLong(WinLine::charged).sum();
            long writtenOff = lines.stream().mapToLong(WinLine::writtenOff).sum();
            verdict.expect(
                    spend.wins() == lines.size()
                            && spend.charged() == charged
                            && spend.writtenOff() == writtenOff
                            && spend.fees()
                                    == lines.stream().mapToLong(WinLine::fees).sum(),
                    () -> spend + " against " + lines.size() + " lines, " + charged + " and " + writtenOff);
        }
        unreported.forEach(key -> verdict.expect(false, () -> key + " has wins and no spend"));
        return verdict;
    }

    static Verdict freshReads(Evidence evidence) {
        var verdict = new Verdict("3 A read sees every win acknowledged before it");
        for (String campaign : evidence.history.campaigns().keySet()) {
            Map<String, long[]> byDay = evidence.stories(campaign).stream()
                    .collect(groupingBy(Story::loggedDay, collectingAndThen(toList(), Evidence::acknowledgements)));
            for (Spend read : evidence.reads(campaign)) {
                long[] acknowledgements = byDay.getOrDefault(read.day(), new long[0]);
                int found = Arrays.binarySearch(acknowledgements, read.asked());
                int before = found < 0 ? -found - 1 : found;
                verdict.expect(read.wins() >= before, () -> read + " after " + before + " acknowledged wins");
            }
        }
        return verdict;
    }
}
