package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.command.UserError;

/**
 * Rates that are played in one run, each {@code rise} times the one before. The highest that is carried counts, so one
 * stall of a shared machine lower down does not end the search.
 */
record Staircase(int steps, double rise, int secondsEach) {
    private static final double LEAST_RATE = 100;

    interface Climb {
        /** Whether each rate was carried. */
        List<Boolean> play(List<Double> rates, int secondsEach) throws IOException, InterruptedException;
    }

    /** Moves up while its top step is carried, and down while none is. */
    double highestCarried(double firstRate, Climb climb) throws IOException, InterruptedException {
        double height = Math.pow(rise, steps);
        double carried = 0;
        boolean descending = false;
        for (double first = firstRate; first >= LEAST_RATE; first = descending ? first / height : first * height) {
            List<Double> rates =
                    Stream.iterate(first, rate -> rate * rise).limit(steps).toList();
            int highest = climb.play(rates, secondsEach).lastIndexOf(true);
            carried = highest < 0 ? carried : rates.get(highest);
            if (carried == 0) {
                descending = true;
            } else if (descending || highest < steps - 1) {
                return carried;
            }
        }
        throw new UserError("no rate was carried within 15 ms; is the machine busy?");
    }
}
