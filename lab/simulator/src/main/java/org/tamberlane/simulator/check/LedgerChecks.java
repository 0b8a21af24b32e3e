package org.tamberlane.simulator.check;

import org.tamberlane.books.Books;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.LedgerAccount;
import org.tamberlane.simulator.check.CampaignModel.DayModel;
import org.tamberlane.simulator.check.Tally.Figure;

/** Holds a campaign's figures in the ledger to its model, throwing a {@link Violation}. */
final class LedgerChecks {
    /** A broker may go on for 5 s without the log, and so without a new listing. */
    private static final long LISTING_MILLIS = 5_100;

    private LedgerChecks() {}

    static void compare(CampaignModel campaign, Books books, long now, Tally tally) {
        CampaignBook book = campaign.book(books);
        int daysBefore = campaign.days.size();
        book.recentDays().forEach(day -> campaign.open(day.epochDay(), now));
        campaign.enter(book.today().epochDay(), now);
        tally.add(Figure.MIDNIGHTS, daysBefore > 0 ? campaign.days.size() - daysBefore : 0);
        DayModel today = campaign.day(book.today().epochDay());
        long endWallMillis = book.listing().open() ? Math.abs(book.listing().nextDayMillis()) : 0;
        if (today.listedEndWallMillis != endWallMillis) {
            today.listedEndWallMillis = endWallMillis;
            today.endListedMillis = now;
        }
        if (book.refusedNotices() != campaign.refusedWins) {
            throw new Violation(
                    "%s counts %d refused wins, and has %d", campaign.id, book.refusedNotices(), campaign.refusedWins);
        }
        long refunded = 0;
        for (Day booked : book.recentDays()) {
            DayModel day = campaign.day(booked.epochDay());
            if (booked.chargedNanoUsd() != day.chargedNanoUsd) {
                throw new Violation(
                        "%s is charged %d, but its wins come to %d",
                        campaign.id, booked.chargedNanoUsd(), day.chargedNanoUsd);
            }
            checkNoRise(campaign, day.ledgerCommittedNanoUsd, booked.committedNanoUsd(), day.budget);
            if (booked.heldNanoUsd() > day.ledgerHeldNanoUsd + day.newlyRefundedNanoUsd) {
                checkGrant(
                        campaign,
                        booked.committedNanoUsd() + day.lateWriteOffsNanoUsd - heldInDoubt(booked),
                        day.budget);
            }
            day.ledgerHeldNanoUsd = booked.heldNanoUsd();
            day.ledgerCommittedNanoUsd = booked.committedNanoUsd();
            day.newlyChargedNanoUsd = 0;
            refunded += day.newlyRefundedNanoUsd;
            day.newlyRefundedNanoUsd = 0;
            long ofOpenBids = day.atRiskNanoUsdByLease.values().stream().reduce(0L, Long::sum);
            if (heldInDoubt(booked) > Math.max(0, booked.heldNanoUsd() - ofOpenBids)) {
                throw new Violation(
                        "%s counts %d of its unpriced wins as held, and holds less for them",
                        campaign.id, heldInDoubt(booked));
            }
            day.wasFinal |= booked.isFinal(books.state().timeline().oldestStampMillis());
            checkCovered(campaign, booked.epochDay(), books);
        }
        checkNoRise(
                campaign, campaign.ledgerCommittedNanoUsd, book.budget().lifetimeCommittedNanoUsd(), campaign.total);
        campaign.ledgerCommittedNanoUsd = book.budget().lifetimeCommittedNanoUsd();
        long held = book.budget().lifetimeCommittedNanoUsd() - book.budget().lifetimeChargedNanoUsd();
        if (held > campaign.ledgerHeldNanoUsd + refunded) {
            long writeOffs = campaign.days.values().stream()
                    .mapToLong(day -> day.lateWriteOffsNanoUsd)
                    .sum();
            writeOffs -= book.recentDays().stream()
                    .mapToLong(LedgerChecks::heldInDoubt)
                    .sum();
            writeOffs -= campaign.repaidNanoUsd;
            checkGrant(campaign, book.budget().lifetimeCommittedNanoUsd() + writeOffs, campaign.total);
        }
        campaign.ledgerHeldNanoUsd = held;
    }

    /** Once a midnight has been listed for long enough to reach every bidder, no later bid goes to the old day. */
    static void checkDay(SentBid sent, long now) {
        long lateMillis = sent.bid.timeMillis() - sent.day.listedEndWallMillis;
        if (sent.day.listedEndWallMillis > 0 && now - sent.day.endListedMillis > LISTING_MILLIS && lateMillis >= 0) {
            throw new Violation("%s booked a bid to a day that ended %d ms before", sent.campaign.id, lateMillis);
        }
    }

    /** The ledger, and each lease, holds at least the price of the bids that can still win. */
    static void checkCovered(CampaignModel campaign, int epochDay, Books books) {
        DayModel day = campaign.day(epochDay);
        day.atRiskNanoUsdByLease.keySet().forEach(lease -> {
            long leaseHolds = 0;
            long leaseRisks = 0;
            // Money crosses midnight, so it must cover this day's bids and those of every later day together.
            for (LedgerAccount account : campaign.book(books).accounts()) {
                leaseHolds += account.lease().id() == lease && account.day().epochDay() >= epochDay
                        ? account.heldNanoUsd()
                        : 0;
            }
            for (DayModel later : campaign.days.tailMap((long) epochDay).values()) {
                leaseRisks += later.atRiskNanoUsdByLease.getOrDefault(lease, 0L);
            }
            if (leaseHolds < leaseRisks) {
                throw new Violation(
                        "%s has bids of %d open under lease %d, which holds %d",
                        campaign.id, leaseRisks, lease, leaseHolds);
            }
        });
        long held = day.ledgerCommittedNanoUsd - day.chargedNanoUsd;
        if (held < day.atRiskNanoUsd) {
            throw new Violation(
                    "%s has bids of %d open, but the ledger holds %d", campaign.id, day.atRiskNanoUsd, held);
        }
    }

    /** What the model counts among the write-offs, and the books among the held money. */
    private static long heldInDoubt(Day booked) {
        return booked.doubtedNanoUsd() - booked.unheldDoubtedNanoUsd();
    }

    private static void checkGrant(CampaignModel campaign, long withWriteOffsNanoUsd, Limit limit) {
        if (withWriteOffsNanoUsd > limit.nanoUsd()) {
            throw new Violation(
                    "a grant took %s's charged and held money and late write-offs to %d, over a budget of %d",
                    campaign.id, withWriteOffsNanoUsd, limit.nanoUsd());
        }
    }

    private static void checkNoRise(CampaignModel campaign, long beforeNanoUsd, long nanoUsd, Limit limit) {
        if (nanoUsd > Math.max(beforeNanoUsd, limit.nanoUsd())) {
            throw new Violation(
                    "%s's charged plus held rose to %d, over a budget of %d", campaign.id, nanoUsd, limit.nanoUsd());
        }
    }
}
