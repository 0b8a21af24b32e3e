package org.tamberlane.http.tls;

import io.netty.internal.tcnative.SSL;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's TLS, from its handshake on. It does no I/O, and one thread uses it at a time. It calls BoringSSL without
 * Netty's engine, which costs garbage and cache misses for every record: see journal/tls-records.md.
 */
public final class Records {
    /** More than the largest record, with its header and padding. */
    public static final int RECORD_BYTES = 17 * 1024;

    public static final int MOST_PLAIN_BYTES = 16 * 1024;

    static final int HEADER_BYTES = 5;
    /** Where BoringSSL puts what it says while it reads. A longer reply comes in parts. */
    private static final int REPLY_PART_BYTES = 1024;

    /** One thread's plaintext, on its way between the heap and BoringSSL. */
    public static final class Scratch {
        private final ByteBuffer bytes = ByteBuffer.allocateDirect(MOST_PLAIN_BYTES);
        private final long address = MemorySegment.ofBuffer(bytes).address();
    }

    private final TlsServer server;
    private final Numbering numbering = new Numbering();
    /** Made with the first bytes, so that a connection that waits costs nothing. */
    private long ssl;

    private long bio;
    /** A step of the handshake, or an alert, that is still to be sent. */
    private @Nullable ByteArrayOutputStream reply;

    private int headerLeft = HEADER_BYTES;
    private int bodyLeft;
    private int bodyBytes;
    private boolean established;
    private boolean ended;

    public Records(TlsServer server) {
        this.server = server;
    }

    /**
     * Takes all of the ciphertext, appends its plaintext at {@code at}, and returns that's end. There must be room for a
     * record more than the ciphertext. At a {@code close_notify} or a bad record it returns what came before.
     *
     * @param address of {@code ciphertext}, which is read from its start to its limit
     */
    public int decrypt(ByteBuffer ciphertext, long address, byte[] plain, int at, Scratch scratch) {
        if (ssl == 0) {
            ssl = server.open();
            bio = SSL.bioNewByteBuffer(ssl, REPLY_PART_BYTES);
        }
        followHeaders(ciphertext);
        int left = ciphertext.limit();
        for (boolean more = !ended; more; ) {
            SSL.bioSetByteBuffer(bio, address + ciphertext.limit() - left, left, false);
            int length = SSL.readFromSSL(ssl, scratch.address, MOST_PLAIN_BYTES);
            left = SSL.bioLengthByteBuffer(bio);
            if (length > 0) {
                scratch.bytes.get(0, plain, at, length);
                at += length;
                more = left > 0;
            } else {
                int cause = SSL.getError(ssl, length);
                more = cause == SSL.SSL_ERROR_WANT_WRITE;
                ended = !more && cause != SSL.SSL_ERROR_WANT_READ;
            }
            if (length <= 0 || !established) {
                established |= SSL.isInInit(ssl) == 0;
                keepReply(scratch);
            }
        }
        return at;
    }

    /** BoringSSL does not tell whether it holds part of a record. */
    private void followHeaders(ByteBuffer ciphertext) {
        for (int at = 0; at < ciphertext.limit(); ) {
            if (headerLeft > 0) {
                bodyLeft =
                        (bodyLeft << 8 | Byte.toUnsignedInt(ciphertext.get(at++))) & 0xffff; // It ends with the length.
                headerLeft--;
                bodyBytes = headerLeft == 0 ? bodyLeft : 0;
            } else {
                int step = Math.min(bodyLeft, ciphertext.limit() - at);
                at += step;
                bodyLeft -= step;
            }
            if (headerLeft == 0 && bodyLeft == 0) {
                headerLeft = HEADER_BYTES;
            }
        }
    }

    private void keepReply(Scratch scratch) {
        if (SSL.bioLengthNonApplication(bio) > 0) {
            SSL.bioSetByteBuffer(bio, scratch.address, REPLY_PART_BYTES, true);
            var part = new byte[SSL.bioFlushByteBuffer(bio)];
            scratch.bytes.get(0, part);
            reply = reply == null ? new ByteArrayOutputStream() : reply;
            reply.writeBytes(part);
        }
    }

    /**
     * Appends any reply and then these bytes to {@code out}. Returns false if the session can send no more.
     *
     * @param address of the start of {@code out}
     */
    public boolean encrypt(byte[] plain, int from, int to, ByteBuffer out, long address, Scratch scratch) {
        if (reply != null) {
            out.put(reply.toByteArray());
            reply = null;
        }
        if (from == to || numbering.owesRecords()) {
            return from == to || numbering.makeOwedRecords(plain, from, to, out);
        }
        int recordsAt = out.position();
        int dataRecords = Math.ceilDiv(to - from, MOST_PLAIN_BYTES);
        SSL.bioSetByteBuffer(bio, address + out.position(), out.remaining(), true);
        for (int length; from < to; from += length) {
            length = Math.min(to - from, MOST_PLAIN_BYTES);
            scratch.bytes.put(0, plain, from, length);
            if (SSL.writeToSSL(ssl, scratch.address, length) != length) {
                return false;
            }
        }
        out.position(out.limit() - SSL.bioLengthByteBuffer(bio));
        numbering.count(out, recordsAt, dataRecords);
        return true;
    }

    /**
     * Undoes the last {@link #encrypt}, given its arguments, so that no more bytes than these can be encrypted in their place.
     * None of its output may have been sent, or ever be.
     *
     * @return false if the session can send no more
     */
    public boolean takeBack(byte[] plain, int from, int to, ByteBuffer out) {
        var ahead = new byte[numbering.dataAt()];
        out.get(0, ahead);
        reply = new ByteArrayOutputStream();
        reply.writeBytes(ahead);
        return numbering.takeBack(server, ssl, plain, from, to, out);
    }

    /** The room that {@link #encrypt} needs. A ticket and the answer to a key update may go ahead of the bytes. */
    public int mostEncryptedBytes(int plainBytes) {
        return plainBytes + plainBytes / 64 + RECORD_BYTES + (reply == null ? 0 : reply.size());
    }

    /** Appends the alert that ends the session. */
    public void closeNotify(ByteBuffer out, long address) {
        if (established && !numbering.owesRecords()) {
            SSL.bioSetByteBuffer(bio, address + out.position(), out.remaining(), true);
            SSL.shutdownSSL(ssl);
            out.position(out.limit() - SSL.bioLengthByteBuffer(bio));
        }
    }

    public boolean hasReply() {
        return reply != null;
    }

    public boolean isEstablished() {
        return established;
    }

    /** Whether the last bytes were the start of a record, so that its plaintext will be as old as they are. */
    public boolean isInRecord() {
        return headerLeft < HEADER_BYTES;
    }

    /** Whether no more plaintext can come. */
    public boolean hasEnded() {
        return ended;
    }

    /** BoringSSL makes room for a record once it has the header. */
    public int heldBytes() {
        return isInRecord() ? Math.min(HEADER_BYTES + bodyBytes, RECORD_BYTES) : 0;
    }

    /** It is of no use after this. */
    public void release() {
        if (ssl != 0) {
            server.free(ssl);
        }
        ssl = bio = 0;
        established = false;
        ended = true;
    }
}
