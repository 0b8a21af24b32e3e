package org.tamberlane.exchange.net;

/** An HTTP request on its way. Exactly one of {@link #answered} and {@link #failed} ends it. */
public abstract class Call {
    /** Read just before and just after the write. A call that is never sent has the time of its failure in both. */
    protected long sentMicros;

    protected long writtenMicros;

    /** What a capture of its packets would show. The answer's size is right only if calls are not pipelined. */
    protected int localPort;

    protected int requestWireBytes;
    protected int answerWireBytes;

    /** It fails unsent if no connection is free by then. */
    protected abstract long sendByMicros();

    protected abstract void write(Text request);

    protected abstract void answered(ResponseHead head, byte[] bytes, long kernelMicros);

    /** The status is one of the constants of {@link org.tamberlane.exchange.record.Event}. */
    protected abstract void failed(int status, long nowMicros);
}
