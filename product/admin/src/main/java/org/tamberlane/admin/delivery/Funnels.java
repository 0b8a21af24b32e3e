package org.tamberlane.admin.delivery;

import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Books;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Preloader;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.Terms;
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

    /**
     * The counts of one budget day and of the two latest minutes, and the second in which each stage last grew.
     *
     * @param settingsKey of the campaign when its last counts came
     * @param outdatedUntil counts up to this second may be of its earlier settings
     */
    record Funnel(Stages today, Stages recent, Stages grewAt, long settingsKey, long outdatedUntil) {}

    // A campaign's row holds a day and a minute, and then four sets of stages, each in the order of Stages,
    // and then what it knows of the campaign's settings.
    private static final int DAY = 0;
    private static final int MINUTE = 1;
    private static final int STAGES = 8;
    private static final int TODAY = 2;
    private static final int THIS_MINUTE = TODAY + STAGES;
    private static final int LAST_MINUTE = THIS_MINUTE + STAGES;
    private static final int GREW_AT = LAST_MINUTE + STAGES;
    private static final int SETTINGS_KEY = GREW_AT + STAGES;
    private static final int OUTDATED_UNTIL = SETTINGS_KEY + 1;
    private static final int ROW = OUTDATED_UNTIL + 1;

    /**
     * What has become of a campaign's matches of late.
     *
     * @param stages the recent counts of just those stages that are still growing
     * @param lastMiss 1 for the stage, other than a bid, that grew last; a sample may take minutes to show a rare match
     * @param isOutdated it has had matches, but none since its targeting, creatives or price changed
     */
    record Lately(Stages stages, long secondsSinceBid, Stages lastMiss, long secondsSinceMiss, boolean isOutdated) {}

    private final Shards shards;
    private final InstantSource clock;
    private final long startMillis;
    private final MatchCounts unsorted;

    /** Each shard's rows, by campaign number. They change in place, which leaves the collector nothing to copy. */
    private final long[][] rowsByShard;

    private final Preloader preloader = new Preloader();
    private final int[] campaignsBySecond = new int[20];
    private final AtomicLong seconds = new AtomicLong();
    private volatile int growingSeconds;
    private volatile long gapMillis;

    public Funnels(Shards shards, InstantSource clock) {
        this.shards = shards;
        this.clock = clock;
        this.startMillis = clock.millis();
        this.rowsByShard = new long[shards.all().size()][0];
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
                .forEach((shard, all) -> Shards.readEach(
                        shards.all().get(shard),
                        all.stream()
                                .gather(Gatherers.windowFixed(Preloader.MOST))
                                .iterator(),
                        this::add));
    }

    synchronized Funnel of(String id, int number, int epochDay) {
        int shard = Terms.shardOf(id, rowsByShard.length);
        int from = Math.min(number * ROW, rowsByShard[shard].length);
        long[] row = Arrays.copyOfRange(rowsByShard[shard], from, from + ROW);
        advance(row, 0, epochDay, clock.millis() / MINUTE_MILLIS);
        return new Funnel(
                stagesAt(row, TODAY),
                stagesAt(row, THIS_MINUTE).plus(stagesAt(row, LAST_MINUTE)),
                stagesAt(row, GREW_AT),
                row[SETTINGS_KEY],
                row[OUTDATED_UNTIL]);
    }

    /** Differs after an edit that may change what the campaign matches or outbids. It is never zero. */
    static long settingsKey(CampaignBook book) {
        return (book.listing().revision() * 1_000_003 + book.terms().bidNanoUsd()) | Long.MIN_VALUE;
    }

    Lately lately(Funnel funnel, long settingsKey) {
        long now = seconds.get();
        Stages grew = funnel.grewAt();
        long missedAt = grew.largestMiss();
        long matchedAt = Math.max(missedAt, grew.bid());
        Stages lastMiss = new Stages(0, 1, 1, 1, 0, 1, 1, 1)
                .with(grew, (miss, grewAt) -> grewAt > 0 && grewAt == missedAt ? miss : 0);
        return new Lately(
                funnel.recent().with(funnel.grewAt(), (count, grewAt) -> now - grewAt <= growingSeconds ? count : 0),
                grew.bid() > 0 ? now - grew.bid() : NEVER,
                lastMiss,
                missedAt > 0 ? now - missedAt : NEVER,
                matchedAt > 0 && (funnel.settingsKey() != settingsKey || matchedAt <= funnel.outdatedUntil()));
    }

    /** Nothing before this time was counted. */
    long startMillis() {
        return startMillis;
    }

    /** Whether some region's counts may have been lost at any time from this one on. */
    boolean hasGapSince(long millis) {
        return gapMillis >= millis;
    }

    /** They are all of one shard. */
    private synchronized void add(Books books, List<Matches> some) {
        int[] campaigns = new int[some.size()];
        Arrays.setAll(campaigns, i -> some.get(i).campaign());
        preloader.load(books.state(), campaigns, campaigns.length);
        long minute = clock.millis() / MINUTE_MILLIS;
        for (Matches matches : some) {
            add(books, matches, minute);
        }
    }

    private void add(Books books, Matches matches, long minute) {
        CampaignBook book = books.state().campaign(matches.campaign());
        if (book == null) {
            return;
        }
        int row = matches.campaign() * ROW;
        long[] rows = rowsByShard[matches.shard()];
        if (row >= rows.length) {
            rows = Arrays.copyOf(rows, ROW * (matches.campaign() * 5 / 4 + 1));
            rowsByShard[matches.shard()] = rows;
        }
        advance(rows, row, book.today().epochDay(), minute);
        if (rows[row + SETTINGS_KEY] != settingsKey(book)) {
            // Counts of the old settings can still be on their way only if it has been matching until now.
            long matchedAt = Arrays.stream(rows, row + GREW_AT, row + GREW_AT + STAGES)
                    .max()
                    .orElseThrow();
            rows[row + OUTDATED_UNTIL] = matchedAt == 0 ? 0 : matchedAt + growingSeconds;
            rows[row + SETTINGS_KEY] = settingsKey(book);
        }
        long[] counts = stages(matches, book);
        for (int stage = 0; stage < STAGES; stage++) {
            if (counts[stage] > 0) {
                rows[row + TODAY + stage] += counts[stage];
                rows[row + THIS_MINUTE + stage] += counts[stage];
                rows[row + GREW_AT + stage] = seconds.get();
            }
        }
    }

    private static void advance(long[] rows, int row, int epochDay, long minute) {
        if (rows[row + DAY] != epochDay) {
            rows[row + DAY] = epochDay;
            Arrays.fill(rows, row + TODAY, row + TODAY + STAGES, 0);
        }
        if (rows[row + MINUTE] != minute) {
            for (int at = row; at < row + STAGES; at++) {
                rows[at + LAST_MINUTE] = minute == rows[row + MINUTE] + 1 ? rows[at + THIS_MINUTE] : 0;
                rows[at + THIS_MINUTE] = 0;
            }
            rows[row + MINUTE] = minute;
        }
    }

    private static Stages stagesAt(long[] row, int at) {
        return new Stages(
                row[at], row[at + 1], row[at + 2], row[at + 3], row[at + 4], row[at + 5], row[at + 6], row[at + 7]);
    }

    private static long[] stages(Matches matches, CampaignBook book) {
        if (matches.unfunded() == 0
                || book.terms().status() != Campaign.Status.ACTIVE
                || book.groups().stream().anyMatch(each -> each.group().status() != Campaign.Status.ACTIVE)) {
            return new long[] {
                matches.unfunded(),
                matches.outbid(),
                0,
                0,
                matches.bid(),
                matches.capped(),
                matches.unknownUser(),
                matches.noProfile()
            };
        }
        return book.budget().grantableNanoUsd() < book.terms().bidNanoUsd()
                ? new long[] {
                    0,
                    matches.outbid(),
                    0,
                    matches.unfunded(),
                    matches.bid(),
                    matches.capped(),
                    matches.unknownUser(),
                    matches.noProfile()
                }
                : new long[] {
                    0,
                    matches.outbid(),
                    matches.unfunded(),
                    0,
                    matches.bid(),
                    matches.capped(),
                    matches.unknownUser(),
                    matches.noProfile()
                };
    }
}
