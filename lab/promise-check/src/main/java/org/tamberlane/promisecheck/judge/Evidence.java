package org.tamberlane.promisecheck.judge;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.Notice;
import org.tamberlane.promisecheck.history.History.Request;
import org.tamberlane.promisecheck.history.History.Spend;
import org.tamberlane.promisecheck.history.History.WinLine;

/** A history, indexed for the checks. */
final class Evidence {
    final History history;
    final Collection<WinLine> winLog;
    final List<Story> stories = new ArrayList<>();
    final Map<String, Cut> cutByCampaign = new HashMap<>();
    private final Map<String, List<Story>> storiesByCampaign;
    private final Map<String, List<Spend>> readsByCampaign;
    private final List<long[]> outages = new ArrayList<>();

    Evidence(History history) {
        this.history = history;
        winLog = history.winLogByReplica().values().stream().findFirst().orElse(List.of());
        Map<String, List<Notice>> notices = history.notices().stream().collect(groupingBy(Notice::request));
        Map<String, List<WinLine>> lines = winLog.stream().collect(groupingBy(WinLine::request));
        for (Request request : history.requests()) {
            Bid bid = request.bid();
            if (bid != null) {
                stories.add(new Story(
                        request,
                        bid,
                        notices.getOrDefault(request.id(), List.of()),
                        lines.getOrDefault(request.id(), List.of())));
            }
        }
        storiesByCampaign =
                stories.stream().collect(groupingBy(story -> story.request().campaign()));
        readsByCampaign = history.spendReads().stream().collect(groupingBy(Spend::campaign));
        history.cuts().forEach(cut -> cutByCampaign.put(cut.campaign(), cut));
        long[] commits = acknowledgements(stories);
        for (int i = 1; i < commits.length; i++) {
            if (commits[i] - commits[i - 1] > History.SECOND) {
                outages.add(new long[] {commits[i - 1], commits[i]});
            }
        }
    }

    static long[] acknowledgements(List<Story> stories) {
        return stories.stream()
                .mapToLong(Story::acknowledged)
                .filter(time -> time != Story.NEVER)
                .sorted()
                .toArray();
    }

    List<Story> stories(String campaign) {
        return storiesByCampaign.getOrDefault(campaign, List.of());
    }

    List<Spend> reads(String campaign) {
        return readsByCampaign.getOrDefault(campaign, List.of());
    }

    /** The length of an interval, less the stretches of over a second in which no region acknowledged a win. */
    long timeWithLedger(long from, long until) {
        return until
                - from
                - outages.stream()
                        .mapToLong(outage -> Math.max(0, Math.min(until, outage[1]) - Math.max(from, outage[0])))
                        .sum();
    }
}
