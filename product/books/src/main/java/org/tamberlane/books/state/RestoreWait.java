package org.tamberlane.books.state;

import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.released.LimitsBeforeCut;
import org.tamberlane.books.released.OwedWins;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Stands for the bids that were open at a restore, from {@link Format#RESTORE_WAITS} on. The backup lacks the later ones,
 * and any of its campaigns' money may be in them. So none is granted until their window has passed, and until then
 * their wins are paid from it as timely.
 *
 * <p>No wall clock tells how old those bids are. Ledger time goes on from the backup's, as after an outage, so their
 * stamps may lie far ahead of it. Their window and their horizon count from the restore.
 */
final class RestoreWait {
    /** The order is part of the format. */
    private enum Stage {
        NO_RESTORE,
        /** For every campaign of the backup. */
        WINDOW,
        /** For the campaigns whose wins still wait at a bidder. */
        CLAIMS,
        OVER
    }

    private final Timeline timeline;
    private Stage stage = Stage.NO_RESTORE;
    private int campaigns;
    private long firstLease;

    /** Bids of older stamps had lapsed by the backup. */
    private long openFromMillis;

    /** The newest stamp that the backup's own permits had. */
    private long lastStampMillis;

    private long startMillis;

    /** The ledger time of the oldest such restore, which only 0.2.0-beta.2 reads. */
    private long firstStartMillis = Long.MAX_VALUE;

    /** The longest that the backup or the fleet file since has had, as the lost books may have had either. */
    private long windowMillis;

    /** The campaigns that still wait after the window. */
    private BitSet claimed = new BitSet();

    /** The campaigns that may have bids in a long billing window, by that window. They wait for it too. */
    private final NavigableMap<Integer, BitSet> waitingByWindow = new TreeMap<>();
    /** Whether a restore has had a nonce. Until then no win is {@link #owed}, and no refusal counts ahead of its stamp. */
    private boolean hadNonce;

    /** False after a restore at format 6, which went by the next two fields in place of an operator's statement. */
    private boolean awaitsStatements;

    /** False after a restore from before {@link Format#LOST_MOVES}. */
    private boolean joinsDates;

    private long changes;

    final OwedWins owed = new OwedWins();
    private final LimitsBeforeCut limitsBeforeCut = new LimitsBeforeCut();

    RestoreWait(Timeline timeline) {
        this.timeline = timeline;
    }

    /** @param firstNewLease that of the new epoch */
    void begin(List<CampaignBook> books, long firstNewLease, EpochCommand.Restore restore) {
        awaitsStatements = timeline.format() >= Format.RESTORE_WRITE_OFFS;
        hadNonce |= restore.nonce() != EpochCommand.Restore.NO_NONCE || awaitsStatements;
        joinsDates = restore.joinsDates() && timeline.format() >= Format.LOST_MOVES;
        if (!isOn()) {
            openFromMillis = timeline.firstOpenPeriod() * Timeline.PERIOD_MILLIS;
            windowMillis = 0;
        }
        changes++;
        stage = Stage.WINDOW;
        campaigns = books.size();
        books.stream().filter(RestoreWait::holdsMoreThanItsBudget).forEach(this::noteLimits);
        firstLease = firstNewLease;
        startMillis = timeline.ledgerMillis();
        firstStartMillis = Math.min(firstStartMillis, startMillis);
        lastStampMillis = timeline.bidStampMillis();
        books.forEach(this::awaitLongBids);
        windowMillis = Math.max(windowMillis, timeline.settings().winWindowMillis());
    }

    private void awaitLongBids(CampaignBook book) {
        for (LedgerAccount account : book.accounts()) {
            if (account.window() != Windows.ORDINARY) {
                await(book, account.window());
            }
        }
    }

    /** A notice of a lost bid in a long window shows that its campaign may have more, which the backup need not know. */
    void learnWindowOf(NoticeFields bid, CampaignTable table) {
        int window = Windows.of(bid.generation());
        if (window == Windows.ORDINARY || !awaitsStatements || !hasReleased(bid) || hasPassed(window)) {
            return;
        }
        if (timeline.format() < Format.NOTED_WINDOWS) {
            return;
        }
        BitSet waiting = waitingByWindow.get(window);
        CampaignBook book = bid.campaign() < campaigns ? table.get(bid.campaign()) : null;
        if (book != null && (waiting == null || !waiting.get(book.number()))) {
            boolean mayHaveMoney = !holdsBack(book.number());
            book.beforeChange();
            await(book, window);
            if (mayHaveMoney) {
                table.recall(new PacerCommand.Recall(book.number(), book.listing.generation()));
            }
        }
    }

    private boolean hasPassed(int window) {
        return !timeline.isOpen(
                Windows.generation(window, 0), Timeline.periodOf(lastStampMillis + Windows.leadMillis(window)));
    }

    private void await(CampaignBook book, int window) {
        changes++;
        waitingByWindow.computeIfAbsent(window, _ -> new BitSet()).set(book.number());
        for (Day day : book.recentDays()) {
            if (!day.isFinal(timeline.oldestStampMillis())) {
                day.awaitLongStamp(lastLongStampMillis(book.number()));
            }
        }
    }

    /** Stands for the stamps of the long bids that a campaign waits for, or is zero. */
    long lastLongStampMillis(int campaign) {
        long stampMillis = 0;
        for (var waiting : waitingByWindow.entrySet()) {
            stampMillis = waiting.getValue().get(campaign)
                    ? lastStampMillis + Windows.leadMillis(waiting.getKey())
                    : stampMillis;
        }
        return stampMillis;
    }

    /** Follows each step of ledger time. */
    void review(Claimants claimants) {
        if (!isOn()) {
            return;
        }
        List<Object> before = whoWaits();
        release(claimants);
        changes += before.equals(whoWaits()) ? 0 : 1;
    }

    /** Rises whenever {@link #holdsBack} may answer otherwise. Replicas need not agree on it. */
    long changes() {
        return changes;
    }

    /** A review replaces the claimed campaigns, and only ever shrinks the other sets. */
    private List<Object> whoWaits() {
        return List.of(
                stage,
                claimed,
                waitingByWindow.values().stream().mapToInt(BitSet::cardinality).sum());
    }

    private void release(Claimants claimants) {
        waitingByWindow.forEach((window, waiting) -> {
            if (hasPassed(window)) {
                waiting.and(claimants.campaignsClaimedBefore(firstLease, campaigns));
            }
        });
        waitingByWindow.values().removeIf(BitSet::isEmpty);
        if (stage == Stage.WINDOW) {
            windowMillis = Math.max(windowMillis, timeline.settings().winWindowMillis());
            if (timeline.ledgerMillis() - startMillis >= windowMillis + Timeline.GRACE_MILLIS
                    && timeline.firstOpenPeriod() > Timeline.periodOf(lastStampMillis)) {
                stage = Stage.CLAIMS;
            }
        }
        if (stage == Stage.CLAIMS) {
            claimed = claimants.campaignsClaimedBefore(firstLease, campaigns);
            if (claimed.isEmpty()) {
                stage = Stage.OVER;
                limitsBeforeCut.clear();
            }
        }
    }

    boolean isOn() {
        return stage == Stage.WINDOW || stage == Stage.CLAIMS || !waitingByWindow.isEmpty();
    }

    boolean holdsBack(int campaign) {
        return stage == Stage.WINDOW
                ? campaign < campaigns
                : claimed.get(campaign) || (!waitingByWindow.isEmpty() && lastLongStampMillis(campaign) > 0);
    }

    /** Whether a bid that a restore lost may still bring this campaign a win. */
    boolean mayBringWins(CampaignBook book) {
        long stampMillis =
                book.recentDays().stream().mapToLong(Day::lastLongStampMillis).reduce(lastStampMillis, Math::max);
        return book.number() < campaigns && (holdsBack(book.number()) || stampMillis >= timeline.oldestStampMillis());
    }

    /** Whether a restore has let go of all that was held or kept for this bid. */
    boolean hasReleased(NoticeFields bid) {
        return stage != Stage.NO_RESTORE && bid.epoch() != timeline.epochs.tag();
    }

    /** Whether this bid may have been open at the restore, and its campaign's money is waiting for it. */
    boolean awaits(NoticeFields bid) {
        return hasReleased(bid) && bid.stampMillis() >= openFromMillis && holdsBack(bid.campaign());
    }

    /** Whether this bid may have been open at a restore, under budgets and a window that only an operator can know. */
    boolean mayHaveLostBudgetOf(NoticeFields bid) {
        return awaitsStatements && hasReleased(bid) && bid.stampMillis() >= openFromMillis;
    }

    /** Whether there has been a restore since {@link Format#LOST_MOVES}. */
    boolean joinsDates() {
        return joinsDates;
    }

    /** Whether this bid was lost, and its campaign has had money again since, perhaps under an earlier date than the bid's. */
    boolean mayShareRealDay(NoticeFields bid) {
        return joinsDates && hasReleased(bid) && !holdsBack(bid.campaign());
    }

    /** Whether a refusal of this bid's win counts against its budgets, though its stamp may not have passed the horizon. */
    boolean countsRefusalOf(NoticeFields bid) {
        return hadNonce && hasReleased(bid);
    }

    /**
     * No version that is given from now on is lower, so none names two states of a campaign. It rises by 16 a second
     * between restores, and has few enough digits for a spreadsheet to keep.
     */
    long leastVersion() {
        return stage == Stage.NO_RESTORE ? 1 : Math.max(CampaignChange.LEAST_RESTORED_VERSION, firstLease / 4);
    }

    /** Whether a horizon has passed since the restore that lost this bid, though its stamp may still lie ahead. */
    boolean isPastHorizon(NoticeFields bid) {
        return hasReleased(bid)
                && Windows.stampMillis(bid.generation(), lastStampMillis) < timeline.oldestStampMillis();
    }

    /** The horizon may not pass this stamp. */
    long horizonLimitMillis() {
        if (horizonStandsStillAt(timeline.ledgerMillis())) {
            return timeline.oldestStampMillis();
        }
        return stage == Stage.WINDOW ? openFromMillis : Long.MAX_VALUE;
    }

    /** The ledger time up to which a bid has aged, if its notice came at this one. */
    long agedUntilMillis(NoticeFields bid, long millis) {
        return hasReleased(bid) && horizonStandsStillAt(millis) ? Math.min(millis, startMillis) : millis;
    }

    /** Any win that the backup would have taken may be lost, and has a whole horizon in which to come again. */
    private boolean horizonStandsStillAt(long millis) {
        return stage != Stage.NO_RESTORE
                && timeline.revision >= Format.RENEWED_HORIZON_REVISION
                && millis - startMillis < timeline.settings().horizonMillis();
    }

    void write(WireWriter out) {
        out.choice(stage).number(campaigns).number(firstLease).number(openFromMillis);
        out.number(lastStampMillis).number(startMillis).number(windowMillis).bytes(claimed.toByteArray());
        limitsBeforeCut.write(out.number(firstStartMillis));
        // A build of format 7 takes any further field to mean that there was a nonce.
        boolean writesAll = timeline.format() >= Format.LOST_MOVES;
        if (writesAll || hadNonce) {
            owed.write(out);
        }
        if (writesAll || awaitsStatements) {
            out.flag(awaitsStatements)
                    .list(
                            waitingByWindow.entrySet(),
                            (item, each) -> item.number(each.getKey())
                                    .bytes(each.getValue().toByteArray()));
        }
        if (writesAll) {
            out.flag(joinsDates).flag(hadNonce);
        }
    }

    void read(WireReader in) {
        stage = in.choice(Stage.values());
        campaigns = in.index();
        firstLease = in.amount();
        openFromMillis = in.amount();
        lastStampMillis = in.amount();
        startMillis = in.amount();
        windowMillis = in.amount();
        claimed = BitSet.valueOf(in.bytes());
        firstStartMillis = in.amount();
        limitsBeforeCut.read(in);
        hadNonce = in.more();
        if (hadNonce) {
            owed.read(in);
        }
        awaitsStatements = in.more() && in.flag();
        for (int left = in.more() ? in.index() : 0; left > 0; left--) {
            waitingByWindow.put(in.index(), BitSet.valueOf(in.bytes()));
        }
        joinsDates = in.more() && in.flag();
        hadNonce = in.more() ? in.flag() : hadNonce;
    }

    // The rest acts only after a restore at format 6.

    /** Must follow the write-off of a win for want of money. */
    void noteUnpaid(NoticeFields notice) {
        if (!awaitsStatements && hadNonce && awaits(notice)) {
            owed.add(notice, timeline.settings().shards());
        }
    }

    /** Must come before an edit of the campaign, since a cut can't recall the open bids. */
    void noteLimits(CampaignBook book) {
        if (!awaitsStatements && holdsBack(book.number())) {
            long daily = book.recentDays().stream()
                    .filter(day -> day.heldNanoUsd() > 0)
                    .mapToLong(Day::committedNanoUsd)
                    .reduce(book.terms.dailyNanoUsd(), Math::max);
            long total = Math.max(book.terms.totalNanoUsd(), book.budget.lifetimeCommittedNanoUsd());
            limitsBeforeCut.note(book.number(), daily, total);
        }
    }

    /**
     * Whether an awaited bid may be charged this much more, though a cut has left too little in the budgets. One that is
     * newer than the backup may not, as the cut may be one that the restore lost, and older than the bid.
     */
    boolean fitsBeforeCut(NoticeFields bid, CampaignBook book, Day day, long nanoUsd) {
        LimitsBeforeCut.Limits limits = limitsBeforeCut.of(book.number());
        return limits != null
                && !awaitsStatements
                && awaits(bid)
                && bid.stampMillis() <= lastStampMillis
                && nanoUsd <= Math.max(limits.dailyNanoUsd(), day.budgetNanoUsd()) - day.committedNanoUsd()
                && nanoUsd
                        <= Math.max(limits.totalNanoUsd(), book.terms.totalNanoUsd())
                                - book.budget.lifetimeCommittedNanoUsd();
    }

    private static boolean holdsMoreThanItsBudget(CampaignBook book) {
        return book.budget.lifetimeCommittedNanoUsd() > book.terms.totalNanoUsd()
                || book.recentDays().stream().anyMatch(day -> day.committedNanoUsd() > day.budgetNanoUsd());
    }
}
