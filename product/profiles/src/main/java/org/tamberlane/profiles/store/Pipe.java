package org.tamberlane.profiles.store;

import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import org.jspecify.annotations.Nullable;
import org.tamberlane.node.config.Address;

/** A client's socket, with or without TLS, that never waits once it is open. One thread uses it at a time. */
final class Pipe implements AutoCloseable {
    /** More than a TLS record. */
    private static final int RECORD_BYTES = 18 * 1024;

    private static final long PAUSE_NANOS = 1_000_000;

    /** What has come, from its position to its limit. */
    final ByteBuffer in;

    final byte[] inBytes;

    private final SocketChannel socket;
    private final @Nullable SSLEngine tls;
    private final ByteBuffer encryptedIn = ByteBuffer.allocate(2 * RECORD_BYTES);
    private final ByteBuffer encryptedOut = ByteBuffer.allocate(RECORD_BYTES);
    private final long openByNanos = System.nanoTime() + StoreReader.PATIENCE.toNanos();

    interface Condition {
        boolean holds() throws IOException;
    }

    /** No message may be longer than {@code mostBytes}. */
    Pipe(@Nullable SSLEngine tls, int mostBytes) throws IOException {
        this.tls = tls;
        inBytes = new byte[mostBytes + RECORD_BYTES];
        in = ByteBuffer.wrap(inBytes).flip();
        socket = SocketChannel.open();
    }

    /** This blocks. */
    void connect(Address address) throws IOException {
        socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
        socket.connect(address.resolve());
        await(socket::finishConnect);
        if (tls != null) {
            tls.beginHandshake();
            await(() -> shakeHands(tls));
        }
    }

    /** For the steps of opening it. */
    void await(Condition condition) throws IOException {
        while (!condition.holds()) {
            if (System.nanoTime() - openByNanos > 0) {
                throw new IOException("the store does not answer");
            }
            LockSupport.parkNanos(PAUSE_NANOS);
        }
    }

    private boolean shakeHands(SSLEngine engine) throws IOException {
        switch (engine.getHandshakeStatus()) {
            case NEED_WRAP -> write(ByteBuffer.allocate(0));
            case NEED_TASK -> {
                for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
                    task.run();
                }
            }
            default -> read();
        }
        return engine.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING;
    }

    /** Sends it all, or throws. It must fit in one record. */
    void write(ByteBuffer message) throws IOException {
        ByteBuffer out = message;
        if (tls != null) {
            tls.wrap(message, encryptedOut.clear());
            out = encryptedOut.flip();
        }
        socket.write(out);
        if (out.hasRemaining() || message.hasRemaining()) {
            throw new IOException("the store has stopped reading");
        }
    }

    /** Adds to {@link #in} what the socket holds, and returns whether there was any. */
    boolean read() throws IOException {
        int before = in.compact().position();
        try {
            int count = socket.read(tls == null ? in : encryptedIn);
            if (count < 0) {
                throw new EOFException("the store has hung up");
            }
            if (tls != null) {
                decrypt(tls);
            }
            return count > 0 || in.position() > before;
        } finally {
            in.flip();
        }
    }

    private void decrypt(SSLEngine engine) throws IOException {
        encryptedIn.flip();
        for (boolean more = true; more && (encryptedIn.hasRemaining() || isShakingHands(engine)); ) {
            SSLEngineResult result = engine.unwrap(encryptedIn, in);
            if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
                throw new EOFException("the store has hung up");
            }
            more = result.bytesConsumed() > 0;
        }
        encryptedIn.compact();
    }

    private static boolean isShakingHands(SSLEngine engine) {
        return engine.getHandshakeStatus() == HandshakeStatus.NEED_UNWRAP;
    }

    @Override
    public void close() {
        ReferenceCountUtil.release(tls);
        try {
            socket.close();
        } catch (IOException _) {
            // It is gone either way.
        }
    }
}
