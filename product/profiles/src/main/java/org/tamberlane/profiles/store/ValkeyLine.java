package org.tamberlane.profiles.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContextBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import javax.net.ssl.SSLEngine;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.config.StoreConfig;

/** A line to a single Valkey or Redis. A question is one {@code MGET} of the seal and the profiles, as in {@link Valkey}. */
final class ValkeyLine implements Line {
    private static final byte[] MGET = "MGET".getBytes(US_ASCII);
    private static final short LINE_END = '\r' << Byte.SIZE | '\n';
    private static final int INCOMPLETE = -1;

    private final Valkey keys;
    private final byte[] sealKey;
    private final Pipe pipe;
    private final ByteBuffer out = ByteBuffer.allocate(8 * 1024);

    /** Where each value of the last whole reply starts and ends. */
    private final IntArrayList bounds = new IntArrayList();

    /** The number in the head that was last read. */
    private int number;

    /** @param owner what the reader's own connection shows, as the address may lead to another server by now */
    ValkeyLine(StoreConfig config, Valkey keys, byte[] owner) throws IOException {
        this.keys = keys;
        sealKey = keys.key(0, Valkey.SEAL);
        Address address = config.addresses().getFirst();
        pipe = new Pipe(config.tls() ? tls(config, address) : null, MOST_ANSWER_BYTES);
        try {
            pipe.connect(address);
            Secret password = config.password();
            if (password != null) {
                send(
                        "AUTH".getBytes(US_ASCII),
                        config.user().getBytes(UTF_8),
                        password.text().getBytes(UTF_8));
            }
            send(MGET, keys.key(0, Valkey.OWNER));
            pipe.await(this::takeReply);
            if (!Arrays.equals(value(0), owner)) {
                throw new IOException("the address leads to another store");
            }
        } catch (IOException | RuntimeException e) {
            pipe.close();
            throw e;
        }
    }

    private static SSLEngine tls(StoreConfig config, Address address) throws IOException {
        SslContextBuilder context = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
        Optional.ofNullable(config.caFile()).ifPresent(file -> context.trustManager(file.toFile()));
        return context.build().newEngine(ByteBufAllocator.DEFAULT, address.host(), address.port());
    }

    private void send(byte[]... words) throws IOException {
        putHead(out.clear(), '*', words.length);
        Arrays.stream(words).forEach(this::putWord);
        pipe.write(out.flip());
    }

    @Override
    public void ask(long[] users, int count) throws IOException {
        putHead(out.clear(), '*', 2 + count);
        putWord(MGET);
        putWord(sealKey);
        for (int place = 0; place < count; place++) {
            putWord(keys.key(users[place]));
        }
        pipe.write(out.flip());
    }

    @Override
    public boolean takeAnswer(StoreReader.Finds finds) throws IOException {
        if (!takeReply()) {
            return false;
        }
        Seal seal = Seal.decode(value(0));
        for (int place = 1; place < bounds.size() / 2; place++) {
            finds.found(place - 1, value(place), seal);
        }
        return true;
    }

    private byte[] value(int place) {
        int from = bounds.getInt(2 * place);
        int to = bounds.getInt(2 * place + 1);
        return from == to ? Valkey.NOTHING : Arrays.copyOfRange(pipe.inBytes, from, to);
    }

    private boolean takeReply() throws IOException {
        int end;
        while ((end = endOfReply()) == INCOMPLETE) {
            if (!pipe.read()) {
                return false;
            }
        }
        pipe.in.position(end);
        return true;
    }

    /** Of an array of values, which the {@code +OK} of signing in may come before. */
    private int endOfReply() throws IOException {
        ByteBuffer in = pipe.in;
        int at = in.position();
        if (in.hasRemaining() && in.get(at) == '+') {
            at = afterHead(at, '+');
        }
        at = afterHead(at, '*');
        bounds.clear();
        for (int left = number; left > 0 && at != INCOMPLETE; left--) {
            int from = afterHead(at, '$');
            bounds.add(from);
            bounds.add(from + Math.max(0, number));
            at = from == INCOMPLETE || number < 0 ? from : from + number + Short.BYTES;
        }
        if (at <= in.limit() && at != INCOMPLETE) {
            return at;
        }
        if (in.remaining() >= MOST_ANSWER_BYTES) {
            throw new IOException("the answer is too long");
        }
        return INCOMPLETE;
    }

    private int afterHead(int start, char kind) throws IOException {
        ByteBuffer in = pipe.in;
        if (start == INCOMPLETE || start >= in.limit()) {
            return INCOMPLETE;
        }
        if (in.get(start) != kind) {
            throw new IOException("the store has answered with an error");
        }
        number = 0;
        for (int at = start + 1; at + 1 < in.limit(); at++) {
            if (in.get(at) == '\r') {
                number = in.get(start + 1) == '-' ? -1 : number; // There is no such key.
                return at + Short.BYTES;
            }
            number = Math.clamp(10L * number + in.get(at) - '0', 0, MOST_ANSWER_BYTES);
        }
        return INCOMPLETE;
    }

    private void putWord(byte[] word) {
        putHead(out, '$', word.length);
        out.put(word).putShort(LINE_END);
    }

    private static void putHead(ByteBuffer to, char kind, int count) {
        putDigits(to.put((byte) kind), count).putShort(LINE_END);
    }

    private static ByteBuffer putDigits(ByteBuffer to, int count) {
        return (count < 10 ? to : putDigits(to, count / 10)).put((byte) ('0' + count % 10));
    }

    @Override
    public void close() {
        pipe.close();
    }
}
