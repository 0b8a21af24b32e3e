package org.tamberlane.books.command;

import java.util.List;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What the pacer proposes, apart from grants. */
public sealed interface PacerCommand extends Command {
    /** The pacer tells holders whether to give back idle money. It moves none itself. */
    record MarkScarce(int campaign, int generation, boolean scarce) implements PacerCommand {
        @Override
        public CommandType type() {
            return CommandType.MARK_SCARCE;
        }

        @Override
        public void write(WireWriter out) {
            out.number(campaign).number(generation).flag(scarce);
        }

        static MarkScarce read(WireReader in) {
            return new MarkScarce(in.index(), in.index(), in.flag());
        }
    }

    /** The pacer tells holders how many bids to keep ready. It moves no money either. */
    record SetStanding(int campaign, int generation, Standing standing) implements PacerCommand {
        @Override
        public CommandType type() {
            return CommandType.SET_STANDING;
        }

        @Override
        public void write(WireWriter out) {
            standing.write(out.number(campaign).number(generation));
        }

        static SetStanding read(WireReader in) {
            return new SetStanding(in.index(), in.index(), Standing.read(in));
        }
    }

    /** The pacer moves a {@code lowest_cost} campaign's price for one impression. The books keep it within the campaign's bounds. */
    record SetPrice(int campaign, long nanoUsd) implements PacerCommand {
        @Override
        public CommandType type() {
            return CommandType.SET_PRICE;
        }

        @Override
        public void write(WireWriter out) {
            out.number(campaign).number(nanoUsd);
        }

        static SetPrice read(WireReader in) {
            return new SetPrice(in.index(), in.amount());
        }
    }

    /**
     * The pacer notes how long an exchange's wins take, for replicas that start afresh. The books only store it.
     *
     * @param exchangeMark as in a report
     * @param holdMillis that of the bids that were measured
     * @param meanWaitMillis the part of the mean in which wins only waited for a batch
     * @param millionthsByStep the share of the wins that comes in each step of age
     */
    record NoteDelays(
            int exchangeMark, long holdMillis, long meanMillis, long meanWaitMillis, List<Integer> millionthsByStep)
            implements PacerCommand {
        @Override
        public CommandType type() {
            return CommandType.NOTE_DELAYS;
        }

        @Override
        public void write(WireWriter out) {
            out.number(exchangeMark).number(holdMillis).number(meanMillis).number(meanWaitMillis);
            out.list(millionthsByStep, (item, share) -> item.number(share));
        }

        public static NoteDelays read(WireReader in) {
            return new NoteDelays(in.index(), in.amount(), in.amount(), in.amount(), in.list(WireReader::index));
        }
    }

    /** The pacer notes where a day's plan stands, for the next leader and for readers. */
    record MarkPlan(int campaign, int epochDay, PlanMark mark) implements PacerCommand {
        @Override
        public CommandType type() {
            return CommandType.MARK_PLAN;
        }

        @Override
        public void write(WireWriter out) {
            out.number(campaign).number(epochDay).record(mark, PlanMark::write);
        }

        static MarkPlan read(WireReader in) {
            return new MarkPlan(in.index(), in.index(), in.record(PlanMark::read));
        }
    }

    /** The pacer starts a plan again that began at a wall time which has not come, since the clocks were ahead. */
    record RestartPlan(int campaign) implements PacerCommand {
        @Override
        public CommandType type() {
            return CommandType.RESTART_PLAN;
        }

        @Override
        public void write(WireWriter out) {
            out.number(campaign);
        }

        static RestartPlan read(WireReader in) {
            return new RestartPlan(in.index());
        }
    }

    /** The pacer calls back all of a generation's money that is not yet bid, as a cut does. */
    record Recall(int campaign, int generation) implements PacerCommand {
        @Override
        public CommandType type() {
            return CommandType.RECALL;
        }

        @Override
        public void write(WireWriter out) {
            out.number(campaign).number(generation);
        }

        static Recall read(WireReader in) {
            return new Recall(in.index(), in.index());
        }
    }
}
