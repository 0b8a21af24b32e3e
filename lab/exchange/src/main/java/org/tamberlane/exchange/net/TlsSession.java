package org.tamberlane.exchange.net;

import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/** One connection's TLS. What it returns is valid until its thread next uses any session in the same direction. */
final class TlsSession implements AutoCloseable {
    private static final byte[] NOTHING = {};
    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

    private final SSLEngine engine;
    private final Buffers buffers = BUFFERS.get();
    private byte[] partialRecord = NOTHING;
    private boolean established;

    /** Direct, or Netty would copy through buffers of its own. Each holds a read, and a record left from the last. */
    private static final class Buffers {
        final ByteBuffer in = ByteBuffer.allocateDirect(1 << 17);
        final ByteBuffer out = ByteBuffer.allocateDirect(1 << 17);
        final Text sealed = new Text();
        final Text opened = new Text();
    }

    TlsSession(SSLEngine engine) {
        this.engine = engine;
    }

    boolean isEstablished() {
        return established;
    }

    /** What the handshake has to send now, which may be nothing. */
    Text handshake() throws SSLException {
        return seal(NOTHING, 0);
    }

    Text seal(byte[] plain, int length) throws SSLException {
        ByteBuffer in = buffers.in.clear().put(plain, 0, length).flip();
        ByteBuffer out = buffers.out.clear();
        boolean more = true;
        while (more) {
            more = proceed(engine.wrap(in, out)) && (in.hasRemaining() || !established);
        }
        if (in.hasRemaining()) {
            throw new SSLException("the peer has ended the session");
        }
        return buffers.sealed.clear().add(out.flip());
    }

    /** The plain bytes of every record that these complete. */
    Text open(byte[] sealed, int length) throws SSLException {
        ByteBuffer in =
                buffers.in.clear().put(partialRecord).put(sealed, 0, length).flip();
        ByteBuffer out = buffers.out.clear();
        boolean more = true;
        while (more) {
            more = proceed(engine.unwrap(in, out)) && in.hasRemaining();
        }
        partialRecord = in.hasRemaining() ? new byte[in.remaining()] : NOTHING;
        in.get(partialRecord);
        return buffers.opened.clear().add(out.flip());
    }

    @Override
    public void close() {
        ReferenceCountUtil.release(engine);
    }

    /** Returns whether another call could get further. */
    private boolean proceed(SSLEngineResult result) {
        HandshakeStatus next = result.getHandshakeStatus();
        established |= next == HandshakeStatus.FINISHED;
        if (next == HandshakeStatus.NEED_TASK) {
            engine.getDelegatedTask().run();
            return true;
        }
        return result.getStatus() == SSLEngineResult.Status.OK && result.bytesConsumed() + result.bytesProduced() > 0;
    }
}
