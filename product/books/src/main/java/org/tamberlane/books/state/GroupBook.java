package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupBalance.Demand;
import org.tamberlane.books.command.GroupBalance.Line;
import org.tamberlane.books.command.GroupBalance.Rounds;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.GroupCommand.Amounts;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.history.GroupChanges;
import org.tamberlane.books.history.History;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * One shard's copy of an advertiser or an order: its settings, its members here, and this shard's share of its budgets.
 * The members' charged and held money rises only within that share, which in a ledger of one shard is the whole budget.
 * A budget is named by its span, which is an epoch day or {@link GroupBalance#LIFETIME}.
 */
public final class GroupBook extends Page {
    private static final long UNLIMITED = CampaignTerms.UNLIMITED;
    private static final long MOST_NANO_USD = Day.MOST_WRITE_OFFS_NANO_USD;

    /** A day's share and bill are kept for this long at least, which is well past the last round that divides it. */
    private static final int KEPT_DAYS = 7;
    /** How long a {@code ledger settle} that has died keeps deferred wins waiting. */
    private static final long HOLD_MILLIS = 10_000;

    private static final long NOT_HELD = Long.MAX_VALUE;
    private static final Tag<Integer> FIRST_OLD_BILL_DAY = Tag.ofIndex(1);

    final int number;
    final List<CampaignBook> members = new ArrayList<>();

    /** The members that have had bills for a date which they had yet to reach, so that no grant scans the others. */
    final Set<CampaignBook> billedAhead = new HashSet<>();

    private final Timeline timeline;
    private final Zones zones;
    private final boolean shared;
    private final Int2ObjectMap<GroupSum> sumBySpan = new Int2ObjectArrayMap<>();

    /** Each holds from its day until the next. */
    private final NavigableMap<Integer, Long> dailyBudgetFrom = new TreeMap<>();

    private final EndedDates ended = new EndedDates();
    private final SortedMap<Integer, Long> shareBySpan = new TreeMap<>();

    /**
     * What the members' days were billed that have moved to the history. Under a daily budget it goes as far back as the
     * history, for the wins that come after their day is final.
     */
    private final SortedMap<Integer, Long> finalBillByDay = new Int2LongRBTreeMap();

    /** The bills of earlier days may have been dropped before {@link Format#FINAL_DAYS_PAY}. */
    private int firstOldBillDay;

    /** The prices of the {@link DeferredWins}. */
    private final Int2LongMap deferredBySpan = new Int2LongArrayMap();

    /** Set only while a round's deferred wins go on record. */
    private GroupCommand.@Nullable Ceilings ceilings;

    private Group group;
    private Rounds rounds = Rounds.NONE;
    /** No edit since this version has lowered, added or removed a budget. */
    private long soundFromVersion;
    /** From this ledger time on it has let no round be concluded, for the sake of a {@code ledger settle}. */
    private long heldFromMillis = NOT_HELD;

    private long heldUntilMillis;

    // Every grant asks whether a member waits, and must not scan them all.
    private long changesAtLastScan = -1;
    private boolean hadWaitingMember;

    /** Only the first shard has any. */
    private GroupChanges changes = GroupChanges.NONE;

    GroupBook(int number, Group group, boolean shared, Timeline timeline, Zones zones) {
        this.number = number;
        this.group = group;
        this.soundFromVersion = group.version();
        this.shared = shared;
        this.timeline = timeline;
        this.zones = zones;
    }

    /** Its place among the groups of this shard. */
    public int number() {
        return number;
    }

    public Group group() {
        return group;
    }

    public Zone zone() {
        return zones.get(group.zoneName());
    }

    /** Those of this shard, in the order of their numbers. */
    public List<CampaignBook> members() {
        return Collections.unmodifiableList(members);
    }

    /** Whether other shards have shares of it. */
    public boolean isShared() {
        return shared;
    }

    public boolean hasBudget() {
        return group.dailyBudget() != null || group.totalBudget() != null;
    }

    public GroupChanges changes() {
        return changes;
    }

    /** What this shard's members have been charged and hold. */
    public long committedNanoUsd(int span) {
        return takenNanoUsd(span, false);
    }

    public Rounds rounds() {
        return rounds;
    }

    /** The epoch day in its zone. */
    public int today() {
        return (int) Math.max(1, zone().dateAt(timeline.wallMillis()).toEpochDay());
    }

    /** Of the whole group, or {@link CampaignTerms#UNLIMITED}. */
    public long budgetNanoUsd(int span) {
        if (span == GroupBalance.LIFETIME) {
            return Limits.of(group).total();
        }
        Map.Entry<Integer, Long> from = dailyBudgetFrom.floorEntry(span);
        return from == null ? UNLIMITED : from.getValue();
    }

    /** What this shard may still grant for a day. */
    public long freeNanoUsd(int epochDay) {
        long free = Math.min(leftNanoUsd(epochDay, true), leftNanoUsd(GroupBalance.LIFETIME, true));
        return free != UNLIMITED && awaitsLostBids() ? 0 : free;
    }

    /**
     * What one budget's share leaves.
     *
     * @param countsWriteOffs as a grant must, and the charge of a late win need not
     */
    public long leftNanoUsd(int span, boolean countsWriteOffs) {
        GroupSum sum = sumBySpan.get(span);
        long share = sum == null ? shareNanoUsd(span) : sum.shareNanoUsd;
        long ceiling = ceilings == null || countsWriteOffs ? 0 : ceilings.own().getOrDefault(span, 0L);
        return Sums.left(Math.max(share, ceiling), takenNanoUsd(span, countsWriteOffs));
    }

    /** Whether the other shards allow for this much more. After a restore, their backups may hold the same share. */
    boolean isAllowedFor(int epochDay, long nanoUsd) {
        long left = Math.min(leftNanoUsd(GroupBalance.LIFETIME, true), leftNanoUsd(epochDay, true));
        boolean isRestored = rounds.awaitsLostBids() && rounds.divided() <= rounds.outdated();
        return !shared || left == UNLIMITED || (nanoUsd <= left && !isRestored);
    }

    /** Whether a budget has this much for a deferred win, unless another shard's take it. */
    boolean mayCover(int span, long nanoUsd) {
        long utmost = ceilings == null ? 0 : ceilings.utmost().getOrDefault(span, 0L);
        return nanoUsd <= Math.max(leftNanoUsd(span, false), utmost - committedNanoUsd(span));
    }

    /** The budgets in which deferred wins count. */
    public Set<Integer> deferredSpans() {
        return Set.copyOf(deferredBySpan.keySet());
    }

    void defer(int span, long nanoUsd) {
        add(deferredBySpan, span, nanoUsd);
        sumBySpan.forEach(this::copyTo);
    }

    /** Keeps no amount of zero. */
    static void add(Int2LongMap amounts, int span, long nanoUsd) {
        if (amounts.mergeLong(span, nanoUsd, Math::addExact) == 0) {
            amounts.remove(span);
        }
    }

    /** Whether its shares are this round's, and no other round or edit has come since. */
    boolean wasLastDividedBy(long round) {
        return rounds.divided() == round && rounds.newest() == round && rounds.outdated() < round;
    }

    /** Whether the round that is being concluded has left out a day that the next would divide. */
    boolean lacksCeilingFor(int epochDay) {
        return ceilings == null
                || (!ceilings.own().containsKey(epochDay)
                        && budgetNanoUsd(epochDay) != UNLIMITED
                        && hasLineFor(epochDay));
    }

    void setCeilings(GroupCommand.@Nullable Ceilings ofRound) {
        ceilings = ofRound;
    }

    /** Whether a past day is known to have left this much of the share. */
    boolean hasUnspent(int epochDay, long nanoUsd, boolean countsWriteOffs) {
        return budgetNanoUsd(epochDay) == UNLIMITED
                || (knowsBillOf(epochDay) && nanoUsd <= leftNanoUsd(epochDay, countsWriteOffs));
    }

    /** The same, unless the round that is being concluded has offered that money to another shard. */
    boolean mayHaveLeft(int epochDay, long nanoUsd) {
        return hasUnspent(epochDay, nanoUsd, false) || (knowsBillOf(epochDay) && mayCover(epochDay, nanoUsd));
    }

    private boolean knowsBillOf(int span) {
        int today = today();
        return span >= today - KEPT_DAYS
                || (timeline.format() >= Format.FINAL_DAYS_PAY
                        && budgetNanoUsd(span) != UNLIMITED
                        && span
                                >= Math.max(
                                        firstOldBillDay,
                                        today - timeline.settings().historyDays()));
    }

    private boolean hasLineFor(int span) {
        return span > today() - KEPT_DAYS || timeline.format() >= Format.FINAL_DAYS_PAY;
    }

    /** At the upgrade to {@link Format#FINAL_DAYS_PAY}. */
    void startKeepingOldBills() {
        beforeChange();
        firstOldBillDay = Math.max(0, today() - KEPT_DAYS);
    }

    /** Whether a round could be due, which is far cheaper to tell than the {@link #balance}. */
    public boolean mayBeShort() {
        int today = today();
        return rounds.divided() <= rounds.outdated() || freeNanoUsd(today) <= takenNanoUsd(today, false) / 4;
    }

    public GroupBalance balance() {
        return balance(List.of());
    }

    /** With lines for these spans too. Another shard may limit one that this does not. A day whose bill is forgotten has no money. */
    public GroupBalance balance(Collection<Integer> moreSpans) {
        int today = today();
        List<Line> lines = Stream.concat(
                        Stream.of(today - 1, today, today + 1, GroupBalance.LIFETIME), moreSpans.stream())
                .distinct()
                .filter(this::hasLineFor)
                .filter(span -> budgetNanoUsd(span) != UNLIMITED || moreSpans.contains(span))
                .map(span -> new Line(
                        span,
                        knowsBillOf(span) ? budgetNanoUsd(span) : 0,
                        budgetNanoUsd(span) == UNLIMITED ? 0 : shareNanoUsd(span),
                        takenNanoUsd(span, true),
                        committedNanoUsd(span),
                        deferredBySpan.get((int) span)))
                .toList();
        return new GroupBalance(group.id(), group.version(), soundFromVersion, rounds, today, demand(), lines);
    }

    /** Whether it lets this member bid. One in another zone came in while the daily budget was on its way to its shard. */
    public boolean isOpenFor(CampaignTerms member, long wallMillis) {
        return group.status() == Campaign.Status.ACTIVE
                && wallMillis >= startMillis()
                && wallMillis < endMillis()
                && group.admitsZone(member.zoneName());
    }

    /**
     * Whether its daily budget is another date's than the one that a member spends on. A campaign that has moved from
     * another zone keeps its date until its old day ends.
     */
    public boolean isOnOtherDateThan(CampaignBook member) {
        return watchesDateOf(member) && member.isBehindOrAheadOf(zone());
    }

    /** When the two may come to be on different dates, or on the same again. */
    long nextDateChangeAfter(CampaignBook member, long wallMillis) {
        return watchesDateOf(member)
                ? zone().startMillis(zone().dateAt(wallMillis).plusDays(1))
                : Long.MAX_VALUE;
    }

    private boolean watchesDateOf(CampaignBook member) {
        return member.leftZoneName != null && group.dailyBudget() != null && timeline.format() >= Format.HARD_GROUPS;
    }

    long nextFlightChangeAfter(long wallMillis) {
        return CampaignTerms.nextChangeAfter(wallMillis, startMillis(), endMillis());
    }

    /** Whether more is taken than the share allows, as after a cut. */
    boolean isOverdrawn(int span) {
        return takenNanoUsd(span, timeline.format() >= Format.HARD_GROUPS) > shareNanoUsd(span);
    }

    /** How many of its budgets are overdrawn. One that is so without its write-offs counts twice, as those recall nothing when they come. */
    long countOverdrawn() {
        return spansInUse()
                .filter(this::isOverdrawn)
                .map(span -> committedNanoUsd(span) > shareNanoUsd(span) ? 2 : 1)
                .sum();
    }

    /** Whether a member may have brought what only a round can tell the other shards: more than the share, or a wait for lost bids. */
    public boolean concernsOtherShards() {
        return spansInUse().anyMatch(span -> takenNanoUsd(span, true) > shareNanoUsd(span)) || hasWaitingMember();
    }

    /**
     * Takes new settings, whose daily budget holds from this day on. No shard knows what the others have spent, so each
     * takes the whole of a cut from its own share. A raise waits for the next round.
     */
    void set(Group changed, int fromDay) {
        beforeChange();
        if (!keepsSharesSound(changed, fromDay)) {
            soundFromVersion = changed.version();
            outdateShares();
        }
        Map<Integer, Long> budgetsBefore = new HashMap<>();
        shareBySpan.keySet().forEach(span -> budgetsBefore.put(span, budgetNanoUsd(span)));
        group = changed;
        if (!timeline.doubtsDate()) {
            setDailyBudgetFrom(fromDay);
        }
        budgetsBefore.forEach((span, before) -> {
            long cut = Math.max(0, before - budgetNanoUsd(span));
            shareBySpan.computeIfPresent(
                    span, (_, share) -> budgetNanoUsd(span) == UNLIMITED ? null : Sums.left(share, cut));
        });
        afterChange();
    }

    /** Whether its daily budget was set while the date was in doubt, and no date has it yet. */
    boolean hasWaitingBudget() {
        return budgetNanoUsd(GroupBalance.LIFETIME - 1) != Limits.of(group).daily();
    }

    private void setDailyBudgetFrom(int fromDay) {
        dailyBudgetFrom.tailMap(fromDay).clear();
        if (budgetNanoUsd(fromDay) != Limits.of(group).daily()) {
            dailyBudgetFrom.put(fromDay, Limits.of(group).daily());
        }
        ended.forgetAfter(timeline.wallMillis());
        ended.forEachFrom(fromDay, this::capBudget);
    }

    private void capBudget(int epochDay, long mostNanoUsd) {
        if (budgetNanoUsd(epochDay) > mostNanoUsd) {
            dailyBudgetFrom.put(epochDay + 1, budgetNanoUsd(epochDay + 1));
            dailyBudgetFrom.put(epochDay, mostNanoUsd);
        }
    }

    /** Comes before settings with another zone. */
    void leaveZone() {
        beforeChange();
        ended.leave(zone(), timeline.wallMillis(), this::budgetNanoUsd);
    }

    /** Whether an edit lowers, adds and removes no budget. A stream of those must not keep every round from ending. */
    private boolean keepsSharesSound(Group changed, int fromDay) {
        return timeline.format() >= Format.HARD_GROUPS
                && changed.version() > group.version()
                && dailyBudgetFrom.higherKey(fromDay) == null
                && isSameOrRaised(budgetNanoUsd(fromDay), Limits.of(changed).daily())
                && isSameOrRaised(Limits.of(group).total(), Limits.of(changed).total());
    }

    private static boolean isSameOrRaised(long before, long after) {
        return after == before || (after > before && after != UNLIMITED);
    }

    void recordChange(History history, String actor, @Nullable Group before) {
        beforeChange();
        changes = changes.add(
                history,
                timeline.format(),
                number,
                new GroupChanges.Change(actor, timeline.editMillis(), LocalDate.ofEpochDay(today()), before, group));
    }

    /** Ends any open round, and makes another due. */
    void outdateShares() {
        beforeChange();
        rounds = new Rounds(rounds.newest(), 0, rounds.divided(), rounds.newest(), rounds.awaitsLostBids());
    }

    /** Only a round can tell when no other shard has a member that waits for lost bids. */
    void restore() {
        beforeChange();
        rounds = new Rounds(rounds.newest(), 0, rounds.divided(), rounds.newest(), shared);
    }

    void openRound(long round, long nonce, Map<Integer, Long> keptBySpan) {
        if (round > rounds.newest()) {
            beforeChange();
            rounds = new Rounds(round, nonce, rounds.divided(), rounds.outdated(), rounds.awaitsLostBids());
            keptBySpan.forEach((span, kept) ->
                    shareBySpan.computeIfPresent(span, (_, share) -> share - Sums.left(leftNanoUsd(span, true), kept)));
            afterChange();
        }
    }

    /** Returns false if another round, or an edit, has come between. */
    boolean divide(long nonce, Map<Integer, Long> shares, boolean waits) {
        if (!rounds.isOpen() || nonce != rounds.nonce()) {
            return false;
        }
        beforeChange();
        rounds = new Rounds(rounds.newest(), 0, rounds.newest(), rounds.outdated(), waits);
        shareBySpan.putAll(shares);
        afterChange();
        return true;
    }

    void holdConclusions() {
        beforeChange();
        heldFromMillis = Math.min(heldFromMillis, timeline.ledgerMillis());
        heldUntilMillis = timeline.ledgerMillis() + HOLD_MILLIS;
    }

    boolean isHeldSince(long ledgerMillis) {
        return heldFromMillis <= ledgerMillis;
    }

    void letHoldEnd() {
        beforeChange();
        heldUntilMillis = 0;
    }

    /** Whether the round that has just divided it may be concluded, which breaks a hold that has run out. */
    boolean allowConclusion() {
        if (timeline.ledgerMillis() < heldUntilMillis) {
            return false;
        }
        beforeChange();
        heldFromMillis = NOT_HELD;
        return true;
    }

    GroupSum enter(int span) {
        GroupSum sum = sumBySpan.computeIfAbsent(span, _ -> new GroupSum());
        sum.members++;
        copyTo(span, sum);
        return sum;
    }

    void leave(int span) {
        sumBySpan.computeIfPresent(span, (_, sum) -> --sum.members == 0 ? null : sum);
    }

    /** Lowers the share of a day that the usual rounds no longer divide, though not below what is charged and held. */
    void capOldShare(int span, long mostNanoUsd) {
        if (span < today() - 1 && shareBySpan.containsKey(span) && timeline.format() >= Format.HARD_GROUPS) {
            beforeChange();
            shareBySpan.merge(span, Math.max(mostNanoUsd, committedNanoUsd(span)), Math::min);
            afterChange();
        }
    }

    /** A negative amount takes a bill back. A day with no budget keeps it too, as one may be stated after a restore. */
    void addFinalBill(int epochDay, long nanoUsd) {
        if (nanoUsd != 0 && (budgetNanoUsd(epochDay) != UNLIMITED || timeline.format() >= Format.HARD_GROUPS)) {
            beforeChange();
            finalBillByDay.put(
                    epochDay, Math.clamp(finalBillByDay.getOrDefault(epochDay, 0L) + nanoUsd, 0, MOST_NANO_USD));
            afterChange();
        }
    }

    @Override
    protected void write(WireWriter out) {
        GroupCommand.writeGroup(out, group);
        out.flag(shared).record(rounds, Rounds::write).record(changes, GroupChanges::write);
        storedAmounts().forEach(amounts -> Amounts.writeBySpan(out, amounts));
        out.number(soundFromVersion).number(heldFromMillis).number(heldUntilMillis);
        ended.write(out);
        out.tagged(FIRST_OLD_BILL_DAY, firstOldBillDay);
    }

    static GroupBook read(WireReader in, int number, Timeline timeline, Zones zones) {
        var book = new GroupBook(number, GroupCommand.readGroup(in), in.flag(), timeline, zones);
        book.rounds = in.record(Rounds::read);
        book.changes = in.record(GroupChanges::read);
        book.storedAmounts().forEach(amounts -> amounts.putAll(Amounts.readBySpan(in)));
        if (in.more()) {
            book.soundFromVersion = in.amount();
            book.heldFromMillis = in.number();
            book.heldUntilMillis = in.amount();
        }
        if (in.more()) {
            book.ended.read(in);
        }
        book.firstOldBillDay = in.tagged(FIRST_OLD_BILL_DAY);
        return book;
    }

    private List<SortedMap<Integer, Long>> storedAmounts() {
        return List.of(dailyBudgetFrom, shareBySpan, finalBillByDay);
    }

    private long shareNanoUsd(int span) {
        long budget = budgetNanoUsd(span);
        return shared && budget != UNLIMITED ? shareBySpan.getOrDefault(span, 0L) : budget;
    }

    private long takenNanoUsd(int span, boolean countsWriteOffs) {
        GroupSum sum = sumBySpan.get(span);
        long taken = sum == null ? finalBillByDay.getOrDefault(span, 0L) : sum.finalBillNanoUsd;
        if (sum != null) {
            taken += sum.committed.upTo(MOST_NANO_USD) + (countsWriteOffs ? sum.lateWriteOffs.upTo(MOST_NANO_USD) : 0);
        }
        long deferred = sum == null ? deferredBySpan.get(span) : sum.deferredNanoUsd;
        return Math.min(Math.min(taken, MOST_NANO_USD) + (countsWriteOffs ? deferred : 0), MOST_NANO_USD);
    }

    private IntStream spansInUse() {
        return sumBySpan.keySet().intStream().filter(this::isInUse);
    }

    private boolean isInUse(int span) {
        GroupSum sum = sumBySpan.get(span);
        return sum != null && sum.committed.upTo(1) + sum.lateWriteOffs.upTo(1) > 0;
    }

    /** After a restore, the bids that were open may have any of its money. */
    public boolean awaitsLostBids() {
        return hasBudget() && (rounds.awaitsLostBids() || hasWaitingMember());
    }

    /** Whether a member in this shard waits for the bids that a restore lost. */
    public boolean hasWaitingMember() {
        RestoreWait wait = timeline.restoreWait;
        if (!wait.isOn()) {
            return false;
        }
        // Both only rise.
        long changes = wait.changes() + members.size();
        if (changes != changesAtLastScan) {
            hadWaitingMember = members.stream().anyMatch(member -> wait.holdsBack(member.number()));
            changesAtLastScan = changes;
        }
        return hadWaitingMember;
    }

    /** Whether a restore lost a member's move east, so that this real day's daily budget is a later date's. */
    public boolean isLimitedByOtherDates() {
        if (billedAhead.isEmpty() || group.dailyBudget() == null) {
            return false;
        }
        billedAhead.removeIf(member -> !member.days.last().awaited);
        int today = today();
        return billedAhead.stream()
                .anyMatch(member -> member.days.last().epochDay() > today && member.budget.wasOnLaterDate());
    }

    /** What one date's share leaves if a later date's money counts against it too. */
    long leftByBothNanoUsd(int epochDay, int laterDay) {
        return Sums.left(shareNanoUsd(epochDay), committedNanoUsd(epochDay) + committedNanoUsd(laterDay));
    }

    private Demand demand() {
        int open = 0;
        long held = 0;
        long unmet = 0;
        long leased = 0;
        long leastUseful = Long.MAX_VALUE;
        for (CampaignBook member : members) {
            if (!member.listing.open()) {
                continue;
            }
            open++;
            held = Math.min(MOST_NANO_USD, held + member.today().heldNanoUsd());
            leased = Math.min(MOST_NANO_USD, leased + member.leasedNanoUsd());
            long own = member.budget.ownFreeNanoUsd();
            for (LedgerAccount account : member.isWanted() ? member.accounts() : List.<LedgerAccount>of()) {
                long ordinary = account.isCurrent() ? account.unmetNanoUsd() : 0;
                long least = ordinary > 0
                        ? member.terms.bidNanoUsd()
                        : account.unmetLargeWant().leastNanoUsd();
                if (least > 0 && least <= own) {
                    unmet = Math.min(MOST_NANO_USD, unmet + Math.clamp(ordinary, least, own));
                    leastUseful = Math.min(leastUseful, least);
                }
            }
        }
        boolean waits = hasWaitingMember() || isLimitedByOtherDates();
        return new Demand(open, held, unmet, unmet == 0 ? 0 : leastUseful, waits, !deferredBySpan.isEmpty(), leased);
    }

    private void copyTo(int span, GroupSum sum) {
        sum.shareNanoUsd = shareNanoUsd(span);
        sum.finalBillNanoUsd = finalBillByDay.getOrDefault(span, 0L);
        sum.deferredNanoUsd = deferredBySpan.get(span);
    }

    /** Forgets old days, and brings the sums' copies up to date. */
    private void afterChange() {
        int today = today();
        if (timeline.format() >= Format.DOUBTED_DATES) {
            // Today may be a false date, which an operator can yet take back.
            today = (int)
                    Math.min(today, zone().dateAt(timeline.reachedWallMillis()).toEpochDay());
        }
        int firstRecent = today - KEPT_DAYS;
        int firstOfHistory = firstRecent - timeline.settings().historyDays();
        boolean keepsOldBills = timeline.format() >= Format.FINAL_DAYS_PAY && !dailyBudgetFrom.isEmpty();
        forgetBefore(firstRecent, shareBySpan);
        forgetBefore(keepsOldBills ? firstOfHistory : firstRecent, finalBillByDay);
        Integer oldest = dailyBudgetFrom.floorKey(firstOfHistory);
        if (oldest != null) {
            dailyBudgetFrom.headMap(oldest).clear();
        }
        sumBySpan.forEach(this::copyTo);
    }

    private void forgetBefore(int epochDay, SortedMap<Integer, Long> amounts) {
        amounts.headMap(epochDay).keySet().removeIf(day -> !isInUse(day));
    }

    private long startMillis() {
        return group.startTime() == null ? 0 : group.startTime().toEpochMilli();
    }

    private long endMillis() {
        return group.endTime() == null ? Long.MAX_VALUE : group.endTime().toEpochMilli();
    }
}
