package org.tamberlane.ledger.shard;

/** The size of the leader's {@link BulkWindow}, as a replica last heard it. */
final class BulkCredit {
    private int bytes = BulkWindow.LEAST_BYTES;
    private long grantedNanos;

    synchronized void grant(int newBytes, long nowNanos) {
        bytes = newBytes;
        grantedNanos = nowNanos;
    }

    synchronized int bytes(long nowNanos) {
        return nowNanos - grantedNanos < BulkWindow.IDLE_NANOS ? bytes : BulkWindow.LEAST_BYTES;
    }
}
