package org.tamberlane.http.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.arrival.SocketClock;
import org.tamberlane.http.guard.DeadlineRing;

/**
 * A socket on Netty's epoll loop, without a channel or pipeline: those are some twenty objects, each of them a
 * cache miss when a connection's turn comes. It holds a buffer only while its client is behind.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class DirectSocket implements ClientSocket, EpollIoHandle {
    private static final int WRITABLE_BYTES = 64 * 1024;

    /** Netty can't watch a socket again after {@code NONE}. This reports a hang-up once, and nothing else. */
    private static final EpollIoOps NOTHING = EpollIoOps.EPOLLET;

    private enum Then {
        GO_ON,
        END_OUTPUT,
        CLOSE
    }

    private final Socket socket;
    private final IoEventLoop loop;
    private final Rounds rounds;
    private final SocketClock clock;
    private final @Nullable DeadlineRing ring;
    private @Nullable Listener listener;
    private @Nullable IoRegistration registration;
    private EpollIoOps watched = EpollIoOps.NONE;
    private boolean reading = true;
    private boolean inputEnded;
    private long lastReadArrivalNanos;

    private @Nullable ByteBuf unsent;
    private Then afterUnsent = Then.GO_ON;
    /** How many of the first unsent bytes are the rest of a response with a deadline. */
    private int timedBytes;

    private long timedDeadlineNanos;

    public DirectSocket(
            Socket socket, IoEventLoop loop, Rounds rounds, SocketClock clock, @Nullable DeadlineRing ring) {
        this.socket = socket;
        this.loop = loop;
        this.rounds = rounds;
        this.clock = clock;
        this.ring = ring;
    }

    /** Call it on the loop's thread. */
    @Override
    public void open(Listener listener) {
        this.listener = listener;
        registration = loop.register(this).syncUninterruptibly().getNow();
        watch();
    }

    @Override
    public Socket fd() {
        return socket;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
        if (unsent != null) {
            sendUnsent(unsent);
        }
        rounds.add(this);
    }

    /** Appends what has arrived, up to {@code mostBytes}. */
    void read(ByteBuf input, int mostBytes) {
        if (!reading || inputEnded || !isOpen()) {
            return;
        }
        try {
            int at = input.writerIndex();
            int length = socket.recvAddress(input.memoryAddress(), at, at + mostBytes);
            lastReadArrivalNanos = clock.earliestArrivalNanos();
            if (length >= BACKED_UP_BYTES) {
                clock.distrustPollsUntil(System.nanoTime());
            }
            if (length >= 0) {
                input.writerIndex(at + length);
            } else {
                inputEnded = true;
                watch();
                listener().inputClosed();
            }
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    void deliver(ByteBuf bytes) {
        try {
            if (bytes.isReadable()) {
                listener().received(bytes, lastReadArrivalNanos);
            }
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    void settle() {
        try {
            listener().settle();
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    @Override
    public boolean isOpen() {
        return socket.isOpen();
    }

    @Override
    public boolean isWritable() {
        return unsent == null || unsent.readableBytes() < WRITABLE_BYTES;
    }

    @Override
    public void setReading(boolean reading) {
        if (reading != this.reading) {
            this.reading = reading;
            watch();
            clock.setWatched(reading, System.nanoTime());
        }
    }

    @Override
    public void send(ByteBuf bytes) {
        if (unsent == null && bytes.isReadable() && isOpen()) {
            write(bytes);
        }
        keep(bytes);
    }

    private void sendUnsent(ByteBuf bytes) {
        closeIfLate();
        if (isOpen()) {
            timedBytes = Math.max(0, timedBytes - write(bytes));
        }
        if (unsent == null) {
            return;
        }
        if (unsent.isReadable()) {
            unsent.discardSomeReadBytes();
        } else {
            dropUnsent();
            watch();
            then(afterUnsent);
        }
    }

    @Override
    public boolean canSendBefore(long deadlineNanos) {
        return unsent == null && isOpen() && System.nanoTime() - deadlineNanos < 0;
    }

    @Override
    public boolean sendBefore(long deadlineNanos, ByteBuf response) {
        if (!canSendBefore(deadlineNanos)) {
            return false;
        }
        int sentBytes;
        if (ring != null) {
            ByteBuffer bytes = response.internalNioBuffer(response.readerIndex(), response.readableBytes());
            sentBytes = ring.sendBefore(deadlineNanos, socket.intValue(), bytes);
            response.skipBytes(sentBytes);
        } else {
            sentBytes = write(response);
        }
        if (sentBytes > 0 && response.isReadable()) {
            timedBytes = response.readableBytes();
            timedDeadlineNanos = deadlineNanos;
            keep(response);
            loop.schedule(this::closeIfLate, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
        return sentBytes > 0;
    }

    @Override
    public void finishOutput() {
        then(Then.END_OUTPUT);
    }

    @Override
    public void finish() {
        then(Then.CLOSE);
    }

    @Override
    public void close() {
        if (!isOpen()) {
            return;
        }
        Objects.requireNonNull(registration).cancel();
        dropUnsent();
        try {
            socket.close();
        } catch (IOException e) {
            SocketFailures.log(null, e);
        }
        loop.execute(listener()::closed);
    }

    /** Skips the bytes that the socket takes, and returns how many. */
    private int write(ByteBuf bytes) {
        try {
            int sentBytes = socket.sendAddress(bytes.memoryAddress(), bytes.readerIndex(), bytes.writerIndex());
            bytes.skipBytes(sentBytes);
            return sentBytes;
        } catch (IOException e) {
            fail(e);
            return 0;
        }
    }

    private void keep(ByteBuf rest) {
        if (rest.isReadable() && isOpen()) {
            if (unsent == null) {
                unsent = ByteBufAllocator.DEFAULT.directBuffer();
            }
            unsent.writeBytes(rest);
            watch();
        }
    }

    private void dropUnsent() {
        if (unsent != null) {
            unsent.release();
            unsent = null;
        }
    }

    private void then(Then step) {
        afterUnsent = step;
        if (unsent != null || !isOpen()) {
            return;
        }
        if (step == Then.CLOSE) {
            loop.execute(this::close); // Tasks are rationed, and thousands of clients may leave at once.
        } else if (step == Then.END_OUTPUT) {
            try {
                socket.shutdown(false, true);
            } catch (IOException e) {
                fail(e);
            }
        }
    }

    private void closeIfLate() {
        if (timedBytes > 0 && System.nanoTime() - timedDeadlineNanos >= 0) {
            close();
        }
    }

    private void watch() {
        EpollIoOps wanted = reading && !inputEnded ? EpollIoOps.EPOLLIN : EpollIoOps.NONE;
        if (unsent != null) {
            wanted = wanted.with(EpollIoOps.EPOLLOUT);
        }
        if (!wanted.equals(watched)) {
            watched = wanted;
            Objects.requireNonNull(registration).submit(wanted.equals(EpollIoOps.NONE) ? NOTHING : wanted);
        }
    }

    private void fail(Exception cause) {
        SocketFailures.log(socket.remoteAddress(), cause);
        close();
    }

    private Listener listener() {
        return Objects.requireNonNull(listener);
    }
}
