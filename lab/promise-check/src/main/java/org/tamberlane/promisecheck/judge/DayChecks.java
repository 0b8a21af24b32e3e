package org.tamberlane.promisecheck.judge;

import java.util.Optional;
import org.tamberlane.promisecheck.history.History.Day;

/** Whether the ledger keeps the true date, through midnight and after wrong clocks. */
final class DayChecks {
    private DayChecks() {}

    static Verdict booking(Evidence evidence) {
        var verdict = new Verdict("2 A win belongs to the day of its bid");
        for (Story story : evidence.stories) {
            Optional<String> day = evidence.certainDay(story);
            if (day.isPresent() && !story.lines().isEmpty()) {
                verdict.expect(story.loggedDay().equals(day.get()), () -> "not " + day.get() + ": " + story);
            }
        }
        return verdict.note(evidence.history.days().toString());
    }

    /** Every campaign has a flight with a month to run, which a clock that was a year ahead must not have ended. */
    static Verdict biddingGoesOn(Evidence evidence) {
        var verdict = new Verdict("2 Flights go on whenever the clocks are right");
        for (Day day : evidence.history.days()) {
            verdict.expect(
                    evidence.stories.stream()
                            .map(Story::request)
                            .anyMatch(request ->
                                    day.from() <= request.writeBegan() && request.answeredBy() <= day.until()),
                    () -> "no bid in " + day);
        }
        return verdict;
    }
}
