package org.tamberlane.consensus.gate;

/** An upper bound on the votes and acknowledgements that a replica may have given before it started, and forgotten. */
public record Floor(long term, Position last) {
    public static final Floor NONE = new Floor(0, Position.EMPTY);

    Floor raisedBy(Testimony testimony) {
        return new Floor(Math.max(term, testimony.term()), last.reaches(testimony.last()) ? last : testimony.last());
    }
}
