package org.tamberlane.audit.summary;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The money that one campaign's bids commit over time, by the exchange's books: wins plus bids that await an outcome.
 *
 * <p>Time is cut into steps of a power of two nanoseconds, which double when there are too many. So its size is
 * bounded, and series from different machines can be added. Whatever the step, all that is committed at a step's end
 * was already committed when that step's last bid was sent. A coarse step can therefore miss a brief excess, but never
 * invents one.
 */
public final class Exposure {
    /** At least {@code committed} nano-dollars were at stake when a bid was sent, no earlier than {@code bidTime}. */
    public record Point(long bidTime, long committed) {}

    private static final int FINEST_SHIFT = 20;

    private int shift = FINEST_SHIFT;
    private Long2LongOpenHashMap changeByStep = new Long2LongOpenHashMap(2);
    /** In units of the finest step, rounded down. */
    private Long2LongOpenHashMap lastBidByStep = new Long2LongOpenHashMap(2);

    void addBid(long asked, long received, long price) {
        change(received, price);
        lastBidByStep.mergeLong(received >> shift, asked >> FINEST_SHIFT, Math::max);
    }

    void change(long time, long nanoDollars) {
        changeByStep.addTo(time >> shift, nanoDollars);
    }

    void limitTo(int steps) {
        while (changeByStep.size() > steps) {
            coarsenTo(shift + 1);
        }
    }

    void addAll(Exposure other) {
        coarsenTo(Math.max(shift, other.shift));
        absorb(other.changeByStep, other.lastBidByStep, shift - other.shift);
    }

    /** The last bid of each step that has one, in order of time. */
    public List<Point> points() {
        List<Point> points = new ArrayList<>();
        long committed = 0;
        for (long step : steps()) {
            committed += changeByStep.get(step);
            if (lastBidByStep.containsKey(step)) {
                // A bid commits something when it is sent, even if it is lost within the step.
                points.add(new Point(lastBidByStep.get(step) << FINEST_SHIFT, Math.max(committed, 1)));
            }
        }
        return points;
    }

    /** The shift, then for each step its distance from the one before, its change, and its last bid's age or zero. */
    @JsonValue
    long[] encode() {
        LongArrayList numbers = LongArrayList.of(shift);
        long previous = 0;
        for (long step : steps()) {
            numbers.add(step - previous);
            numbers.add(changeByStep.get(step));
            numbers.add(endOf(step) - lastBidByStep.getOrDefault(step, endOf(step)));
            previous = step;
        }
        return numbers.toLongArray();
    }

    @JsonCreator
    static Exposure decode(long[] numbers) {
        Exposure exposure = new Exposure();
        exposure.shift = (int) numbers[0];
        long step = 0;
        for (int i = 1; i < numbers.length; i += 3) {
            step += numbers[i];
            exposure.changeByStep.put(step, numbers[i + 1]);
            if (numbers[i + 2] != 0) {
                exposure.lastBidByStep.put(step, exposure.endOf(step) - numbers[i + 2]);
            }
        }
        return exposure;
    }

    private long endOf(long step) {
        return (step + 1) << (shift - FINEST_SHIFT);
    }

    private long[] steps() {
        long[] steps = changeByStep.keySet().toLongArray();
        Arrays.sort(steps);
        return steps;
    }

    private void coarsenTo(int coarserShift) {
        Long2LongOpenHashMap changes = changeByStep;
        Long2LongOpenHashMap lastBids = lastBidByStep;
        changeByStep = new Long2LongOpenHashMap(changes.size());
        lastBidByStep = new Long2LongOpenHashMap(lastBids.size());
        absorb(changes, lastBids, coarserShift - shift);
        shift = coarserShift;
    }

    private void absorb(Long2LongOpenHashMap changes, Long2LongOpenHashMap lastBids, int finerBy) {
        changes.long2LongEntrySet().fastForEach(e -> changeByStep.addTo(e.getLongKey() >> finerBy, e.getLongValue()));
        lastBids.long2LongEntrySet()
                .fastForEach(e -> lastBidByStep.mergeLong(e.getLongKey() >> finerBy, e.getLongValue(), Math::max));
    }
}
