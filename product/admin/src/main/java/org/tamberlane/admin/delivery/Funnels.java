package org.tamberlane.admin.delivery;

import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.tamberlane.admin.Shards;
import org.tamberlane.books.Books;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.status.MatchCounts;
import org.tamberlane.status.Matches;
import org.tamberlane.status.Reporter;

/**
 * Every campaign's funnel, in this node's memory alone. A bidder knows only that it had no money for a campaign, so the
 * reason is taken from the books as the counts arrive.
 */
public final class Funnels {
    static final long NEVER = Long.MAX_VALUE;

    private static final long MINUTE_MILLIS = 60_000;

    /** Beyond the waits of a bidder and its broker, since their seconds and this node's start at different times. */
    private static final int SLACK_SECONDS = 3;

    /** Counts are not missed while the links to a node that has just started are opening. */
    private static final int START_SECONDS = 10;

    /** The counts of one budget day and of the two latest minutes, and the second in which each stage last grew. */
    record Funnel(int epochDay, Stages today, long minute, Stages thisMinute, Stages lastMinute, Stages grewAt) {
        static final Funnel NONE = new Funnel(0, Stages.NONE, 0, Stages.NONE, Stages.NONE, Stages.NONE);

        Funnel at(int newDay, long newMinute) {
            Stages sameDay = newDay == epochDay ? today : Stages.NONE;
            return newMinute == minute
                    ? new Funnel(newDay, sameDay, minute, thisMinute, lastMinute, grewAt)
                    : new Funnel(
                            newDay,
                            sameDay,
                            newMinute,
                            Stages.NONE,
                            newMinute == minute + 1 ? thisMinute : Stages.NONE,
                            grewAt);
        }

        Funnel plus(Stages more, long second) {
            Stages grew = grewAt.with(more, (before, count) -> count > 0 ? second : before);
            return new Funnel(epochDay, today.plus(more), minute, thisMinute.plus(more), lastMinute, grew);
        }

        Stages recent() {
            return thisMinute.plus(lastMinute);
        }
    }

    /**
     * What has become of a campaign's matches of late.
     *
     * @param stages the recent counts of just those stages that are still growing
     * @param lastMiss 1 for the stage, other than a bid, that grew last; a sample may take minutes to show a rare match
     */
    record Lately(Stages stages, long secondsSinceBid, Stages lastMiss, long secondsSinceMiss) {}

    private final Shards shards;
    private final InstantSource clock;
    private final long startMillis;
    private final MatchCounts unsorted;
    private final Map<String, Funnel> byCampaign = new ConcurrentHashMap<>();
    private final int[] campaignsBySecond = new int[20];
    private final AtomicLong seconds = new AtomicLong();
    private volatile int growingSeconds;
    private volatile long gapMillis;

    public Funnels(Shards shards, InstantSource clock) {
        this.shards = shards;
        this.clock = clock;
        this.startMillis = clock.millis();
        this.unsorted = new MatchCounts(shards.all().size());
    }

    /** Never blocks. */
    public void hear(Matches matches) {
        unsorted.add(matches);
    }

    /** Sorts what has been heard into the funnels. One thread calls it each second, and it waits for the books. */
    public void tick(boolean everyRegionIsHeard) {
        long second = seconds.incrementAndGet();
        if (!everyRegionIsHeard && second > START_SECONDS) {
            gapMillis = clock.millis();
        }
        List<Matches> heard = unsorted.drain();
        campaignsBySecond[(int) (second % campaignsBySecond.length)] = heard.size();
        int busiest = Arrays.stream(campaignsBySecond).max().orElseThrow();
        growingSeconds = SLACK_SECONDS + 2 * Math.max(1, Reporter.secondsBetweenReports(busiest));
        heard.stream()
                .collect(Collectors.groupingBy(Matches::shard))
                .forEach((shard, all) -> Shards.readEach(shards.all().get(shard), all.iterator(), this::add));
    }

    Funnel of(String id, int epochDay) {
        return byCampaign.getOrDefault(id, Funnel.NONE).at(epochDay, clock.millis() / MINUTE_MILLIS);
    }

    Lately lately(Funnel funnel) {
        long now = seconds.get();
        Stages grew = funnel.grewAt();
        long missedAt = Math.max(grew.outbid(), Math.max(grew.paced(), grew.outOfMoney()));
        Stages lastMiss =
                new Stages(0, 1, 1, 1, 0).with(grew, (miss, grewAt) -> grewAt > 0 && grewAt == missedAt ? miss : 0);
        return new Lately(
                funnel.recent().with(funnel.grewAt(), (count, grewAt) -> now - grewAt <= growingSeconds ? count : 0),
                grew.bid() > 0 ? now - grew.bid() : NEVER,
                lastMiss,
                missedAt > 0 ? now - missedAt : NEVER);
    }

    /** Nothing before this time was counted. */
    long startMillis() {
        return startMillis;
    }

    /** Whether some region's counts may have been lost at any time from this one on. */
    boolean hasGapSince(long millis) {
        return gapMillis >= millis;
    }

    private void add(Books books, Matches matches) {
        CampaignBook book = books.state().campaign(matches.campaign());
        if (book != null) {
            String id = book.terms().id();
            byCampaign.put(id, of(id, book.today().epochDay()).plus(stages(matches, book), seconds.get()));
        }
    }

    private static Stages stages(Matches matches, CampaignBook book) {
        if (book.terms().status() != Campaign.Status.ACTIVE) {
            return new Stages(matches.unfunded(), matches.outbid(), 0, 0, matches.bid());
        }
        return book.freeNanoUsd(book.today()) < book.terms().bidNanoUsd()
                ? new Stages(0, matches.outbid(), 0, matches.unfunded(), matches.bid())
                : new Stages(0, matches.outbid(), matches.unfunded(), 0, matches.bid());
    }
}
