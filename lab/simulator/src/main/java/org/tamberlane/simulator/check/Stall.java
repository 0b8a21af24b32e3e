package org.tamberlane.simulator.check;

/** No money is wrong, but the fleet did not get back to work once the faults were over. */
public final class Stall extends RuntimeException {
    public Stall(String message) {
        super(message);
    }
}
