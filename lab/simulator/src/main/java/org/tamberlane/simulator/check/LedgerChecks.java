package org.tamberlane.simulator.check;

import org.tamberlane.books.Books;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.LedgerAccount;
import org.tamberlane.simulator.check.CampaignModel.DayModel;
import org.tamberlane.simulator.check.Tally.Figure;

/** Holds a campaign's figures in the ledger to its model, throwing a {@link Violation}. */
final class LedgerChecks {
    private LedgerChecks() {}

    static void compare(CampaignModel campaign, Books books, long now, Tally tally) {
        CampaignBook book = campaign.book(books);
        int daysBefore = campaign.days.size();
        campaign.enter(book.today().epochDay(), now);
        tally.add(Figure.MIDNIGHTS, daysBefore > 0 ? campaign.days.size() - daysBefore : 0);
        for (Day booked : book.recentDays()) {
            DayModel day = campaign.day(booked.epochDay());
            if (booked.chargedNanos() != day.chargedNanos) {
                throw new Violation(
                        "%s is charged %d, but its wins come to %d",
                        campaign.id, booked.chargedNanos(), day.chargedNanos);
            }
            checkNoRise(campaign, day.ledgerCommittedNanos, booked.committedNanos(), day.budget);
            day.ledgerCommittedNanos = booked.committedNanos();
            day.wasFinal |= booked.isFinal(books.state().timeline().oldestStampMillis());
            checkCovered(campaign, booked.epochDay(), books);
        }
        checkNoRise(campaign, campaign.ledgerCommittedNanos, book.lifetimeCommittedNanos(), campaign.total);
        campaign.ledgerCommittedNanos = book.lifetimeCommittedNanos();
    }

    /** The ledger, and each lease, holds at least the price of the bids that can still win. */
    static void checkCovered(CampaignModel campaign, int epochDay, Books books) {
        DayModel day = campaign.day(epochDay);
        day.atRiskNanosByLease.forEach((lease, atRisk) -> {
            long leaseHolds = 0;
            for (LedgerAccount account : campaign.book(books).accounts()) {
                leaseHolds +=
                        account.lease().id() == lease && account.day().epochDay() == epochDay ? account.heldNanos() : 0;
            }
            if (leaseHolds < atRisk) {
                throw new Violation(
                        "%s has bids of %d open under lease %d, which holds %d",
                        campaign.id, atRisk, lease, leaseHolds);
            }
        });
        long held = day.ledgerCommittedNanos - day.chargedNanos;
        if (held < day.atRiskNanos) {
            throw new Violation("%s has bids of %d open, but the ledger holds %d", campaign.id, day.atRiskNanos, held);
        }
    }

    private static void checkNoRise(CampaignModel campaign, long beforeNanos, long nanos, Limit limit) {
        if (nanos > Math.max(beforeNanos, limit.nanos())) {
            throw new Violation(
                    "%s's charged plus held rose to %d, over a budget of %d", campaign.id, nanos, limit.nanos());
        }
    }
}
