package org.tamberlane.simulator.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.StreamSupport;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.books.history.CampaignChange.Statement;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.World;

/**
 * Settles a campaign whose backup had no budget, and whose wins all cost the same, and holds the books to each statement.
 * It throws a {@link Violation}.
 */
public final class SettlementChecks {
    private final World world;
    private final ShardLog shard;
    private final String campaign;
    private final List<WinRow> wins;
    private int statements;

    public SettlementChecks(World world, String campaign) {
        this.world = world;
        this.shard = world.shardOf(campaign);
        this.campaign = campaign;
        wins = shard.store().winLog().stream()
                .filter(row -> row.campaign().equals(campaign))
                .toList();
        DaySpend day = spend();
        if (wins.isEmpty()
                || day.totals().restoreNanoUsd().longValue() != writtenOffNanoUsd()
                || day.totals().lateWins() != 0) {
            throw new Violation("%d wins without a budget were booked as %s", wins.size(), day.totals());
        }
    }

    public long writtenOffNanoUsd() {
        return wins.stream().mapToLong(WinRow::costNanoUsd).sum();
    }

    /** What it takes to charge all of that, with fees. */
    public long grossNanoUsd() {
        return wins.size() * wins.getFirst().bid().reservedNanoUsd();
    }

    public void checkNothingIsGranted() {
        if (spend().heldNanoUsd() > 0) {
            throw new Violation("money that the exchange has billed was granted again: %s", spend());
        }
    }

    /** Exactly as many wins as fit must then be charged, though each is offered twice. */
    public void settle(long budgetNanoUsd) {
        long before = spend().totals().chargedNanoUsd();
        var stated = List.of(new Statement(campaign, wins.getFirst().bid().day(), new Budgets(budgetNanoUsd, null)));
        var charge = new EpochCommand.ChargeWriteOffs(
                wins.stream().map(WinRow::notice).toList());
        statements += before < grossNanoUsd() ? 1 : 0;
        List.of(
                        new EpochCommand.StateBudgets("operator", stated, false),
                        charge,
                        charge,
                        new EpochCommand.StateBudgets("operator", stated, true))
                .forEach(command -> {
                    shard.submit(command);
                    world.scheduler().runFor(1_000);
                    shard.store().capture();
                });

        Set<String> corrected = new HashSet<>();
        for (WinRow row : shard.store().winLog()) {
            if (row.isCorrection()
                    && row.campaign().equals(campaign)
                    && !corrected.add(row.bid().id())) {
                throw new Violation("the win of %s was settled twice", row.bid().id());
            }
        }
        long price = wins.getFirst().bid().reservedNanoUsd();
        long due = Math.max(before, Math.min(grossNanoUsd(), budgetNanoUsd / price * price));
        long media = due / price * wins.getFirst().costNanoUsd();
        DaySpend day = spend();
        if (day.totals().chargedNanoUsd() != due
                || day.totals().writtenOffNanoUsd().longValue() != writtenOffNanoUsd() - media
                || day.totals().feesNanoUsd().longValue() != due - media) {
            throw new Violation("a stated budget of %d should have charged %d: %s", budgetNanoUsd, due, day);
        }
        Iterable<CampaignChange> changes = shard.books()
                .reports()
                .history(campaign)
                .orElseThrow()
                .changes(day.day(), day.day().plusDays(3));
        long recorded = StreamSupport.stream(changes.spliterator(), false)
                .filter(change -> change.stated() != null)
                .count();
        if (recorded != statements) {
            throw new Violation("%d of %d statements are on record", recorded, statements);
        }
    }

    private DaySpend spend() {
        return shard.books()
                .reports()
                .spend(campaign, wins.isEmpty() ? null : wins.getFirst().day())
                .orElseThrow();
    }
}
