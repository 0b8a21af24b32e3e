package org.tamberlane.http.linux;

/**
 * A timer that makes the kernel itself write zero to the length of an {@code iovec}, even while the process is frozen. It belongs
 * to the thread that opened it, and reads the clock of {@link System#nanoTime}.
 */
interface KernelTimer extends AutoCloseable {
    /** Replaces the time before, which may also empty the vector. Returns false if the timer is not set. */
    boolean set(long atNanos);

    /** The address of the {@code iovec}, until the next {@link #set}. */
    long vectorAddress();

    @Override
    void close();
}
