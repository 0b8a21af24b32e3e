package org.tamberlane.books;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.LeaseInfo;
import org.tamberlane.books.report.OrderOfDays;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.books.report.Standing;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.report.Usage;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.books.state.LedgerAccount;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.books.state.Unsettled;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.message.Stops;

/** Answers about one shard's books, as values that any thread may keep. */
public final class Reports {
    private final ShardState state;

    public Reports(ShardState state) {
        this.state = state;
    }

    /** The replicas' median wall time. While it is zero, campaigns have no real day, so the API should wait. */
    public long wallMillis() {
        return state.timeline().wallMillis();
    }

    public Optional<Campaign> campaign(String id) {
        return undeleted(id).map(CampaignBook::campaign);
    }

    /** Far cheaper than {@link #campaign}, so a caller can decode it after letting go of the books. */
    public Optional<PackedCampaign> packedCampaign(String id) {
        return undeleted(id).map(CampaignBook::packed);
    }

    public Optional<Group> group(GroupId id) {
        return Optional.ofNullable(state.groups().get(id)).map(GroupBook::group);
    }

    public Optional<String> advertiserOf(String campaign) {
        return book(campaign).map(book -> book.terms().advertiser());
    }

    public OrderOfDays orderOf(String campaign) {
        return Objects.requireNonNull(state.campaignsById().get(campaign)).orderOfDays();
    }

    /** A page of campaign ids in their natural order, deleted ones too. The first page is the one after {@code ""}. */
    public List<String> ids(String afterId, int limit) {
        List<String> ids = new ArrayList<>();
        Iterator<String> later =
                state.campaignsById().tailMap(afterId, false).keySet().iterator();
        while (ids.size() < limit && later.hasNext()) {
            ids.add(later.next());
        }
        return ids;
    }

    /** The campaign's current day. */
    public Optional<DaySpend> today(String id) {
        return book(id).map(book -> spend(book, book.today())).filter(day -> !day.isBlank() || !isDeleted(id));
    }

    /** One day, by default the current one. An earlier one is read from the history, which may wait for a disk. */
    public Optional<DaySpend> spend(String id, @Nullable LocalDate day) {
        return day == null ? today(id) : history(id).flatMap(history -> history.spend(day));
    }

    /** What one of its days has been charged since that became final. */
    public long chargedLaterNanoUsd(String id, int epochDay) {
        return book(id).map(book -> book.budget().chargedLaterNanoUsd(epochDay)).orElse(0L);
    }

    /** Its other days and its changes, to be read after letting go of the books. */
    public Optional<CampaignHistory> history(String id) {
        return book(id).map(book -> book.records()
                .view(
                        state.history(),
                        !state.timeline().wallClock().wasEverConfirmed(),
                        book.today()
                                .date()
                                .minusDays(state.timeline().settings().historyDays()),
                        book.lastFinalDate(),
                        spend(book, day -> day.epochDay() <= book.today().epochDay()),
                        spend(book, day -> day.epochDay() > book.today().epochDay())));
    }

    public List<UnsettledDay> unsettledDays(String id) {
        List<UnsettledDay> days = new ArrayList<>();
        book(id).ifPresent(book -> {
            for (Day day : book.recentDays()) {
                Unsettled unsettled = day.unsettled();
                if (unsettled != null && !day.isFinal(state.timeline().oldestStampMillis())) {
                    days.add(new UnsettledDay(
                            spend(book, day),
                            unsettled.stated() == null
                                    ? day.budgetNanoUsd()
                                    : unsettled.stated().dailyNanoUsd(),
                            unsettled.isLimitedByTotal(book, day),
                            unsettled.fromRow(),
                            unsettled.stage() == Unsettled.Stage.CLOSED,
                            unsettled.roomNanoUsd(book, day),
                            book.groups().stream()
                                    .map(group -> group.group().id())
                                    .toList(),
                            unsettled.groupsStated()));
                }
            }
        });
        return days;
    }

    public Optional<Standing> standing(String id) {
        return book(id).map(Reports::standing);
    }

    public List<Refusals> refusals() {
        return state.refusals();
    }

    public List<LeaseInfo> leases() {
        long now = state.timeline().ledgerMillis();
        return state.leases().stream()
                .map(lease -> new LeaseInfo(
                        lease.id(),
                        lease.holder(),
                        lease.region(),
                        lease.hasEnded(),
                        now - lease.renewedMillis(),
                        lease.accountCount(),
                        lease.heldNanoUsd()))
                .toList();
    }

    public Usage usage() {
        return state.usage();
    }

    public Stops stops() {
        return state.stops();
    }

    public boolean isDeleted(String id) {
        return book(id).filter(CampaignBook::isDeleted).isPresent();
    }

    private Optional<CampaignBook> undeleted(String id) {
        return book(id).filter(book -> !book.isDeleted());
    }

    private Optional<CampaignBook> book(String id) {
        return Optional.ofNullable(state.campaignsById().get(id));
    }

    private List<DaySpend> spend(CampaignBook book, Predicate<Day> wanted) {
        return book.recentDays().stream()
                .filter(wanted)
                .map(day -> spend(book, day))
                .toList();
    }

    private DaySpend spend(CampaignBook book, Day day) {
        return new DaySpend(
                book.terms().id(),
                book.terms().advertiser(),
                day.date(),
                day.budgetNanoUsd(),
                day.heldNanoUsd(),
                book.heldLongNanoUsd(day),
                day.totalsByExchange(),
                day.chargedEarlierNanoUsd(),
                day.refused(),
                day.isFinal(state.timeline().oldestStampMillis()));
    }

    private static Standing standing(CampaignBook book) {
        Day today = book.today();
        SortedMap<String, Long> leasedByRegion = new TreeMap<>();
        long awaiting = today.heldNanoUsd();
        for (LedgerAccount account : book.accounts()) {
            if (book.sharedDays().countedOn(account.day()).equals(today) && account.leasedNanoUsd() > 0) {
                leasedByRegion.merge(account.lease().region(), account.leasedNanoUsd(), Long::sum);
                awaiting -= account.leasedNanoUsd();
            }
        }
        long wins = today.totalsByExchange().values().stream()
                .mapToLong(Totals::wins)
                .sum();
        return new Standing(
                book.number(),
                book.listing().open(),
                today.date(),
                today.startMillis(),
                today.endMillis(),
                today.budgetNanoUsd(),
                today.chargedNanoUsd(),
                awaiting,
                leasedByRegion,
                book.budget().grantableNanoUsd(),
                today.refused(),
                book.budget().isSpentByWriteOffs(),
                book.budget().isLimitedByOtherDates(),
                wins,
                book.budget().exactLifetimeChargedNanoUsd(),
                book.refusedNotices());
    }
}
