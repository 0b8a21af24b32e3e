package org.tamberlane.audit.check;

import static org.tamberlane.audit.summary.Times.SECOND;

import java.util.List;
import java.util.stream.LongStream;
import org.tamberlane.audit.admin.Dollars;
import org.tamberlane.audit.admin.Spend;
import org.tamberlane.audit.summary.Summary;
import org.tamberlane.audit.summary.Tally;
import org.tamberlane.audit.summary.Times;
import org.tamberlane.audit.witness.Event.Fault;
import org.tamberlane.audit.witness.Event.Poll;

/**
 * Judges held money from polled spend.
 *
 * <p>A running campaign's {@code held} mixes a dead node's money with that of the living. So the return of money is
 * timed on campaigns that were paused or cut: all that they hold beyond the new budget must come back, whoever had it.
 */
final class HeldMoneyCheck {
    private static final long RETURN_ALLOWANCE = 30 * SECOND;

    private final Summary summary;
    private final List<Fault> faults;
    private final List<Reach.Span> outages;
    private final Tally stranded = new Tally();
    private final Tally wrongLimits = new Tally();
    /** How much longer than other money that of long billing windows may be held. */
    private final long longHoldNanos;

    private int returnsTimed;
    private long worstReturnNanos;
    private int pollsAboveBudget;

    HeldMoneyCheck(Summary summary, Reach reach) {
        outages = reach.withoutMajority();
        this.summary = summary;
        faults = summary.events().faults();
        long longest = summary.accounts().stream()
                .mapToLong(account -> account.longestWindowNanos)
                .reduce(0, Math::max);
        // A window is rounded up to one of the documented classes, and its money lapses in sixtieths of that.
        longHoldNanos = LongStream.of(0, 60, 600, 3_600, 10_800, 21_600, 86_400)
                .map(seconds -> seconds * SECOND)
                .filter(nanos -> nanos >= longest)
                .map(nanos -> nanos + nanos / 60)
                .findFirst()
                .orElseThrow();
    }

    void checkLimit(Spend spend) {
        if (spend.limit() != Math.max(spend.budget(), committed(spend))) {
            wrongLimits.add(() -> "the limit is not the greater of the budget and charged plus held in " + spend);
        }
    }

    /** Takes one campaign's polls, in order. */
    void check(List<Poll> polls, BudgetHistory history) {
        for (int i = 0; i < polls.size(); i++) {
            Spend spend = polls.get(i).spend();
            checkLimit(spend);
            pollsAboveBudget += spend.limit() > spend.budget() ? 1 : 0;
            Poll before = polls.get(Math.max(0, i - 1));
            boolean rose = before.spend().day().equals(spend.day()) && committed(spend) > committed(before.spend());
            if (rose && committed(spend) > Math.max(spend.budget(), history.budgetSince(before.asked()))) {
                wrongLimits.add(
                        () -> "charged plus held rose above the budget from " + before.spend() + " to " + spend);
            }
            checkGrants(before, spend, history);
        }
        for (BudgetHistory.Cut cut : history.acknowledgedCuts()) {
            time(
                    cut.setting(),
                    polls.stream()
                            .filter(poll ->
                                    poll.asked() >= cut.setting().acknowledged() && poll.answered() < cut.until())
                            .toList());
        }
    }

    long worstReturnNanos() {
        return worstReturnNanos;
    }

    List<Finding> findings() {
        return List.of(
                Finding.of(
                        Rule.MONEY_RETURNS,
                        stranded,
                        returnsTimed > 0,
                        returnsTimed == 0
                                ? "no cut was watched until a lost node's money was due"
                                : "worst %s of %d, with %s allowed"
                                        .formatted(Times.span(worstReturnNanos), returnsTimed, Times.span(allowed()))),
                Finding.of(
                        Rule.LIMIT_FOLLOWS_MONEY,
                        wrongLimits,
                        pollsAboveBudget > 0,
                        "%,d readings of a limit above its budget".formatted(pollsAboveBudget)));
    }

    /** Only a grant raises held money by more than a correction takes back, and it must leave room for the late write-offs that were there before it. */
    private void checkGrants(Poll before, Spend spend, BudgetHistory history) {
        Spend earlier = before.spend();
        long billed = Math.min(earlier.charged(), spend.charged())
                + Math.min(earlier.writtenOffAsLate(), spend.writtenOffAsLate());
        if (earlier.day().equals(spend.day())
                && spend.held() > earlier.held() + Math.max(0, earlier.charged() - spend.charged())
                && billed + spend.held() > Math.max(spend.budget(), history.budgetSince(before.asked()))) {
            wrongLimits.add(
                    () -> "money was granted that late write-offs had used up, from " + earlier + " to " + spend);
        }
    }

    private void time(BudgetHistory.Setting cut, List<Poll> polls) {
        // A holder that was lost before the cut may have a lease for this much longer; no other hears of new money.
        long lastLoss = faults.stream()
                .filter(fault -> fault.strikesHolder()
                        && fault.start() >= cut.from() - summary.leaseNanos()
                        && fault.start() - BudgetHistory.CUT_ALLOWANCE <= cut.acknowledged())
                .mapToLong(Fault::start)
                .max()
                .orElse(0);
        long origin = Math.max(lastLoss, cut.clockStart());
        long elapsed = 0;
        long previous = origin;
        boolean everHeld = false;
        for (Poll poll : polls) {
            elapsed += poll.answered() - previous - outageBetween(previous, poll.answered());
            previous = poll.answered();
            Spend spend = poll.spend();
            long excess = spend.held() - Math.max(0, cut.allowance() - spend.charged());
            if (excess <= 0) {
                if (everHeld && lastLoss != 0) {
                    returnsTimed++;
                    worstReturnNanos = Math.max(worstReturnNanos, elapsed);
                }
                return;
            }
            everHeld = true;
            long waited = elapsed - (poll.answered() - poll.asked());
            if (waited > allowed() + (excess > spend.heldLong() ? 0 : longHoldNanos)) {
                stranded.add(() -> "%s still held %s at %s, %s after it was cut"
                        .formatted(
                                spend.campaignDay(),
                                Dollars.text(excess),
                                Times.instant(poll.asked()),
                                Times.span(waited)));
                return;
            }
        }
    }

    private long outageBetween(long from, long to) {
        return outages.stream()
                .mapToLong(span -> Math.max(0, Math.min(to, span.to()) - Math.max(from, span.from())))
                .sum();
    }

    private long allowed() {
        return summary.leaseNanos() + RETURN_ALLOWANCE + summary.windowNanos();
    }

    private static long committed(Spend spend) {
        return spend.charged() + spend.held();
    }
}
