package org.tamberlane.consensus.gate;

import java.util.Collection;
import java.util.Comparator;

/** An upper bound on the votes and acknowledgements that a replica may have given before it started, and forgotten. */
public record Floor(long term, Position last) {
    public static final Floor NONE = new Floor(0, Position.EMPTY);

    static Floor of(Collection<Testimony> testimonies) {
        return new Floor(
                testimonies.stream().mapToLong(Testimony::term).max().orElse(0),
                testimonies.stream()
                        .map(Testimony::last)
                        .max(Comparator.naturalOrder())
                        .orElse(Position.EMPTY));
    }
}
