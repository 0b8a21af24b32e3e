package org.tamberlane.promisecheck.judge;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Attempt;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.Day;
import org.tamberlane.promisecheck.history.History.Episode;
import org.tamberlane.promisecheck.history.History.Notice;
import org.tamberlane.promisecheck.history.History.PriceEdit;
import org.tamberlane.promisecheck.history.History.Request;
import org.tamberlane.promisecheck.history.History.Spend;
import org.tamberlane.promisecheck.history.History.WinLine;

/** A history, indexed for the checks. */
final class Evidence {
    static final long REFUSAL_TIME = History.SECOND / 2;
    static final long CUT_TIME = 2 * History.SECOND;
    final History history;
    final Collection<WinLine> winLog;
    final List<Story> stories = new ArrayList<>();
    final Map<String, Cut> cutByCampaign = new HashMap<>();
    final Map<String, PriceEdit> priceEditByCampaign = new HashMap<>();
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
                Campaign campaign = history.campaigns().get(request.campaign());
                stories.add(new Story(
                        request,
                        bid,
                        notices.getOrDefault(request.id(), List.of()),
                        lines.getOrDefault(request.id(), List.of()),
                        media -> campaign == null ? media : campaign.gross(media)));
            }
        }
        storiesByCampaign =
                stories.stream().collect(groupingBy(story -> story.request().campaign()));
        readsByCampaign = history.spendReads().stream().collect(groupingBy(Spend::campaign));
        history.cuts().forEach(cut -> cutByCampaign.put(cut.campaign(), cut));
        history.priceEdits().forEach(edit -> priceEditByCampaign.put(edit.campaign(), edit));
        long[] commits = acknowledgements(stories);
        for (int i = 1; i < commits.length; i++) {
            long middle = (commits[i] + commits[i - 1]) / 2;
            if (commits[i] - commits[i - 1] > History.SECOND && !during(Condition.LEDGER_WHOLE, middle)) {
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

    /** A campaign's bids, in one list for each time that its budget starts afresh. */
    Collection<List<Story>> storiesByBudget(String campaign) {
        return Objects.requireNonNull(history.campaigns().get(campaign)).daily()
                ? stories(campaign).stream()
                        .filter(story -> !day(story).isEmpty())
                        .collect(groupingBy(this::day))
                        .values()
                : List.of(stories(campaign));
    }

    /** The date by the exchange's own clock, unless the bid was made at midnight or while clocks were wrong. */
    Optional<String> certainDay(Story story) {
        return history.days().stream()
                .filter(day -> day.from() <= story.request().writeBegan()
                        && story.request().answeredBy() <= day.until())
                .map(Day::date)
                .findAny();
    }

    /** Where the date is in doubt the win log decides, and a bid that is not in it has the day "". */
    String day(Story story) {
        return certainDay(story).orElse(story.loggedDay());
    }

    Stream<Episode> episodes(Condition condition) {
        return history.episodes().stream().filter(episode -> episode.condition() == condition);
    }

    boolean during(Condition condition, long time) {
        return episodes(condition).anyMatch(episode -> episode.covers(time));
    }

    /** When the first node got the edit and did not refuse it in time. A frozen node gets it as it wakes. */
    long arrival(List<Attempt> attempts) {
        long first = attempts.getLast().answered();
        for (Attempt attempt : attempts) {
            if (attempt.status() == Attempt.DIED) {
                continue;
            }
            long arrived = attempt.sent();
            for (Episode freeze : episodes(Condition.FROZEN)
                    .sorted(Comparator.comparingLong(Episode::from))
                    .toList()) {
                if (freeze.subject().equals(attempt.node())
                        && freeze.from() <= Math.min(attempt.answered(), arrived + REFUSAL_TIME)) {
                    arrived = Math.max(arrived, freeze.until());
                }
            }
            if (attempt.status() / 100 == 2 || attempt.lastSilent() - arrived > REFUSAL_TIME) {
                first = Math.min(first, arrived);
            }
        }
        return first;
    }

    /** When a cut's 2 s begin. */
    long start(Cut cut) {
        return cut.bulk() ? cut.attempts().getLast().answered() : arrival(cut.attempts());
    }

    /** The same for a bid at that time, when a node may have had the edit, and died later without answering. */
    long start(Cut cut, long time) {
        return cut.attempts().stream()
                .filter(attempt -> !cut.bulk() && attempt.status() == Attempt.DIED && time <= attempt.lastSilent())
                .mapToLong(Attempt::sent)
                .reduce(start(cut), Math::min);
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
