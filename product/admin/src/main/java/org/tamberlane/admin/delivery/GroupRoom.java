package org.tamberlane.admin.delivery;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.books.pacing.DayMoney;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;

/** What a campaign's order and advertiser leave to it, if their other campaigns spend no more. */
record GroupRoom(Situation situation, List<BudgetLeft> budgets) {
    /** The most that a group lets today's and later charges come to. */
    record Bound(GroupId group, double nanoUsd) {}

    /** A group is paused, archived or past its end. */
    boolean isClosed() {
        return situation.groups().stream()
                .anyMatch(group ->
                        group.status() != Campaign.Status.ACTIVE || endMillis(group) <= situation.wallMillis());
    }

    long opensMillis() {
        return situation.groups().stream()
                .mapToLong(GroupRoom::startMillis)
                .max()
                .orElse(0);
    }

    /** Then the campaign's pace says nothing of its price or targeting. */
    boolean isInTheWay() {
        return situation.wallMillis() < opensMillis()
                || budgets.stream()
                        .anyMatch(left -> left.group() != null
                                && left.unbid() < situation.money().bid());
    }

    /** Until the schedule's last time. */
    Optional<Bound> tightest(BiddingHours.Schedule schedule) {
        return situation.groups().stream()
                .map(group -> new Bound(group.id(), (double) situation.money().charged() + room(group, schedule)))
                .min(Comparator.comparingDouble(Bound::nanoUsd));
    }

    private double room(Group group, BiddingHours.Schedule own) {
        DayMoney money = situation.money();
        var hours = new BiddingHours(new BiddingHours.Schedule(
                own.startMillis(),
                Math.min(own.endMillis(), endMillis(group)),
                Math.min(own.lastMillis(), endMillis(group)),
                own.zone(),
                own.hoursOfWeek()));
        long fromMillis = Math.max(money.openedMillis(), startMillis(group));
        long today = hours.millisLeftAt(fromMillis) > 0 ? Math.max(0, money.budget() - money.charged()) : 0;
        long daily = money.budget();
        long total = Long.MAX_VALUE;
        for (BudgetLeft left : budgets) {
            long usable = left.unspent() < money.bid() ? 0 : left.unspent();
            if (group.id().equals(left.group()) && left.isDaily()) {
                today = Math.min(today, usable);
                daily = Math.min(daily, left.amount());
            } else if (group.id().equals(left.group())) {
                total = usable;
            }
        }
        return Math.min((double) total, (double) today + (double) hours.laterDaysFrom(fromMillis) * (double) daily);
    }

    private static long startMillis(Group group) {
        Instant start = group.startTime();
        return start == null ? 0 : start.toEpochMilli();
    }

    private static long endMillis(Group group) {
        Instant end = group.endTime();
        return end == null ? Long.MAX_VALUE : end.toEpochMilli();
    }
}
