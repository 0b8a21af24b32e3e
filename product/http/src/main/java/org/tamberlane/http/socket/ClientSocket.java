package org.tamberlane.http.socket;

import io.netty.buffer.ByteBuf;

/** An accepted socket that dates the bytes coming in, and holds those going out to a deadline. One thread uses it. */
public interface ClientSocket {
    /** A read this large may have left bytes behind: in the socket, or with a sender whose window had closed. */
    int BACKED_UP_BYTES = 48 * 1024;

    /** Hears of one socket. If it throws, the socket is closed. */
    interface Listener {
        /** The buffer is valid only during the call. */
        void received(ByteBuf bytes, long earliestArrivalNanos);

        /** Follows a series of reads, and any change in {@link #isWritable}. */
        void settle();

        void inputClosed();

        void closed();
    }

    void open(Listener listener);

    boolean isOpen();

    /** False while the client is far behind in reading what was written. */
    boolean isWritable();

    void setReading(boolean reading);

    /** Sends the readable bytes of a direct buffer, which stays the caller's. What the socket can't take follows later. */
    void send(ByteBuf bytes);

    /** False if the deadline has passed, or earlier bytes are still waiting. */
    boolean canSendBefore(long deadlineNanos);

    /**
     * Sends the readable bytes of a direct buffer, which stays the caller's. What the socket can't take at
     * once follows until the deadline, and then the socket is closed: a response that is cut short is no bid.
     *
     * @return false if none were sent, or ever will be: the deadline has passed, or earlier bytes are still waiting
     */
    boolean sendBefore(long deadlineNanos, ByteBuf response);

    /** Ends the output after what was written so far. */
    void finishOutput();

    /** Closes after what was written so far. */
    void finish();

    void close();
}
