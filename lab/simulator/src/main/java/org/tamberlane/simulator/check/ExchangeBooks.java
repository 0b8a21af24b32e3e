package org.tamberlane.simulator.check;

import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.CampaignModel.DayModel;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.World;

/**
 * An independent record of every bid and notice. Money changes only when a bid leaves or an entry commits, and after
 * each of those it checks the promises, throwing a {@link Violation}.
 */
public final class ExchangeBooks implements Observer {
    /**
     * From the commit of a midnight, or of an edit that was never acknowledged: the 5 s that a broker may go on without
     * the log. An edit that its node did not refuse has less; see {@link CutChecks}.
     */
    static final long COMMITTED_CUT_MILLIS = 5_100;

    private final World world;
    private final Tally tally;
    private final Map<String, CampaignModel> campaigns = new LinkedHashMap<>();
    private final SentBids bids;
    private final TakenWins taken;
    private final WinChecks winChecks;
    private final ReturnChecks returns;
    private final CutChecks cuts;
    private final List<Limit> bidding = new ArrayList<>();
    private final List<EditChecks> edits = new ArrayList<>();

    public ExchangeBooks(World world, Tally tally) {
        this.world = world;
        this.tally = tally;
        bids = new SentBids(world);
        taken = new TakenWins(world, bids, tally);
        winChecks = new WinChecks(bids, taken, tally, world.layout().settings().horizonMillis());
        cuts = new CutChecks(world.scheduler(), tally);
        returns = new ReturnChecks(taken, tally);
        for (int shard = 0; shard < world.layout().shards(); shard++) {
            edits.add(new EditChecks(tally));
            bidding.add(new Limit());
            bidding.getLast().set(1, 0);
        }
    }

    @Override
    public void sent(String id, Bid bid, long windowMillis) {
        long now = world.scheduler().millis();
        CampaignModel campaign = campaign(id);
        DayModel day = bids.add(campaign, bid, windowMillis).day;
        tally.add(Figure.BIDS, 1);
        cuts.checkBid(campaign, day);
        checkRecent(day.budget.millisSinceItAllowed(day.chargedNanoUsd + day.atRiskNanoUsd, now), id, "daily budget");
        checkRecent(campaign.total.millisSinceItAllowed(campaign.lifetimeExposureNanoUsd(), now), id, "total budget");
        checkRecent(campaign.fees.getOrDefault(bid.fees(), new Limit()).millisSinceItAllowed(1, now), id, "fees");
        if (ExactFees.grossNanoUsd(bid, bid.mediaNanoUsd(), bid.quantityMillionths()) != bid.reservedNanoUsd()) {
            throw new Violation("%s did not reserve just its price and its fees", bid);
        }
        long priceNanoUsd = bid.mediaNanoUsd() / (bid.quantityMillionths() / 1_000_000);
        checkRecent(campaign.price.millisSinceItAllowed(priceNanoUsd, now), id, "price");
        checkRecent(campaign.active.millisSinceItAllowed(1, now), id, "status");
        checkRecent(bidding.get(bid.shard()).millisSinceItAllowed(1, now), id, "stop switch");
        checkRecent(Math.max(0, now - day.endedMillis), id, "date");
        LedgerChecks.checkCovered(campaign, bid.day(), world.shardOf(id).books());
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        long now = world.scheduler().millis();
        bids.onCommit(shard);
        taken.excuseOverdue(shard, entry, books.state());
        // Before the wins, since clock reports come first in an entry.
        applyDailyBudgets(shard, books, now);
        Deque<WinRow> rows = new ArrayDeque<>(wins);
        for (int i = 0; i < entry.size(); i++) {
            Result result = results.get(i);
            switch (entry.get(i)) {
                case EditCommand.Edit edit -> edit(shard, edits.get(shard).committed(edit), now);
                case TimeCommand.Step _ -> winChecks.stepped(rows, books, now);
                case TimeCommand.WallTime report -> returns.reported(shard, report);
                case EditCommand.Switch flip ->
                    bidding.get(shard).set(edits.get(shard).committed(flip) ? 0 : 1, now);
                case NoticeCommand.Settle settle
                when result instanceof Result.Answer(var _, Receipts answer) ->
                    winChecks.settled(settle.notices().notices(), answer.receipts(), rows);
                case NoticeCommand.Settle settle ->
                    winChecks.leftUnanswered(settle.notices().notices(), rows);
                default -> {}
            }
        }
        if (!rows.isEmpty()) {
            throw new Violation("the win log has a row too many: %s", rows.peek());
        }
        if (entry.stream()
                .anyMatch(command -> command instanceof EditCommand.Edit || command instanceof EditCommand.Switch)) {
            edits.get(shard).compare(books);
            applyDailyBudgets(shard, books, now);
        }
        returns.check(shard, books);
        for (CampaignModel campaign : campaigns.values()) {
            if (campaign.shard == shard) {
                LedgerChecks.compare(campaign, books, now, tally);
            }
        }
        winChecks.checkUnpaid(shard, books);
    }

    @Override
    public void took(BidderNode bidder, Notice notice) {
        if (isWin(notice)) {
            taken.took(bidder, notice);
        }
    }

    @Override
    public void answered(BidderNode bidder, Notice notice, NoticeOutcome outcome) {
        if (isWin(notice)) {
            taken.answered(bidder, notice, outcome);
        }
    }

    @Override
    public void said(Node from, Node to, Message message) {
        if (message instanceof NoticeMessage.Claims claims && from instanceof BidderNode bidder) {
            taken.claimed(bidder, claims);
        } else if (message instanceof NoticeMessage.Notices batch && from instanceof BidderNode bidder) {
            batch.notices().stream().filter(ExchangeBooks::isWin).forEach(win -> taken.sent(bidder, win));
        }
    }

    @Override
    public void took(LedgerNode node, int shard, Command edit) {
        cuts.arrived(node, shard, edit, edits.get(shard));
    }

    @Override
    public void answered(LedgerNode node, Command edit, boolean acknowledged) {
        cuts.answered(node, edit, acknowledged);
    }

    @Override
    public void froze(Node node) {
        cuts.paused(node);
        taken.froze(node);
    }

    @Override
    public void ended(Node node) {
        cuts.ended(node);
        if (node instanceof BidderNode bidder) {
            taken.ended(bidder);
        }
    }

    /** The longest that has been in force. */
    public long longestWindowMillis() {
        return returns.longestWindowMillis();
    }

    /** The most of a campaign's money that bidders' backlogs may be holding up. */
    public long claimableNanoUsd(String campaign) {
        return returns.claimableNanoUsd(
                campaign,
                _ -> true,
                world.shardOf(campaign).books().state().timeline().ledgerMillis());
    }

    /** The wins that a bidder has promised to forward, and that are not on record. */
    public List<String> owedWins() {
        return taken.owed();
    }

    /** Compares every day's report with the win log. */
    public void checkReports() {
        for (CampaignModel campaign : campaigns.values()) {
            campaign.daysBegun().forEach((epochDay, day) -> {
                DaySpend spend = world.reports(campaign.id)
                        .spend(campaign.id, LocalDate.ofEpochDay(epochDay))
                        .orElseThrow();
                Totals totals = spend.totals();
                if (totals.chargedNanoUsd() != day.shownNanoUsd()
                        || spend.chargedEarlierNanoUsd() != day.chargedEarlierNanoUsd
                        || totals.writtenOffNanoUsd().longValueExact() != day.writtenOffNanoUsd
                        || totals.feesNanoUsd().longValueExact() != day.feesNanoUsd
                        || totals.wins() != day.wins
                        || spend.budgetNanoUsd() != day.budget.nanoUsd()) {
                    throw new Violation("the report does not sum to the win log: %s", spend);
                }
            });
        }
    }

    private void edit(int shard, Campaign campaign, long now) {
        campaigns
                .computeIfAbsent(campaign.id(), _ -> new CampaignModel(shard, campaign))
                .edit(campaign, now);
        tally.add(Figure.EDITS, 1);
    }

    private void applyDailyBudgets(int shard, Books books, long now) {
        campaigns.values().stream()
                .filter(campaign -> campaign.shard == shard)
                .forEach(campaign -> campaign.applyDailyBudget(books, now));
    }

    private static void checkRecent(long sinceAllowedMillis, String campaign, String rule) {
        if (sinceAllowedMillis == Long.MAX_VALUE) {
            throw new Violation("%s sent a bid that its %s never allowed", campaign, rule);
        }
        if (sinceAllowedMillis > COMMITTED_CUT_MILLIS) {
            throw new Violation("%s sent a bid %d ms after its %s last allowed it", campaign, sinceAllowedMillis, rule);
        }
    }

    private static boolean isWin(Notice notice) {
        return notice.kind() != Notice.Kind.FINAL_LOSS;
    }

    private CampaignModel campaign(String id) {
        return Objects.requireNonNull(campaigns.get(id), id);
    }
}
