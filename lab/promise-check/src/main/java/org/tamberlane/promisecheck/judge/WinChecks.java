package org.tamberlane.promisecheck.judge;

import static org.tamberlane.promisecheck.history.History.HORIZON;
import static org.tamberlane.promisecheck.history.History.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.Notice;

/** What became of each notice. */
final class WinChecks {
    private WinChecks() {}

    static Verdict savedOnce(Evidence evidence) {
        var verdict = new Verdict("3 An acknowledged win is saved once");
        for (Story story : evidence.stories) {
            if (story.wins().anyMatch(notice -> notice.status() == 204)) {
                verdict.expect(story.lines().size() == 1, story::toString);
            }
        }
        return verdict;
    }

    static Verdict refusedButSaved(Evidence evidence) {
        var verdict = new Verdict("3 A win that got only 503 is saved once");
        for (Story story : evidence.stories) {
            long bidAt = story.request().writeBegan();
            if (story.acknowledged() == Story.NEVER
                    && story.notices(Kind.WIN)
                            .anyMatch(n -> n.status() == 503 && n.sent() - bidAt < HORIZON + story.statedWindow())) {
                verdict.expect(story.lines().size() == 1, story::toString);
            }
        }
        return verdict;
    }

    static Verdict spooledPastHorizon(Evidence evidence) {
        var verdict = new Verdict("3 A win that waited past the horizon is on record once, with its amount");
        for (Story story : evidence.stories) {
            List<Notice> wins = story.notices(Kind.WIN).toList();
            long horizon = story.request().writeBegan() + HORIZON + story.statedWindow();
            if (wins.size() == 1
                    && wins.getFirst().status() == 503
                    && wins.getFirst().sent() < horizon
                    && evidence.history.isolations().stream()
                            .anyMatch(isolation ->
                                    isolation.region().equals(wins.getFirst().region())
                                            && isolation.from()
                                                    < wins.getFirst().sent()
                                            && isolation.until() > horizon)) {
                verdict.expect(
                        story.lines().size() == 1 && story.lines().getFirst().cost() == story.billed(),
                        story::toString);
            }
        }
        return verdict;
    }

    static Verdict corrections(Evidence evidence) {
        var verdict = new Verdict("3 A readable price corrects an unpriced win, once");
        for (Story story : evidence.stories) {
            if (story.notices(Kind.WIN)
                            .filter(notice -> notice.status() == 204)
                            .map(Notice::priced)
                            .distinct()
                            .count()
                    == 2) {
                verdict.expect(
                        story.lines().stream()
                                .anyMatch(line -> line.cost() == story.billed() && line.repricings() <= 1),
                        story::toString);
            }
        }
        return verdict;
    }

    static Verdict answers(Evidence evidence) {
        var verdict = new Verdict("3 Notices get the right answer");
        Map<String, Integer> counts = new TreeMap<>();
        for (Story story : evidence.stories) {
            for (Notice notice : story.notices()) {
                counts.merge(notice.kind() + " " + notice.status(), 1, Integer::sum);
                verdict.expect(isRight(notice, story, evidence), () -> notice + " of " + story);
            }
        }
        return verdict.note(counts.toString());
    }

    private static boolean isRight(Notice notice, Story story, Evidence evidence) {
        long bidAt = story.request().writeBegan();
        boolean ours = notice.kind() != Kind.FORGED;
        return switch (notice.status()) {
            case 0 -> true;
            case 204 -> ours && (mayBeTimely(notice, story, evidence) || mayRepeatTimelyWin(notice, story, evidence));
            case 400, 403 -> !ours;
            case 410 ->
                ours
                        && notice.answered() - bidAt > HORIZON + story.statedWindow()
                        && story.wins().noneMatch(win -> win.status() == 204 && win.answered() < notice.sent());
            case 503 -> ours;
            default -> false;
        };
    }

    private static boolean mayBeTimely(Notice notice, Story story, Evidence evidence) {
        long age = evidence.timeWithLedger(story.request().writeBegan(), notice.sent());
        return age < HORIZON + story.statedWindow() + 30 * SECOND;
    }

    /** A win that is on record is acknowledged at any age. */
    private static boolean mayRepeatTimelyWin(Notice notice, Story story, Evidence evidence) {
        return story.wins().anyMatch(notice::equals)
                && story.wins().anyMatch(win -> win.status() != 410 && mayBeTimely(win, story, evidence));
    }

    static Verdict writeOffs(Evidence evidence) {
        var verdict = new Verdict("2 Each write-off has a reason");
        long aboveBid = 0;
        long afterLoss = 0;
        long afterWindow = 0;
        for (Campaign campaign : evidence.history.campaigns().values()) {
            List<Story> stories = evidence.stories(campaign.id());
            boolean alwaysHadFreeMoney = !evidence.cutByCampaign.containsKey(campaign.id())
                    && campaign.budget() > 10L * stories.size() * campaign.gross(campaign.bidCost());
            for (Story story : stories) {
                if (story.lines().size() != 1) {
                    continue;
                }
                long unpaid = story.owed() - story.charged();
                boolean mayBeLate = story.mayHaveLostFirst() || !reachedConnectedRegion(story, evidence);
                verdict.expect(unpaid == 0 || (story.isUnpaid() && mayBeLate && !alwaysHadFreeMoney), story::toString);
                aboveBid += story.billed() - story.media();
                afterLoss += story.mayHaveLostFirst() ? unpaid : 0;
                afterWindow += story.mayHaveLostFirst() ? 0 : unpaid;
            }
        }
        return verdict.note("$%.2f above the bid, $%.2f after a loss, $%.2f after the window"
                .formatted(aboveBid / 1e9, afterLoss / 1e9, afterWindow / 1e9));
    }

    private static boolean reachedConnectedRegion(Story story, Evidence evidence) {
        return story.notices(Kind.WIN)
                .filter(notice -> notice.answered() <= story.windowEnd())
                .anyMatch(notice -> notice.status() == 204 || (notice.status() == 503 && !cutOff(notice, evidence)));
    }

    private static boolean cutOff(Notice notice, Evidence evidence) {
        return evidence.history.isolations().stream()
                .anyMatch(isolation -> isolation.region().equals(notice.region())
                        && notice.answered() >= isolation.perhapsFrom()
                        && notice.sent() <= isolation.perhapsUntil());
    }
}
