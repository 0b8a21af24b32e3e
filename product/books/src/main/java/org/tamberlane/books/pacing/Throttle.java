package org.tamberlane.books.pacing;

import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.escrow.message.Standing;

/**
 * How much money a paced campaign may have out, as a function of its books and the time. What it is expected to be
 * charged may lead its plan a little, and it may lease what would take it that far if it were all bid:
 *
 * <pre>leased &le; (planned + lead - expected) / weight</pre>
 *
 * <p>The weight is about the share of bid money that is charged. The plan takes too long to work out for every grant,
 * so a throttle is a straight piece of it that starts at a {@link PlanMark}. It only proposes and moves no money, so it
 * may use floating point.
 */
final class Throttle {
    /** The lead is this share of the money that is left, which pays for clumps of matches and for chance in the wins. */
    static final double LEAD_SHARE = 0.005;

    static final long NOT_RESTED = -1;

    /** It is also this long of the plan, since money takes a while to reach a request. */
    private static final double LEAD_MILLIS = 6_000;

    /** The next bids may all win. So however few have, only this many leads are out, unless the plan needs more. */
    private static final double MOST_LEADS_OUT = 6;

    /** With no time to spare, a wait is never made up. The plan then runs this much faster, until the hold stops it. */
    private static final double HURRY = 1.2;

    /** A plan this long may keep a page ready at every bidder, once it has been open for a moment without a rush. */
    private static final long LONG_PLAN_MILLIS = 7_200_000;

    private static final long QUIET_START_MILLIS = 3_000;

    /**
     * The pages stay until the campaign is half its lead ahead. They take long to lay out again in a large fleet, so a
     * campaign that has mostly been slow may use a lead for each so many holders.
     */
    private static final double HOLDERS_PER_LEAD = 150;

    /** A piece lasts for the geometric mean of this and the time that is left: 30 s of a day, 1 s of two minutes. */
    private static final double SHORTEST_PIECE_MILLIS = 10;

    /** For so long before midnight, what is leased must also fit the next day's plan. */
    private static final long EVE_MILLIS = 30_000;

    /** A plan that opens during a day starts with only so many bids of its lead, and gains the rest at its plan's speed. */
    private static final double FIRST_LEAD_BIDS = 50;

    /** Past its lead, a campaign goes on at up to this share of its plan's speed, and at half from three leads. */
    private static final double MOST_SLOWED_SPEED = 0.85;

    /** That speed is measured over so long. */
    private static final double SLOWED_MILLIS = 24_000;

    /** A campaign is at rest if it has bid less than its plan for this long. */
    private static final double REST_MILLIS = 24_000;

    /** Money is leased for about this long before it is bid. */
    private static final double LEASED_MILLIS = 2_000;

    /** Where fewer bids get a notice, the first marks took too many as won, and so planned too much. */
    private static final double NEARLY_ALL = 0.8;

    /** The holders' part of the quiet level comes in over this long. */
    private static final double OPENING_MILLIS = 60_000;

    private static final double DAY_MILLIS = 86_400_000;

    private final BiddingHours hours;
    private final PlanMark mark;
    private final long untilMillis;
    private final double lead;
    private final boolean isLong;

    /** What it would have been charged at half its plan's speed since it opened, or by its plan if that is less. */
    private final double atHalfSpeed;

    /** The part of the plan that is only leased so far. */
    private final double unspent;

    private final double leasedAtMark;

    /**
     * @param last the day's latest mark
     * @param delaySeconds for the new one
     */
    Throttle(DayMoney money, BiddingHours hours, @Nullable PlanMark last, int delaySeconds) {
        this.hours = hours;
        long now = Math.max(money.wallMillis(), money.openedMillis());
        PlanMark from = last != null ? last : markAtOpening(money, hours);
        // The clocks may have been ahead at the first bid.
        long firstBidMillis =
                from.firstBidMillis() == 0 && money.used() > 0 ? now : Math.min(now, from.firstBidMillis());
        WinRates rates = WinRates.of(money, from);
        double reached = planned(from, money);
        if (from.biddingMillisAt(now) < 1.2 * money.holdMillis() && rates.noticedShare() < NEARLY_ALL) {
            Plan whole = Plan.fromOpening(money, hours, from);
            reached = Math.min(reached, (whole.isAllTail() ? HURRY : 1) * (double) whole.plannedNanoUsd(now));
        }
        long planned = Math.round(reached + drawnFromSavings(from, money));
        double left = saved(from, money) + from.plannedAt(money.wallMillis()) - (double) planned;
        // A want may be gone for a moment only.
        long saved = (long) Math.clamp(left, 0, Math.max((double) money.savingFor(), saved(from, money) / 2));
        // What is only leased must still be spent by the end, so it is spread with the rest.
        long spent = Math.min(planned, Math.round(money.expected()));
        Plan plan = Plan.ofRest(money, hours, now, spent, rates, from.biddingMillisAt(now));

        double millisLeft = hours.millisLeftAt(now);
        // Past the day's last bidding hour, only an edit could change anything.
        long millis = (long) Math.sqrt(SHORTEST_PIECE_MILLIS * (millisLeft < 1 ? LONG_PLAN_MILLIS : millisLeft));
        double risen = (double) Math.max(0, plan.plannedNanoUsd(now + millis) - spent);
        double perMilli = (plan.isAllTail() ? HURRY : 1) * risen / (double) millis;
        lead = LEAD_SHARE * plan.goalNanoUsd() + LEAD_MILLIS * perMilli + (double) money.bid();
        mark = new PlanMark(now, planned, Math.round(perMilli * 1_000), 0, firstBidMillis, delaySeconds, saved);
        untilMillis = now + millis;

        double openMillis = hours.millisLeftAt(money.openedMillis());
        double goneShare = 1 - hours.trafficInLast(millisLeft) / Math.max(1, hours.trafficInLast(openMillis));
        double opening = (double) money.chargedWhenOpened();
        atHalfSpeed =
                Math.min((double) planned, opening + goneShare * ((double) spent + plan.goalNanoUsd() - opening) / 2);
        unspent = (double) (planned - spent);
        leasedAtMark = (double) money.leased();
        isLong = openMillis >= LONG_PLAN_MILLIS;
    }

    PlanMark mark() {
        return mark;
    }

    /** Whether it is time for a new piece. */
    boolean isOver(DayMoney money) {
        long now = money.wallMillis();
        boolean hasBegun = mark.firstBidMillis() == 0 && money.used() > 0;
        return !covers(now) || hasBegun || hasMoneyBack(money);
    }

    /** Much of what the plan counted as used has come back, as savings do. It would all be let out again at once. */
    private boolean hasMoneyBack(DayMoney money) {
        return (double) money.leased() < leasedAtMark - 2 * lead
                && used(mark, money) < (double) mark.plannedNanoUsd() - 2 * lead;
    }

    /**
     * @param standingNanoUsd how much may stand ready, over the whole fleet
     * @param keepsPages a page may stand at each bidder, even if that is more
     * @param roomNanoUsd how much more may be leased now
     * @param largeRoomNanoUsd the same for a large bid, with what the plan has saved up for it
     * @param recall what stands ready could take the campaign well past its lead
     * @param usedAtRest what it had bid when it last had hardly any matches, or {@link #NOT_RESTED} once the money that stood ready then is gone
     */
    record Limit(
            long standingNanoUsd,
            boolean keepsPages,
            long roomNanoUsd,
            long largeRoomNanoUsd,
            boolean recall,
            long usedAtRest) {}

    /**
     * @param holders how many bidders and brokers there are
     * @param bidInLast what the campaign has bid in the last so many milliseconds, as {@link Cohorts#recentBids} counts it
     * @param usedAtRest as its last limit said
     */
    Limit limit(DayMoney money, long holders, DoubleUnaryOperator bidInLast, long usedAtRest) {
        long now = money.wallMillis();
        double share = money.awaited().chargedShare();
        double planned = plannedNow(money);
        double ahead = money.expected() - planned;
        boolean isSilent = money.awaited().basis() == AwaitedWins.Basis.CHANGED;
        double weight = isSilent ? share : weight(share);
        double firstLead = FIRST_LEAD_BIDS * (double) money.bid();
        double gainedLead = gainedLead(money);
        double byLead = (gainedLead - ahead) / weight;
        double byPlan = ahead > gainedLead / 2 ? Math.max(byLead, slowed(money, ahead, weight, bidInLast)) : byLead;

        double openShare = Math.min(1, (double) (now - money.openedMillis()) / OPENING_MILLIS);
        double quietLevel = Math.max(
                planned - unspent + (gainedLead < lead ? firstLead : lead) / 2,
                atHalfSpeed + gainedLead * openShare * (double) holders / HOLDERS_PER_LEAD);
        boolean isQuiet = isLong && !isSilent && money.expected() <= quietLevel;
        double pages = (double) money.bid() * Standing.PAGE * (double) holders;
        // Standing bids may wait until the next day, when a lead that was right for the end of this one is a rush.
        double lastingLead = money.midnightMillis() == Long.MAX_VALUE ? lead : Math.min(lead, openingLead(money));
        boolean isAtRest = isQuiet
                && now - money.openedMillis() >= QUIET_START_MILLIS
                && bidInLast.applyAsDouble(REST_MILLIS) <= mark.perMilli() * REST_MILLIS / 2;
        // A crowd counts as won at first. What stood ready for it is not taken back until its real wins say so.
        // A campaign that can afford only pages has nothing ready for crowds.
        boolean keepsForCrowd = usedAtRest != NOT_RESTED
                && usedAtRest <= money.used()
                && 2 * lastingLead > pages
                && isLong
                && !isSilent
                && (double) money.owed() <= quietLevel + lastingLead / 2;
        double forCrowd = keepsForCrowd ? Math.max(0, 2 * lastingLead - (double) (money.used() - usedAtRest)) : 0;
        double standing = isQuiet ? 2 * lastingLead : forCrowd;
        double mostStanding = 2 * lastingLead / weight;
        boolean isEve = now >= money.midnightMillis() - EVE_MILLIS;
        byPlan = isEve ? Math.min(byPlan, mostStanding) : byPlan;
        // The count of holders may be a fifth short, and one that meets a crowd must still be refilled.
        double most = Math.max(byPlan, Math.max(isQuiet ? 1.25 * pages : 0, standing));

        double leased = (double) money.leased();
        double room = (now - money.openedMillis() < QUIET_START_MILLIS ? byPlan : most) - leased;
        double largeRoom = (lead - ahead) / weight - leased + saved(mark, money);
        // Each grant costs the log the same whatever its size, so money is let out in lumps.
        double lump = Math.min(LEAD_MILLIS * mark.perMilli(), isEve ? lastingLead : lead) / 4 / weight;
        return new Limit(
                (long) Math.max(Math.min(byPlan, mostStanding), standing),
                isQuiet,
                room < lump ? 0 : (long) room,
                (long) Math.max(0, Math.max(room, isEve || isSilent ? 0 : largeRoom)),
                (isLong || isEve)
                        && share * (leased - most - (isEve ? 0 : saved(mark, money)))
                                > 2 * (isEve ? lastingLead : lead),
                isAtRest ? money.used() : forCrowd > 0 ? usedAtRest : NOT_RESTED);
    }

    /** How much of its lead the campaign has taken, with or without what is only leased. */
    double leadUsed(DayMoney money, boolean countsLeased) {
        double leased = countsLeased ? money.awaited().chargedShare() * (double) money.leased() : 0;
        return (money.expected() + leased - plannedNow(money)) / gainedLead(money);
    }

    private double plannedNow(DayMoney money) {
        return covers(money.wallMillis()) ? mark.plannedAt(money.wallMillis()) : planned(mark, money);
    }

    private double gainedLead(DayMoney money) {
        double gained = FIRST_LEAD_BIDS * (double) money.bid()
                + mark.perMilli() * (LEAD_MILLIS + (double) mark.biddingMillisAt(money.wallMillis()));
        return money.opensInDay() ? Math.min(lead, gained) : lead;
    }

    /** What a campaign may have out however far ahead it is, so that it gives that back without a pause. */
    private double slowed(DayMoney money, double ahead, double weight, DoubleUnaryOperator bidInLast) {
        double perMilli = Math.clamp(1.25 - ahead / lead / 4, 0.5, MOST_SLOWED_SPEED) * mark.perMilli() / weight;
        double bid = (double) money.bid();
        if (perMilli * SLOWED_MILLIS / 2 >= 2 * bid) {
            return perMilli * (SLOWED_MILLIS / 2 + LEASED_MILLIS) - bidInLast.applyAsDouble(SLOWED_MILLIS);
        }
        // So slow a plan makes one bid at a time. What cheaper bids have left over buys none.
        return bid / perMilli < money.holdMillis() && bidInLast.applyAsDouble(bid / perMilli) == 0
                ? bid + (double) (money.leased() % Math.max(1, money.bid()))
                : 0;
    }

    /** About the lead with which the next day starts. */
    private double openingLead(DayMoney money) {
        double total =
                (double) (money.total() - money.owed()) * DAY_MILLIS / Math.max(DAY_MILLIS, hours.laterTraffic());
        double goal = Math.clamp(total, 0, (double) money.budget());
        return (LEAD_SHARE + LEAD_MILLIS / DAY_MILLIS) * goal + (double) money.bid();
    }

    /** What each dollar that is out counts for against the plan. */
    private double weight(double chargedShare) {
        double forPlan = chargedShare * lead / (MOST_LEADS_OUT * LEAD_MILLIS * mark.perMilli() + 1);
        return Math.max(chargedShare, Math.min(1 / MOST_LEADS_OUT, forPlan));
    }

    private boolean covers(long wallMillis) {
        return wallMillis >= mark.wallMillis() && wallMillis < untilMillis;
    }

    /**
     * The plan rises only as far as the campaign has used it, so a quiet spell saves up no burst. Leased money counts as
     * used, or what waits at idle bidders would starve the busy ones.
     */
    private double planned(PlanMark mark, DayMoney money) {
        return Math.min(mark.plannedAt(money.wallMillis()), used(mark, money));
    }

    /** What is used well beyond the lead went to a large bid. Less could be standing money. */
    private double drawnFromSavings(PlanMark from, DayMoney money) {
        double left = (double) Math.max(0, Math.min(money.budget(), money.total()) - money.owed());
        double lastLead = LEAD_SHARE * left + LEAD_MILLIS * from.perMilli();
        double beyond = used(from, money) - from.plannedAt(money.wallMillis()) - lastLead;
        return beyond > 2 * lastLead ? Math.min(beyond, saved(from, money)) : 0;
    }

    /** What was saved under an earlier plan gives a new one no head start. */
    private static double saved(PlanMark mark, DayMoney money) {
        return mark.wallMillis() < money.openedMillis() ? 0 : (double) mark.savedNanoUsd();
    }

    private double used(PlanMark mark, DayMoney money) {
        // What was leased for an earlier plan gives a new one no head start.
        double leased = mark.wallMillis() < money.openedMillis() ? 0 : (double) money.leased();
        return money.expected() + money.awaited().chargedShare() * leased;
    }

    /** For a day that has no mark: the plan from its opening, at its mean speed since. */
    private static PlanMark markAtOpening(DayMoney money, BiddingHours hours) {
        PlanMark flat = money.opening();
        long now = money.wallMillis();
        long risen = Plan.fromOpening(money, hours, null).plannedNanoUsd(now) - flat.plannedNanoUsd();
        long perSecond =
                Math.round(1_000.0 * (double) Math.max(0, risen) / (double) Math.max(1, now - flat.wallMillis()));
        return new PlanMark(flat.wallMillis(), flat.plannedNanoUsd(), perSecond, 0, flat.firstBidMillis(), 0);
    }
}
