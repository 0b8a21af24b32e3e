package org.tamberlane.consensus.gate;

/** The last entry of a log. By Raft's rule, the greater position is the more complete log. */
public record Position(long term, long index) implements Comparable<Position> {
    public static final Position EMPTY = new Position(0, -1);

    public boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
