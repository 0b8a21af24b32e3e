package org.tamberlane.admin.delivery;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.HeavyWork;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.books.pacing.DayMoney;
import org.tamberlane.books.pacing.LongHolds;
import org.tamberlane.books.report.Standing;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.message.Stops;

/** One campaign at one moment, as the books have it. */
record Situation(
        PackedCampaign packed,
        List<Group> groups,
        List<GroupId> groupsOnOtherDates,
        Standing standing,
        long ownFreeNanoUsd,
        BigInteger writtenOffNanoUsd,
        long heldLongNanoUsd,
        boolean longHoldsAreFull,
        long settingsKey,
        long priceNanoUsd,
        BiddingHours.Schedule allHours,
        DayMoney money,
        OptionalDouble recentCostPerMilli,
        @Nullable PlanMark planMark,
        String zoneEdition,
        String dayZoneName,
        Stops stops,
        boolean awaitsRestoredBids,
        List<GroupId> waitingGroups,
        boolean awaitsTime,
        long wallMillis) {

    static Optional<Situation> read(Books books, String id) {
        CampaignBook book = books.state().campaignsById().get(id);
        if (book == null || book.isDeleted()) {
            return Optional.empty();
        }
        DayMoney money = DayMoney.of(book, books.state().timeline(), books.estimator());
        BiddingHours.Schedule allHours = BiddingHours.Schedule.ofAllHours(book);
        long heldLong = book.heldLongNanoUsd(book.today());
        return Optional.of(new Situation(
                book.packed(),
                book.groups().stream().map(GroupBook::group).toList(),
                book.groups().stream()
                        .filter(group -> group.isOnOtherDateThan(book))
                        .map(group -> group.group().id())
                        .toList(),
                books.reports().standing(id).orElseThrow(),
                book.budget().ownFreeNanoUsd(),
                books.reports().today(id).orElseThrow().totals().writtenOffNanoUsd(),
                heldLong,
                heldLong > 0
                        && new LongHolds(books.estimator())
                                        .roomNanoUsd(book, books.state().timeline())
                                < book.terms().bidNanoUsd(),
                Funnels.settingsKey(book),
                book.listing().priceNanoUsd(),
                allHours,
                money,
                books.estimator().recentCostPerMilli(book, Shortfall.recentMillis(money, allHours)),
                book.today().planMark(),
                book.zone().edition(),
                book.hoursZone().name(),
                books.reports().stops(),
                books.state().timeline().awaitsRestoredBids(book.number()),
                book.groups().stream()
                        .filter(GroupBook::awaitsLostBids)
                        .map(group -> group.group().id())
                        .toList(),
                books.state().timeline().wallClock().awaitsTime(),
                books.reports().wallMillis()));
    }

    /** Without its targeting and creatives. */
    Campaign campaign() {
        return packed.outline();
    }

    /** How long after its recent bids their ads could be shown. */
    int delaySeconds() {
        return planMark == null ? 0 : planMark.delaySeconds();
    }

    /** The part of a schedule in which its traffic allows bids. */
    BiddingHours.Schedule delayed(BiddingHours.Schedule schedule) {
        Instant end = campaign().offer().endTime();
        return schedule.delayedBy(delaySeconds(), end == null ? Long.MAX_VALUE : end.toEpochMilli());
    }

    BiddingHours hours() {
        return new BiddingHours(delayed(HeavyWork.READERS.get(() -> allHours.inHoursOf(packed))));
    }

    long leasedNanoUsd() {
        return standing.leasedNanoUsdByRegion().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
