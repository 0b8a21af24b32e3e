package org.tamberlane.exchange.net;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.record.Event;

/** One keep-alive connection of a {@link Pool}, which pairs responses with the calls sent on it. */
final class Connection implements Sockets.Listener {
    private static final long CONNECT_PATIENCE_MICROS = 5_000_000;
    private static final long SLOW_ANSWER_MICROS = 50_000;
    private static final byte[] NOTHING = {};

    private final Pool pool;
    private final Sockets sockets;
    private final ArrayDeque<Call> awaited = new ArrayDeque<>(2);
    private final long openedMicros = WallClock.micros();
    private final InetSocketAddress address;
    private final @Nullable TlsSession tls;
    private byte[] unread = NOTHING;
    private int fd;
    private int localPort;
    private boolean established;
    private int failure = Event.BROKEN;

    Connection(Pool pool, Sockets sockets, InetSocketAddress address, @Nullable TlsClient trust) {
        this.address = address;
        this.tls = trust == null ? null : new TlsSession(trust.newEngine(address));
        this.pool = pool;
        this.sockets = sockets;
    }

    boolean open() {
        fd = sockets.connect(address, this);
        return fd >= 0;
    }

    int awaited() {
        return awaited.size();
    }

    /** Returns whether the connection is still open. */
    boolean send(Call call, Text request) {
        call.write(request.clear());
        awaited.add(call);
        Text bytes = seal(request);
        call.localPort = localPort;
        call.requestWireBytes = bytes == null ? 0 : bytes.length();
        call.sentMicros = WallClock.micros();
        boolean sent = bytes != null && sockets.send(fd, bytes.bytes(), bytes.length());
        call.writtenMicros = WallClock.micros();
        if (!sent) {
            close(Event.BROKEN);
        }
        return sent;
    }

    boolean isOverdue(long nowMicros, long answerPatienceMicros) {
        Call oldest = awaited.peek();
        return oldest == null
                ? !established && nowMicros - openedMicros > CONNECT_PATIENCE_MICROS
                : nowMicros - oldest.sentMicros > answerPatienceMicros;
    }

    void close(int statusOfAwaited) {
        failure = statusOfAwaited;
        sockets.close(fd);
    }

    @Override
    public void connected() {
        localPort = sockets.localPort(fd);
        if (tls == null) {
            establish();
        } else {
            received(NOTHING, 0, 0);
        }
    }

    @Override
    public void received(byte[] bytes, int length, long kernelMicros) {
        if (!awaited.isEmpty()) {
            awaited.element().answerWireBytes += length;
        }
        if (tls == null) {
            read(bytes, length, kernelMicros);
            return;
        }
        try {
            Text plain = tls.open(bytes, length);
            if (established) {
                read(plain.bytes(), plain.length(), kernelMicros);
            } else {
                shakeHands(tls);
            }
        } catch (SSLException e) {
            if (!established) {
                throw new UserError(
                        "no TLS with " + address.getHostString() + ":" + address.getPort() + ": "
                                + Objects.requireNonNullElse(e.getCause(), e).getMessage()
                                + "; is it an HTTPS address, and does it need --ca-file?",
                        e);
            }
            close(Event.UNREADABLE);
        }
    }

    private void shakeHands(TlsSession session) throws SSLException {
        Text next = session.handshake();
        if (!sockets.send(fd, next.bytes(), next.length())) {
            close(Event.BROKEN);
        } else if (session.isEstablished()) {
            establish();
        }
    }

    private void establish() {
        established = true;
        pool.connected(this);
    }

    /** Null once the peer has ended the session. */
    private @Nullable Text seal(Text request) {
        try {
            return tls == null ? request : tls.seal(request.bytes(), request.length());
        } catch (SSLException ended) {
            return null;
        }
    }

    private void read(byte[] fresh, int freshLength, long kernelMicros) {
        byte[] bytes = fresh;
        int length = unread.length + freshLength;
        if (unread.length > 0) {
            bytes = Arrays.copyOf(unread, length);
            System.arraycopy(fresh, 0, bytes, unread.length, freshLength);
        }
        int position = 0;
        while (position < length) {
            ResponseHead head = ResponseHead.read(bytes, position, length);
            if (head == null || head.bodyEnd() > length) {
                break;
            }
            if (head.status() < 0 || awaited.isEmpty()) {
                close(Event.UNREADABLE);
                return;
            }
            Call call = awaited.remove();
            if (kernelMicros - call.writtenMicros > SLOW_ANSWER_MICROS && sockets.peerHasClosed(fd)) {
                // The kernel gives unread bytes the time of a FIN that follows them, so this answer may have come
                // at any time since the last poll. Only the wait until that poll is certain.
                call.writtenMicros = kernelMicros - Math.max(0, sockets.drainedMicros() - call.writtenMicros);
            }
            call.answered(head, bytes, kernelMicros);
            if (head.last()) {
                close(Event.BROKEN);
                return;
            }
            pool.answered(this);
            position = head.bodyEnd();
        }
        unread = position == length ? NOTHING : Arrays.copyOfRange(bytes, position, length);
    }

    @Override
    public void closed() {
        if (tls != null) {
            tls.close();
        }
        pool.closed(this, established);
        long nowMicros = WallClock.micros();
        awaited.forEach(call -> call.failed(failure, nowMicros));
        awaited.clear();
    }
}
