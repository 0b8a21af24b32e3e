package org.tamberlane.simulator.scenario;

import java.util.List;
import java.util.SplittableRandom;

/** A seeded source of choices. */
final class Dice {
    private final SplittableRandom random;

    Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    long seed() {
        return random.nextLong();
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Both ends included. */
    long between(long least, long most) {
        return random.nextLong(least, most + 1);
    }

    int count(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    /** Each order of magnitude is as likely as the next. */
    long spread(long least, long most) {
        return Math.round(least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    /** Zero in half of the draws: a run that lacks some kinds of trouble goes deeper into the others. */
    double rate(double most) {
        return random.nextBoolean() ? 0 : random.nextDouble(most);
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
