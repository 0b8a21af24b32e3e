package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigInteger;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.history.CampaignRecords;
import org.tamberlane.books.history.FinalDay;
import org.tamberlane.books.history.History;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.LargeWant;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Parts;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** One campaign's settings, days and accounts. */
public final class CampaignBook extends Page {
    /** The largest budget. Lifetime charges above three of these are carried out of the sum that budgets are held to. */
    private static final long CARRY_NANO_USD = 1_000_000_000_000_000_000L;

    private final Timeline timeline;

    private final Zones zones;

    final Days days;
    private final Accounts table;
    final Sums sums;
    final String id;

    /** Of its {@link Sums}. */
    final int row;

    /** The rows of its unsettled accounts. */
    final IntArrayList accounts = new IntArrayList();

    final CampaignRecords records = new CampaignRecords();
    private final LastSet lastSet;
    CampaignTerms terms;
    Definition definition;
    Listing listing;
    long refusedNotices;

    /** The wall time that its listing was last brought up to. */
    long listedWallMillis;

    /** The zone in which today began, if the campaign has left it since. */
    @Nullable
    String leftZoneName;

    /** Only recalled money can be bid on this epoch day, which is over. Zero for none. */
    int recalledDay;

    private long lifetimeCarries;

    private final WinTimes winTimes = new WinTimes();

    final Forfeits ofDeadBidders = new Forfeits();
    final Forfeits ofDeadBrokers = new Forfeits();

    /** Of the days that have moved to the history since write-offs began to count. */
    private long finalLateWriteOffsNanoUsd;

    final UnspentBudgets unspent = new UnspentBudgets();

    CampaignBook(
            Timeline timeline,
            Zones zones,
            Accounts table,
            CampaignTerms terms,
            Definition definition,
            Listing listing,
            List<Day> days) {
        this.zones = zones;
        this.terms = terms;
        this.definition = definition;
        this.listing = listing;
        this.timeline = timeline;
        this.lastSet = new LastSet(timeline.ledgerMillis());
        this.id = terms.id();
        this.table = table;
        this.sums = table.sums;
        this.row = sums.add(listing.campaign());
        this.days = new Days(sums, days);
    }

    public int number() {
        return listing.campaign();
    }

    public CampaignTerms terms() {
        return terms;
    }

    public LastSet lastSet() {
        return lastSet;
    }

    public Zone zone() {
        return zones.get(terms.zoneName());
    }

    /** The zone of today's hours. A new one applies when the day ends. */
    public Zone hoursZone() {
        return leftZoneName == null ? zone() : zones.get(leftZoneName);
    }

    /** Whether bidders must judge its hours by a zone that it has left. */
    boolean keepsOldHours() {
        return leftZoneName != null
                && !CampaignCodec.decodeHoursOfWeek(definition.offer()).isEmpty();
    }

    /** The definition as bidders get it. */
    Definition published() {
        return keepsOldHours()
                ? new Definition(
                        definition.sequence(),
                        number(),
                        CampaignCodec.withZone(definition.offer(), hoursZone().name()))
                : definition;
    }

    public Listing listing() {
        return listing;
    }

    /** Decodes the whole campaign. */
    public Campaign campaign() {
        return terms.toCampaign(CampaignCodec.decodeOffer(definition.offer()));
    }

    public PackedCampaign packed() {
        return new PackedCampaign(
                terms.toCampaign(CampaignCodec.decodeOutline(definition.offer())), definition.offer());
    }

    public Day today() {
        return days.today();
    }

    /** Today, and the other days that have not yet moved to the history. */
    public List<Day> recentDays() {
        return days.all();
    }

    public CampaignRecords records() {
        return records;
    }

    /** The unsettled accounts of all generations and leases. */
    public List<LedgerAccount> accounts() {
        List<LedgerAccount> all = new ArrayList<>(accounts.size());
        for (int i = 0; i < accounts.size(); i++) {
            all.add(new LedgerAccount(table, accounts.getInt(i)));
        }
        return all;
    }

    @Override
    public int changeCount() {
        return super.changeCount() + sums.rows.getInt(row, Sums.CHANGES);
    }

    /** Leased to live holders in the current generation, and not known to have been bid. */
    public long leasedNanoUsd() {
        return sums.rows.get(row, Sums.LEASED);
    }

    /** About how much was bid under stamps since a ledger time, and has had no notice. */
    public long unresolvedSinceNanoUsd(long stampMillis) {
        long sum = 0;
        table.load(accounts.elements(), 0, accounts.size());
        for (int i = 0; i < accounts.size(); i++) {
            sum += table.unresolvedSinceNanoUsd(accounts.getInt(i), stampMillis);
        }
        return Math.max(0, sum - ofDeadBidders.sinceNanoUsd(stampMillis, timeline));
    }

    /** About how much of the held money only counts as bid, because its holder died. */
    public long forfeitedNanoUsd() {
        return ofDeadBidders.sinceNanoUsd(0, timeline) + ofDeadBrokers.sinceNanoUsd(0, timeline);
    }

    public WinTimes winTimes() {
        return winTimes;
    }

    void noteWin(long stampMillis, long reservedNanoUsd) {
        winTimes.noteWin(this, stampMillis, reservedNanoUsd, timeline);
    }

    /** Takes a notice whose bid is of another day than its account. */
    void noteResolved(int bidEpochDay, Day ofAccount, long reservedNanoUsd) {
        int countedEpochDay = countedOn(ofAccount).epochDay();
        if (countedEpochDay != bidEpochDay) {
            winTimes.noteCarried(countedEpochDay, reservedNanoUsd);
        }
    }

    /** What today holds for wins whose price may still rise, which is all that it holds outside any account. */
    public long keptNanoUsd() {
        Day today = today();
        long kept = today.heldNanoUsd() - today.sharedNanoUsd;
        for (int i = 0; i < accounts.size(); i++) {
            int account = accounts.getInt(i);
            kept -= table.day(account).equals(today) ? heldNanoUsd(account) : 0;
        }
        return Math.max(0, kept);
    }

    /** Whether a current account wants more than it was granted. */
    public boolean isWanted() {
        return sums.rows.get(row, Sums.WANTING_ACCOUNTS) > 0;
    }

    /** The least that would let a broker meet a large want, or zero if none waits. */
    public long leastLargeWantNanoUsd() {
        LargeWant all = LargeWant.NONE;
        for (int i = 0; i < accounts.size(); i++) {
            LargeWant want = table.unmetLargeWant(accounts.getInt(i));
            all = !want.isNone() && table.isCurrent(accounts.getInt(i)) ? all.and(want) : all;
        }
        return all.leastNanoUsd();
    }

    public BigInteger exactLifetimeChargedNanoUsd() {
        return BigInteger.valueOf(lifetimeCarries)
                .multiply(BigInteger.valueOf(CARRY_NANO_USD))
                .add(BigInteger.valueOf(lifetimeChargedNanoUsd()));
    }

    /** Exact up to twice the largest total budget, and no less than that afterwards. */
    public long lifetimeChargedNanoUsd() {
        return sums.rows.get(row, Sums.LIFETIME_CHARGED);
    }

    public long lifetimeCommittedNanoUsd() {
        return sums.lifetimeCommittedNanoUsd(row);
    }

    public long refusedNotices() {
        return refusedNotices;
    }

    /** What was written off because a win came after its window or after a final loss, where that counts against budgets. */
    public long lateWriteOffsNanoUsd(Day day) {
        return sums.lateWriteOffsNanoUsd(day.row());
    }

    public long lifetimeLateWriteOffsNanoUsd() {
        return sums.rows.get(row, Sums.LIFETIME_LATE_WRITE_OFFS);
    }

    /** Must follow each change of its terms, its listing, its write-offs or the format. */
    void copyToSums() {
        long writeOffs = finalLateWriteOffsNanoUsd;
        for (Day day : days.all()) {
            writeOffs = plusLateWriteOffs(writeOffs, day);
        }
        sums.rows.set(row, Sums.LIFETIME_LATE_WRITE_OFFS, writeOffs);
        sums.rows.set(row, Sums.TOTAL_BUDGET, terms.totalNanoUsd());
        sums.rows.setInt(row, Sums.OPEN, listing.open() ? 1 : 0);
    }

    /** Whether late write-offs leave a budget too little for a bid, even if all held money returns. */
    public boolean isSpentByWriteOffs() {
        long ofDay = today().budgetNanoUsd() - today().chargedNanoUsd() - lateWriteOffsNanoUsd(today());
        long ofTotal = terms.totalNanoUsd() - lifetimeChargedNanoUsd() - lifetimeLateWriteOffsNanoUsd();
        return lifetimeLateWriteOffsNanoUsd() > 0 && Math.min(ofDay, ofTotal) < terms.bidNanoUsd();
    }

    private long plusLateWriteOffs(long nanoUsd, Day day) {
        long ofDay = lateWriteOffsNanoUsd(day) + day.refused().earlierNanoUsd();
        return Math.clamp(nanoUsd + ofDay, 0, Day.MOST_WRITE_OFFS_NANO_USD);
    }

    /** Takes from what a final day left of its budget. Returns false if that is too little, or not known. */
    boolean takeUnspent(int epochDay, long nanoUsd) {
        noteUnspent(day(epochDay));
        return unspent.take(epochDay, nanoUsd);
    }

    void giveBackUnspent(int epochDay, long nanoUsd) {
        noteUnspent(day(epochDay));
        unspent.giveBack(epochDay, nanoUsd);
    }

    /** @param finalDay null if it has moved to the history */
    private void noteUnspent(@Nullable Day finalDay) {
        if (finalDay != null && timeline.format() >= Format.REFUSED_BILLS) {
            unspent.note(
                    finalDay.epochDay(),
                    finalDay.budgetNanoUsd() - finalDay.chargedNanoUsd() - lateWriteOffsNanoUsd(finalDay));
        }
    }

    /** See {@link Sums#freeNanoUsd}. */
    public long freeNanoUsd(Day day) {
        return sums.freeNanoUsd(row, day.row());
    }

    /** What may be granted now: today's free money, as far as the {@link RealDay} has any left. */
    public long grantableNanoUsd() {
        return Math.min(freeNanoUsd(today()), RealDay.leftNanoUsd(this, timeline));
    }

    /** Whether that is less than today's free money. */
    public boolean isLimitedByOtherDates() {
        return RealDay.leftNanoUsd(this, timeline) < freeNanoUsd(today());
    }

    long uncommittedNanoUsd(Day day) {
        return sums.uncommittedNanoUsd(row, day.row());
    }

    @Nullable
    Day day(int epochDay) {
        return days.get(epochDay);
    }

    /** One that is known to be among its recent days. */
    Day openDay(int epochDay) {
        return Objects.requireNonNull(days.get(epochDay));
    }

    /** The day that an account's totals are counted on, for the pacer. Tomorrow's accounts count on today. */
    public Day countedOn(Day ofAccount) {
        return ofAccount.earlier() != null && ofAccount.equals(days.tomorrow()) ? today() : ofAccount;
    }

    /** The most that yesterday lets it grant, which is any amount but for the first seconds of a day. */
    public long freeYesterdayNanoUsd() {
        return freeEarlierNanoUsd(today());
    }

    /** Must go with a recall. The new generation's money can't be bid on the day before, so it needs no room there. */
    void leaveYesterday() {
        Day earlier = today().earlier();
        if (earlier != null && takesBids(earlier)) {
            recalledDay = earlier.epochDay();
        }
    }

    /** What the day before leaves for a grant to an account of this day. Money that can be bid on either needs room in both. */
    long freeEarlierNanoUsd(Day day) {
        Day earlier = day.earlier();
        return earlier != null && takesBids(earlier) ? freeNanoUsd(earlier) : Long.MAX_VALUE;
    }

    /**
     * Changes what an account of this day holds, and the day before's share of it.
     *
     * @param settlesEarlier what it releases was reserved by a bid of the day before, which pays the charge
     */
    void moveShared(Day day, long chargedNanoUsd, long heldNanoUsd, boolean settlesEarlier) {
        Day earlier = Objects.requireNonNull(day.earlier());
        long sharedChange = settlesEarlier || takesBids(earlier) ? heldNanoUsd : 0;
        long chargedEarlier = settlesEarlier ? chargedNanoUsd : 0;
        sums.check(row, earlier.row(), chargedEarlier, Math.max(sharedChange, -earlier.sharedNanoUsd));
        move(day, chargedNanoUsd - chargedEarlier, heldNanoUsd);
        earlier.setShared(Math.clamp(earlier.sharedNanoUsd + sharedChange, 0, day.heldNanoUsd()));
        sums.rows.add(earlier.row(), Sums.CHARGED, chargedEarlier);
        sums.rows.add(row, Sums.LIFETIME_CHARGED, chargedEarlier);
    }

    /** Opens the next day and moves the current accounts to it, leaving their money held today too, if it can. */
    boolean share(Day next) {
        int[] current = accounts.intStream()
                .filter(account -> table.rows.getInt(account, Accounts.GENERATION) == listing.generation())
                .toArray();
        long held = IntStream.of(current).mapToLong(this::heldNanoUsd).sum();
        // After a false date, or a move across the date line, today may be sharing with another day still.
        boolean sharing = days.isShared(today()) && timeline.format() >= Format.DAYS_SHARE_ONCE;
        if (sharing || held > next.budgetNanoUsd() || !days.openTomorrow(next)) {
            return false;
        }
        IntStream.of(current).forEach(account -> table.moveTo(account, next));
        recalledDay = 0;
        next.setHeld(held);
        today().sharedNanoUsd = held;
        return true;
    }

    /** A day lets go of its share once its last bids' period has closed, but for what uncommitted wins claim, and what is still open under an earlier, longer window. */
    void endSharing(Claimants claimants) {
        for (Day day : days.all()) {
            Day earlier = day.earlier();
            long last = earlier == null ? 0 : Timeline.periodOf(earlier.sharedUntilStampMillis);
            if (earlier != null && hasClosedForShares(last)) {
                // Not only what a closing has kept: a bid's money may have been reported under a later stamp.
                long claimed = accountsOf(day)
                        .mapToLong(account -> Math.min(
                                heldNanoUsd(account),
                                Claim.sum(
                                        claimants.claimedNanoUsd(table.id(account)),
                                        table.openUpToNanoUsd(account, last, timeline))))
                        .sum();
                earlier.setShared(Math.min(earlier.sharedNanoUsd, claimed));
                day.setEarlier(earlier.sharedNanoUsd == 0 ? null : earlier);
            }
        }
    }

    private boolean hasClosedForShares(long period) {
        return period < timeline.firstOpenPeriod()
                || (timeline.format() >= Format.OWN_SHARES
                        && period < Timeline.periodOf(timeline.ledgerMillis())
                        && !timeline.isOpen(period));
    }

    /** A day that began to share twice lost count of the first share, which then stayed held. */
    void releaseLostShares() {
        for (Day day : days.all()) {
            long held = day.sharedNanoUsd
                    + accountsOf(day).mapToLong(this::heldNanoUsd).sum();
            if (held < day.heldNanoUsd()) {
                beforeChange();
                day.setHeld(held);
            }
        }
    }

    private boolean takesBids(Day earlier) {
        return timeline.ledgerMillis() <= earlier.sharedUntilStampMillis && earlier.epochDay() != recalledDay;
    }

    void move(Day day, long chargedNanoUsd, long heldNanoUsd) {
        sums.move(row, day.row(), chargedNanoUsd, heldNanoUsd);
    }

    /** Takes back some of what final days were charged. Returns false if they were not charged that much. */
    boolean refundFinal(long nanoUsd) {
        long ofOpenDays = days.all().stream()
                .filter(day -> !day.isFinal(timeline.oldestStampMillis()))
                .mapToLong(Day::chargedNanoUsd)
                .sum();
        if (nanoUsd > 0 && nanoUsd > lifetimeChargedNanoUsd() - ofOpenDays) {
            return false;
        }
        beforeChange();
        sums.rows.add(row, Sums.LIFETIME_CHARGED, -nanoUsd);
        return true;
    }

    /** Moves the days that are final to the history. */
    void pack(History history) {
        while (lifetimeChargedNanoUsd() > 3 * CARRY_NANO_USD && timeline.format() >= Format.RECORDS) {
            sums.rows.add(row, Sums.LIFETIME_CHARGED, -CARRY_NANO_USD);
            lifetimeCarries++;
        }
        days.removeFinal(
                timeline.oldestStampMillis(), day -> accountsOf(day).findAny().isPresent(), (day, next) -> {
                    finalLateWriteOffsNanoUsd = plusLateWriteOffs(finalLateWriteOffsNanoUsd, day);
                    noteUnspent(day);
                    long skipped = ChronoUnit.DAYS.between(day.date(), next.date()) - 1;
                    records.add(
                            history,
                            timeline.format(),
                            number(),
                            new FinalDay(
                                    day.date(), day.budgetNanoUsd(), day.totalsByExchange(), day.refused(), skipped));
                });
    }

    @Override
    protected void write(WireWriter out) {
        out.record(terms, (item, each) -> each.write(item));
        out.record(definition, Parts::writeDefinition).record(listing, Parts::writeListing);
        out.records(days.all(), (item, day) -> day.write(item)).record(records, (item, each) -> each.write(item));
        out.number(lifetimeChargedNanoUsd())
                .number(sums.rows.get(row, Sums.LIFETIME_HELD))
                .number(refusedNotices);
        out.records(accounts, (item, account) -> table.write(account, item));
        out.record(days, (item, all) -> all.writeOrder(item))
                .number(listedWallMillis)
                .number(lifetimeCarries);
        boolean hasMore = leftZoneName != null || recalledDay != 0 || !unspent.isEmpty();
        if (finalLateWriteOffsNanoUsd > 0 || hasMore) {
            out.number(finalLateWriteOffsNanoUsd);
        }
        if (hasMore) {
            out.number(recalledDay).text(Objects.requireNonNullElse(leftZoneName, ""));
        }
        if (!unspent.isEmpty()) {
            out.record(unspent, (item, each) -> each.write(item));
        }
    }

    static CampaignBook read(WireReader in, Timeline timeline, Zones zones, Accounts table, Leases leases) {
        var book = new CampaignBook(
                timeline,
                zones,
                table,
                in.record(CampaignTerms::read),
                in.record(Parts::readDefinition),
                in.record(Parts::readListing),
                in.records(item -> Day.read(item, table.sums)));
        in.recordInto(book.records::read);
        book.sums.rows.set(book.row, Sums.LIFETIME_CHARGED, in.amount());
        book.sums.rows.set(book.row, Sums.LIFETIME_HELD, in.amount());
        book.refusedNotices = in.amount();
        for (int left = in.index(); left > 0; left--) {
            in.recordInto(item -> table.read(item, book, leases));
        }
        if (in.more()) {
            in.recordInto(book.days::readOrder);
            book.listedWallMillis = in.amount();
            book.lifetimeCarries = in.amount();
        }
        book.finalLateWriteOffsNanoUsd = in.more() ? in.amount() : 0;
        if (in.more()) {
            book.recalledDay = in.index();
            String left = in.text();
            book.leftZoneName = left.isEmpty() ? null : left;
        }
        if (in.more()) {
            in.recordInto(book.unspent::read);
        }
        return book;
    }

    private long heldNanoUsd(int account) {
        return table.rows.get(account, Accounts.HELD);
    }

    private IntStream accountsOf(Day day) {
        return accounts.intStream().filter(account -> table.day(account).epochDay() == day.epochDay());
    }
}
