package org.tamberlane.exchange.play;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.tamberlane.command.Durations;
import org.tamberlane.command.UserError;

/**
 * A stretch of steady load.
 *
 * @param rate requests a second, over all bidders
 * @param avoidedRegions whose traffic goes to the bidders of the other regions
 * @param newConnections opened to each bidder as the phase starts, and kept
 * @param replayRate win notices a second that are sent again although they were acknowledged
 */
public record Phase(Duration duration, double rate, Set<String> avoidedRegions, int newConnections, double replayRate) {
    private static final double MAX_RATE = 1e7;

    public Phase {
        if (!duration.isPositive()) {
            throw new UserError("a duration must be above zero");
        }
        if (!(rate >= 0 && rate <= MAX_RATE && replayRate >= 0 && replayRate <= MAX_RATE) || newConnections < 0) {
            throw new UserError("rates must be from 0 to 10,000,000 a second, and connections not negative");
        }
    }

    public static Phase of(double rate, Duration duration) {
        return new Phase(duration, rate, Set.of(), 0, 0);
    }

    /** Reads {@code rate=9000,duration=30s[,avoid=REGION][,new-connections=N][,replays=N]}. */
    public static Phase parse(String text) {
        Duration duration = Duration.ZERO;
        double rate = -1;
        var avoided = new HashSet<String>();
        int newConnections = 0;
        double replayRate = 0;
        for (String setting : text.split(",")) {
            String[] pair = setting.strip().split("=", 2);
            try {
                switch (pair.length == 2 ? pair[0] : "") {
                    case "rate" -> rate = Double.parseDouble(pair[1]);
                    case "duration" -> duration = Durations.parse(pair[1]);
                    case "avoid" -> avoided.add(pair[1]);
                    case "new-connections" -> newConnections = Integer.parseInt(pair[1]);
                    case "replays" -> replayRate = Double.parseDouble(pair[1]);
                    default ->
                        throw new UserError("'" + setting
                                + "' is not one of rate=, duration=, avoid=, new-connections= and replays=");
                }
            } catch (NumberFormatException e) {
                throw new UserError("'" + setting + "' needs a number");
            }
        }
        if (rate == -1 || duration.isZero()) {
            throw new UserError("'" + text + "' needs a rate and a duration, as in rate=9000,duration=30s");
        }
        return new Phase(duration, rate, Set.copyOf(avoided), newConnections, replayRate);
    }

    public Phase avoiding(String region) {
        return new Phase(duration, rate, Set.of(region), newConnections, replayRate);
    }

    public Phase withNewConnections(int count) {
        return new Phase(duration, rate, avoidedRegions, count, replayRate);
    }

    public Phase withReplays(double perSecond) {
        return new Phase(duration, rate, avoidedRegions, newConnections, perSecond);
    }
}
