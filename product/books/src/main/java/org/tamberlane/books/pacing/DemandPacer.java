package org.tamberlane.books.pacing;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.LedgerAccount;
import org.tamberlane.books.state.Preloader;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.LargeWant;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.table.RowSet;

/**
 * Meets a want at once when the campaign could do the same for every broker. Otherwise the campaign is short, and a few
 * times a second its room is divided among the brokers by what they want, urgent wants first. When the budget itself
 * can't meet an urgent want, it marks the campaign scarce, which brings idle money back.
 */
public final class DemandPacer implements Pacer {
    private static final long DIVIDE_MILLIS = 250;

    /** Pacing lets money out in lumps of 1.5 s, and a campaign leads its plan by more. */
    private static final long HELD_BACK_MILLIS = 600;

    /** A want is watched from its arrival, until well after it should be in the books. */
    private static final long WATCH_MILLIS = 2_000;

    /** A sweep of this length finds any that took longer still. */
    private static final long SWEEP_MILLIS = 10_000;

    /** A campaign stays scarce this long after its last shortage, unless a page for every holder comes free. */
    private static final long SCARCE_MILLIS = 10_000;

    private static final int LUMP_BIDS = 8;

    /** The exchanges' delays are noted in the books this often. */
    private static final long NOTE_MILLIS = 30_000;

    /** Renewals wait meanwhile, and a new leader finds every short campaign at once. */
    private static final int MOST_DIVISIONS_PER_REVIEW = 4_000;

    /** When a campaign needs another turn. */
    private enum Need {
        SOON,
        /** Only its pacing, or a wrong date, holds it back. */
        LATER,
        /** When its books change, its groups have more for it, or its scarcity ends. */
        ON_CHANGE,
        /** It is scarce, with an urgent want and not one bid free. No turn can find otherwise until it changes. */
        MONEY
    }

    /** What is remembered of a campaign that has had a want. */
    private static final class Note {
        static final long NO_MEMBER = -1;

        Need need = Need.SOON;
        int changeCount;
        long notBeforeMillis;
        long watchedUntilMillis;
        long lastShortageMillis;
        long restsUntilMillis;

        /** What a group's member could be granted at its last turn. That can rise with no change of its own books. */
        long grantableNanoUsd = NO_MEMBER;

        /** Whether nothing has happened that a turn could find. */
        boolean rests(CampaignBook book, long now) {
            return book.changeCount() == changeCount
                    && (need == Need.MONEY || (need == Need.ON_CHANGE && now < restsUntilMillis))
                    && (grantableNanoUsd == NO_MEMBER || book.budget().grantableNanoUsd() <= grantableNanoUsd);
        }
    }

    /**
     * A campaign's urgent wants, or its others.
     *
     * @param wanting all its accounts that have a want of either kind
     * @param allowedLong the part of those in long billing windows that may be met
     */
    private record Wants(List<LedgerAccount> wanting, boolean urgent, long prompt, long longer, long allowedLong) {
        static Wants of(CampaignBook book, List<LedgerAccount> wanting, boolean urgent, LongSupplier longRoomNanoUsd) {
            long prompt = 0;
            long longer = 0;
            for (LedgerAccount account : wanting) {
                prompt += unmetNanoUsd(account, urgent, false);
                longer += unmetNanoUsd(account, urgent, true);
            }
            long room = longer == 0 ? 0 : longRoomNanoUsd.getAsLong();
            return new Wants(
                    wanting,
                    urgent,
                    prompt,
                    longer,
                    longer <= room
                            ? longer
                            : room - room % Math.max(1, book.terms().bidNanoUsd()));
        }

        long nanoUsd() {
            return prompt + allowedLong;
        }
    }

    private final FleetSize fleet = new FleetSize();
    private final Throttles throttles;
    private final GroupMoney groups = new GroupMoney();
    private final StandingBids standingBids;
    private final LongHolds longHolds;
    private final PriceSteering prices;
    private final WinEstimator estimator;
    private final List<Note> notes = new ArrayList<>();

    /** The campaigns that are wanted or scarce, or soon may be. Each has a turn every {@link #DIVIDE_MILLIS}. */
    private final RowSet watched = new RowSet();

    private final Long2ObjectOpenHashMap<Long2ObjectLinkedOpenHashMap<Allotment>> sharesByLease =
            new Long2ObjectOpenHashMap<>();
    private final SplittableRandom random = new SplittableRandom(0);
    private final Preloader preloader = new Preloader();
    private final int[] preloaded = new int[Preloader.MOST];
    private long reviewedMillis;
    private int turn;

    /** In campaigns, times {@link #DIVIDE_MILLIS}. */
    private long turnsDue;

    private int swept;
    private boolean firstReview = true;
    private int liveLeases = 1;

    public DemandPacer(WinEstimator estimator) {
        throttles = new Throttles(fleet, estimator);
        longHolds = new LongHolds(estimator);
        prices = new PriceSteering(throttles);
        this.estimator = estimator;
        standingBids = new StandingBids(fleet, throttles, groups);
    }

    @Override
    public List<Allotment> propose(ShardState state, BrokerLease lease, Renewal renewal) {
        fleet.hear(lease, renewal);
        var shares = sharesByLease.remove(lease.id());
        List<Allotment> allotments = shares == null ? new ArrayList<>() : new ArrayList<>(shares.values());
        List<Report> reports = renewal.reports();
        for (int from = 0; from < reports.size(); from += Preloader.MOST) {
            List<Report> some = reports.subList(from, Math.min(from + Preloader.MOST, reports.size()));
            preloader.loadReported(state, lease, some);
            meet(state, lease, some, allotments);
        }
        return allotments;
    }

    private void meet(ShardState state, BrokerLease lease, List<Report> reports, List<Allotment> allotments) {
        for (Report report : reports) {
            CampaignBook book = state.campaign(report.campaign());
            LedgerAccount account = lease.account(report.campaign(), report.generation());
            if (book != null && report.usedNanoUsd() != (account == null ? 0 : account.usedNanoUsd())) {
                throttles.hearDelay(book.number(), report.delaySeconds());
            }
            long unmet = report.wantedNanoUsd() - (account == null ? 0 : account.grantedNanoUsd());
            boolean isMet = unmet <= 0 && report.large().isNone();
            if (isMet || book == null || !book.listing().isCurrent(report.generation())) {
                continue;
            }
            Note note = watch(book, state.timeline().ledgerMillis());
            if (unmet <= 0 || (note.need == Need.LATER && account != null && book.changeCount() == note.changeCount)) {
                continue;
            }
            long roomNanoUsd = Math.min(
                    book.budget().grantableNanoUsd(), limit(book, state).roomNanoUsd());
            long part = (Windows.isLong(report.generation())
                            ? Math.min(roomNanoUsd, longHolds.roomNanoUsd(book, state.timeline()))
                            : roomNanoUsd)
                    / liveLeases;
            if (unmet <= part) {
                allotments.add(allotment(book, report.generation(), report.wantedNanoUsd(), roomNanoUsd));
            } else if (account == null) {
                // A broker that has nothing to bid with gets its part without waiting for the division.
                allotments.add(allotment(
                        book,
                        report.generation(),
                        part - part % Math.max(1, book.terms().bidNanoUsd()),
                        roomNanoUsd));
            }
        }
    }

    @Override
    public int bidders() {
        return fleet.lastKnownBidders();
    }

    @Override
    public List<Command> review(ShardState state) {
        long now = state.timeline().ledgerMillis();
        liveLeases = (int) Math.max(
                1, state.leases().stream().filter(lease -> !lease.hasEnded()).count());
        long millis = firstReview ? SWEEP_MILLIS : Math.min(now - reviewedMillis, SWEEP_MILLIS);
        firstReview = false;
        List<Command> marks = new ArrayList<>();
        if (now / 1_000 != reviewedMillis / 1_000) {
            throttles.forgetSchedules();
            sharesByLease.keySet().removeIf((long id) -> state.lease(id) == null);
        }
        if (now / NOTE_MILLIS != reviewedMillis / NOTE_MILLIS) {
            estimator.noteDelays(marks);
        }
        reviewedMillis = now;
        sweep(state.campaigns(), millis, now);

        fleet.recount(state);
        groups.review(state, millis, this::reconsider, book -> callBackIdleMoney(book, state, marks));
        standingBids.review(state, marks);
        prices.review(state, marks);
        takeTurns(state, Math.min(millis, DIVIDE_MILLIS), marks);
        throttles.drainTo(marks);
        return marks;
    }

    /** Its group's money has changed, which its own books don't show. */
    private void reconsider(CampaignBook book) {
        standingBids.makeDue(book);
        if (watched.contains(book.number()) && notes.get(book.number()).need != Need.LATER) {
            notes.get(book.number()).need = Need.SOON;
        }
    }

    private void callBackIdleMoney(CampaignBook book, ShardState state, List<Command> marks) {
        long now = state.timeline().ledgerMillis();
        watch(book, now).lastShortageMillis = now;
        if (!book.listing().scarce() && marks.size() < MOST_DIVISIONS_PER_REVIEW) {
            standingBids.delayRise(book, state.timeline());
            marks.add(new PacerCommand.MarkScarce(book.number(), book.listing().generation(), true));
        }
    }

    /** What its pacing allows the campaign now. */
    private Throttle.Limit limit(CampaignBook book, ShardState state) {
        Throttle.Limit limit = throttles.forGrant(book, state.timeline());
        standingBids.check(book, limit, state.timeline());
        return limit;
    }

    private void sweep(List<CampaignBook> books, long millis, long now) {
        for (long left = Math.ceilDiv(millis * books.size(), SWEEP_MILLIS); left > 0; left--) {
            swept = (swept + 1) % books.size();
            if (!watched.contains(swept)) {
                CampaignBook book = books.get(swept);
                if (book.isWanted() || book.listing().scarce()) {
                    watch(book, now);
                }
            }
        }
    }

    private Note watch(CampaignBook book, long now) {
        while (notes.size() <= book.number()) {
            notes.add(new Note());
        }
        Note note = notes.get(book.number());
        if (!watched.contains(book.number())) {
            watched.add(book.number());
            note.need = Need.SOON;
            note.notBeforeMillis = now + DIVIDE_MILLIS / 2;
        }
        note.watchedUntilMillis = now + WATCH_MILLIS;
        return note;
    }

    /** Goes on through the campaigns' numbers, by the share of them that is due after so long. */
    private void takeTurns(ShardState state, long millis, List<Command> marks) {
        List<CampaignBook> books = state.campaigns();
        turnsDue += millis * books.size();
        int divisions = 0;
        int preloadedEnd = 0;
        while (turnsDue >= DIVIDE_MILLIS && divisions < MOST_DIVISIONS_PER_REVIEW) {
            int end = (int) Math.min(books.size(), turn + turnsDue / DIVIDE_MILLIS);
            int next = watched.next(turn);
            boolean isDue = next != RowSet.NONE && next < end;
            if (isDue && next >= preloadedEnd) {
                preloadedEnd = preloadTurns(state, next, end);
            }
            if (isDue && takeTurn(next, state, marks)) {
                divisions++;
            }
            end = isDue ? next + 1 : end;
            turnsDue -= (end - turn) * DIVIDE_MILLIS;
            turn = end % books.size();
            preloadedEnd = turn == 0 ? 0 : preloadedEnd;
        }
        turnsDue %= DIVIDE_MILLIS;
    }

    /** Reads ahead for the next turns in a range of numbers, and returns how far. */
    private int preloadTurns(ShardState state, int from, int end) {
        long now = state.timeline().ledgerMillis();
        int count = 0;
        int next = from;
        for (; next != RowSet.NONE && next < end && count < preloaded.length; next = watched.next(next + 1)) {
            preloaded[count] = next;
            count += now < notes.get(next).notBeforeMillis ? 0 : 1;
        }
        preloader.loadChangeCounts(state, preloaded, count);
        List<CampaignBook> books = state.campaigns();
        int awake = 0;
        for (int i = 0; i < count; i++) {
            int number = preloaded[i];
            preloaded[awake] = number;
            awake += notes.get(number).rests(books.get(number), now) ? 0 : 1;
        }
        preloader.loadWithAccounts(state, preloaded, awake);
        return next == RowSet.NONE ? end : Math.min(next, end);
    }

    /** Says whether the campaign needed a division. */
    private boolean takeTurn(int number, ShardState state, List<Command> marks) {
        long now = state.timeline().ledgerMillis();
        Note note = notes.get(number);
        if (now < note.notBeforeMillis) {
            return false;
        }
        CampaignBook book = state.campaigns().get(number);
        if (note.rests(book, now)) {
            return false;
        }
        if (!book.listing().open() || !(book.isWanted() || book.listing().scarce())) {
            note.need = Need.SOON;
            watched.set(book.number(), now < note.watchedUntilMillis);
            return false;
        }
        if (note.need == Need.MONEY) {
            note.lastShortageMillis = now;
        }
        note.need = divide(book, note, state, marks);
        note.changeCount = book.changeCount();
        note.grantableNanoUsd =
                book.groups().isEmpty() ? Note.NO_MEMBER : book.budget().grantableNanoUsd();
        note.notBeforeMillis = note.need == Need.LATER ? now + HELD_BACK_MILLIS : now;
        note.restsUntilMillis = book.listing().scarce() ? note.lastShortageMillis + SCARCE_MILLIS : Long.MAX_VALUE;
        return true;
    }

    private Need divide(CampaignBook book, Note note, ShardState state, List<Command> marks) {
        Throttle.Limit limit = limit(book, state);
        long free = book.budget().grantableNanoUsd();
        long room = Math.min(free, limit.roomNanoUsd());
        long largeRoom = Math.min(free, limit.largeRoomNanoUsd());
        long large = book.leastLargeWantNanoUsd();
        long bid = book.terms().bidNanoUsd();
        boolean scarce = book.listing().scarce();
        boolean hasPlenty = free / Math.max(1, bid) > Standing.PAGE * fleet.holders();
        if (room == 0 && hasPlenty && !scarce && (large == 0 || (large > largeRoom && large <= free))) {
            // Only its pacing holds it back, and has nothing to let out yet.
            return Need.LATER;
        }
        LongSupplier longRoom = () -> longHolds.roomNanoUsd(book, state.timeline());
        List<LedgerAccount> wanting = book.wantingAccounts();
        Wants urgentWants = Wants.of(book, wanting, true, longRoom);
        Wants otherWants = Wants.of(book, wanting, false, () -> longRoom.getAsLong() - urgentWants.allowedLong);
        long urgent = urgentWants.nanoUsd();
        long standing = otherWants.nanoUsd();
        long needed = urgent > 0 && room >= bid ? bid : large <= largeRoom ? large : 0;
        if (needed > book.sharedDays().freeYesterdayNanoUsd()) {
            // Only yesterday's budget is in the way, and a new generation is free of it.
            marks.add(new PacerCommand.Recall(book.number(), book.listing().generation()));
            return Need.SOON;
        }
        share(book, urgentWants, room, room);
        long forLarge =
                large == 0 ? 0 : shareWhole(book, largeRoom - Math.min(urgent, room), longRoom.getAsLong(), largeRoom);
        share(book, otherWants, room - urgent - forLarge, room);

        long now = state.timeline().ledgerMillis();
        boolean budgetIsTheLimit = !hasPlenty || room >= free;
        // A large bid that all the unbid money could not pay for is no reason to call any back.
        boolean isScattered = large > free && large <= free + book.leasedNanoUsd();
        // What has been gathered for one is no plenty, or standing bids would take from it again.
        boolean isEased = (free - large) / Math.max(1, bid) > Standing.PAGE * fleet.holders()
                && groups.freeBids(book) > Standing.PAGE * (double) fleet.holders();
        if (isScattered || (urgent > free && (scarce || book.leasedNanoUsd() >= bid) && budgetIsTheLimit)) {
            note.lastShortageMillis = now;
            scarce = true;
        } else if (isEased || now - note.lastShortageMillis >= SCARCE_MILLIS) {
            scarce = false;
        }
        if (scarce != book.listing().scarce()) {
            standingBids.delayRise(book, state.timeline());
            marks.add(new PacerCommand.MarkScarce(book.number(), book.listing().generation(), scarce));
            return Need.SOON;
        }
        if (book.budget().isLimitedByOtherDates()) {
            // Time can end that, with no change of its books.
            return Need.LATER;
        }
        if (scarce && urgent > free && free < bid) {
            return Need.MONEY;
        }
        // A spent budget gains nothing from more turns.
        if ((urgent + standing > 0 && free >= bid) || (large > 0 && large <= free)) {
            return Need.SOON;
        }
        // Time alone can make room in long windows.
        return urgentWants.longer + otherWants.longer > 0 && free >= bid ? Need.LATER : Need.ON_CHANGE;
    }

    /** Divides an amount between the win window and the longer ones, in proportion. */
    private void share(CampaignBook book, Wants wants, long amountNanoUsd, long roomNanoUsd) {
        long forLong = wants.allowedLong;
        if (forLong > 0 && amountNanoUsd < wants.nanoUsd()) {
            long bid = Math.max(1, book.terms().bidNanoUsd());
            long bids = Math.max(0, amountNanoUsd) / bid;
            forLong = Math.min(
                    forLong,
                    bid * (long) ((double) bids * (double) forLong / (double) wants.nanoUsd() + random.nextDouble()));
        }
        share(book, wants, false, amountNanoUsd - forLong, roomNanoUsd);
        share(book, wants, true, forLong, roomNanoUsd);
    }

    /**
     * Divides an amount among one kind of want, in proportion and in lumps of whole bids. The
     * rounding starts at a random point, so that single lumps too go to each broker in proportion.
     */
    private void share(CampaignBook book, Wants wants, boolean isLong, long amountNanoUsd, long roomNanoUsd) {
        long wantedNanoUsd = isLong ? wants.longer : wants.prompt;
        long bid = Math.max(1, book.terms().bidNanoUsd());
        if (wantedNanoUsd == 0 || amountNanoUsd < Math.min(bid, wantedNanoUsd)) {
            return;
        }
        long lump = Math.clamp(amountNanoUsd / bid, 1, LUMP_BIDS) * bid;
        long lumps = amountNanoUsd / lump;
        double position = random.nextDouble();
        for (LedgerAccount account : wants.wanting) {
            long more = unmetNanoUsd(account, wants.urgent, isLong);
            if (amountNanoUsd < wantedNanoUsd) {
                double next = position + (double) lumps * (double) more / (double) wantedNanoUsd;
                more = Math.min(more, ((long) next - (long) position) * lump);
                position = next;
            }
            if (more > 0) {
                allot(account, more, roomNanoUsd);
            }
        }
    }

    /** Gives each large want at least its least amount or nothing, from a random one on. Returns how much that took. */
    private long shareWhole(CampaignBook book, long amountNanoUsd, long longRoomNanoUsd, long roomNanoUsd) {
        List<LedgerAccount> accounts = book.accounts();
        Collections.rotate(accounts, random.nextInt(accounts.size()));
        long left = amountNanoUsd;
        for (LedgerAccount account : accounts) {
            LargeWant want = account.unmetLargeWant();
            long most = account.window() == Windows.ORDINARY
                    ? left
                    : Math.min(left, longRoomNanoUsd - (amountNanoUsd - left));
            if (!want.isNone() && want.leastNanoUsd() <= most) {
                long more = Math.clamp(most / liveLeases, want.leastNanoUsd(), want.mostNanoUsd());
                allot(account, more, roomNanoUsd);
                left -= more;
            }
        }
        return amountNanoUsd - left;
    }

    /** A share waits for its lease's next renewal. A smaller one must not replace that of a large want meanwhile. */
    private void allot(LedgerAccount account, long moreNanoUsd, long roomNanoUsd) {
        Allotment share =
                allotment(account.book(), account.generation(), account.grantedNanoUsd() + moreNanoUsd, roomNanoUsd);
        var shares = sharesByLease.computeIfAbsent(account.lease().id(), id -> new Long2ObjectLinkedOpenHashMap<>());
        long key = (long) account.window() << Integer.SIZE | share.campaign();
        Allotment other = shares.get(key);
        if (other == null || account.unmetLargeWant().isNone() || share.grantedNanoUsd() - other.grantedNanoUsd() > 0) {
            shares.put(key, share);
        }
    }

    /** Capped at the budget, and so that the sum over a campaign's accounts can't overflow. */
    private static long unmetNanoUsd(LedgerAccount account, boolean urgent, boolean isLong) {
        if (account.isUrgent() != urgent || Windows.isLong(account.generation()) != isLong) {
            return 0;
        }
        long most = Math.min(
                account.day().budgetNanoUsd(), Long.MAX_VALUE / account.book().accountCount());
        return Math.min(account.unmetNanoUsd(), most);
    }

    private static Allotment allotment(CampaignBook book, int generation, long grantedNanoUsd, long roomNanoUsd) {
        return new Allotment(
                book.number(), generation, grantedNanoUsd, book.today().committedNanoUsd() + roomNanoUsd);
    }
}
