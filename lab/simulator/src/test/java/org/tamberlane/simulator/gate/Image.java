package org.tamberlane.simulator.gate;

import org.tamberlane.consensus.gate.Gate;

/** All that one replica has on disk. */
final class Image implements Gate.Disk {
    static final int NOBODY = -1;

    long term;
    int votedFor = NOBODY;
    Log log;
    private boolean witness;
    private long fenceTerm;

    Image(Log log) {
        this.log = log;
    }

    Image copy() {
        var copy = new Image(log);
        copy.term = term;
        copy.votedFor = votedFor;
        copy.witness = witness;
        copy.fenceTerm = fenceTerm;
        return copy;
    }

    @Override
    public boolean isWitness() {
        return witness;
    }

    @Override
    public void markWitness() {
        witness = true;
    }

    @Override
    public long fenceTerm() {
        return fenceTerm;
    }

    @Override
    public void saveFenceTerm(long term) {
        fenceTerm = term;
    }
}
