package org.tamberlane.ledger.users;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.FrequencyCap;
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

    /** So that a cap which is made a little wider still finds what it needs. */
    private static final int LEAST_KEPT_HOURS = 24;

    private static final int LEAST_KEPT_WINS = 16;

    private final HostedShard shard;
    private final Map<Integer, Counters> countersByCampaign = new ConcurrentHashMap<>();

    /** What a profile keeps for the caps of one campaign, order or advertiser. */
    private record Counter(long key, int hours, int most) {
        static Counter of(FrequencyCap cap, String campaign) {
            int hours = (int) Math.ceilDiv(cap.duration().toSeconds(), 3_600);
            return new Counter(
                    cap.key(campaign),
                    Math.max(hours, LEAST_KEPT_HOURS),
                    Math.max(2 * cap.impressions(), LEAST_KEPT_WINS));
        }

        Counter widest(Counter other) {
            return new Counter(key, Math.max(hours, other.hours), Math.max(most, other.most));
        }
    }

    private record Counters(long revision, Collection<Counter> all) {}

    record Win(long bidMillis, Batch.Impression impression) {}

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
                .boxed()
                .flatMap(campaign -> countersOf(campaign).stream())
                .mapToInt(Counter::hours)
                .max()
                .orElse(0);
        long wallMillis = shard.read(books -> books.state().timeline().wallMillis());
        return shard.books().winLog().segments().boundaryBefore(wallMillis - TimeUnit.HOURS.toMillis(hours + 1L));
    }

    Read read(long fromRow, int mostWins) throws IOException {
        long epoch = shard.read(books -> books.state().epochs().getLast().tag());
        var scan = new Shard.WinVisitor() {
            final Map<Integer, Collection<Counter>> counters = new HashMap<>();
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
                    int serial = Objects.hash(bid.shard(), bid.lease(), bid.thread()) * 1_021 + (int) bid.number();
                    long tail =
                            Profile.tail(Math.max(bid.timeMillis(), win.notice().timeMillis()), serial);
                    for (Counter counter : counters.computeIfAbsent(bid.campaign(), CappedWins.this::countersOf)) {
                        wins.add(new Win(
                                bid.timeMillis(),
                                new Batch.Impression(
                                        bid.user(),
                                        Profile.head(counter.key, counter.hours),
                                        tail,
                                        counter.most,
                                        bid.epoch() == epoch ? 0 : bid.timeMillis())));
                    }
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

    /** Publishing may copy a large offer while the books wait, so that is done once for each revision. */
    private Collection<Counter> countersOf(int campaign) {
        Counters known = countersByCampaign.getOrDefault(campaign, new Counters(-1, List.of()));
        Counters latest = shard.read(books -> Optional.ofNullable(books.state().campaign(campaign))
                        .filter(book -> book.listing().revision() != known.revision)
                        .map(CampaignBook::published))
                .map(CappedWins::decode)
                .orElse(known);
        countersByCampaign.put(campaign, latest);
        return latest.all;
    }

    private static Counters decode(Definition definition) {
        String id = CampaignCodec.decodeOutline(definition.offer()).id();
        return new Counters(
                definition.sequence(),
                CampaignCodec.decodeUserRules(definition.offer()).caps().stream()
                        .map(cap -> Counter.of(cap, id))
                        .collect(Collectors.toMap(Counter::key, counter -> counter, Counter::widest))
                        .values());
    }
}
