package org.tamberlane.exchange.workload;

import java.util.List;

/** SplitMix64 draws that are the same on every JDK and processor, so that a record can be audited anywhere. */
public final class Dice {
    private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

    private long state;

    /** Each subject gets draws of its own, so that adding one to a subject leaves the others as they were. */
    public enum Subject {
        CAMPAIGN,
        REQUEST,
        OUTCOME,
        BODY,
        ARRIVALS,
        SESSION,
        PAGE,
        ROUTE,
        WINDOW,
        USER,
        MODEL,
        PRICING,
        CAPS,
        USER_ID
    }

    public Dice(long seed, Subject subject, long stream, long number) {
        state = mix(mix(mix(mix(seed + GOLDEN_GAMMA) + subject.ordinal()) + stream) + number);
    }

    public long bits() {
        state += GOLDEN_GAMMA;
        return mix(state);
    }

    /** In [0, 1). */
    public double fraction() {
        return (bits() >>> 11) * 0x1p-53;
    }

    public boolean chance(double probability) {
        return fraction() < probability;
    }

    public int below(int bound) {
        return (int) (((bits() >>> 32) * bound) >>> 32);
    }

    /** Both ends included. */
    public int between(int least, int most) {
        return least + below(most - least + 1);
    }

    /** In [least, bound), with a probability that falls as 1/x: Zipf's law, when the result is a rank. */
    public int zipf(int least, int bound) {
        return Math.min(bound - 1, (int) (least * StrictMath.exp(fraction() * StrictMath.log((double) bound / least))));
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    private static long mix(long z) {
        z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
        z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
        return z ^ (z >>> 31);
    }
}
