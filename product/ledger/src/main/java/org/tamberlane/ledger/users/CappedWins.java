package org.tamberlane.ledger.users;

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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.profiles.feed.Batch;

/** Reads from one shard's win log what counts against frequency caps, by the caps that each campaign has now. */
final class CappedWins {
    /** About a tenth of a second's work. */
    private static final int MOST_ROWS = 200_000;

    private final HostedShard shard;
    private final Map<Integer, Known> countersByCampaign = new ConcurrentHashMap<>();

    /** Joining an order that has no cap makes no new revision. */
    private record Known(long revision, List<GroupId> groups, Counters counters) {}

    /** @param users all those that its bid names */
    record Win(List<Long> users, long bidMillis, boolean isBeforeTurn, Batch.Impression impression) {}

    record Read(List<Win> wins, long nextRow, boolean reachedEnd) {}

    /** Ends a scan. */
    private static final class Enough extends RuntimeException {
        Enough() {
            super(null, null, false, false);
        }
    }

    CappedWins(HostedShard shard) {
        this.shard = shard;
    }

    /** No earlier row is young enough for any cap. */
    long firstRow() throws IOException {
        int hours = IntStream.range(
                        0, shard.read(books -> books.state().campaigns().size()))
                .map(campaign -> countersOf(campaign).cappedHours())
                .max()
                .orElse(0);
        // Blocks are dated by this time. It stands still in an outage, which only makes a rebuild read more.
        long reachedMillis = shard.read(books -> books.state().timeline().reachedWallMillis());
        return shard.books().winLog().segments().boundaryBefore(reachedMillis - TimeUnit.HOURS.toMillis(hours + 1L));
    }

    Read read(long fromRow, int mostWins) throws IOException {
        long epoch = shard.read(books -> books.state().epochs().getLast().tag());
        long turnMillis = shard.read(books -> books.state().users().turnLedgerMillis());
        var scan = new Shard.WinVisitor() {
            final Map<Integer, Counters> counters = new HashMap<>();
            final List<Win> wins = new ArrayList<>();
            long nextRow = fromRow;
            int rows;

            @Override
            public void visit(long row, WinRow win) {
                if (rows++ == MOST_ROWS || wins.size() >= mostWins) {
                    throw new Enough();
                }
                nextRow = row + 1;
                Bid bid = win.bid();
                if (bid.user() != UserHasher.NO_USER
                        && !win.isCorrection()
                        && win.timing() != WinRow.Timing.UNVERIFIED) {
                    List<Long> users = Stream.concat(Stream.of(bid.user()), bid.otherUsers().stream())
                            .toList();
                    file(
                            win,
                            users,
                            counters.computeIfAbsent(bid.campaign(), CappedWins.this::countersOf),
                            bid.epoch() == epoch ? 0 : bid.timeMillis(),
                            entry -> wins.add(
                                    new Win(users, bid.timeMillis(), win.ledgerMillis() <= turnMillis, entry)));
                }
            }
        };
        try {
            shard.scanWins(fromRow, scan);
            return new Read(scan.wins, scan.nextRow, true);
        } catch (Enough _) {
            return new Read(scan.wins, scan.nextRow, false);
        }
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

    /** Publishing may copy a large offer while the books wait, so that is done once for each revision. */
    private Counters countersOf(int campaign) {
        Known known = countersByCampaign.getOrDefault(campaign, new Known(-1, List.of(), new Counters(List.of(), 0)));
        Known latest = shard.read(books -> Optional.ofNullable(books.state().campaign(campaign))
                        .filter(book -> book.listing().revision() != known.revision
                                || !groupsOf(book.packed().outline()).equals(known.groups))
                        .map(book -> Map.entry(book.published(), book.packed().outline())))
                .map(found -> decode(found.getKey(), found.getValue()))
                .orElse(known);
        countersByCampaign.put(campaign, latest);
        return latest.counters;
    }

    private static List<GroupId> groupsOf(Campaign outline) {
        return Stream.concat(
                        Stream.ofNullable(outline.order()).map(GroupId::order),
                        Stream.of(GroupId.advertiser(outline.advertiser())))
                .toList();
    }

    private static Known decode(Definition definition, Campaign outline) {
        List<GroupId> groups = groupsOf(outline);
        return new Known(
                definition.sequence(),
                groups,
                Counters.of(
                        outline.id(),
                        groups,
                        CampaignCodec.decodeUserRules(definition.offer()).caps()));
    }
}
