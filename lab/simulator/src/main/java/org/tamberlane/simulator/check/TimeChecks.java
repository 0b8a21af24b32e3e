package org.tamberlane.simulator.check;

import java.util.List;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.World;

/** Checks the ledger's clocks against true time. */
public final class TimeChecks implements Observer {
    /** The furthest that a right wall clock is off. */
    public static final long WALL_SKEW_MILLIS = 500;

    public static final long DRIFT_PER_MILLION = 10_000;

    private final World world;

    public TimeChecks(World world) {
        this.world = world;
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        Timeline timeline = books.state().timeline();
        long trueMillis = world.scheduler().millis();
        if (timeline.ledgerMillis() > trueMillis + trueMillis * DRIFT_PER_MILLION / 1_000_000) {
            throw new Violation("ledger time ran fast: %d ms in %d", timeline.ledgerMillis(), trueMillis);
        }
        if (timeline.wallMillis() > world.wallMillis() + WALL_SKEW_MILLIS) {
            throw new Violation("the ledger's wall time is %d ms ahead", timeline.wallMillis() - world.wallMillis());
        }
        for (CampaignBook book : books.state().campaigns()) {
            if (book.today().startMillis() > world.wallMillis() + WALL_SKEW_MILLIS) {
                throw new Violation(
                        "%s opened %s early", book.terms().id(), book.today().date());
            }
        }
    }
}
