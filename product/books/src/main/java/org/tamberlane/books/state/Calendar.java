package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.tamberlane.books.history.History;
import org.tamberlane.books.history.MonthlyTotals;
import org.tamberlane.escrow.wire.Format;

/**
 * Takes campaigns from one day to the next, and into and out of their flights, a few at a time.
 *
 * <p>Midnight recalls no money. Shortly before it, a campaign opens tomorrow: what is leased is then held on both days,
 * and its listing tells bidders when to book to the new one. After midnight today turns, and once the old day's last
 * bids have settled, it lets go of its share.
 */
final class Calendar {
    /** For each millisecond of ledger time. Each campaign costs every bidder a listing. */
    static final int CAMPAIGNS_PER_MILLI = 10;

    private static final long LEAST_LEAD_MILLIS = 10_000;

    /** Publishes a campaign's listing if it has changed, in a new generation if its money is recalled. */
    interface Lister {
        void relist(CampaignBook book, boolean recall);
    }

    private final Timeline timeline;
    private final History history;
    private final MonthlyTotals months;
    private final Claimants claimants;
    private final List<CampaignBook> books;
    private final Lister lister;
    private final Consumer<CampaignBook> onDayEnd;

    /** The ends of the days whose bidders have not been told of the next. These can't wait their turn once past. */
    private final Times unprepared = new Times();

    private final Times byWall = new Times();

    /** The stamps whose periods must close before a day lets go of its share. */
    private final Times byStamp = new Times();

    /** A time for each campaign. A scan is quick, and rarely needed. */
    private static final class Times {
        final LongArrayList millis = new LongArrayList();

        /** No later than the earliest. */
        long earliestMillis = Long.MAX_VALUE;

        void set(int number, long atMillis) {
            while (millis.size() <= number) {
                millis.add(0);
            }
            millis.set(number, atMillis);
            earliestMillis = Math.min(earliestMillis, atMillis);
        }
    }

    Calendar(
            Timeline timeline,
            History history,
            MonthlyTotals months,
            Claimants claimants,
            List<CampaignBook> books,
            Lister lister,
            Consumer<CampaignBook> onDayEnd) {
        this.timeline = timeline;
        this.history = history;
        this.months = months;
        this.claimants = claimants;
        this.books = books;
        this.lister = lister;
        this.onDayEnd = onDayEnd;
    }

    /** Visits up to this many of the campaigns that are due, and any that would otherwise bid on a day that is over. */
    void advance(long mostCampaigns) {
        visitUpTo(unprepared, timeline.wallMillis(), Long.MAX_VALUE);
        if (!sharesDays()) {
            return;
        }
        long left = mostCampaigns - visitUpTo(byWall, timeline.wallMillis(), mostCampaigns);
        left -= visitUpTo(unprepared, timeline.wallMillis() + leadMillis(), left);
        long closedBeforePeriod = timeline.format() >= Format.OWN_SHARES
                ? timeline.closedPeriods().end()
                : timeline.firstOpenPeriod();
        visitUpTo(byStamp, closedBeforePeriod * Timeline.PERIOD_MILLIS - 1, left);
    }

    /** Lets a campaign that is edited or bidding go ahead of the others. */
    void visitIfDue(int number) {
        if (sharesDays()
                && byWall.earliestMillis <= timeline.wallMillis()
                && number < books.size()
                && byWall.millis.getLong(number) <= timeline.wallMillis()) {
            visit(books.get(number));
        }
    }

    /** The wall time was false and has gone back, so campaigns return to its date, and to flights that it had ended. */
    void goBack() {
        for (CampaignBook book : books) {
            book.beforeChange();
            Day resumed = book.days.dayToResume(book.zone(), timeline);
            boolean recall = resumed != null || book.days.tomorrow() != null;
            book.days.closeTomorrow(timeline.bidStampMillis());
            if (resumed != null) {
                book.days.enter(resumed, timeline.wallMillis(), timeline.bidStampMillis());
                if (timeline.revision >= Format.SKIPPED_BUDGETS_REVISION) {
                    book.budget.unspent.forgetFrom(resumed.epochDay());
                }
            }

            lister.relist(book, recall);
        }
    }

    /** Must follow each change of a campaign's terms or days. */
    void schedule(CampaignBook book) {
        long endMillis = book.today().endMillis;
        if (!sharesDays()) {
            unprepared.set(book.number(), Math.min(endMillis, book.terms.nextFlightChangeAfter(timeline.wallMillis())));
            return;
        }
        boolean canWait = !book.listing.open() || book.days.tomorrow() != null;
        unprepared.set(book.number(), canWait ? Long.MAX_VALUE : endMillis);
        byWall.set(book.number(), Math.min(endMillis, book.nextFlightChangeAfter(book.listedWallMillis)));
        long stampMillis = Long.MAX_VALUE;
        for (Day day : book.days.all()) {
            Day earlier = day.earlier();
            stampMillis = earlier == null ? stampMillis : Math.min(stampMillis, earlier.sharedUntilStampMillis);
        }
        byStamp.set(book.number(), stampMillis);
    }

    /** For its listing. If tomorrow can't be opened in time, bidders stop at midnight, and wait to hear of the new day. */
    long nextDayMillis(CampaignBook book) {
        Day today = book.today();
        if (book.days.tomorrow() != null) {
            return today.endMillis;
        }
        boolean endsUnprepared = timeline.format() >= Format.UNPREPARED_DAYS
                && book.listing.open()
                && timeline.wallMillis() + LEAST_LEAD_MILLIS >= today.endMillis
                // In a new zone the same date may run on.
                && book.zone().startMillis(today.date().plusDays(1)) <= today.endMillis;
        return endsUnprepared ? -today.endMillis : 0;
    }

    private boolean sharesDays() {
        return timeline.format() >= Format.RECORDS;
    }

    /** Twice what it takes to visit every campaign, and some. */
    private long leadMillis() {
        return LEAST_LEAD_MILLIS + 2L * books.size() / CAMPAIGNS_PER_MILLI;
    }

    private long visitUpTo(Times times, long untilMillis, long mostCampaigns) {
        if (untilMillis < times.earliestMillis) {
            return 0;
        }
        long visited = 0;
        long earliestMillis = Long.MAX_VALUE;
        int size = times.millis.size();
        // The start moves on with ledger time, as a campaign that stays due would otherwise keep later ones waiting.
        int first = mostCampaigns >= size
                ? 0
                : Math.floorMod(timeline.ledgerMillis() * CAMPAIGNS_PER_MILLI - mostCampaigns, size);
        for (int place = first; place < first + size; place++) {
            int number = place < size ? place : place - size;
            if (times.millis.getLong(number) <= untilMillis && visited < mostCampaigns) {
                visited++;
                visit(books.get(number));
            }
            earliestMillis = Math.min(earliestMillis, times.millis.getLong(number));
        }
        times.earliestMillis = earliestMillis;
        return visited;
    }

    private void visit(CampaignBook book) {
        book.beforeChange();
        long wallMillis = timeline.wallMillis();
        book.sharedDays.endSharing(claimants);
        boolean recall = wallMillis >= book.today().endMillis && turn(book, wallMillis);
        boolean endsSoon = wallMillis + leadMillis() >= book.today().endMillis;
        if (sharesDays() && !recall && endsSoon && book.listing.open() && book.days.tomorrow() == null) {
            Day next = dayAt(book, book.today().endMillis);
            if (next.epochDay() == book.today().epochDay() + 1) {
                book.sharedDays.share(next);
            }
        }
        lister.relist(book, recall);
        book.pack(history, months);
    }

    /**
     * Ends today, and returns whether its money must be recalled. If the campaign has moved to a zone in which today's
     * date is not over, today runs on until it is.
     */
    private boolean turn(CampaignBook book, long wallMillis) {
        onDayEnd.accept(book);
        Day ending = book.today();
        ending.awaitLongStamp(timeline.restoreWait.lastLongStampMillis(book.number()));
        Day next = dayAt(book, wallMillis);
        Day tomorrow = book.days.tomorrow();
        if (next.epochDay() <= ending.epochDay()) {
            ending.endMillis = book.zone().startMillis(ending.date().plusDays(1));
            book.days.closeTomorrow(timeline.bidStampMillis());
            return tomorrow != null;
        }
        boolean recall;
        if (tomorrow != null) {
            recall = tomorrow.epochDay() != next.epochDay();
        } else if (sharesDays() && !book.listing.open()) {
            // Its generation has never been open, so it has no money. Only accounts that wait would need a new one.
            recall = book.accounts().stream().anyMatch(account -> account.generation() == book.listing.generation());
        } else {
            recall = !sharesDays() || !book.sharedDays.share(next);
        }
        if (timeline.format() >= Format.FRESH_DAYS && !recall && book.listing.open() && isSpent(book, ending)) {
            book.sharedDays.recalledDay = ending.epochDay();
            recall = true;
        }
        book.days.enter(next, wallMillis, timeline.bidStampMillis());

        return recall;
    }

    /**
     * While the old listing's permits run, more money for its generation would need room in the old day. With none there,
     * and no bid's worth to take from holders, a new generation gets going sooner.
     */
    private static boolean isSpent(CampaignBook book, Day ending) {
        return Math.max(book.budget.freeNanoUsd(ending), book.leasedNanoUsd()) < book.terms.bidNanoUsd();
    }

    /** A date that begins in doubt may have ended too, so a budget that waits is not yet its own. */
    private Day dayAt(CampaignBook book, long wallMillis) {
        long budgetNanoUsd = timeline.doubtsDate() ? book.today().budgetNanoUsd() : book.terms.dailyNanoUsd();
        return Day.at(book.sums, wallMillis, book.zone(), budgetNanoUsd);
    }
}
