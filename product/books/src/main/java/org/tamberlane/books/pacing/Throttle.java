package org.tamberlane.books.pacing;

import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.escrow.message.Standing;

/**
 * How much money a paced campaign may have out, as a function of its books and the time. Its charges may lead its plan
 * a little, and it may lease what would take them that far if it were all bid:
 *
 * <pre>leased + undecided &le; (planned + lead - charged) / weight</pre>
 *
 * <p>The weight is about the share of bid money that is charged. The plan takes too long to work out for every grant, so
 * a throttle is a straight piece of it that starts at a {@link PlanMark}. It only proposes and moves no money, so it may
 * use floating point.
 */
final class Throttle {
    /** The lead is this share of the money that is left, which pays for clumps of matches and for chance in the wins. */
    private static final double LEAD_SHARE = 0.005;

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

    private final PlanMark mark;
    private final long untilMillis;
    private final double lead;
    private final boolean isLong;

    /** What it would have been charged at half its plan's speed since it opened, or by its plan if that is less. */
    private final double atHalfSpeed;

    /** The part of the plan that is only leased so far. */
    private final double unspent;

    /**
     * @param last the day's latest mark
     * @param delaySeconds for the new one
     */
    Throttle(DayMoney money, BiddingHours hours, @Nullable PlanMark last, int delaySeconds) {
        long now = Math.max(money.wallMillis(), money.openedMillis());
        PlanMark from = last != null ? last : markAtOpening(money, hours);
        long firstBidMillis = from.firstBidMillis() == 0 && money.used() > 0 ? now : from.firstBidMillis();
        WinRates rates = WinRates.of(money, from);
        long planned = Math.round(planned(from, money, rates));
        // What is only leased must still be spent by the end, so it is spread with the rest.
        long spent = Math.min(planned, Math.round(rates.expectedNanoUsd(money)));
        Plan plan = Plan.ofRest(money, hours, now, spent, rates, from.biddingMillisAt(now));

        double millisLeft = hours.millisLeftAt(now);
        // Past the day's last bidding hour, only an edit could change anything.
        long millis = (long) Math.sqrt(SHORTEST_PIECE_MILLIS * (millisLeft < 1 ? LONG_PLAN_MILLIS : millisLeft));
        double risen = (double) Math.max(0, plan.plannedNanoUsd(now + millis) - spent);
        double perMilli = (plan.isAllTail() ? HURRY : 1) * risen / (double) millis;
        lead = LEAD_SHARE * plan.goalNanoUsd() + LEAD_MILLIS * perMilli + (double) money.bid();
        double ahead = Math.max(ahead(from, now), (double) (money.charged() - planned));
        mark = new PlanMark(
                now, planned, Math.round(perMilli * 1_000), Math.round(ahead), firstBidMillis, delaySeconds);
        untilMillis = now + millis;

        double openMillis = hours.millisLeftAt(money.openedMillis());
        double goneShare = 1 - hours.trafficInLast(millisLeft) / Math.max(1, hours.trafficInLast(openMillis));
        double opening = (double) money.chargedWhenOpened();
        atHalfSpeed =
                Math.min((double) planned, opening + goneShare * ((double) spent + plan.goalNanoUsd() - opening) / 2);
        unspent = (double) (planned - spent);
        isLong = openMillis >= LONG_PLAN_MILLIS;
    }

    PlanMark mark() {
        return mark;
    }

    /** Whether it is time for a new piece. One that the charges have overrun would stop the bidding until its end. */
    boolean isOver(DayMoney money) {
        long now = money.wallMillis();
        boolean hasBegun = mark.firstBidMillis() == 0 && money.used() > 0;
        return !covers(now)
                || hasBegun
                || (double) (money.charged() - money.bid()) > mark.plannedAt(now) + permittedLead(now);
    }

    /**
     * @param standingNanoUsd how much may stand ready, over the whole fleet
     * @param keepsPages a page may stand at each bidder, even if that is more
     * @param roomNanoUsd how much more may be leased now
     * @param recall what stands ready could take the campaign well past its lead
     */
    record Limit(long standingNanoUsd, boolean keepsPages, long roomNanoUsd, boolean recall) {}

    /** @param holders how many bidders and brokers there are */
    Limit limit(DayMoney money, long holders) {
        long now = money.wallMillis();
        WinRates rates = WinRates.of(money, mark);
        double share = rates.chargedShare();
        double planned = covers(now) ? mark.plannedAt(now) : planned(mark, money, rates);
        double byPlan =
                (planned + permittedLead(now) - (double) money.charged()) / weight(share) - rates.undecided(money);

        double openShare = Math.min(1, (double) (now - money.openedMillis()) / WinRates.LEARNING_MILLIS);
        double quietLevel = Math.max(
                planned - unspent + lead / 2, atHalfSpeed + lead * openShare * (double) holders / HOLDERS_PER_LEAD);
        boolean isQuiet = isLong && rates.expectedNanoUsd(money) <= quietLevel;
        double pages = (double) money.bid() * Standing.PAGE * (double) holders;
        double standing = isQuiet ? 2 * lead : 0;
        // The count of holders may be a fifth short, and one that meets a crowd must still be refilled.
        double most = Math.max(byPlan, isQuiet ? Math.max(1.25 * pages, standing) : 0);

        double leased = (double) money.leased();
        double room = (now - money.openedMillis() < QUIET_START_MILLIS ? byPlan : most) - leased;
        // Each grant costs the log the same whatever its size, so money is let out in lumps.
        double lump = LEAD_MILLIS / 4 * mark.perMilli() / weight(share);
        return new Limit(
                (long) Math.max(Math.min(byPlan, 2 * lead / weight(share)), standing),
                isQuiet,
                room < lump ? 0 : (long) room,
                isLong && share * (leased - most) > 2 * lead);
    }

    /** What each dollar that is out counts for against the plan. A large overshoot shows that the rates are wrong. */
    private double weight(double chargedShare) {
        double forPlan = chargedShare * lead / (MOST_LEADS_OUT * LEAD_MILLIS * mark.perMilli() + 1);
        return (double) mark.aheadNanoUsd() > 2 * lead
                ? 1
                : Math.max(chargedShare, Math.min(1 / MOST_LEADS_OUT, forPlan));
    }

    private boolean covers(long wallMillis) {
        return wallMillis >= mark.wallMillis() && wallMillis < untilMillis;
    }

    private double permittedLead(long wallMillis) {
        return Math.max(lead, ahead(mark, wallMillis));
    }

    /** A campaign that has overshot gives that back by going at half the plan's speed, so it never stops for long. */
    private static double ahead(PlanMark mark, long wallMillis) {
        double risen = mark.plannedAt(wallMillis) - (double) mark.plannedNanoUsd();
        return Math.max(0, (double) mark.aheadNanoUsd() - risen / 2);
    }

    /**
     * The plan rises only as far as the campaign has used it, so a quiet spell saves up no burst. Leased money counts as
     * used, or what waits at idle bidders would starve the busy ones.
     */
    private static double planned(PlanMark mark, DayMoney money, WinRates rates) {
        double expected = rates.expectedNanoUsd(money);
        long biddingMillis = mark.biddingMillisAt(money.wallMillis());
        if (mark.firstBidMillis() > 0 && biddingMillis < WinRates.LEARNING_MILLIS && rates.noticedShare() < 1) {
            // The first marks took every bid as won, and so planned too much.
            expected = Math.min(expected, mark.perMilli() * (double) biddingMillis);
        }
        return Math.min(mark.plannedAt(money.wallMillis()), expected + rates.chargedShare() * (double) money.leased());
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
