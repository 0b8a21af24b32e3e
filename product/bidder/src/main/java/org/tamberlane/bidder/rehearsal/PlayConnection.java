package org.tamberlane.bidder.rehearsal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import org.jspecify.annotations.Nullable;

/** A client's connection to the rehearsal's listener, in plain or through TLS. */
final class PlayConnection implements AutoCloseable {
    /** More than a TLS record. */
    private static final int BUFFER_BYTES = 17 * 1024;

    private final SocketChannel channel;
    private final @Nullable SSLEngine tls;
    private final ByteBuffer received = ByteBuffer.allocate(BUFFER_BYTES);
    private final ByteBuffer scratch = ByteBuffer.allocate(BUFFER_BYTES);
    private ByteBuffer unsent = ByteBuffer.allocate(0);

    PlayConnection(InetSocketAddress address, @Nullable SSLEngine tls) throws IOException {
        channel = SocketChannel.open(address);
        this.tls = tls;
        if (tls != null) {
            shakeHands(tls);
        }
    }

    /** From now on, no call waits. */
    void stopBlocking() throws IOException {
        channel.configureBlocking(false);
    }

    /** Drops the request if earlier ones are still waiting for room in the socket. */
    void send(byte[] request) throws IOException {
        if (!unsent.hasRemaining()) {
            unsent = ByteBuffer.wrap(request);
            if (tls != null) {
                tls.wrap(unsent, scratch.clear());
                unsent = ByteBuffer.allocate(scratch.position())
                        .put(scratch.flip())
                        .flip();
            }
        }
        channel.write(unsent);
    }

    /** What has come. Each answer is one small write, so this takes all of it. */
    String receive() throws IOException {
        do {
            read();
        } while (scratch.position() == 0 && channel.isBlocking());
        return new String(scratch.array(), 0, scratch.position(), ISO_8859_1);
    }

    private void read() throws IOException {
        scratch.clear();
        if (channel.read(tls == null ? scratch : received) < 0) {
            throw new EOFException("the listener closed a connection");
        }
        if (tls != null) {
            received.flip();
            while (received.hasRemaining() && tls.unwrap(received, scratch).bytesConsumed() > 0) {
                runTasks(tls);
            }
            received.compact();
        }
    }

    private void shakeHands(SSLEngine engine) throws IOException {
        engine.beginHandshake();
        while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
            if (engine.getHandshakeStatus() == HandshakeStatus.NEED_UNWRAP) {
                read();
            } else {
                send(new byte[0]);
            }
            runTasks(engine);
        }
    }

    private static void runTasks(SSLEngine engine) {
        for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
            task.run();
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
