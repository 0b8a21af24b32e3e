package org.tamberlane.profiles.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.node.config.Address;

/** A line to an {@link OwnStore}, which takes it for a link. It sends no heartbeats, so the node closes it once it is idle. */
final class OwnStoreLine implements Line {
    private final Pipe pipe;
    private final ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + (1 + MOST_USERS) * Long.BYTES);
    private long asked;
    private long answered;

    OwnStoreLine(Address address, SSLEngine tls) throws IOException {
        pipe = new Pipe(tls, MOST_ANSWER_BYTES);
        try {
            pipe.connect(address);
            // The first heartbeat says that our certificate was accepted.
            pipe.await(() -> pipe.in.hasRemaining() || (pipe.read() && pipe.in.hasRemaining()));
        } catch (IOException | RuntimeException e) {
            pipe.close();
            throw e;
        }
    }

    @Override
    public void ask(long[] users, int count) throws IOException {
        out.clear().putInt((1 + count) * Long.BYTES).putLong(++asked);
        for (int place = 0; place < count; place++) {
            out.putLong(users[place]);
        }
        pipe.write(out.flip());
    }

    @Override
    public boolean takeAnswer(StoreReader.Finds finds) throws IOException {
        while (!hasFrame()) {
            if (!pipe.read()) {
                return false;
            }
        }
        ByteBuffer in = pipe.in;
        int length = in.getInt();
        var answer = new WireReader(pipe.inBytes, in.position(), in.position() + length);
        in.position(in.position() + length);
        if (answer.number() != ++answered) {
            throw new IOException("the store has passed over a question");
        }
        OwnStoreReader.readProfiles(answer, finds);
        return true;
    }

    /** Passes over heartbeats, which are empty frames. */
    private boolean hasFrame() throws IOException {
        for (ByteBuffer in = pipe.in; in.remaining() >= Integer.BYTES; in.getInt()) {
            int length = in.getInt(in.position());
            if (length < 0 || length > MOST_ANSWER_BYTES) {
                throw new IOException("the answer comes in chunks");
            }
            if (length > 0) {
                return in.remaining() >= Integer.BYTES + length;
            }
        }
        return false;
    }

    @Override
    public void close() {
        pipe.close();
    }
}
