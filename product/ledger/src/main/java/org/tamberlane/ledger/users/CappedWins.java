package org.tamberlane.ledger.users;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.state.CapGrowths.Growth;
import org.tamberlane.books.users.Erasures;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Counters;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.SecondFeed;

/** Reads from one shard's win log what counts against frequency caps, by the caps that each campaign has now, and the additions to live audiences. */
final class CappedWins {
    /** About a tenth of a second's work. */
    private static final int MOST_ROWS = 200_000;

    /** A second feed gets this part of a batch, over all shards, since the other campaigns' next seal waits for it. */
    private static final int SECOND_FEEDS_PART = 2;

    private final Shard shard;
    private final Boundaries boundaries;
    private final int shards;
    private final Map<Integer, Known> countersByCampaign = new ConcurrentHashMap<>();

    /** The win log's index by time. */
    interface Boundaries {
        /** A row before which all are older. */
        long rowBefore(long wallMillis) throws IOException;
    }

    /** Joining an order that has no cap makes no new revision. */
    private record Known(long revision, @Nullable String order, Counters counters) {}

    /**
     * @param users all those that its bid names
     * @param scope that of its exchange's own ids
     */
    record Win(List<Long> users, long scope, long bidMillis, boolean isBeforeTurn, Batch.Impression impression) {
        /** No row says whether its id was the exchange's own, so each is tried as both. */
        boolean isErasedBy(Erasures erasures) {
            return users.stream()
                    .anyMatch(user -> erasures.coversWin(user, bidMillis, isBeforeTurn)
                            || erasures.coversWin(UserHasher.outside(scope, user), bidMillis, isBeforeTurn));
        }

        /** Its list stands in its head, and its date in place of a bid's time. */
        boolean isAddition() {
            return Profile.keptHours(impression.head()) == 0;
        }
    }

    /**
     * @param reachedEnd of the log, in the first feed
     * @param growths how many the shard had before any row was read
     * @param partialKeys the keys that still lack wins after these
     */
    record Read(
            List<Win> wins,
            long nextRow,
            boolean reachedEnd,
            SecondFeed second,
            long growths,
            List<Long> partialKeys) {}

    private record Scan(List<Win> wins, long nextRow, boolean reachedEnd) {}

    /** Ends a scan. */
    private static final class Enough extends RuntimeException {
        Enough() {
            super(null, null, false, false);
        }
    }

    CappedWins(Shard shard, Boundaries boundaries, int shards) {
        this.shard = shard;
        this.boundaries = boundaries;
        this.shards = shards;
    }

    /** For a store that starts from nothing. Call it before {@link #firstRow}, which then allows for those growths. */
    SecondFeed noSecondFeed() {
        return SecondFeed.after(shard.read(books -> books.state().capGrowths().count()));
    }

    /** No earlier row is young enough for any cap or live audience. */
    long firstRow() throws IOException {
        return firstRowOf(
                IntStream.range(0, shard.read(books -> books.state().campaigns().size())),
                shard.read(books -> books.state().users().live().longestTtlMillis()));
    }

    /** The next wins of the first feed, and of the second if a cap has grown since the store had all. */
    Read read(long fromRow, SecondFeed from, int mostWins) throws IOException {
        // This look comes first, so every row from here on is filed by caps that have these growths.
        List<Growth> grown = shard.read(books -> books.state().capGrowths().after(from.fed()));
        long growths = grown.isEmpty() ? from.fed() : grown.getLast().number();
        Scan first = scan(fromRow, Long.MAX_VALUE, true, _ -> true, MOST_ROWS, mostWins);
        if (grown.isEmpty()) {
            return new Read(first.wins, first.nextRow, first.reachedEnd, from, growths, List.of());
        }
        long target = from.isUnderWay() ? from.target() : growths;
        var campaigns = new IntOpenHashSet();
        grown.stream().filter(growth -> growth.number() <= target).forEach(growth -> campaigns.add(growth.campaign()));
        int part = SECOND_FEEDS_PART * shards;
        Scan again = campaigns.isEmpty() // All have grown once more, and wait for the next pass.
                ? new Scan(List.of(), 0, true)
                : scan(
                        from.isUnderWay() ? from.row() : firstRowOf(campaigns.intStream(), 0),
                        fromRow,
                        false,
                        campaigns::contains,
                        MOST_ROWS / part,
                        Math.ceilDiv(mostWins, part));
        SecondFeed next =
                again.reachedEnd ? SecondFeed.after(target) : new SecondFeed(from.fed(), target, again.nextRow);
        return new Read(
                Stream.concat(again.wins.stream(), first.wins.stream()).toList(),
                first.nextRow,
                first.reachedEnd,
                next,
                growths,
                grown.stream()
                        .filter(growth -> growth.number() > next.fed())
                        .map(Growth::key)
                        .toList());
    }

    private long firstRowOf(IntStream campaigns, long leastMillis) throws IOException {
        int hours = campaigns
                .map(campaign -> countersOf(campaign).cappedHours())
                .max()
                .orElse(0);
        // Blocks are dated by this time. It stands still in an outage, which only makes a rebuild read more.
        long reachedMillis = shard.read(books -> books.state().timeline().reachedWallMillis());
        return boundaries.rowBefore(
                reachedMillis - Math.max(TimeUnit.HOURS.toMillis(hours), leastMillis) - TimeUnit.HOURS.toMillis(1));
    }

    private Scan scan(
            long fromRow, long endRow, boolean withAdditions, IntPredicate campaigns, int mostRows, int mostWins)
            throws IOException {
        long epoch = shard.read(books -> books.state().epochs().getLast().tag());
        long turnMillis = shard.read(books -> books.state().users().turnLedgerMillis());
        var scan = new Shard.WinVisitor() {
            final Map<Integer, Counters> counters = new HashMap<>();
            final Map<String, Long> scopes = new HashMap<>();
            final List<Win> wins = new ArrayList<>();
            long nextRow = fromRow;
            int rows;
            boolean reachedEnd = true;

            @Override
            public void visit(long row, WinRow win) {
                if (row >= endRow || rows++ == mostRows || wins.size() >= mostWins) {
                    reachedEnd = row >= endRow;
                    throw new Enough();
                }
                nextRow = row + 1;
                Bid bid = win.bid();
                if (win.isAddition()) {
                    if (withAdditions) {
                        wins.add(filed(Addition.of(win.notice()), win.ledgerMillis() <= turnMillis));
                    }
                } else if (bid.user() != UserHasher.NO_USER
                        && campaigns.test(bid.campaign())
                        && !win.isCorrection()
                        && win.timing() != WinRow.Timing.UNVERIFIED) {
                    List<Long> users = Stream.concat(Stream.of(bid.user()), bid.otherUsers().stream())
                            .toList();
                    long scope = scopes.computeIfAbsent(bid.exchange(), UserHasher::scopeOf);
                    file(
                            win,
                            users,
                            counters.computeIfAbsent(bid.campaign(), CappedWins.this::countersOf),
                            bid.epoch() == epoch ? 0 : bid.timeMillis(),
                            entry -> wins.add(
                                    new Win(users, scope, bid.timeMillis(), win.ledgerMillis() <= turnMillis, entry)));
                }
            }
        };
        try {
            shard.scanWins(fromRow, scan);
        } catch (Enough _) {
            // The visitor has noted why.
        }
        return new Scan(scan.wins, scan.nextRow, scan.reachedEnd);
    }

    private static Win filed(Addition addition, boolean isBeforeTurn) {
        long millis = addition.timeMillis();
        var entry = new Batch.Impression(addition.user(), addition.audience(), Profile.tail(millis, 0), 1, 0);
        return new Win(List.of(addition.user()), 0, millis, isBeforeTurn, entry);
    }

    private static void file(
            WinRow win, List<Long> users, Counters counters, long lostFromMillis, Consumer<Batch.Impression> out) {
        Bid bid = win.bid();
        int serial = Objects.hash(bid.shard(), bid.lease(), bid.thread()) * 1_021 + (int) bid.number();
        long millis = Math.max(bid.timeMillis(), win.notice().timeMillis());
        var widest = new Counters.Counter(0, 0, 0);
        for (long user : users) {
            for (Counters.Counter counter : counters.all()) {
                long head = Profile.head(counter.key(), counter.hours());
                out.accept(
                        new Batch.Impression(user, head, Profile.tail(millis, serial), counter.most(), lostFromMillis));
                widest = widest.widest(counter);
            }
            for (long other : users) {
                if (other != user && widest.hours() > 0) {
                    long head = Profile.head(Profile.key(other), widest.hours());
                    out.accept(new Batch.Impression(user, head, Profile.tailOfLink(millis, other), widest.most(), 0));
                }
            }
        }
    }

    /** The books wait while a large offer is stepped over, so that is done once for each revision. */
    private Counters countersOf(int campaign) {
        Known known = countersByCampaign.getOrDefault(campaign, new Known(-1, null, new Counters(List.of(), 0)));
        Known latest = shard.read(books -> Optional.ofNullable(books.state().campaign(campaign))
                        .filter(book -> book.listing().revision() != known.revision
                                || !Objects.equals(book.terms().order(), known.order))
                        .map(book -> new Known(
                                book.listing().revision(), book.terms().order(), book.counters())))
                .orElse(known);
        countersByCampaign.put(campaign, latest);
        return latest.counters;
    }
}
