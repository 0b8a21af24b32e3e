package org.tamberlane.exchange.net;

/** An HTTP request on its way. Exactly one of {@link #answered} and {@link #failed} ends it. */
public abstract class Call {
    /** Read just before and just after the write. A call that is never sent has the time of its failure in both. */
    protected long sentMicros;

    protected long writtenMicros;

    /** It fails unsent if no connection is free by then. */
    protected abstract long sendByMicros();

    protected abstract void write(Text request);

    protected abstract void answered(ResponseHead head, byte[] bytes, long kernelMicros);

    /** The status is one of the constants of {@link org.tamberlane.exchange.record.Event}. */
    protected abstract void failed(int status, long nowMicros);
}
