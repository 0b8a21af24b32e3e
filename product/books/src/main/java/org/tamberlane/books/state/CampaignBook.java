package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.history.CampaignRecords;
import org.tamberlane.books.history.FinalDay;
import org.tamberlane.books.history.History;
import org.tamberlane.books.history.MonthlyTotals;
import org.tamberlane.books.report.OrderOfDays;
import org.tamberlane.books.report.Refused;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Counters;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.campaign.UserRules;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.LargeWant;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireWriter;

/** One campaign's settings, days and accounts. */
public final class CampaignBook extends Page {
    private final Timeline timeline;

    private final Zones zones;

    final Days days;
    final Budget budget;
    final SharedDays sharedDays;
    private final Accounts table;
    final Sums sums;
    final String id;

    /** Of its {@link Sums}. */
    final int row;

    /** The rows of its unsettled accounts. */
    final IntArrayList accounts = new IntArrayList();

    /** Whether any of them was ever for a long billing window. It only saves looking, and is no part of the state. */
    boolean hadLongAccounts;

    final CampaignRecords records = new CampaignRecords();
    final Membership membership = new Membership(this);

    CampaignTerms terms;
    Definition definition;
    Listing listing;
    long refusedNotices;
    boolean deleted;

    /** Whether the win log may have a win of it that names a user. Until then no cap can miss one. */
    boolean hasNamedWins;

    /** Oldest first. */
    List<CapGrowths.Growth> capGrowths = List.of();

    /** The wall time that its listing was last brought up to. */
    long listedWallMillis;

    /** The zone in which today began, if the campaign has left it since. */
    @Nullable
    String leftZoneName;

    /** As in {@link OrderOfDays}. Zero if it has always had its order. */
    int firstDayInOrder;

    /** The last day that moved to the history, if a leap may have skipped the next dates. The campaign may yet return to those, so no month has them. */
    @Nullable
    Skip skip;

    record Skip(int afterEpochDay, long budgetNanoUsd) {}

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

        this.id = terms.id();
        this.table = table;
        this.sums = table.sums;
        this.row = sums.add(listing.campaign());
        this.days = new Days(sums, days);
        this.budget = new Budget(this, timeline);
        this.sharedDays = new SharedDays(this, table, timeline);
    }

    public Budget budget() {
        return budget;
    }

    public SharedDays sharedDays() {
        return sharedDays;
    }

    /** Its order and then its advertiser, as far as they have records. */
    public List<GroupBook> groups() {
        return membership.groups;
    }

    public int number() {
        return listing.campaign();
    }

    /** It is then archived for good, with no ads and no budget. */
    public boolean isDeleted() {
        return deleted;
    }

    public CampaignTerms terms() {
        return terms;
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

    /** The definition as bidders get it. It may be a copy of the whole offer, so keep it no longer than need be. */
    public Definition published() {
        byte[] offer = definition.offer();
        offer = keepsOldHours() ? CampaignCodec.withZone(offer, hoursZone().name()) : offer;
        for (GroupBook each : groups()) {
            offer = each.group().concernsBidders() ? CampaignCodec.within(offer, each.group()) : offer;
        }
        if (!capGrowths.isEmpty()) {
            int shards = Math.max(1, timeline.settings().shards());
            long mark = PartialCaps.mark(capGrowths.getLast().number(), Terms.shardOf(id, shards), shards);
            offer = CampaignCodec.withUserRules(offer, rules -> rules.afterGrowth(mark));
        }
        return new Definition(definition.sequence(), number(), offer, terms.advertiser());
    }

    /** Its own and its groups'. It steps over all of the offer's targeting. */
    public List<FrequencyCap> caps() {
        UserRules rules = CampaignCodec.decodeUserRules(definition.offer());
        for (GroupBook each : groups()) {
            rules = rules.within(each.group());
        }
        return rules.caps();
    }

    /** It costs as much as {@link #caps}. */
    public Counters counters() {
        GroupId advertiser = GroupId.advertiser(terms.advertiser());
        String order = terms.order();
        return Counters.of(id, order == null ? List.of(advertiser) : List.of(GroupId.order(order), advertiser), caps());
    }

    void noteNamedWin() {
        if (!hasNamedWins && timeline.format() >= Format.CAP_GROWTHS) {
            beforeChange();
            hasNamedWins = true;
        }
    }

    public OrderOfDays orderOfDays() {
        return new OrderOfDays(Objects.requireNonNullElse(terms.order(), ""), firstDayInOrder);
    }

    /** Whether it and its groups are active, and within their flights. */
    boolean isOpenAt(long wallMillis) {
        return terms.isOpenAt(wallMillis, groups())
                && groups().stream().noneMatch(group -> group.isOnOtherDateThan(this));
    }

    /** Whether it is on another date than this zone, and its own day's end would not mend that at once. */
    boolean isBehindOrAheadOf(Zone other) {
        long date = other.dateAt(timeline.wallMillis()).toEpochDay();
        return today().epochDay() > date || (today().epochDay() < date && timeline.wallMillis() < today().endMillis);
    }

    long nextFlightChangeAfter(long wallMillis) {
        long next = terms.nextFlightChangeAfter(wallMillis);
        for (GroupBook group : groups()) {
            next = Math.min(next, group.nextFlightChangeAfter(wallMillis));
            next = Math.min(next, group.nextDateChangeAfter(this, wallMillis));
        }
        return next;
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

    public LocalDate lastFinalDate() {
        return LocalDate.ofEpochDay(days.lastFinalDate(zone(), timeline));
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

    /** Those that can still be granted money, and have less than they want. */
    public List<LedgerAccount> wantingAccounts() {
        List<LedgerAccount> wanting = new ArrayList<>();
        for (int i = 0; i < accounts.size(); i++) {
            int account = accounts.getInt(i);
            if (table.unmetNanoUsd(account) > 0 && table.isCurrent(account)) {
                wanting.add(new LedgerAccount(table, account));
            }
        }
        return wanting;
    }

    public int accountCount() {
        return accounts.size();
    }

    /** False only if none of its accounts is for a long billing window. */
    public boolean mayHaveLongAccounts() {
        return hadLongAccounts;
    }

    @Override
    public int changeCount() {
        return super.changeCount() + sums.rows.getInt(row, Sums.CHANGES);
    }

    /** Leased to live holders in the current generation, and not known to have been bid. */
    public long leasedNanoUsd() {
        return sums.rows.get(row, Sums.LEASED);
    }

    /** What today holds for wins whose price may still rise, which is all that it holds outside any account. */
    public long keptNanoUsd() {
        Day today = today();
        long kept = today.heldNanoUsd() - today.sharedNanoUsd;
        for (int i = 0; i < accounts.size(); i++) {
            int account = accounts.getInt(i);
            kept -= table.epochDay(account) == today.epochDay() ? heldNanoUsd(account) : 0;
        }
        return Math.max(0, kept);
    }

    /** The part of a day's held money that is for billing windows longer than the win window. */
    public long heldLongNanoUsd(Day day) {
        long held = day.keptLongNanoUsd;
        for (int i = 0; i < accounts.size(); i++) {
            int account = accounts.getInt(i);
            held += table.isLong(account) && table.day(account).equals(day) ? heldNanoUsd(account) : 0;
        }
        return held;
    }

    /** Whether a current account wants more than it was granted. */
    public boolean isWanted() {
        return sums.rows.get(row, Sums.WANTING_ACCOUNTS) > 0;
    }

    /** The least that would let a broker meet a large want, or zero if none waits. */
    public long leastLargeWantNanoUsd() {
        LargeWant all = LargeWant.NONE;
        for (int i = 0; table.hasLargeWants() && i < accounts.size(); i++) {
            LargeWant want = table.unmetLargeWant(accounts.getInt(i));
            all = !want.isNone() && table.isCurrent(accounts.getInt(i)) ? all.and(want) : all;
        }
        return all.leastNanoUsd();
    }

    public long refusedNotices() {
        return refusedNotices;
    }

    @Nullable
    Day day(int epochDay) {
        return days.get(epochDay);
    }

    /** Null if the day is final, or was never opened. */
    @Nullable
    Day changeableDay(int epochDay) {
        Day day = days.get(epochDay);
        return day == null || day.isFinal(timeline.oldestStampMillis()) ? null : day;
    }

    /** One that is known to be among its recent days. */
    Day openDay(int epochDay) {
        return Objects.requireNonNull(days.get(epochDay));
    }

    /** Moves the days that are final to the history. */
    void pack(History history, MonthlyTotals months) {
        budget.carryOver();
        days.removeFinal(
                timeline.oldestStampMillis(), day -> accountsOf(day).findAny().isPresent(), (day, next) -> {
                    budget.noteRemoval(day);
                    if (skip != null && day.epochDay() > skip.afterEpochDay + 1) {
                        IntStream.range(day.epochDay() - UnspentBudgets.DAYS, day.epochDay())
                                .forEach(this::noteIfSkipped);
                        addTo(
                                months,
                                new FinalDay(
                                        LocalDate.ofEpochDay(skip.afterEpochDay + 1L),
                                        skip.budgetNanoUsd,
                                        new TreeMap<>(),
                                        Refused.NONE,
                                        day.epochDay() - skip.afterEpochDay - 2L));
                    }
                    skip = null;
                    long skipped = ChronoUnit.DAYS.between(day.date(), next.date()) - 1;
                    if (deleted && day.budgetNanoUsd() == 0 && !day.hasBills() && day.credits.size() == 0) {
                        return;
                    }
                    var ended = new FinalDay(
                            day.date(),
                            day.budgetNanoUsd(),
                            day.totalsByExchange(),
                            day.refused(),
                            skipped,
                            day.chargedEarlierNanoUsd());
                    records.add(history, timeline.format(), number(), ended);
                    if (skipped > 0 && Days.mayFollowLeap(day.epochDay() + 1, zone(), timeline)) {
                        skip = new Skip(day.epochDay(), day.budgetNanoUsd());
                        addTo(
                                months,
                                new FinalDay(
                                        day.date(),
                                        day.budgetNanoUsd(),
                                        day.totalsByExchange(),
                                        day.refused(),
                                        0,
                                        day.chargedEarlierNanoUsd()));
                    } else if (timeline.format() >= Format.MONTHLY_TOTALS) {
                        addTo(months, ended);
                    }
                });
    }

    /** A skipped date that can no longer be opened has left all of its budget, which is that of the day before it. */
    void noteIfSkipped(int epochDay) {
        if (timeline.revision < Format.SKIPPED_BUDGETS_REVISION
                || epochDay >= today().epochDay()
                || day(epochDay) != null) {
            return;
        }
        Day before = days.before(epochDay);
        if (before != null && before.isPastHorizon(timeline.oldestStampMillis())) {
            budget.unspent.note(epochDay, before.budgetNanoUsd());
        } else if (before == null && skip != null && epochDay > skip.afterEpochDay) {
            budget.unspent.note(epochDay, skip.budgetNanoUsd);
        }
    }

    private void addTo(MonthlyTotals months, FinalDay day) {
        months.add(
                terms.advertiser(),
                orderOfDays().on(day.date()),
                day,
                timeline.format() >= Format.HARD_GROUPS ? this::groupBudgetsOn : _ -> Map.of());
    }

    @Override
    protected void write(WireWriter out) {
        CampaignPage.writeSettings(terms, definition, out);
        CampaignPage.writeRest(this, table, out);
    }

    @Override
    protected Consumer<WireWriter> freeze() {
        CampaignTerms frozenTerms = terms;
        Definition frozenDefinition = definition;
        Consumer<WireWriter> settings = out -> CampaignPage.writeSettings(frozenTerms, frozenDefinition, out);
        return settings.andThen(copyOf(out -> CampaignPage.writeRest(this, table, out)));
    }

    long heldNanoUsd(int account) {
        return table.rows.get(account, Accounts.HELD);
    }

    IntStream accountsOf(Day day) {
        return accounts.intStream().filter(account -> table.day(account).epochDay() == day.epochDay());
    }

    private Map<GroupId.Kind, Long> groupBudgetsOn(LocalDate date) {
        Map<GroupId.Kind, Long> budgets = new EnumMap<>(GroupId.Kind.class);
        for (GroupBook group : groups()) {
            long daily = group.budgetNanoUsd((int) date.toEpochDay());
            if (daily != CampaignTerms.UNLIMITED) {
                budgets.put(group.group().id().kind(), daily);
            }
        }
        return budgets;
    }
}
