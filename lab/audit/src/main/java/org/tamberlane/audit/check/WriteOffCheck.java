package org.tamberlane.audit.check;

import static org.tamberlane.audit.summary.Times.SECOND;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tamberlane.audit.admin.CampaignDay;
import org.tamberlane.audit.admin.Dollars;
import org.tamberlane.audit.admin.Spend;
import org.tamberlane.audit.admin.WinLine;
import org.tamberlane.audit.summary.Account;
import org.tamberlane.audit.summary.Settlement;
import org.tamberlane.audit.summary.Summary;
import org.tamberlane.audit.summary.Tally;
import org.tamberlane.audit.witness.Event.Fault;

/** Finds the reason for each write-off in what the exchange did, never in what the ledger claims. */
final class WriteOffCheck {
    /** How long a mended node may take to forward the notices that it kept. */
    private static final long FORWARDING = 10 * SECOND;

    private final long windowNanos;
    private final List<Fault> faults;
    private final Map<CampaignDay, Spend> spends;
    private final Map<CampaignDay, Account> accounts = new HashMap<>();
    private final Set<String> rebudgeted = new HashSet<>();
    private final Tally unjustified = new Tally();
    private long priceAboveBid;
    private long winAfterLoss;
    private long outsideWindow;

    WriteOffCheck(Summary summary, Map<CampaignDay, Spend> spends) {
        this.spends = spends;
        windowNanos = summary.windowNanos();
        faults = summary.events().faults();
        summary.accounts().forEach(account -> accounts.put(account.campaignDay, account));
        summary.events().edits().stream()
                .filter(edit -> edit.budget() != null)
                .forEach(edit -> rebudgeted.add(edit.campaign()));
    }

    void addPriceAboveBid(long writtenOff) {
        priceAboveBid += writtenOff;
    }

    /** @param ofBid not the line's day if it was final, and then both must have the money */
    void check(Settlement win, WinLine line, CampaignDay ofBid) {
        priceAboveBid += win.cost() - win.chargeable();
        long uncharged = win.chargeable() - line.media();
        if (line.charged() == win.chargeableWithFees()) {
            return;
        }
        if (line.has("restore")) {
            unjustified.add(() ->
                    WinCheck.describe(win) + " was written off by a restore, and `ledger settle` has not charged it");
        } else if (!win.wonAfterLoss() && !missedWindow(win)) {
            unjustified.add(() -> WinCheck.describe(win) + " came in time, but was written off");
        } else if (plainlyHadFreeMoney(line, ofBid) && plainlyHadFreeMoney(line, line.campaignDay())) {
            unjustified.add(() -> WinCheck.describe(win) + " was written off though its day had free money");
        } else if (win.wonAfterLoss()) {
            winAfterLoss += uncharged;
        } else {
            outsideWindow += uncharged;
        }
    }

    Finding finding() {
        return Finding.of(
                Rule.WRITE_OFFS_JUSTIFIED,
                unjustified,
                priceAboveBid + winAfterLoss + outsideWindow > 0,
                "%s above the bid, %s after a final loss, %s outside the window"
                        .formatted(
                                Dollars.text(priceAboveBid), Dollars.text(winAfterLoss), Dollars.text(outsideWindow)));
    }

    /** Whether the notice may have reached no connected region within its window. */
    private boolean missedWindow(Settlement win) {
        long windowEnd = win.asked() + win.windowNanos(windowNanos);
        if (win.winSent() > windowEnd) {
            return true;
        }
        long cutOffSince = win.deferred() <= windowEnd ? windowEnd - FORWARDING : win.winSent();
        return win.acknowledged() > windowEnd
                && faults.stream()
                        .anyMatch(fault -> fault.kind() != Fault.Kind.OTHER && fault.overlaps(cutOffSince, windowEnd));
    }

    /** What was leased at the time is unknown, so this holds only where the day is nowhere near its budget. */
    private boolean plainlyHadFreeMoney(WinLine line, CampaignDay day) {
        Spend spend = spends.get(day);
        Account account = accounts.get(day);
        return spend != null
                && account != null
                && !rebudgeted.contains(spend.campaign())
                && line.cost() + spend.charged() + spend.held() + account.bidMoney
                        < Math.min(spend.budget(), account.totalBudget) / 100;
    }
}
