package org.tamberlane.simulator.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.VirtualDisk;
import org.tamberlane.simulator.world.World;

/** What must hold whichever backups are restored in whatever order. It throws a {@link Violation}. */
public final class RestoreChecks implements Observer {
    private final World world;
    private final Map<String, String> campaignByBid = new HashMap<>();

    private final Map<String, Long> windowEndByBid = new HashMap<>();

    /** The bids whose win last reached a bidder within their window. */
    private final Set<String> timely = new HashSet<>();

    /** For each campaign, when the window of its last bid ends. */
    private final Map<String, Long> openUntilByCampaign = new HashMap<>();

    /** The same for the restored campaigns, as of the restore. The books can't know what those bids hold. */
    private final Map<String, Long> waitUntilByCampaign = new HashMap<>();

    public RestoreChecks(World world) {
        this.world = world;
    }

    public void restored(List<String> campaigns) {
        campaigns.forEach(id -> waitUntilByCampaign.put(id, openUntilByCampaign.getOrDefault(id, 0L)));
    }

    /** The bidder will be back later than the promise assumes, so the wins on its disk are timely only if their windows are still open then. */
    public void staysAway(BidderNode bidder, long millis) {
        long backMillis = world.scheduler().millis() + millis;
        bidder.disks().stream()
                .flatMap(VirtualDisk::wins)
                .map(win -> win.bid().id())
                .filter(id -> windowEndByBid.getOrDefault(id, 0L) < backMillis)
                .forEach(timely::remove);
    }

    @Override
    public void took(BidderNode bidder, Notice notice) {
        if (world.scheduler().millis()
                <= windowEndByBid.getOrDefault(notice.bid().id(), 0L)) {
            timely.add(notice.bid().id());
        } else {
            // The timely notice may have gone with a crash or a restore.
            timely.remove(notice.bid().id());
        }
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        long nowMillis = world.scheduler().millis();
        if (nowMillis < waitUntilByCampaign.getOrDefault(campaign, 0L)) {
            throw new Violation("%s bid with money that may be in bids from before the restore", campaign);
        }
        openUntilByCampaign.merge(campaign, nowMillis + windowMillis, Math::max);
        windowEndByBid.put(bid.id(), nowMillis + windowMillis);
        if (campaignByBid.put(bid.id(), campaign) != null) {
            throw new Violation("two bids have the id %s", bid.id());
        }
        if (world.shardOf(campaign).books().state().campaignsById().get(campaign) == null) {
            throw new Violation("%s bid, though the books do not have it", campaign);
        }
    }

    @Override
    public void answered(BidderNode bidder, Notice notice, NoticeOutcome outcome) {
        Bid bid = notice.bid();
        ShardState state = world.shards().get(bid.shard()).books().state();
        if (outcome == NoticeOutcome.GONE
                && state.epochs().stream().anyMatch(epoch -> epoch.tag() == bid.epoch())
                && state.campaignsById().containsKey(campaignByBid.get(bid.id()))) {
            throw new Violation("the win of %s was refused, though the books have its campaign", bid.id());
        }
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        for (WinRow row : wins) {
            String bidFor = campaignByBid.get(row.bid().id());
            if (!row.campaign().equals(bidFor)) {
                throw new Violation("%s was charged for a bid of %s", row.campaign(), bidFor);
            }
            if (row.timing() == WinRow.Timing.AFTER_RESTORE && !row.isCorrection() && hadRoomFor(row, books)) {
                throw new Violation(
                        "the win of %s was written off, though its budget had room",
                        row.bid().id());
            }
            boolean isFromBeforeRestore =
                    row.bid().epoch() != books.state().timeline().terms().epoch();
            if (isFromBeforeRestore
                    && timely.contains(row.bid().id())
                    && row.timing().isLate()) {
                throw new Violation(
                        "the timely win of %s was booked as %s", row.bid().id(), row.recorded());
            }
        }
    }

    /** As its entry left the day. */
    private static boolean hadRoomFor(WinRow row, Books books) {
        DaySpend day = books.reports().spend(row.campaign(), row.day()).orElseThrow();
        return day.budgetNanoUsd() - day.totals().chargedNanoUsd() - day.heldNanoUsd()
                >= ExactFees.grossNanoUsd(
                        row.bid(), row.costNanoUsd(), row.bid().quantityMillionths());
    }

    /** No win is on record twice, and each campaign's rows sum to its spend. Returns the ids of the bids on record. */
    public Set<String> checkWinLogs() {
        Set<String> recorded = new HashSet<>();
        for (ShardLog shard : world.shards()) {
            Map<String, Long> chargedByCampaign = new HashMap<>();
            for (WinRow row : shard.store().winLog()) {
                if (!row.isCorrection() && !recorded.add(row.bid().id())) {
                    throw new Violation(
                            "the win of %s is in the win log twice", row.bid().id());
                }
                chargedByCampaign.merge(row.campaign(), row.chargedNanoUsd(), Long::sum);
            }
            shard.books().state().campaignsById().forEach((id, book) -> {
                if (book.budget().lifetimeChargedNanoUsd() != chargedByCampaign.getOrDefault(id, 0L)) {
                    throw new Violation("the rows of %s do not sum to its spend", id);
                }
            });
        }
        return recorded;
    }
}
