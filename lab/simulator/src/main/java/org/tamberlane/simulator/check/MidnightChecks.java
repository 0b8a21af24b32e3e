package org.tamberlane.simulator.check;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.World;

/**
 * Holds the day of each bid to the true date, throwing a {@link Violation}. A bid may name the old day only if the ledger
 * had no chance to prepare the new one. Whether it did prepare is not asked.
 */
public final class MidnightChecks implements Observer {
    private static final long TOLERANCE_MILLIS = 250;
    private static final long LEAD_MILLIS = 10_000;

    private static final class Dates {
        final ZoneId zone;
        /** For each day, when the ledger was first told the time within its lead, with the campaign open. */
        final Map<Long, Long> preparableMillis = new HashMap<>();
        /** Its day then ends at neither zone's midnight for certain. */
        boolean changedZone;

        boolean wasOpen;

        Dates(ZoneId zone) {
            this.zone = zone;
        }

        long dayAt(long wallMillis) {
            return LocalDate.ofInstant(Instant.ofEpochMilli(wallMillis), zone).toEpochDay();
        }
    }

    private final World world;
    private final Tally tally;
    private final Map<String, Dates> byCampaign = new HashMap<>();

    public MidnightChecks(World world, Tally tally) {
        this.world = world;
        this.tally = tally;
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        boolean toldTime = entry.stream().anyMatch(TimeCommand.WallTime.class::isInstance);
        for (CampaignBook book : books.state().campaigns()) {
            String zone = book.terms().zoneName();
            Dates dates = byCampaign.computeIfAbsent(book.terms().id(), _ -> new Dates(ZoneId.of(zone)));
            dates.changedZone |= !dates.zone.getId().equals(zone);
            if (toldTime && dates.wasOpen && book.listing().open()) {
                dates.preparableMillis.putIfAbsent(
                        dates.dayAt(books.reports().wallMillis() + LEAD_MILLIS), world.wallMillis());
            }
            dates.wasOpen = book.listing().open();
        }
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        Dates dates = Objects.requireNonNull(byCampaign.get(campaign));
        if (dates.changedZone) {
            return;
        }
        // The ledger turns the day by its own clocks, which may be a little ahead.
        if (bid.day() > dates.dayAt(bid.timeMillis() + TOLERANCE_MILLIS + TimeChecks.WALL_SKEW_MILLIS)) {
            throw wrongDay(campaign, bid, dates);
        }
        long begun = dates.dayAt(bid.timeMillis() - TOLERANCE_MILLIS);
        long preparableMillis = dates.preparableMillis.getOrDefault(begun, Long.MAX_VALUE);
        if (bid.timeMillis() - preparableMillis > ExchangeBooks.COMMITTED_CUT_MILLIS) {
            if (bid.day() < begun) {
                throw wrongDay(campaign, bid, dates);
            }
            tally.add(Figure.BIDS_JUST_AFTER_MIDNIGHT, dates.dayAt(bid.timeMillis() - 2_000) < begun ? 1 : 0);
        }
    }

    private static Violation wrongDay(String campaign, Bid bid, Dates dates) {
        return new Violation(
                "%s booked a bid of %s to %s",
                campaign, Instant.ofEpochMilli(bid.timeMillis()).atZone(dates.zone), LocalDate.ofEpochDay(bid.day()));
    }
}
