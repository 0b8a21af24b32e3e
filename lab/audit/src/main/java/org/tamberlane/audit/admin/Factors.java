package org.tamberlane.audit.admin;

/** The least and the most that a price may have been multiplied by. They differ where the record lacks a fact, such as the device's type. */
record Factors(double least, double most) {
    static final Factors ONE = of(1);

    static Factors of(double factor) {
        return new Factors(factor, factor);
    }

    Factors or(Factors other) {
        return new Factors(Math.min(least, other.least), Math.max(most, other.most));
    }

    Factors times(Factors other) {
        return new Factors(least * other.least, most * other.most);
    }
}
