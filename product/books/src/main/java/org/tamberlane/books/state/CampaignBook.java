package org.tamberlane.books.state;

import java.math.BigInteger;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.history.CampaignRecords;
import org.tamberlane.books.history.FinalDay;
import org.tamberlane.books.history.History;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Parts;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** One campaign's settings, days and accounts. Each move of its money is checked against the budgets. */
public final class CampaignBook extends Page {
    /** The largest budget. Lifetime charges above three of these are carried out of the sum that budgets are held to. */
    private static final long CARRY_NANO_USD = 1_000_000_000_000_000_000L;

    private final Timeline timeline;

    private final Zones zones;

    final Days days;
    final List<LedgerAccount> accounts = new ArrayList<>(0);
    final CampaignRecords records = new CampaignRecords();
    CampaignTerms terms;
    Definition definition;
    Listing listing;
    long refusedNotices;

    /** The wall time that its listing was last brought up to. */
    long listedWallMillis;

    // Kept by the accounts, so that the pacer need not visit them.
    long leasedNanoUsd;
    int wantingAccounts;

    private long lifetimeChargedNanoUsd;
    private long lifetimeHeldNanoUsd;
    private long lifetimeCarries;

    /** Of the days that have moved to the history since write-offs began to count. */
    private long finalLateWriteOffsNanoUsd;

    CampaignBook(
            Timeline timeline,
            Zones zones,
            CampaignTerms terms,
            Definition definition,
            Listing listing,
            List<Day> days) {
        this.zones = zones;
        this.terms = terms;
        this.definition = definition;
        this.listing = listing;
        this.timeline = timeline;
        this.days = new Days(days);
    }

    public int number() {
        return listing.campaign();
    }

    public CampaignTerms terms() {
        return terms;
    }

    public Zone zone() {
        return zones.get(terms.zoneName());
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
        return Collections.unmodifiableList(accounts);
    }

    /** Leased to live holders in the current generation, and not known to have been bid. */
    public long leasedNanoUsd() {
        return leasedNanoUsd;
    }

    /** About how much was bid under stamps since a ledger time, and has had no notice. */
    public long unresolvedSinceNanoUsd(long stampMillis) {
        long sum = 0;
        for (int i = 0; i < accounts.size(); i++) {
            sum += accounts.get(i).unresolvedSinceNanoUsd(stampMillis);
        }
        return sum;
    }

    /** Whether a current account wants more than it was granted. */
    public boolean isWanted() {
        return wantingAccounts > 0;
    }

    public BigInteger exactLifetimeChargedNanoUsd() {
        return BigInteger.valueOf(lifetimeCarries)
                .multiply(BigInteger.valueOf(CARRY_NANO_USD))
                .add(BigInteger.valueOf(lifetimeChargedNanoUsd));
    }

    /** Exact up to twice the largest total budget, and no less than that afterwards. */
    public long lifetimeChargedNanoUsd() {
        return lifetimeChargedNanoUsd;
    }

    public long lifetimeCommittedNanoUsd() {
        return lifetimeChargedNanoUsd + lifetimeHeldNanoUsd;
    }

    public long refusedNotices() {
        return refusedNotices;
    }

    /** What was written off because a win came after its window or after a final loss, where that counts against budgets. */
    public long lateWriteOffsNanoUsd(Day day) {
        return timeline.format() >= Format.LATE_WRITE_OFFS ? day.lateWriteOffsNanoUsd : 0;
    }

    public long lifetimeLateWriteOffsNanoUsd() {
        long sum = finalLateWriteOffsNanoUsd;
        for (Day day : days.all()) {
            sum = plusLateWriteOffs(sum, day);
        }
        return sum;
    }

    /** Whether late write-offs leave a budget too little for a bid, even if all held money returns. */
    public boolean isSpentByWriteOffs() {
        long ofDay = today().budgetNanoUsd - today().chargedNanoUsd - lateWriteOffsNanoUsd(today());
        long ofTotal = terms.totalNanoUsd() - lifetimeChargedNanoUsd - lifetimeLateWriteOffsNanoUsd();
        return lifetimeLateWriteOffsNanoUsd() > 0 && Math.min(ofDay, ofTotal) < terms.bidNanoUsd();
    }

    private long plusLateWriteOffs(long nanoUsd, Day day) {
        return Math.min(nanoUsd + lateWriteOffsNanoUsd(day), Day.MOST_WRITE_OFFS_NANO_USD);
    }

    /** What a day's budget and the total budget both leave for grants. Late write-offs count, as the exchange bills them. */
    public long freeNanoUsd(Day day) {
        long ofDay = day.budgetNanoUsd - day.committedNanoUsd() - lateWriteOffsNanoUsd(day);
        long ofTotal = terms.totalNanoUsd() == CampaignTerms.UNLIMITED
                ? ofDay
                : terms.totalNanoUsd() - lifetimeCommittedNanoUsd() - lifetimeLateWriteOffsNanoUsd();
        return Math.max(0, Math.min(ofDay, ofTotal));
    }

    /** What both budgets leave beside charged and held money. A late win may be charged from it. */
    long uncommittedNanoUsd(Day day) {
        return Math.max(
                0,
                Math.min(
                        day.budgetNanoUsd - day.committedNanoUsd(), terms.totalNanoUsd() - lifetimeCommittedNanoUsd()));
    }

    @Nullable
    Day day(int epochDay) {
        return days.get(epochDay);
    }

    /** The day that an account's totals are counted on, for the pacer. Tomorrow's accounts count on today. */
    public Day countedOn(Day ofAccount) {
        return ofAccount.earlier != null && ofAccount.equals(days.tomorrow()) ? today() : ofAccount;
    }

    /** What may be granted: money that can be bid on either of two days needs room in both. */
    long grantableNanoUsd() {
        Day earlier = days.leased().earlier;
        long free = freeNanoUsd(days.leased());
        return earlier != null && takesBids(earlier) ? Math.min(free, freeNanoUsd(earlier)) : free;
    }

    /**
     * Changes what an account of this day holds, and the day before's share of it.
     *
     * @param settlesEarlier what it releases was reserved by a bid of the day before
     * @param chargedOn the day of the bid whose reserved money pays the charge
     */
    void rehold(Day day, long heldNanoUsd, boolean settlesEarlier, Day chargedOn, long chargedNanoUsd) {
        Day earlier = day.earlier;
        if (earlier == null) {
            move(day, chargedNanoUsd, heldNanoUsd);
            return;
        }
        long sharedChange = settlesEarlier || takesBids(earlier) ? heldNanoUsd : 0;
        long chargedEarlier = earlier.equals(chargedOn) ? chargedNanoUsd : 0;
        check(earlier, chargedEarlier, Math.max(sharedChange, -earlier.sharedNanoUsd));
        move(day, chargedNanoUsd - chargedEarlier, heldNanoUsd);
        earlier.setShared(Math.clamp(earlier.sharedNanoUsd + sharedChange, 0, day.heldNanoUsd));
        earlier.chargedNanoUsd += chargedEarlier;
        lifetimeChargedNanoUsd += chargedEarlier;
    }

    /** Opens the next day and moves the current accounts to it, leaving their money held today too, if it can. */
    boolean share(Day next) {
        List<LedgerAccount> current = accounts.stream()
                .filter(account -> account.generation == listing.generation())
                .toList();
        long held = current.stream().mapToLong(LedgerAccount::heldNanoUsd).sum();
        // After a false date, or a move across the date line, today may be sharing with another day still.
        boolean sharing = days.isShared(today()) && timeline.format() >= Format.DAYS_SHARE_ONCE;
        if (sharing || held > next.budgetNanoUsd || !days.openTomorrow(next)) {
            return false;
        }
        current.forEach(account -> account.moveTo(next));
        next.heldNanoUsd = held;
        today().sharedNanoUsd = held;
        return true;
    }

    /** A day lets go of its share once its last bids' period has closed, but for what uncommitted wins claim. */
    void endSharing(Claimants claimants) {
        for (Day day : days.all()) {
            Day earlier = day.earlier;
            if (earlier != null && Timeline.periodOf(earlier.sharedUntilStampMillis) < timeline.firstOpenPeriod()) {
                // Not only what a closing has kept: a bid's money may have been reported under a later stamp.
                long claimed = accounts.stream()
                        .filter(account -> account.day().equals(day))
                        .mapToLong(account -> Math.min(account.heldNanoUsd(), claimants.claimedNanoUsd(account)))
                        .sum();
                earlier.setShared(Math.min(earlier.sharedNanoUsd, claimed));
                day.earlier = earlier.sharedNanoUsd == 0 ? null : earlier;
            }
        }
    }

    /** A day that began to share twice lost count of the first share, which then stayed held. */
    void releaseLostShares() {
        for (Day day : days.all()) {
            long held = day.sharedNanoUsd
                    + accounts.stream()
                            .filter(account -> account.day().equals(day))
                            .mapToLong(LedgerAccount::heldNanoUsd)
                            .sum();
            if (held < day.heldNanoUsd) {
                beforeChange();
                day.heldNanoUsd = held;
            }
        }
    }

    private boolean takesBids(Day earlier) {
        return timeline.ledgerMillis() <= earlier.sharedUntilStampMillis;
    }

    /** Changes a day's charged and held money. Their sum may rise only within both budgets. */
    void move(Day day, long chargedNanoUsd, long heldNanoUsd) {
        check(day, chargedNanoUsd, heldNanoUsd);
        day.chargedNanoUsd += chargedNanoUsd;
        day.heldNanoUsd += heldNanoUsd;
        lifetimeChargedNanoUsd += chargedNanoUsd;
        lifetimeHeldNanoUsd += heldNanoUsd;
    }

    private void check(Day day, long chargedNanoUsd, long heldNanoUsd) {
        if ((chargedNanoUsd + heldNanoUsd > 0 && chargedNanoUsd + heldNanoUsd > uncommittedNanoUsd(day))
                || day.chargedNanoUsd + chargedNanoUsd < 0
                || day.heldNanoUsd + heldNanoUsd < 0) {
            throw new IllegalStateException(
                    "campaign %s on %s: charging %d and holding %d more, with %d held and %d free"
                            .formatted(
                                    terms.id(),
                                    day.date(),
                                    chargedNanoUsd,
                                    heldNanoUsd,
                                    day.heldNanoUsd,
                                    uncommittedNanoUsd(day)));
        }
    }

    /** Moves the days that are final to the history. */
    void pack(History history) {
        while (lifetimeChargedNanoUsd > 3 * CARRY_NANO_USD && timeline.format() >= Format.RECORDS) {
            lifetimeChargedNanoUsd -= CARRY_NANO_USD;
            lifetimeCarries++;
        }
        days.removeFinal(timeline.oldestStampMillis(), this::hasAccountOf, (day, next) -> {
            finalLateWriteOffsNanoUsd = plusLateWriteOffs(finalLateWriteOffsNanoUsd, day);
            long skipped = ChronoUnit.DAYS.between(day.date(), next.date()) - 1;
            records.add(
                    history,
                    timeline.format(),
                    number(),
                    new FinalDay(day.date(), day.budgetNanoUsd, day.totalsByExchange(), skipped));
        });
    }

    @Override
    protected void write(WireWriter out) {
        out.record(terms, (item, each) -> each.write(item));
        out.record(definition, Parts::writeDefinition).record(listing, Parts::writeListing);
        out.records(days.all(), (item, day) -> day.write(item)).record(records, (item, each) -> each.write(item));
        out.number(lifetimeChargedNanoUsd).number(lifetimeHeldNanoUsd).number(refusedNotices);
        out.records(accounts, (item, account) -> account.write(item));
        out.record(days, (item, all) -> all.writeOrder(item))
                .number(listedWallMillis)
                .number(lifetimeCarries);
        if (finalLateWriteOffsNanoUsd > 0) {
            out.number(finalLateWriteOffsNanoUsd);
        }
    }

    static CampaignBook read(WireReader in, Timeline timeline, Zones zones, Leases leases) {
        var book = new CampaignBook(
                timeline,
                zones,
                in.record(CampaignTerms::read),
                in.record(Parts::readDefinition),
                in.record(Parts::readListing),
                in.records(Day::read));
        in.recordInto(book.records::read);
        book.lifetimeChargedNanoUsd = in.amount();
        book.lifetimeHeldNanoUsd = in.amount();
        book.refusedNotices = in.amount();
        book.accounts.addAll(in.records(item -> LedgerAccount.read(item, book, leases)));
        if (in.more()) {
            in.recordInto(book.days::readOrder);
            book.listedWallMillis = in.amount();
            book.lifetimeCarries = in.amount();
        }
        book.finalLateWriteOffsNanoUsd = in.more() ? in.amount() : 0;
        return book;
    }

    private boolean hasAccountOf(Day day) {
        return accounts.stream().anyMatch(account -> account.day().epochDay() == day.epochDay());
    }
}
