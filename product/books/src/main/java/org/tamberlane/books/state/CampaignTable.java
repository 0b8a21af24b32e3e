package org.tamberlane.books.state;

import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.books.history.CampaignChange.Settings;
import org.tamberlane.books.history.History;
import org.tamberlane.books.history.MonthlyTotals;
import org.tamberlane.books.report.Usage;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage.Definitions;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;
import org.tamberlane.escrow.message.Feed;
import org.tamberlane.escrow.message.GroupKeys;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.wire.Format;

/** A shard's campaigns: their edits, and the two feeds that tell holders about them. */
final class CampaignTable {
    /** Each keeps its id, its number and its money in every node's memory. */
    private static final int MOST_DELETED = 1_000_000;

    private final List<CampaignBook> byNumber = new ArrayList<>();
    private final NavigableMap<String, CampaignBook> byId = new TreeMap<>();
    private final Timeline timeline;
    private final SilentLeases silentLeases;
    private final History history;
    final Accounts accounts;
    final Calendar calendar;
    final CampaignNumbers numbers = new CampaignNumbers();
    final MonthlyTotals months = new MonthlyTotals();
    final Zones zones = new Zones();
    final CapGrowths capGrowths = new CapGrowths();
    final GroupTable groups;
    final UnpaidWins unpaid;
    final Feed<Listing> listings = new Feed<>();

    /** It shares the books' own arrays. What their groups add goes into copies that last only while a page is sent. */
    final Feed<Definition> definitions = new Feed<>();

    private long offerBytes;

    /** Of those that are not deleted. */
    private long namingBytes;

    private int deletedCount;

    /** The last one given to a listing or a definition. */
    long sequence;

    CampaignTable(Timeline timeline, History history, Claimants claimants) {
        this.accounts = new Accounts(new Sums(timeline, byNumber));
        this.history = history;
        this.unpaid = new UnpaidWins(timeline, history);
        this.groups = new GroupTable(timeline, zones, byNumber, byId);
        this.timeline = timeline;
        this.silentLeases = claimants.silent;
        this.calendar = new Calendar(timeline, history, months, claimants, byNumber, this::relist, this::moveHours);
    }

    List<CampaignBook> all() {
        return Collections.unmodifiableList(byNumber);
    }

    NavigableMap<String, CampaignBook> byId() {
        return Collections.unmodifiableNavigableMap(byId);
    }

    @Nullable
    CampaignBook get(int number) {
        return number >= 0 && number < byNumber.size() ? byNumber.get(number) : null;
    }

    /** A page of definitions as bidders get them. */
    Definitions publish(FetchDefinitions fetch) {
        List<Definition> page = new ArrayList<>();
        var _ = definitions.page(fetch.after(), Definitions.PAGE_BYTES, stored -> {
            page.add(byNumber.get(stored.campaign()).published());
            return page.getLast().offer().length;
        });
        return new Definitions(fetch.shard(), fetch.after(), page);
    }

    long offerBytes() {
        return offerBytes;
    }

    Usage usage() {
        return new Usage(byNumber.size() - deletedCount, offerBytes + namingBytes + groups.namingBytes());
    }

    private boolean lacksRoom(@Nullable CampaignBook book, PackedCampaign wanted) {
        boolean countsNames = timeline.format() >= Format.COUNTED_SIZES;
        ToIntFunction<PackedCampaign> size = countsNames ? PackedCampaign::bytes : each -> each.offer().length;
        var growth = new Usage(
                book == null ? 1 : 0, size.applyAsInt(wanted) - (book == null ? 0L : size.applyAsInt(book.packed())));
        Usage used = countsNames ? usage() : new Usage(usage().campaigns(), offerBytes);
        return timeline.format() >= Format.RECORDS && used.whyNoRoomFor(growth).isPresent();
    }

    WriteOutcome write(String actor, CampaignWrite write) {
        Campaign campaign = write.campaign().outline();
        CampaignBook book = byId.get(campaign.id());
        long version = book == null ? CampaignWrite.ABSENT : book.terms.version();
        byte[] offer = write.campaign().offer();
        if (book != null
                && book.terms.equals(CampaignTerms.of(campaign, version))
                && Arrays.equals(offer, book.definition.offer())) {
            return new WriteOutcome(WriteOutcome.Kind.UNCHANGED, version);
        }
        if (write.basedOnVersion() != CampaignWrite.ANY_VERSION && write.basedOnVersion() != version) {
            return new WriteOutcome(WriteOutcome.Kind.STALE, version);
        }
        if (lacksRoom(book, write.campaign())) {
            return new WriteOutcome(WriteOutcome.Kind.FULL, version);
        }
        if (groups.whyRefused(book == null ? null : book.packed().outline(), campaign)
                .isPresent()) {
            return new WriteOutcome(WriteOutcome.Kind.AGAINST_GROUP, version);
        }
        CampaignTerms terms = CampaignTerms.of(campaign, Math.max(version + 1, timeline.restoreWait.leastVersion()));
        if (book == null) {
            create(actor, terms, offer);
            return new WriteOutcome(WriteOutcome.Kind.CREATED, terms.version());
        }
        if (!book.terms.advertiser().equals(terms.advertiser())) {
            return new WriteOutcome(WriteOutcome.Kind.ADVERTISER_CHANGED, version);
        }
        timeline.restoreWait.noteLimits(book);
        boolean keepsCaps = Objects.equals(terms.order(), book.terms.order())
                && CampaignCodec.sameDetails(offer, book.definition.offer());
        Runnable noteGrowth = capGrowths.watch(keepsCaps ? List.of() : List.of(book));
        update(actor, book, terms, offer);
        noteGrowth.run();
        return new WriteOutcome(WriteOutcome.Kind.UPDATED, terms.version());
    }

    Optional<String> whyNotDeletable(CampaignBook book) {
        if (book.terms.status() != Campaign.Status.ARCHIVED) {
            return Optional.of("only an archived campaign can be deleted");
        }
        boolean awaitsUnknownBids = timeline.format() >= Format.UNKNOWN_BIDS;
        if (awaitsUnknownBids && timeline.restoreWait.mayBringWins(book)) {
            return Optional.of("its bids from before the restore may still win");
        }
        for (Day day : book.recentDays()) {
            // What a dead holder had does not count as used, but it lapses.
            boolean mayHaveBid = day.usedNanoUsd() != 0 || (awaitsUnknownBids && day.lapsedNanoUsd() != 0);
            if ((mayHaveBid || day.hasWins()) && !day.isFinal(timeline.oldestStampMillis())) {
                return Optional.of("it bid on " + day.date() + ", which is not final yet");
            }
            if (day.heldNanoUsd() != 0) {
                return Optional.of("bidders have yet to return its money");
            }
        }
        return deletedCount < MOST_DELETED
                ? Optional.empty()
                : Optional.of("a shard remembers at most " + MOST_DELETED + " deleted campaigns");
    }

    /** Its book stays, since bids and wins name campaigns by number, and its spend still counts against its groups. */
    void delete(String actor, CampaignBook book) {
        Campaign emptied = book.packed()
                .outline()
                .withDailyBudget(new Money(0))
                .withNaming(timeline.format() >= Format.COUNTED_SIZES ? Naming.NONE : book.terms.naming());
        update(
                actor,
                book,
                CampaignTerms.of(emptied, book.terms.version() + 1),
                PackedCampaign.of(emptied).offer());
        book.deleted = true;
        namingBytes -= book.terms.naming().bytes();
        deletedCount++;
    }

    /** Gives the campaigns of the first formats what the calendar needs. */
    void startSharingDays() {
        for (CampaignBook book : byNumber) {
            book.beforeChange();
            book.days.ruleOutEarlierDates();
            book.listedWallMillis = timeline.wallMillis();
            calendar.schedule(book);
        }
    }

    /** Recalls every campaign and publishes it anew, under sequences above a floor. */
    void republish(long sequenceFloor) {
        sequence = Math.max(sequence, sequenceFloor);
        for (CampaignBook book : byNumber) {
            book.beforeChange();
            define(book, book.definition.offer());
            relist(book, true);
        }
    }

    /** Moves the history that formats 1 and 2 kept in the snapshot to its log. */
    void migrateHistory() {
        for (CampaignBook book : byNumber) {
            book.beforeChange();
            LocalDate keptFrom =
                    book.today().date().minusDays(timeline.settings().historyDays());
            book.records.migrate(
                    history,
                    timeline.format(),
                    book.number(),
                    keptFrom,
                    book.recentDays().getFirst().date());
        }
    }

    /** Takes the campaigns of a snapshot, in the order of their numbers. */
    void load(List<CampaignBook> books) {
        books.forEach(this::add);
        books.stream()
                .map(book -> book.listing)
                .sorted(Comparator.comparingLong(Listing::sequence))
                .forEach(listings::add);
        books.stream()
                .map(book -> book.definition)
                .sorted(Comparator.comparingLong(Definition::sequence))
                .forEach(definitions::add);
    }

    /** Takes the groups of a snapshot, which follow its campaigns. */
    void loadGroups(SnapshotReader snapshot, int pageCount, boolean keepPages) throws IOException {
        groups.read(snapshot, pageCount, keepPages, byNumber);
        byNumber.stream().filter(book -> !book.groups().isEmpty()).forEach(calendar::schedule);
    }

    /** The wall time was false, and has gone back. */
    void goBack() {
        calendar.goBack();
        groups.goBack();
        byNumber.forEach(book -> followGroups(book, false));
    }

    /** The date is known again, so the daily budgets that were set while it was in doubt hold from it on. */
    void applyWaitingBudgets() {
        for (CampaignBook book : byNumber) {
            long daily = book.terms.dailyNanoUsd();
            if (book.today().budgetNanoUsd() != daily) {
                calendar.visitIfDue(book.number());
                book.beforeChange();
                book.days.setBudgetFromToday(daily);
                book.today().replan(timeline.wallMillis());
                relist(book, daily < neededOfDailyBudget(book));
            }
        }
        for (GroupBook group : groups.all()) {
            if (group.hasWaitingBudget()) {
                group.members.forEach(member -> calendar.visitIfDue(member.number()));
                groups.applyFromToday(group);
                group.members.forEach(member -> followGroups(member, false));
            }
        }
    }

    /** Opens, closes or recalls a campaign, as a change of one of its groups requires. */
    void followGroups(CampaignBook book, boolean redefines) {
        if (book.groups().isEmpty()) {
            return;
        }
        book.beforeChange();
        if (redefines) {
            define(book, book.definition.offer());
        }
        relist(book, book.membership.needsRecall());
    }

    private void create(String actor, CampaignTerms terms, byte[] offer) {
        long now = timeline.wallMillis();
        long daily = timeline.doubtsDate() ? 0 : terms.dailyNanoUsd();
        Day day = Day.at(accounts.sums, now, zones.get(terms.zoneName()), daily).open();
        day.replan(now);
        var definition = new Definition(++sequence, byNumber.size(), offer);
        var listing = new Listing(
                ++sequence,
                byNumber.size(),
                1,
                day.epochDay(),
                terms.isOpenAt(now, groups.of(terms.advertiser(), terms.order())),
                definition.sequence(),
                terms.priceNanoUsd(),
                false,
                0,
                Standing.ONE,
                0,
                groupKeys(terms),
                0,
                terms.bidFeesNanoUsd());
        var book = new CampaignBook(timeline, zones, accounts, terms, definition, listing, List.of(day));
        book.listedWallMillis = now;
        add(book);
        definitions.add(book.definition);
        listings.add(listing);
        recordChange(actor, book, null, List.of());
    }

    private void update(String actor, CampaignBook book, CampaignTerms terms, byte[] offer) {
        calendar.visitIfDue(book.number());
        book.beforeChange();
        CampaignTerms before = book.terms;
        Day today = book.today();
        if (timeline.format() >= Format.HOURS_WAIT) {
            String hoursZone = book.hoursZone().name();
            book.leftZoneName = hoursZone.equals(terms.zoneName()) ? null : hoursZone;
        }
        book.terms = terms;
        namingBytes += terms.naming().bytes() - before.naming().bytes();
        recordChange(
                actor,
                book,
                before.budgets(),
                Settings.ifDifferent(before.settings(book.definition.offer()), terms.settings(offer)));
        if (!timeline.doubtsDate()) {
            book.days.setBudgetFromToday(terms.dailyNanoUsd());
        }
        if (timeline.format() < Format.PLAN_MARKS || terms.needsAnotherPlanThan(before)) {
            today.replan(timeline.wallMillis());
        }
        if (before.pacing() == Campaign.Pacing.ASAP) {
            today.planMark = null;
        }
        boolean joins = !Objects.equals(terms.order(), before.order());
        List<CampaignBook> overdrawn = joins ? groups.joinOrder(book) : List.of();
        if (joins && book.groups().getFirst().group().concernsBidders()) {
            define(book, offer);
        } else if (timeline.format() >= Format.LISTED_PRICES
                && CampaignCodec.sameButForPrice(offer, book.definition.offer())) {
            book.definition = new Definition(book.definition.sequence(), book.number(), offer);
            definitions.amend(book.definition);
        } else if (!Arrays.equals(offer, book.definition.offer())) {
            define(book, offer);
        }
        long ofDay = neededOfDailyBudget(book);
        // Tomorrow was opened by the old zone's rules.
        boolean moved = book.days.tomorrow() != null && !terms.zoneName().equals(before.zoneName());
        if (moved) {
            book.days.closeTomorrow(timeline.bidStampMillis());
        }
        boolean dailyCut = terms.dailyNanoUsd() < Math.min(before.dailyNanoUsd(), ofDay);
        boolean totalCut = terms.totalNanoUsd() < Math.min(before.totalNanoUsd(), book.budget.lifetimeNeededNanoUsd());
        relist(book, moved || dailyCut || totalCut);
        overdrawn.forEach(member -> followGroups(member, false));
    }

    private static long neededOfDailyBudget(CampaignBook book) {
        return Math.max(book.budget.neededNanoUsd(book.today()), book.budget.neededNanoUsd(book.days.leased()));
    }

    private void recordChange(String actor, CampaignBook book, @Nullable Budgets before, List<Settings> others) {
        var change = new CampaignChange(
                book.terms.version(),
                actor,
                timeline.editMillis(),
                book.today().date(),
                before,
                book.terms.budgets(),
                others);
        book.records.add(history, timeline.format(), book.number(), change);
    }

    private void define(CampaignBook book, byte[] offer) {
        offerBytes += offer.length - book.definition.offer().length;
        book.definition = new Definition(++sequence, book.number(), offer);
        definitions.add(book.definition);
    }

    /** Its day has ended, so its hours follow it into its new zone, if it has one. */
    private void moveHours(CampaignBook book) {
        boolean keptOldHours = book.keepsOldHours();
        book.leftZoneName = null;
        if (keptOldHours) {
            define(book, book.definition.offer());
        }
    }

    void markScarce(PacerCommand.MarkScarce mark) {
        CampaignBook book = get(mark.campaign());
        if (book != null && book.listing.generation() == mark.generation() && book.listing.scarce() != mark.scarce()) {
            book.beforeChange();
            book.listing = book.listing.marked(++sequence, mark.scarce());
            listings.add(book.listing);
        }
    }

    void setStanding(PacerCommand.SetStanding standing) {
        CampaignBook book = get(standing.campaign());
        if (book != null && book.listing.generation() == standing.generation()) {
            book.beforeChange();
            book.listing = book.listing.withStanding(++sequence, standing.standing());
            listings.add(book.listing);
        }
    }

    void setPrice(PacerCommand.SetPrice price) {
        CampaignBook book = get(price.campaign());
        if (book != null) {
            pace(book, price.nanoUsd());
        }
    }

    /** Lists the nearest price that the campaign allows. An edit may have overtaken the pacer's proposal. */
    private void pace(CampaignBook book, long nanoUsd) {
        long raised = Math.max(nanoUsd, book.terms.leastBidNanoUsd());
        long paced = raised < book.terms.priceNanoUsd() ? raised : 0;
        if (paced != book.listing.pacedNanoUsd()) {
            book.beforeChange();
            book.listing = book.listing.paced(++sequence, paced);
            listings.add(book.listing);
        }
    }

    void markPlan(PacerCommand.MarkPlan plan) {
        CampaignBook book = get(plan.campaign());
        if (book != null && book.today().epochDay() == plan.epochDay() && timeline.format() >= Format.PLAN_MARKS) {
            book.beforeChange();
            book.today().planMark = plan.mark();
        }
    }

    void restartPlan(PacerCommand.RestartPlan restart) {
        CampaignBook book = get(restart.campaign());
        if (book != null && book.today().needsPlanRestart(timeline)) {
            book.beforeChange();
            book.today().replan(timeline.wallMillis());
        }
    }

    void recall(PacerCommand.Recall recall) {
        CampaignBook book = get(recall.campaign());
        if (book != null && book.listing.generation() == recall.generation()) {
            calendar.visitIfDue(book.number());
            book.beforeChange();
            if (timeline.format() >= Format.FRESH_DAYS) {
                book.sharedDays.leaveYesterday();
            }
            relist(book, true);
        }
    }

    /** Publishes a campaign's listing if it has changed. A recall, or closing it, starts a new generation. */
    private void relist(CampaignBook book, boolean recall) {
        Listing before = book.listing;
        boolean open = book.isOpenAt(timeline.wallMillis());
        boolean newGeneration = recall || (before.open() && !open);
        long nextDayMillis = calendar.nextDayMillis(book);
        boolean redated = open && (book.today().epochDay() != before.day() || nextDayMillis != before.nextDayMillis());
        boolean newSerial = newGeneration || book.today().epochDay() != before.day();
        book.listedWallMillis = timeline.wallMillis();
        boolean redefined =
                book.definition.sequence() != before.revision() || book.terms.priceNanoUsd() != before.bidNanoUsd();
        long groupKeys = groupKeys(book.terms);
        boolean joined = groupKeys != before.groups() && book.terms.order() != null;
        if (newGeneration || redated || open != before.open() || redefined || joined) {
            book.listing = new Listing(
                    ++sequence,
                    book.number(),
                    newGeneration ? before.generation() % (Windows.LONG_GENERATION - 1) + 1 : before.generation(),
                    book.today().epochDay(),
                    open,
                    book.definition.sequence(),
                    book.terms.priceNanoUsd(),
                    before.scarce() && !newGeneration && book.today().epochDay() == before.day(),
                    nextDayMillis,
                    (timeline.format() >= Format.PACER_RECALLS ? recall : newGeneration)
                            ? Standing.ONE
                            : before.standing(),
                    0,
                    groupKeys,
                    newSerial && timeline.format() >= Format.LONG_WINDOWS
                            ? Windows.nextSerial(before.longSerial())
                            : before.longSerial(),
                    book.terms.bidFeesNanoUsd());

            listings.add(book.listing);
        }
        if (before.pacedNanoUsd() > 0) {
            pace(book, before.pacedNanoUsd());
        }
        if (open && !before.open()) {
            book.today().replan(timeline.wallMillis());
        }
        book.budget.copyToSums();
        if (newGeneration) {
            silentLeases.recalled(book.number(), before.generation());
        }
        if (newGeneration || book.listing.longSerial() != before.longSerial()) {
            book.accounts.clone().forEach(accounts::recount);
        }
        calendar.schedule(book);
    }

    private long groupKeys(CampaignTerms terms) {
        return timeline.format() >= Format.GROUPS ? GroupKeys.of(terms.advertiser(), terms.order()) : GroupKeys.UNKNOWN;
    }

    private void add(CampaignBook book) {
        byNumber.add(book);
        deletedCount += book.isDeleted() ? 1 : 0;
        groups.add(book);
        capGrowths.load(book);
        book.budget.copyToSums();
        offerBytes += book.definition.offer().length;
        namingBytes += book.isDeleted() ? 0 : book.terms.naming().bytes();
        byId.put(book.terms.id(), book);
        numbers.add(book.terms.id(), book.number());

        calendar.schedule(book);
    }
}
